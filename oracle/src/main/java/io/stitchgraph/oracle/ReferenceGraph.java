package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The components of every version, computed sequentially from the exports. Each removal starts a new union-find from the
 * surviving edges, so the model has no algorithm for splits.
 */
public final class ReferenceGraph {
    /**
     * A period in which a component's id must not change. It continues through a merge in which the component is the
     * only largest part. After a tie a new period begins, whose id must be that of one of the tied parts. Each
     * part of a split begins a period too, whose id is either new or that of the whole.
     */
    public static final class IdPeriod {
        final long firstVersion;
        final List<IdPeriod> predecessors;
        final boolean isSplitPart;
        long endVersion = Long.MAX_VALUE;

        @Nullable
        String observedId;

        IdPeriod(long firstVersion, List<IdPeriod> predecessors, boolean isSplitPart) {
            this.firstVersion = firstVersion;
            this.predecessors = predecessors;
            this.isSplitPart = isSplitPart;
        }
    }

    /**
     * A component at one version. Two nodes are connected exactly if their components have the same period.
     *
     * @param shardIds the shards that are known to hold members
     */
    public record Component(IdPeriod period, int size, int bannedCount, int edgeCount, Set<Integer> shardIds) {}

    /** part had no ban before version, in which it has merged into the component of period, which has one. */
    record Flag(long version, Component part, IdPeriod period) {}

    /** A union-find element. A link is never changed, so the links up to a version give that version's components. */
    private static final class Node {
        final TreeMap<Long, Component> history = new TreeMap<>();
        final String key;
        final long firstVersion;
        Node parent = this;
        long linkVersion = Long.MAX_VALUE;
        int size = 1;
        int bannedCount;
        int edgeCount;
        Set<Integer> shardIds = Set.of();

        Node(String key, long firstVersion) {
            this.key = key;
            this.firstVersion = firstVersion;
        }

        Node findRoot(long version) {
            return linkVersion <= version ? parent.findRoot(version) : this;
        }
    }

    private interface Change {
        void applyChange(long version, Set<Node> changedRoots);
    }

    private final FinalGraph graph;
    private final Map<String, Node> nodes = new HashMap<>();
    private final long startVersion;
    /** The versions before startVersion. */
    private final @Nullable ReferenceGraph previous;

    private final List<IdPeriod> periods;
    private final List<Flag> flags;
    private int largestSize;

    private ReferenceGraph(StoredHistory.Segment segment, @Nullable ReferenceGraph previous) {
        this.previous = previous;
        graph = segment.export();
        startVersion = segment.startVersion();
        periods = previous == null ? new ArrayList<>() : previous.periods;
        flags = previous == null ? new ArrayList<>() : previous.flags;
        var changesByVersion = new TreeMap<Long, List<Change>>();
        BiConsumer<Long, Change> addChange = (version, change) -> changesByVersion
                .computeIfAbsent(Math.max(version, startVersion), _ -> new ArrayList<>())
                .add(change);
        if (previous != null) {
            largestSize = previous.largestSize;
            Set<String> survivors = new HashSet<>(previous.nodes.keySet());
            survivors.removeAll(RemovalChecker.findRemovedKeys(previous.graph, segment));
            survivors.forEach(key ->
                    addChange.accept(startVersion, (version, changedRoots) -> touchRoot(key, version, changedRoots)));
        }
        graph.edgeVersions.forEach((edge, firstVersion) ->
                addChange.accept(firstVersion, (version, changedRoots) -> addEdge(edge, version, changedRoots)));
        graph.banChanges.forEach((key, changes) -> changes.forEach((changeVersion, isBanned) -> {
            if (isBanned != graph.isBanned(key, changeVersion - 1)) {
                addChange.accept(
                        changeVersion,
                        (version, changedRoots) ->
                                touchRoot(key, version, changedRoots).bannedCount += isBanned ? 1 : -1);
            }
        }));
        changesByVersion.forEach((version, changes) -> {
            var changedRoots = new HashSet<Node>();
            changes.forEach(change -> change.applyChange(version, changedRoots));
            Map<Node, List<Node>> partsByRoot =
                    changedRoots.stream().collect(Collectors.groupingBy(node -> node.findRoot(version)));
            if (previous != null && version == startVersion) {
                recordSurvivors(partsByRoot.keySet(), previous);
            } else {
                partsByRoot.forEach((root, parts) -> recordMerge(root, parts, version));
            }
        });
    }

    static ReferenceGraph computeComponents(StoredHistory history) {
        ReferenceGraph newest = null;
        for (StoredHistory.Segment segment : history.getSegments()) {
            newest = new ReferenceGraph(segment, newest);
        }
        return Objects.requireNonNull(newest);
    }

    /** Returns null if the node does not exist at version. */
    public @Nullable Component findComponent(String key, long version) {
        if (previous != null && version < startVersion) {
            return previous.findComponent(key, version);
        }
        Node node = nodes.get(key);
        return node == null || node.firstVersion > version
                ? null
                : node.findRoot(version).history.floorEntry(version).getValue();
    }

    GraphTotals computeTotals(long version) {
        if (previous != null && version < startVersion) {
            return previous.computeTotals(version);
        }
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

    List<Flag> getFlags() {
        return flags;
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
                    var node = new Node(key, version);
                    Integer shardId = graph.shardIds.get(key);
                    node.shardIds = shardId == null ? Set.of() : Set.of(shardId);
                    return node;
                })
                .findRoot(version);
        changedRoots.add(root);
        return root;
    }

    /** A component that a removal does not split keeps its period, even if it loses nodes. */
    private void recordSurvivors(Set<Node> roots, ReferenceGraph before) {
        Map<List<IdPeriod>, List<Node>> rootsByOrigin = roots.stream()
                .collect(Collectors.groupingBy(
                        root -> Stream.ofNullable(before.findComponent(root.key, startVersion - 1))
                                .map(Component::period)
                                .toList()));
        rootsByOrigin.forEach((origin, parts) -> {
            origin.forEach(period -> period.endVersion = startVersion);
            for (Node root : parts) {
                boolean isWhole = parts.size() == 1 && !origin.isEmpty();
                recordComponent(
                        root, isWhole ? origin.getFirst() : new IdPeriod(startVersion, origin, true), startVersion);
            }
        });
    }

    private void recordMerge(Node root, List<Node> parts, long version) {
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
        IdPeriod period = candidates.size() == 1 ? candidates.getFirst() : new IdPeriod(version, candidates, false);
        recordComponent(root, period, version);
        previousParts.stream()
                .filter(part -> part.bannedCount() == 0 && root.bannedCount > 0 && root.size > part.size())
                .forEach(part -> flags.add(new Flag(version, part, period)));
    }

    private void recordComponent(Node root, IdPeriod period, long version) {
        period.endVersion = Long.MAX_VALUE;
        if (period.firstVersion == version) {
            periods.add(period);
        }
        root.history.put(version, new Component(period, root.size, root.bannedCount, root.edgeCount, root.shardIds));
        largestSize = Math.max(largestSize, root.size);
    }
}
