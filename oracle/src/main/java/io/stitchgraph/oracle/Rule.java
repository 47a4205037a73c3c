package io.stitchgraph.oracle;

/** A promise, or another property of a run, that a history can violate. */
public enum Rule {
    DURABILITY("promise 1, durability"),
    EXACTNESS("promise 2, exact answers"),
    FRESHNESS("promise 3, freshness"),
    REFUSAL("promise 4, refusal without a majority"),
    STABLE_IDS("promise 5, stable ids"),
    BANS("bans take effect at most once"),
    REMOVALS("a removal takes exactly what matches"),
    ERRORS("error table"),
    PROGRESS("progress"),
    COVERAGE("coverage of the run");

    private final String title;

    Rule(String title) {
        this.title = title;
    }

    public String getTitle() {
        return title;
    }
}
