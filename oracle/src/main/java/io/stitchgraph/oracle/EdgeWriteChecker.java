package io.stitchgraph.oracle;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the final graph's edges against what clients sent. An unacknowledged write may have either outcome. */
final class EdgeWriteChecker {
    private static final long ABSENT = Long.MAX_VALUE;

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

    /**
     * A load explains only the edges that first appear in its own version, and only if all its edges exist by then. So an
     * edge of a partial or failed load is unexplained, unless another write sent it too.
     */
    void checkLoad(BulkLoad load, Object evidence) {
        findings.addCount("bulk loads with state=" + load.state(), 1);
        if (load.state() == BulkLoad.State.FAILED) {
            return;
        }
        long completeVersion =
                load.edges().stream().mapToLong(this::getVersion).max().orElse(0);
        boolean isDone = load.state() == BulkLoad.State.DONE;
        long loadVersion = isDone ? load.version() : completeVersion;
        if (completeVersion > loadVersion) {
            Edge lostEdge = load.edges().stream()
                    .filter(edge -> getVersion(edge) == completeVersion)
                    .findFirst()
                    .orElseThrow();
            findings.addViolation(
                    Rule.DURABILITY,
                    "lost edge of the load with version=%d: %s has version=%s in the final graph"
                            .formatted(loadVersion, lostEdge, graph.edgeVersions.get(lostEdge)),
                    evidence);
        }
        if (loadVersion != ABSENT && loadVersion > load.priorObservedVersion()) {
            load.edges().stream()
                    .filter(edge -> getVersion(edge) == loadVersion)
                    .forEach(explainedEdges::add);
        }
    }

    private long getVersion(Edge edge) {
        return graph.edgeVersions.getOrDefault(edge, ABSENT);
    }

    void checkUnexplainedEdges() {
        graph.edgeVersions.forEach((edge, version) -> {
            if (!explainedEdges.contains(edge)) {
                findings.addViolation(
                        Rule.EXACTNESS,
                        "this edge was not sent in a valid request before version=" + version
                                + " was visible, nor by a complete load of that version",
                        edge);
            }
        });
    }
}
