package io.stitchgraph.oracle;

import io.stitchgraph.oracle.ReferenceGraph.Component;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares answers, in any order, with the reference graph at the version that each names. */
public final class AnswerChecker {
    private final StoredHistory history;
    private final ReferenceGraph referenceGraph;
    private final IdChecker idChecker;
    private final Findings findings;

    AnswerChecker(StoredHistory history, ReferenceGraph referenceGraph, IdChecker idChecker, Findings findings) {
        this.history = history;
        this.referenceGraph = referenceGraph;
        this.idChecker = idChecker;
        this.findings = findings;
    }

    public void checkConnected(String firstKey, String secondKey, long version, boolean isConnected, Object evidence) {
        Component first = referenceGraph.findComponent(firstKey, version);
        boolean expected = first != null && first.equals(referenceGraph.findComponent(secondKey, version));
        findings.addCount("answers with connected=" + expected, 1);
        if (isConnected != expected) {
            findings.addViolation(Rule.EXACTNESS, "wrong connectivity: expected connected=" + expected, evidence);
        }
    }

    /** Checks existence, size and id. componentId is null if the answer says that the node does not exist. */
    public void checkComponent(String key, long version, @Nullable String componentId, long size, Object evidence) {
        Component component = referenceGraph.findComponent(key, version);
        checkValue(key, "size", component == null ? 0L : component.size(), size, evidence);
        checkValue(key, "exists", component != null, componentId != null, evidence);
        if (component != null && componentId != null) {
            idChecker.checkId(component.period(), componentId, evidence);
        }
    }

    public void checkBans(String key, long version, boolean isBanned, long bannedCount, Object evidence) {
        Component component = referenceGraph.findComponent(key, version);
        checkValue(key, "banned", history.isBanned(key, version), isBanned, evidence);
        checkValue(key, "bannedCount", component == null ? 0L : component.bannedCount(), bannedCount, evidence);
    }

    public void checkTotals(long version, GraphTotals totals, Object evidence) {
        findings.addCount("audits", 1);
        checkValue("version=" + version, "totals", referenceGraph.computeTotals(version), totals, evidence);
    }

    public ItemChecker startListing(String key, ListingKind kind, long version) {
        FinalGraph graph = history.getExport(version);
        Component component = referenceGraph.findComponent(key, version);
        if (component == null) {
            return new ItemChecker(graph, findings, version, _ -> false, 0);
        }
        if (kind == ListingKind.NEIGHBORS) {
            Predicate<Edge> isIncident =
                    edge -> edge.source().equals(key) || edge.target().equals(key);
            long degree = graph.streamEdges(key, version).count();
            return new ItemChecker(graph, findings, version, _ -> false, isIncident, degree);
        }
        Predicate<String> isInScope = member -> component.equals(referenceGraph.findComponent(member, version))
                && (kind != ListingKind.BANNED_MEMBERS || history.isBanned(member, version));
        int expectedCount = switch (kind) {
            case MEMBERS -> component.size();
            case BANNED_MEMBERS -> component.bannedCount();
            default -> component.edgeCount();
        };
        return new ItemChecker(graph, findings, version, isInScope, expectedCount);
    }

    /** Returns the checker for an export of one shard, or of all if shardId is null. */
    public ItemChecker startExport(@Nullable Integer shardId, long version) {
        FinalGraph graph = history.getExport(version);
        Predicate<String> isInScope = key -> shardId == null || shardId.equals(graph.findShardId(key));
        long edgeCount = graph.edgeVersions.entrySet().stream()
                .filter(entry -> entry.getValue() <= version
                        && isInScope.test(entry.getKey().source()))
                .count();
        long banChangeCount = graph.banChanges.entrySet().stream()
                .filter(entry -> isInScope.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().headMap(version, true).size())
                .sum();
        return new ItemChecker(graph, findings, version, isInScope, edgeCount + banChangeCount);
    }

    private <T> void checkValue(String key, String name, T expected, T actual, Object evidence) {
        if (!expected.equals(actual)) {
            findings.addViolation(
                    Rule.EXACTNESS,
                    "expected %s=%s for %s, but found %s".formatted(name, expected, key, actual),
                    evidence);
        }
    }
}
