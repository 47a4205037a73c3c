package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The components of every version, computed sequentially from the final graph. */
public final class ReferenceGraph {
    /**
     * A period in which a component's id must not change. It continues through a merge in which the component is the
     * only largest part. After a tie a new period begins, whose id must be that of one of the tied parts.
     */
    public static final class IdPeriod {
        final long firstVersion;
        final List<IdPeriod> tiedPredecessors;
        long endVersion = Long.MAX_VALUE;

        @Nullable
        String observedId;

        IdPeriod(long firstVersion, List<IdPeriod> tiedPredecessors) {
            this.firstVersion = firstVersion;
            this.tiedPredecessors = tiedPredecessors;
        }
    }

    /**
     * A component at one version. Two nodes are connected exactly if their components have the same period.
     *
     * @param shardIds the shards that are known to hold members
     */
    public record Component(IdPeriod period, int size, int bannedCount, int edgeCount, Set<Integer> shardIds) {}

    /** A union-find element. A link is never changed, so the links up to a version give that version's components. */
    private static final class Node {
        final TreeMap<Long, Component> history = new TreeMap<>();
        final long firstVersion;
        Node parent = this;
        long linkVersion = Long.MAX_VALUE;
        int size = 1;
        int bannedCount;
        int edgeCount;
        Set<Integer> shardIds = Set.of();

        Node(long firstVersion) {
            this.firstVersion = firstVersion;
        }

        Node findRoot(long version) {
            return linkVersion <= version ? parent.findRoot(version) : this;
        }
    }

    private final FinalGraph graph;
    private final Map<String, Node> nodes = new HashMap<>();
    private final List<IdPeriod> periods = new ArrayList<>();
    private int largestSize;

    ReferenceGraph(FinalGraph graph) {
        this.graph = graph;
        var changesByVersion = new TreeMap<Long, List<Consumer<Set<Node>>>>();
        graph.edgeVersions.forEach((edge, version) -> changesByVersion
                .computeIfAbsent(version, _ -> new ArrayList<>())
                .add(changedRoots -> addEdge(edge, version, changedRoots)));
        graph.banChanges.forEach((key, changes) -> changes.forEach((version, isBanned) -> {
            if (isBanned != graph.isBanned(key, version - 1)) {
                changesByVersion
                        .computeIfAbsent(version, _ -> new ArrayList<>())
                        .add(changedRoots -> touchRoot(key, version, changedRoots).bannedCount += isBanned ? 1 : -1);
            }
        }));
        changesByVersion.forEach((version, changes) -> {
            var changedRoots = new HashSet<Node>();
            changes.forEach(change -> change.accept(changedRoots));
            changedRoots.stream()
                    .collect(Collectors.groupingBy(node -> node.findRoot(version)))
                    .forEach((root, parts) -> recordComponent(root, parts, version));
        });
    }

    /** Returns null if the node does not exist at version. */
    public @Nullable Component findComponent(String key, long version) {
        Node node = nodes.get(key);
        return node == null || node.firstVersion > version
                ? null
                : node.findRoot(version).history.floorEntry(version).getValue();
    }

    GraphTotals computeTotals(long version) {
        List<Component> components = nodes.values().stream()
                .filter(node -> node.firstVersion <= version && node.linkVersion > version)
                .map(root -> root.history.floorEntry(version).getValue())
                .toList();
        return new GraphTotals(
                components.stream().mapToLong(Component::edgeCount).sum(),
                components.stream().mapToLong(Component::size).sum(),
                components.size(),
                components.stream().mapToLong(Component::size).max().orElse(0));
    }

    List<IdPeriod> getPeriods() {
        return periods;
    }

    public int getLargestSize() {
        return largestSize;
    }

    public int getNodeCount() {
        return nodes.size();
    }

    private void addEdge(Edge edge, long version, Set<Node> changedRoots) {
        Node sourceRoot = touchRoot(edge.source(), version, changedRoots);
        Node targetRoot = touchRoot(edge.target(), version, changedRoots);
        Node larger = sourceRoot.size >= targetRoot.size ? sourceRoot : targetRoot;
        Node smaller = sourceRoot.size >= targetRoot.size ? targetRoot : sourceRoot;
        larger.edgeCount++;
        if (!larger.equals(smaller)) {
            smaller.parent = larger;
            smaller.linkVersion = version;
            larger.size += smaller.size;
            larger.bannedCount += smaller.bannedCount;
            larger.edgeCount += smaller.edgeCount;
            if (!larger.shardIds.containsAll(smaller.shardIds)) {
                larger.shardIds = Set.copyOf(Stream.concat(larger.shardIds.stream(), smaller.shardIds.stream())
                        .toList());
            }
        }
    }

    /** Creates the node if it is new, and adds its root to changedRoots. */
    private Node touchRoot(String key, long version, Set<Node> changedRoots) {
        Node root = nodes.computeIfAbsent(key, _ -> {
                    var node = new Node(version);
                    Integer shardId = graph.shardIds.get(key);
                    node.shardIds = shardId == null ? Set.of() : Set.of(shardId);
                    return node;
                })
                .findRoot(version);
        changedRoots.add(root);
        return root;
    }

    private void recordComponent(Node root, List<Node> parts, long version) {
        List<Component> previousParts = parts.stream()
                .filter(part -> part.firstVersion < version)
                .map(part -> part.history.lastEntry().getValue())
                .toList();
        int largestPartSize =
                previousParts.stream().mapToInt(Component::size).max().orElse(0);
        List<IdPeriod> candidates = previousParts.stream()
                .filter(part -> part.size() == largestPartSize)
                .map(Component::period)
                .toList();
        previousParts.forEach(part -> part.period().endVersion = version);
        IdPeriod period = candidates.size() == 1 ? candidates.getFirst() : new IdPeriod(version, candidates);
        period.endVersion = Long.MAX_VALUE;
        if (period.firstVersion == version) {
            periods.add(period);
        }
        root.history.put(version, new Component(period, root.size, root.bannedCount, root.edgeCount, root.shardIds));
        largestSize = Math.max(largestSize, root.size);
    }
}
