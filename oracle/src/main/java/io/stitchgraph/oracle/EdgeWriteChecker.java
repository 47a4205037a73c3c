package io.stitchgraph.oracle;

import io.stitchgraph.oracle.StoredHistory.Lifetime;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks the stored edges against what clients sent. An unacknowledged write may have either outcome. */
final class EdgeWriteChecker {
    /** A write of up to this many edges takes effect in one version. */
    static final int MAX_ATOMIC_EDGE_COUNT = 16;

    private record Addition(Edge edge, long version) {}

    private final StoredHistory history;
    private final Findings findings;
    private final Set<Addition> explainedAdditions = new HashSet<>();

    EdgeWriteChecker(StoredHistory history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    /**
     * A removal can take an edge of a large write before the write has ended. A small one is whole at its version, and
     * explains an edge only in a version that has all of its edges, except those that it may have skipped for a block.
     */
    void checkWrite(List<Edge> edges, Outcome outcome, Object evidence) {
        long presentVersion = edges.size() <= MAX_ATOMIC_EDGE_COUNT
                ? outcome.version()
                : Math.min(outcome.priorObservedVersion() + 1, outcome.version());
        for (Edge edge : edges) {
            List<Lifetime> lifetimes = history.getLifetimes(edge);
            for (Lifetime lifetime : lifetimes) {
                if (lifetime.firstVersion() > outcome.priorObservedVersion()
                        && canReach(edge, outcome, lifetime.firstVersion())
                        && (edges.size() > MAX_ATOMIC_EDGE_COUNT
                                || findAbsentEdge(
                                                edges,
                                                Math.min(
                                                        outcome.priorAcknowledgedVersion() + 1,
                                                        lifetime.firstVersion()),
                                                lifetime.firstVersion())
                                        .isEmpty())) {
                    explainedAdditions.add(new Addition(edge, lifetime.firstVersion()));
                }
            }
            if (outcome.isAcknowledged()) {
                findings.addCount("acknowledged edges", 1);
                if (lifetimes.stream()
                        .noneMatch(lifetime -> lifetime.firstVersion() <= outcome.version()
                                && lifetime.endVersion() > presentVersion)) {
                    findings.addViolation(
                            Rule.DURABILITY,
                            "lost write: " + edge + " has " + lifetimes + " in the final graph",
                            evidence);
                }
            }
        }
    }

    /** An earlier attempt of the gateway may have stored a skipped edge before its block, but not after the write's version. */
    void checkSkippedEdges(List<Edge> edges, Outcome outcome, Object evidence) {
        for (Edge edge : edges) {
            history.getLifetimes(edge).stream()
                    .map(Lifetime::firstVersion)
                    .filter(version -> version > outcome.priorObservedVersion() && version < outcome.version())
                    .forEach(version -> explainedAdditions.add(new Addition(edge, version)));
            findings.addCount("skipped edges", 1);
            if (!history.isBlocked(
                    edge, Math.min(outcome.priorAcknowledgedVersion() + 1, outcome.version()), outcome.version())) {
                findings.addViolation(Rule.DURABILITY, edge + " is skipped, but names no blocked node", evidence);
            }
        }
    }

    /**
     * Returns false if a removal of edge up to version began after the write had been acknowledged. Until then, a copy that
     * the cluster has sent again may still store it.
     */
    boolean canReach(Edge edge, Outcome outcome, long version) {
        return !outcome.isAcknowledged()
                || history.getLifetimes(edge).stream()
                        .filter(lifetime -> lifetime.endVersion() <= version)
                        .flatMap(lifetime -> history.getRemovals(lifetime.endVersion()).stream()
                                .filter(removal -> removal.selector().namesEdge(edge, lifetime.firstVersion())))
                        .noneMatch(removal -> removal.outcome().startTime() > outcome.endTime());
    }

    /**
     * A load explains only the edges that first appear in its own version, and only if all its edges exist by then. So an
     * edge of a partial or failed load is unexplained, unless another write sent it too.
     */
    void checkLoad(BulkLoad load, Object evidence) {
        findings.addCount("bulk loads with state=" + load.state(), 1);
        List<Long> versions = switch (load.state()) {
            case FAILED -> List.of();
            case DONE -> List.of(load.version());
            case UNKNOWN ->
                load.edges().stream()
                        .flatMap(edge -> history.getLifetimes(edge).stream())
                        .map(Lifetime::firstVersion)
                        .distinct()
                        .toList();
        };
        boolean isDone = load.state() == BulkLoad.State.DONE;
        for (long version : versions) {
            Optional<Edge> absentEdge =
                    findAbsentEdge(load.edges(), isDone ? Math.min(load.startVersion(), version) : version, version);
            if (absentEdge.isPresent() && isDone) {
                findings.addViolation(
                        Rule.DURABILITY,
                        "lost edge of the load with version=%d: %s has %s in the final graph"
                                .formatted(version, absentEdge.get(), history.getLifetimes(absentEdge.get())),
                        evidence);
            }
            if ((isDone || absentEdge.isEmpty()) && version > load.priorObservedVersion()) {
                load.edges().forEach(edge -> explainedAdditions.add(new Addition(edge, version)));
            }
        }
    }

    /** Excuses an edge that was blocked at any version from startVersion on. */
    private Optional<Edge> findAbsentEdge(List<Edge> edges, long startVersion, long version) {
        return edges.stream()
                .filter(edge -> !history.getExport(version).containsEdge(edge, version)
                        && !history.isBlocked(edge, startVersion, version))
                .findFirst();
    }

    void checkUnexplainedEdges() {
        history.getLifetimes().forEach((edge, lifetimes) -> {
            for (Lifetime lifetime : lifetimes) {
                long version = lifetime.firstVersion();
                if (history.isBlocked(edge, version, version)) {
                    findings.addViolation(
                            Rule.REMOVALS, "this edge names a node that is blocked at version=" + version, edge);
                } else if (!explainedAdditions.contains(new Addition(edge, version))) {
                    findings.addViolation(
                            Rule.EXACTNESS,
                            "this edge was not sent in a valid request before version=" + version
                                    + " was visible and after its last removal began, nor by a complete load of that version."
                                    + " A request of up to 16 edges counts only if that version has all of them",
                            edge);
                }
            }
        });
    }
}
