package io.stitchgraph.oracle;

import io.stitchgraph.oracle.StoredHistory.Lifetime;
import io.stitchgraph.oracle.StoredHistory.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;

/** Checks that the version of each removal equals the version before it without what matches, and has no other change. */
final class RemovalChecker {
    /** Whether a removal must take an edge. Only an expiry and the undoing of a load depend on writes whose outcome may be unknown. */
    private enum Match {
        NEVER,
        POSSIBLE,
        CERTAIN
    }

    /** @param storedVersion a version from which on the write has stored the edge, if it has at all */
    private record Write(Outcome outcome, long storedVersion) {}

    private record Ban(BanWrite write, Object evidence) {}

    private final StoredHistory history;
    private final EdgeWriteChecker edgeWrites;
    private final Findings findings;
    private final List<Removal> removals;
    private final List<Ban> bans = new ArrayList<>();
    private final Map<String, Long> startTimesByIdempotencyKey = new HashMap<>();
    private final Set<Edge> undoneEdges = new HashSet<>();
    private final boolean hasExpiry;
    private final Map<Edge, List<Write>> writesByEdge = new HashMap<>();
    private final Map<Edge, List<BulkLoad>> loadsByEdge = new HashMap<>();

    RemovalChecker(StoredHistory history, EdgeWriteChecker edgeWrites, Findings findings) {
        this.history = history;
        this.edgeWrites = edgeWrites;
        this.findings = findings;
        removals = history.getSegments().stream()
                .flatMap(segment -> segment.removals().stream())
                .toList();
        hasExpiry = removals.stream().anyMatch(removal -> removal.selector() instanceof Removal.Expiry);
        for (Removal removal : removals) {
            if (removal.selector() instanceof Removal.Load load) {
                undoneEdges.addAll(load.edges());
            }
        }
    }

    void addEdgeWrite(List<Edge> edges, Outcome outcome) {
        var write = new Write(
                outcome,
                edges.size() <= EdgeWriteChecker.MAX_ATOMIC_EDGE_COUNT
                        ? outcome.version()
                        : outcome.priorObservedVersion() + 1);
        edges.stream()
                .filter(this::dependsOnWrites)
                .forEach(edge -> writesByEdge
                        .computeIfAbsent(edge, _ -> new ArrayList<>())
                        .add(write));
    }

    void addLoad(BulkLoad load) {
        if (load.state() != BulkLoad.State.FAILED) {
            load.edges().stream()
                    .filter(this::dependsOnWrites)
                    .forEach(edge -> loadsByEdge
                            .computeIfAbsent(edge, _ -> new ArrayList<>())
                            .add(load));
        }
    }

    void addBanWrite(BanWrite write, Object evidence) {
        bans.add(new Ban(write, evidence));
        if (!write.idempotencyKey().isEmpty()) {
            startTimesByIdempotencyKey.merge(
                    write.idempotencyKey(), write.outcome().startTime(), Math::min);
        }
    }

    /**
     * A removal of nodes must fail instead of erasing a ban that its requester cannot have known. The copies of a request
     * are one request, which begins with the first.
     */
    private void checkBanWrite(BanWrite write, Object evidence) {
        long startTime = startTimesByIdempotencyKey.getOrDefault(
                write.idempotencyKey(), write.outcome().startTime());
        for (Removal removal : removals) {
            if (write.banned()
                    && startTime > removal.acceptedTime()
                    && write.outcome().version() < removal.getVersion()
                    && write.keys().stream()
                            .anyMatch(key -> removal.getListedKeys().contains(key)
                                    && !write.skippedKeys().contains(key)
                                    && history.isBanned(key, removal.getVersion() - 1))) {
                findings.addViolation(
                        Rule.REMOVALS,
                        "the removal with version=%d erases a ban that followed its request"
                                .formatted(removal.getVersion()),
                        evidence);
            }
        }
    }

    /** The count for a load or an expiry depends on other writes, so it has only an upper bound. */
    void checkDryRun(Removal.Selector selector, long version, long edgeCount, Object evidence) {
        long namedCount = history.getExport(version).edgeVersions.entrySet().stream()
                .filter(entry -> entry.getValue() <= version && selector.namesEdge(entry.getKey(), entry.getValue()))
                .count();
        findings.addCount("dry runs", 1);
        if ((selector instanceof Removal.Load || selector instanceof Removal.Expiry)
                ? edgeCount > namedCount
                : edgeCount != namedCount) {
            findings.addViolation(Rule.REMOVALS, "expected removedEdgeCount=" + namedCount, evidence);
        }
    }

