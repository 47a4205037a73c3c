package io.stitchgraph.oracle;

import java.util.List;
import java.util.OptionalLong;

/** The answer to a {@link Search}. Both lists are empty if it has found no path. */
public record PathAnswer(List<String> nodes, List<Hop> hops) {
    /** version is empty if the answer has none for edge. */
    public record Hop(Edge edge, OptionalLong version) {}
}
