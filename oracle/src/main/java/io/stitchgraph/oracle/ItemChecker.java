package io.stitchgraph.oracle;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Checks the items of one listing or export: each is in its scope at its version, and none is repeated or omitted. */
public final class ItemChecker {
    private record BanChange(String key, boolean isBanned, long version) {}

    private final FinalGraph graph;
    private final Findings findings;
    private final long version;
    private final Predicate<String> isInScope;
    private final Predicate<Edge> isEdgeInScope;
    private final long expectedCount;
    private final Set<Object> items = new HashSet<>();

    /** @param isInScope tests a member, the source of an edge, or the node of a ban change */
    ItemChecker(FinalGraph graph, Findings findings, long version, Predicate<String> isInScope, long expectedCount) {
        this(graph, findings, version, isInScope, edge -> isInScope.test(edge.source()), expectedCount);
    }

    ItemChecker(
            FinalGraph graph,
            Findings findings,
            long version,
            Predicate<String> isInScope,
            Predicate<Edge> isEdgeInScope,
            long expectedCount) {
        this.isEdgeInScope = isEdgeInScope;
        this.graph = graph;
        this.findings = findings;
        this.version = version;
        this.isInScope = isInScope;
        this.expectedCount = expectedCount;
    }

    public void checkMember(String key, Object evidence) {
        checkItem(key, isInScope.test(key), evidence);
    }

    public void checkEdge(Edge edge, long edgeVersion, Object evidence) {
        boolean isStored = Objects.equals(graph.edgeVersions.get(edge), edgeVersion);
        checkItem(edge, isStored && edgeVersion <= version && isEdgeInScope.test(edge), evidence);
    }

    public void checkBanChange(String key, boolean isBanned, long changeVersion, Object evidence) {
        boolean isStored = Objects.equals(graph.getBanChanges(key).get(changeVersion), isBanned);
        checkItem(
                new BanChange(key, isBanned, changeVersion),
                isStored && changeVersion <= version && isInScope.test(key),
                evidence);
    }

    /** Follows the last item, unless the client stopped early or got an error. */
    public void checkCompleteness(Object evidence) {
        if (items.size() != expectedCount) {
            findings.addViolation(
                    Rule.REFUSAL,
                    "the answer omits items at version=%d: it has %d of %d"
                            .formatted(version, items.size(), expectedCount),
                    evidence);
        }
    }

    public int getItemCount() {
        return items.size();
    }

    private void checkItem(Object item, boolean isExpected, Object evidence) {
        if (!isExpected || !items.add(item)) {
            findings.addViolation(
                    Rule.EXACTNESS, "wrong or repeated item at version=" + version + ": " + item, evidence);
        }
    }
}