    /** Follows the last write. */
    void checkRemovals() {
        bans.forEach(ban -> checkBanWrite(ban.write(), ban.evidence()));
        Segment previous = null;
        for (Segment segment : history.getSegments()) {
            if (previous != null) {
                checkEdges(previous.export(), segment);
                checkBans(previous.export(), segment);
            }
            previous = segment;
        }
        history.getBanChanges()
                .forEach((key, changes) -> changes.forEach((version, isBanned) -> {
                    if (isBanned && history.isBlocked(key, version, version)) {
                        findings.addViolation(
                                Rule.REMOVALS, "this node is banned while it is blocked, at version=" + version, key);
                    }
                }));
    }

    private void checkEdges(FinalGraph before, Segment segment) {
        long version = segment.startVersion();
        List<Removal> sharing = segment.removals();
        long[] minCounts = new long[sharing.size()];
        long[] maxCounts = new long[sharing.size()];
        before.edgeVersions.forEach((edge, firstVersion) -> {
            List<Match> matches = sharing.stream()
                    .map(removal -> matchEdge(removal, edge, firstVersion))
                    .toList();
            long matchCount =
                    matches.stream().filter(match -> match != Match.NEVER).count();
            boolean isRemoved =
                    !firstVersion.equals(segment.export().edgeVersions.get(edge));
            if (isRemoved ? matchCount == 0 : matches.contains(Match.CERTAIN)) {
                findings.addViolation(
                        isRemoved ? Rule.DURABILITY : Rule.REMOVALS,
                        "the removal with version=%d must %s this edge"
                                .formatted(version, isRemoved ? "keep" : "remove"),
                        edge);
            }
            for (int index = 0; index < matches.size(); index++) {
                if (isRemoved && matches.get(index) != Match.NEVER) {
                    minCounts[index] += matchCount == 1 ? 1 : 0;
                    maxCounts[index]++;
                }
            }
        });
        segment.export().edgeVersions.forEach((edge, firstVersion) -> {
            if (firstVersion <= version && !firstVersion.equals(before.edgeVersions.get(edge))) {
                findings.addViolation(
                        Rule.REMOVALS,
                        "this edge appears with version=%d at the removal with version=%d"
                                .formatted(firstVersion, version),
                        edge);
            }
        });
        for (int index = 0; index < sharing.size(); index++) {
            Removal removal = sharing.get(index);
            findings.addCount("removals", 1);
            if (removal.removedEdgeCount() < minCounts[index] || removal.removedEdgeCount() > maxCounts[index]) {
                findings.addViolation(
                        Rule.REMOVALS,
                        "expected removedEdgeCount from %d to %d".formatted(minCounts[index], maxCounts[index]),
                        removal);
            }
            if (version <= removal.outcome().priorObservedVersion()) {
                findings.addViolation(
                        Rule.REMOVALS, "the removal has a version that was visible before its request", removal);
            }
        }
    }

    /** The earlier ban changes of a removed node must leave the export, and all others must stay. */
    private void checkBans(FinalGraph before, Segment segment) {
        long version = segment.startVersion();
        Set<String> keys = new TreeSet<>(before.banChanges.keySet());
        keys.addAll(segment.export().banChanges.keySet());
        Set<String> removedKeys = findRemovedKeys(before, segment);
        for (String key : keys) {
            Map<Long, Boolean> expected = removedKeys.contains(key) ? Map.of() : before.getBanChanges(key);
            NavigableMap<Long, Boolean> actual =
                    segment.export().getBanChanges(key).headMap(version, true);
            if (!actual.equals(expected)) {
                findings.addViolation(
                        Rule.REMOVALS,
                        "expected the ban changes %s at version=%d, but found %s".formatted(expected, version, actual),
                        key);
            }
        }
    }

