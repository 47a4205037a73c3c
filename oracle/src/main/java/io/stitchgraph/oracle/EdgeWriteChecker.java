package io.stitchgraph.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the final graph's edges against what clients sent. An unacknowledged write may have either outcome. */
final class EdgeWriteChecker {
    private final FinalGraph graph;
    private final Findings findings;
    private final Set<Edge> explainedEdges = new HashSet<>();

    EdgeWriteChecker(FinalGraph graph, Findings findings) {
        this.graph = graph;
        this.findings = findings;
    }

    void checkWrite(List<Edge> edges, Outcome outcome, Object evidence) {
        for (Edge edge : edges) {
            Long version = graph.edgeVersions.get(edge);
            if (version != null && version > outcome.priorObservedVersion()) {
                explainedEdges.add(edge);
            }
            if (outcome.isAcknowledged()) {
                findings.addCount("acknowledged edges", 1);
                if (version == null || version > outcome.version()) {
                    findings.addViolation(
                            Rule.DURABILITY,
                            "lost write: " + edge + " has version=" + version + " in the final graph",
                            evidence);
                }
            }
        }
    }

    void checkUnexplainedEdges() {
        graph.edgeVersions.forEach((edge, version) -> {
            if (!explainedEdges.contains(edge)) {
                findings.addViolation(
                        Rule.EXACTNESS,
                        "this edge was not sent in a valid request before version=" + version + " was visible",
                        edge);
            }
        });
    }
}
