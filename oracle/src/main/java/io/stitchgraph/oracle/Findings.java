package io.stitchgraph.oracle;

/** Receives the results of the checks. */
public interface Findings {
    /** May throw, to end the checks at the first violation. */
    void addViolation(Rule rule, String description, Object evidence);

    /** Counts what was checked. */
    default void addCount(String name, long increment) {}
}
