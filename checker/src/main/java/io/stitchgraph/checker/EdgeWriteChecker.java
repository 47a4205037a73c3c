package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Report.Rule;
import java.util.HashSet;
import java.util.Set;

/** Checks the final graph's edges against what clients sent. A write without a 200 or 400 may have either outcome. */
final class EdgeWriteChecker {
    private final FinalGraph graph;
    private final VersionTimeline observedVersions;
    private final Report report;
    private final Set<Edge> explainedEdges = new HashSet<>();

    EdgeWriteChecker(FinalGraph graph, VersionTimeline observedVersions, Report report) {
        this.graph = graph;
        this.observedVersions = observedVersions;
        this.report = report;
    }

    void checkWrite(Exchange write) {
        long versionBeforeStart = observedVersions.getVersionBefore(write.startMicros());
        long acknowledgedVersion = write.succeeded() ? write.parseVersion() : -1;
        for (JsonNode json : write.request().parseBody().required("edges")) {
            Edge edge = Edge.parseJson(json);
            Long version = graph.edgeVersions.get(edge);
            if (version != null && version > versionBeforeStart) {
                explainedEdges.add(edge);
            }
            if (write.succeeded()) {
                report.addCount("acknowledged edges", 1);
                if (version == null || version > acknowledgedVersion) {
                    report.addViolation(
                            Rule.DURABILITY,
                            "the acknowledged " + edge + " has version=" + version + " in the final graph",
                            write);
                }
            }
        }
    }

    void checkUnexplainedEdges() {
        graph.edgeVersions.forEach((edge, version) -> {
            if (!explainedEdges.contains(edge)) {
                report.addViolation(
                        Rule.EXACTNESS,
                        "no valid request sent this edge before version=" + version + " was visible",
                        edge);
            }
        });
    }
}
