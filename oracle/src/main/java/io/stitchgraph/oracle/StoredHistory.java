package io.stitchgraph.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What the cluster has stored in all versions. Removals divide the versions into segments, in each of which the graph only
 * grows. So the export of a segment's last version gives all of its versions. The write checkers validate the exports.
 */
public final class StoredHistory {
    /** The versions from firstVersion until before endVersion, in which an edge is present. */
    record Lifetime(long firstVersion, long endVersion) {
        boolean contains(long version) {
            return firstVersion <= version && version < endVersion;
        }
    }

    /** The versions from the one of removals on. The first segment has no removals. */
    record Segment(long startVersion, List<Removal> removals, FinalGraph export) {}

    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final Map<Edge, List<Lifetime>> lifetimes = new HashMap<>();
    private final Map<String, NavigableMap<Long, Boolean>> banChanges = new TreeMap<>();
    private final Map<String, NavigableMap<Long, Boolean>> blockChanges = new HashMap<>();

    /** Takes the export of the version before the first removal, or the final export if there was none. */
    public StoredHistory(FinalGraph export) {
        addSegment(new Segment(0, List.of(), export));
    }

    /**
     * Adds the next version with removals.
     *
     * @param removals all that have reported this version
     * @param export that of the version before the next removal, or the final export
     */
    public void addRemovals(List<Removal> removals, FinalGraph export) {
        long version = removals.getFirst().getVersion();
        if (version <= segments.lastKey() || removals.stream().anyMatch(removal -> removal.getVersion() != version)) {
            throw new IllegalArgumentException(
                    "removals must share one version above " + segments.lastKey() + ": " + removals);
        }
        segments.lastEntry().getValue().export().edgeVersions.forEach((edge, firstVersion) -> {
            if (!firstVersion.equals(export.edgeVersions.get(edge))) {
                List<Lifetime> edgeLifetimes = lifetimes.computeIfAbsent(edge, _ -> new ArrayList<>());
                edgeLifetimes.set(edgeLifetimes.size() - 1, new Lifetime(firstVersion, version));
            }
        });
        for (Removal removal : removals) {
            for (String key : removal.getListedKeys()) {
                if (isBanned(key, version)) {
                    addChange(banChanges, key, version, false);
                }
                if (removal.selector() instanceof Removal.Nodes nodes && nodes.blocks()) {
                    addChange(blockChanges, key, version, true);
                }
            }
        }
        addSegment(new Segment(version, List.copyOf(removals), export));
    }

    /** Adds an unblock that has reported version. Writes after that version may name keys, unless the next one blocks them again. */
    public void addUnblock(Collection<String> keys, long version) {
        keys.forEach(
                key -> blockChanges.computeIfAbsent(key, _ -> new TreeMap<>()).putIfAbsent(version + 1, false));
    }

    Collection<Segment> getSegments() {
        return segments.values();
    }

    /** Returns the export that gives version. */
    FinalGraph getExport(long version) {
        return Objects.requireNonNull(segments.floorEntry(version)).getValue().export();
    }

    List<Removal> getRemovals(long version) {
        Segment segment = segments.get(version);
        return segment == null ? List.of() : segment.removals();
    }

    Map<Edge, List<Lifetime>> getLifetimes() {
        return lifetimes;
    }

    /** Returns the lifetimes of edge, oldest first. */
    List<Lifetime> getLifetimes(Edge edge) {
        return lifetimes.getOrDefault(edge, List.of());
    }

    /** Returns the changes of all nodes, in which the removal of a banned node is an unban. */
    Map<String, NavigableMap<Long, Boolean>> getBanChanges() {
        return banChanges;
    }

    NavigableMap<Long, Boolean> getBanChanges(String key) {
        return banChanges.getOrDefault(key, Collections.emptyNavigableMap());
    }

    boolean isBanned(String key, long version) {
        var change = getBanChanges(key).floorEntry(version);
        return change != null && change.getValue();
    }

    /** Returns true if key is blocked at any version from fromVersion to toVersion. */
    boolean isBlocked(String key, long fromVersion, long toVersion) {
        NavigableMap<Long, Boolean> changes = blockChanges.getOrDefault(key, Collections.emptyNavigableMap());
        var first = changes.floorEntry(fromVersion);
        return (first != null && first.getValue())
                || changes.subMap(fromVersion, true, toVersion, true).containsValue(true);
    }

    boolean isBlocked(Edge edge, long fromVersion, long toVersion) {
        return isBlocked(edge.source(), fromVersion, toVersion) || isBlocked(edge.target(), fromVersion, toVersion);
    }

    private void addSegment(Segment segment) {
        segments.put(segment.startVersion(), segment);
        segment.export().edgeVersions.forEach((edge, firstVersion) -> {
            List<Lifetime> edgeLifetimes = lifetimes.computeIfAbsent(edge, _ -> new ArrayList<>(1));
            if (edgeLifetimes.isEmpty() || edgeLifetimes.getLast().endVersion() != Long.MAX_VALUE) {
                edgeLifetimes.add(new Lifetime(firstVersion, Long.MAX_VALUE));
            }
        });
        segment.export()
                .banChanges
                .forEach((key, changes) -> changes.tailMap(segment.startVersion(), true)
                        .forEach((version, isBanned) -> addChange(banChanges, key, version, isBanned)));
    }

    private static void addChange(
            Map<String, NavigableMap<Long, Boolean>> changes, String key, long version, boolean state) {
        changes.computeIfAbsent(key, _ -> new TreeMap<>()).put(version, state);
    }
}