    /** Returns the keys that the removals of segment list, and those that they isolate and therefore remove. */
    static Set<String> findRemovedKeys(FinalGraph before, Segment segment) {
        Set<String> keys = new HashSet<>();
        for (Removal removal : segment.removals()) {
            if (removal.removesIsolatedNodes()) {
                before.edgeVersions.forEach((edge, firstVersion) -> {
                    if (removal.selector().namesEdge(edge, firstVersion)) {
                        keys.addAll(List.of(edge.source(), edge.target()));
                    }
                });
            }
        }
        keys.removeIf(key -> before.isBanned(key, segment.startVersion()));
        segment.export().edgeVersions.forEach((edge, firstVersion) -> {
            if (firstVersion <= segment.startVersion()) {
                keys.remove(edge.source());
                keys.remove(edge.target());
            }
        });
        segment.removals().forEach(removal -> keys.addAll(removal.getListedKeys()));
        return keys;
    }

    private Match matchEdge(Removal removal, Edge edge, long firstVersion) {
        if (!removal.selector().namesEdge(edge, firstVersion)) {
            return Match.NEVER;
        }
        if (removal.selector() instanceof Removal.Expiry expiry) {
            return matchExpiry(expiry, removal.getVersion(), edge);
        }
        if (!(removal.selector() instanceof Removal.Load undone)) {
            return Match.CERTAIN;
        }
        long version = removal.getVersion();
        long absentVersion = history.getLifetimes(edge).stream()
                .mapToLong(Lifetime::endVersion)
                .filter(endVersion -> endVersion < version)
                .max()
                .orElse(0);
        Match match = Match.CERTAIN;
        for (Write write : writesByEdge.getOrDefault(edge, List.of())) {
            Outcome outcome = write.outcome();
            if (outcome.version() < version && write.storedVersion() > absentVersion) {
                return Match.NEVER;
            }
            if (outcome.priorObservedVersion() < version - 1 && edgeWrites.canReach(edge, outcome, firstVersion)) {
                match = Match.POSSIBLE;
            }
        }
        for (BulkLoad load : loadsByEdge.getOrDefault(edge, List.of())) {
            if (load.state() == BulkLoad.State.UNKNOWN) {
                match = load.priorObservedVersion() < version - 1 ? Match.POSSIBLE : match;
            } else if (load.version() != undone.version()
                    && load.version() >= firstVersion
                    && load.version() < version) {
                if (!isUndone(load, version) && (load.version() == firstVersion || !mayHaveSkipped(load, edge))) {
                    return Match.NEVER;
                }
                match = Match.POSSIBLE;
            }
        }
        return match;
    }

    private Match matchExpiry(Removal.Expiry expiry, long version, Edge edge) {
        Match match = Match.CERTAIN;
        for (Write write : writesByEdge.getOrDefault(edge, List.of())) {
            Outcome outcome = write.outcome();
            if (outcome.version() < version
                    && (write.storedVersion() >= expiry.periodVersion()
                            || outcome.startTime() >= expiry.lastSeenTime())) {
                return Match.NEVER;
            }
            if (outcome.priorObservedVersion() < version - 1 && !hasEndedBefore(outcome, expiry.periodVersion())) {
                match = Match.POSSIBLE;
            }
        }
        for (BulkLoad load : loadsByEdge.getOrDefault(edge, List.of())) {
            if (load.state() == BulkLoad.State.UNKNOWN) {
                match = load.priorObservedVersion() < version - 1 ? Match.POSSIBLE : match;
            } else if (load.version() >= expiry.periodVersion()
                    && load.version() < version
                    && !isUndone(load, version)) {
                if (!mayHaveSkipped(load, edge)) {
                    return Match.NEVER;
                }
                match = Match.POSSIBLE;
            }
        }
        findings.addCount(match == Match.CERTAIN ? "edges that must expire" : "edges that may expire", 1);
        return match;
    }

    /** A copy that the cluster has sent again can be stored until the next removal, whatever that removes. */
    private boolean hasEndedBefore(Outcome write, long version) {
        return write.isAcknowledged()
                && removals.stream()
                        .anyMatch(removal -> removal.getVersion() <= version
                                && removal.outcome().startTime() > write.endTime());
    }

    private boolean dependsOnWrites(Edge edge) {
        return hasExpiry || undoneEdges.contains(edge);
    }

    /** A load skips the edges of a node that is blocked during its upload, also if the block ends before its version. */
    private boolean mayHaveSkipped(BulkLoad load, Edge edge) {
        return history.isBlocked(edge, load.startVersion(), load.version());
    }

    private boolean isUndone(BulkLoad load, long version) {
        return removals.stream()
                .anyMatch(removal -> removal.getVersion() <= version
                        && removal.selector() instanceof Removal.Load undone
                        && undone.version() == load.version());
    }
}
