package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Hub;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.platform.StepDurations;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.BanStates;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ChangePage;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.ImportService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.api.VersionTime;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A small versioned graph that answers by breadth-first search. Tests can hold or fail its callbacks. */
class FakeGraphService implements GraphService {
    private static final int EXPORT_CHUNK_EDGE_COUNT = 1000;

    final List<VersionedEdge> edges = new CopyOnWriteArrayList<>();
    final List<BanChange> banChanges = new CopyOnWriteArrayList<>();
    final List<BanRequest> banRequests = new CopyOnWriteArrayList<>();
    final List<ReadMode> readModes = new CopyOnWriteArrayList<>();
    final List<PlacementChange> placementChanges = new CopyOnWriteArrayList<>();
    final BlockingQueue<Runnable> heldCallbacks = new LinkedBlockingQueue<>();
    final AtomicInteger exportChunkCount = new AtomicInteger();
    final StepDurations stepDurations = new StepDurations();
    final FakeOperationService operations = new FakeOperationService();
    volatile long version;
    volatile long lastTimeoutMillis;
    volatile long staleLagMillis = 1;
    volatile boolean isHolding;
    volatile boolean isHoldingBans;
    volatile boolean isReady = true;
    volatile String restartBlocker;
    volatile String writeRefusal;
    volatile boolean refusesUnforcedRestore;
    volatile Map<Integer, ServerStatus.State> serverStates =
            Map.of(0, ServerStatus.State.UP, 1, ServerStatus.State.UP, 2, ServerStatus.State.UP);
    volatile boolean isExportEndless;
    volatile boolean hasBanTimes = true;
    volatile ErrorCode failure;
    volatile RestoreStatus restore;

    /** Pinned reads of components are refused between these versions. */
    volatile long gapStart;

    volatile long gapEnd;

    volatile long firstReadableVersion;

    volatile Consumer<Routing> routingListener;

    static Routing createRouting(Set<Integer> avoidedIds) {
        return new Routing(
                0,
                42,
                List.of(new ServerAddress(0, "localhost:1", "http://localhost:2", "m", "z")),
                avoidedIds,
                List.of(new Routing.Shard(0, List.of(0))));
    }

    @Override
    public OperationService getOperations() {
        return operations;
    }

    /** Version N is committed N seconds after the epoch. */
    @Override
    public void findVersion(long epochMillis, long timeoutMillis, Callback<VersionTime> callback) {
        readTime(new ReadMode.Pinned(Math.min(version, epochMillis / 1000)), timeoutMillis, callback);
    }

    @Override
    public void readTime(ReadMode mode, long timeoutMillis, Callback<VersionTime> callback) {
        long readVersion = mode instanceof ReadMode.Pinned(long pinnedVersion) ? pinnedVersion : version;
        complete(timeoutMillis, callback, () -> new VersionTime(readVersion, readVersion * 1000));
    }

    @Override
    public void readChanges(ChangeQuery query, long timeoutMillis, Callback<ChangePage> callback) {
        List<ChangeEvent> events = List.of(
                new ChangeEvent.Flagged(1, 7, 3, 4),
                new ChangeEvent.Ban(2, "account:1".getBytes(UTF_8), true),
                new ChangeEvent.Switch(3, /* isRemoval= */ false),
                new ChangeEvent.Switch(4, /* isRemoval= */ true));
        complete(timeoutMillis, callback, () -> new ChangePage(events, 4, 5, "next", label -> "c" + label));
    }

    @Override
    public ImportService getImports() {
        return new ImportService() {
            private ImportState state = ImportState.NONE;

            @Override
            public void readState(long timeoutMillis, Callback<ImportState.Status> callback) {
                callback.handleSuccess(new ImportState.Status(state, version, 1));
            }

            @Override
            public void changeState(ImportStep step, long timeoutMillis, Callback<ImportState.Status> callback) {
                state = state.applyStep(step, version, /* isEmpty= */ true);
                readState(timeoutMillis, callback);
            }
        };
    }

    @Override
    public void startIncrement(
            Increment increment, Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        byte[] key = "account:gone".getBytes(UTF_8);
        complete(
                timeoutMillis,
                callback,
                () -> new ExportChunk(
                        version,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        List.of(key),
                        List.of(new Edge(key, key, key)),
                        List.of()));
    }

    @Override
    public void readHubs(Hubs.Order order, int limit, ReadMode mode, long timeoutMillis, Callback<Hubs> callback) {
        complete(
                timeoutMillis,
                callback,
                () -> new Hubs(
                        edges.stream()
                                .flatMap(stored -> Stream.of(
                                        stored.edge().source(), stored.edge().target()))
                                .collect(Collectors.groupingBy(ByteBuffer::wrap, Collectors.counting()))
                                .entrySet()
                                .stream()
                                .map(degree -> new Hub(degree.getKey().array(), degree.getValue(), degree.getValue()))
                                .sorted(Hub.ORDER)
                                .limit(limit)
                                .toList(),
                        0,
                        new ReadStamp(version, 0)));
    }

    @Override
    public void watchRouting(Consumer<Routing> listener) {
        routingListener = listener;
        listener.accept(createRouting(Set.of()));
    }

    @Override
    public void writeEdges(
            List<Edge> newEdges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback) {
        complete(timeoutMillis, callback, () -> {
            long newVersion = nextVersion();
            List<Integer> skippedIndexes = new ArrayList<>();
            List<VersionedEdge> storedEdges = new ArrayList<>();
            for (int index = 0; index < newEdges.size(); index++) {
                if (operations.blocks.containsKey(newEdges.get(index).target(), new BlockHasher())) {
                    skippedIndexes.add(index);
                } else {
                    storedEdges.add(new VersionedEdge(newEdges.get(index), newVersion));
                }
            }
            edges.addAll(storedEdges);
            Components result = describeNodes(checkKeys, new ReadStamp(newVersion, ReadStamp.NO_LAG));
            return new Components(result.nodes(), result.stamp(), skippedIndexes);
        });
    }

    /** The last query of either kind. */
    volatile Record searchQuery;

    /** The outcome of every search. */
    volatile NearestBan searchOutcome = new NearestBan.Answer(GraphPath.createNotFound(0), new ReadStamp(0, 0));

    @Override
    public void writeEdgesAndSearch(
            List<Edge> newEdges,
            List<byte[]> checkKeys,
            NearestBanQuery query,
            long timeoutMillis,
            Callback<CheckResult> callback) {
        searchQuery = query;
        writeEdges(
                newEdges,
                checkKeys,
                timeoutMillis,
                callback.mapResult(
                        result -> new CheckResult(result, Collections.nCopies(checkKeys.size(), searchOutcome))));
    }

    @Override
    public void findPath(PathQuery query, ReadMode mode, long timeoutMillis, Callback<PathResult> callback) {
        searchQuery = query;
        switch (searchOutcome) {
            case NearestBan.Answer answer ->
                complete(timeoutMillis, callback, () -> new PathResult(answer.path(), createStamp(mode)));
            case NearestBan.Failure failure -> callback.handleFailure(failure.code(), failure.message());
        }
    }

    @Override
    public void writeBans(BanRequest request, long timeoutMillis, Callback<BanResult> callback) {
        banRequests.add(request);
        List<byte[]> keys = request.keys();
        boolean banned = request.banned();
        OptionalLong basedOnVersion = request.basedOnVersion();
        complete(timeoutMillis, callback, isHolding || isHoldingBans, () -> {
            long newVersion = nextVersion();
            Set<String> supersededKeys = new HashSet<>();
            banChanges.stream()
                    .filter(change -> change.banned() != banned && change.version() > basedOnVersion.orElse(newVersion))
                    .forEach(change -> supersededKeys.add(decode(change.node())));
            banChanges.addAll(keys.stream()
                    .filter(key -> !supersededKeys.contains(decode(key)))
                    .map(key -> new BanChange(key, banned, newVersion, request.note()))
                    .toList());
            return new BanResult(
                    newVersion,
                    keys.stream()
                            .filter(key -> supersededKeys.contains(decode(key)))
                            .toList());
        });
    }

    @Override
    public void readConnected(
            byte[] first, byte[] second, ReadMode mode, long timeoutMillis, Callback<Connected> callback) {
        complete(timeoutMillis, callback, () -> {
            ReadStamp stamp = createStamp(mode);
            return new Connected(
                    new Snapshot(stamp.version()).findMembers(decode(first)).contains(decode(second)), stamp);
        });
    }

    @Override
    public void readComponents(List<byte[]> keys, ReadMode mode, long timeoutMillis, Callback<Components> callback) {
        if (mode instanceof ReadMode.Pinned(long pinned) && pinned < firstReadableVersion) {
            callback.handleFailure(ErrorCode.VERSION_EXPIRED, "version=" + pinned + " has expired");
            return;
        }
        if (mode instanceof ReadMode.Pinned(long pinned) && pinned > gapStart && pinned < gapEnd) {
            callback.handleFailure(
                    ErrorCode.INVALID_ARGUMENT, "like every version between " + gapStart + " and " + gapEnd);
            return;
        }
        complete(timeoutMillis, callback, () -> describeNodes(keys, createStamp(mode)));
    }

    @Override
    public void listMembers(ListingStart start, int limit, long timeoutMillis, Callback<Page<byte[]>> callback) {
        complete(timeoutMillis, callback, () -> {
            Listing listing = resolveListing(start);
            return listing.createPage(
                    limit,
                    listing.members().stream()
                            .filter(key -> !listing.bannedOnly()
                                    || listing.snapshot().bannedKeys.contains(key))
                            .map(key -> key.getBytes(UTF_8))
                            .toList());
        });
    }

    @Override
    public void listEdges(ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback) {
        complete(timeoutMillis, callback, () -> {
            Listing listing = resolveListing(start);
            return listing.createPage(
                    limit,
                    edges.stream()
                            .filter(edge -> edge.version() <= listing.stamp().version())
                            .filter(edge -> listing.members()
                                    .contains(decode(edge.edge().source())))
                            .toList());
        });
    }

    @Override
    public void listNeighbors(
            ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback) {
        complete(timeoutMillis, callback, () -> {
            Listing listing = resolveListing(start);
            byte[] key = listing.key().getBytes(UTF_8);
            return listing.createPage(
                    limit,
                    edges.stream()
                            .filter(edge -> edge.version() <= listing.stamp().version())
                            .filter(edge -> Arrays.equals(edge.edge().source(), key)
                                    || Arrays.equals(edge.edge().target(), key))
                            .toList());
        });
    }

    @Override
    public void listBanChanges(ListingStart start, int limit, long timeoutMillis, Callback<Page<BanEvent>> callback) {
        complete(timeoutMillis, callback, () -> {
            Listing listing = resolveListing(start);
            return listing.createPage(
                    limit,
                    banChanges.stream()
                            .filter(change ->
                                    change.version() <= listing.stamp().version())
                            .filter(change -> decode(change.node()).equals(listing.key()))
                            .map(change -> new BanEvent(change, change.version() * 1000))
                            .toList());
        });
    }

    @Override
    public void startExport(Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        complete(timeoutMillis, callback, () -> readChunk(createStamp(mode).version(), 0));
    }

    @Override
    public void startSalvage(int shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        var bans = List.of(new BanChange(new byte[] {'a'}, true, 3), new BanChange(new byte[] {'b'}, true, 2));
        complete(
                timeoutMillis,
                callback,
                () -> new ExportChunk(createStamp(mode).version(), List.of(), bans, List.of(), List.of(), null));
    }

    @Override
    public void startKeyExport(
            long afterVersion, Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        var node = new ExportChunk.Node(new byte[] {'a'}, null, false);
        complete(
                timeoutMillis,
                callback,
                () -> new ExportChunk(version, List.of(), List.of(), List.of(node), List.of(), null));
    }

    @Override
    public void startComponentExport(
            Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        var node = new ExportChunk.Node(new byte[] {'a'}, "c1", true);
        complete(
                timeoutMillis,
                callback,
                () -> new ExportChunk(
                        createStamp(mode).version(), List.of(), List.of(), List.of(node), List.of(), null));
    }

    @Override
    public void continueExport(ExportChunk.Position position, long timeoutMillis, Callback<ExportChunk> callback) {
        complete(
                timeoutMillis,
                callback,
                () -> readChunk(
                        position.version(),
                        ByteBuffer.wrap(position.shardPosition()).getInt()));
    }

    @Override
    public ServerStatus getStatus() {
        List<Integer> replicas = List.of(0, 1, 2);
        return new ServerStatus(
                0,
                isReady,
                restartBlocker,
                version,
                operations.retention.oldestVersion(),
                6,
                1,
                replicas.stream()
                        .map(id -> new ServerAddress(
                                id,
                                "127.0.0.1:" + (7401 + 4 * id),
                                "http://127.0.0.1:" + (7400 + 4 * id),
                                "machine-" + id,
                                "zone-a"))
                        .toList(),
                serverStates,
                Set.of(2),
                writeRefusal,
                new ServerStatus.Group(ServerStatus.ROOT_GROUP_ID, 1, replicas, replicas),
                List.of(
                        new ServerStatus.Group(0, 0, replicas, replicas),
                        new ServerStatus.Group(1, null, replicas, replicas)),
                List.of(
                        new ServerStatus.LocalReplica(0, true, 2, version, null),
                        new ServerStatus.LocalReplica(1, false, 3, 0, isReady ? null : "waiting for a leader")),
                new ServerStatus.Graph(12, 3, List.of(new ServerStatus.LargeComponent("c1", 9, 1))),
                restore,
                Map.of("elections", 4L, "expired_reports", 0L),
                Map.of("root_backlog_bytes", 512L),
                stepDurations);
    }

    @Override
    public void changePlacement(PlacementChange change, long timeoutMillis, Callback<Long> callback) {
        complete(timeoutMillis, callback, () -> {
            placementChanges.add(change);
            return placementChanges.size() + 1L;
        });
    }

    @Override
    public void writeNodes(List<byte[]> keys, long timeoutMillis, Callback<Long> callback) {
        complete(timeoutMillis, callback, () -> version);
    }

    @Override
    public void requireVersion(long version, long timeoutMillis, Callback<Long> callback) {
        complete(
                timeoutMillis,
                callback,
                () -> createStamp(new ReadMode.Pinned(version)).version());
    }

    @Override
    public void readRestoreBans(List<byte[]> keys, long timeoutMillis, Callback<BanStates> callback) {
        complete(timeoutMillis, callback, () -> new BanStates(18, keys, List.of()));
    }

    @Override
    public void changeRestore(RestoreStep step, long timeoutMillis, Callback<Optional<RestoreStatus>> callback) {
        complete(
                timeoutMillis,
                callback,
                () -> step instanceof RestoreStep.Begin begin && (begin.isForced() || !refusesUnforcedRestore)
                        ? Optional.of(new RestoreStatus(7, "incomplete", List.of(18L), "a1", refusesUnforcedRestore))
                        : Optional.ofNullable(restore).filter(RestoreStatus::hadNodes));
    }

    @Override
    public void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback) {
        callback.handleSuccess(7);
    }

    @Override
    public void bootstrapServer(Callback<Integer> callback) {
        callback.handleSuccess(4);
    }

    @Override
    public int forceVerification() {
        return 2;
    }

    private synchronized long nextVersion() {
        version = version + 1;
        return version;
    }

    private <T> void complete(long timeoutMillis, Callback<T> callback, Supplier<T> result) {
        complete(timeoutMillis, callback, isHolding, result);
    }

    private <T> void complete(long timeoutMillis, Callback<T> callback, boolean isHeld, Supplier<T> result) {
        lastTimeoutMillis = timeoutMillis;
        Runnable completion = () -> {
            if (failure == null) {
                callback.handleSuccess(result.get());
            } else {
                callback.handleFailure(failure, "injected failure of shard 7");
            }
        };
        if (isHeld) {
            heldCallbacks.add(completion);
        } else {
            completion.run();
        }
    }

    private ReadStamp createStamp(ReadMode mode) {
        readModes.add(mode);
        return switch (mode) {
            case ReadMode.Fresh _ -> new ReadStamp(version, 0);
            case ReadMode.Stale _ -> new ReadStamp(version, staleLagMillis);
            case ReadMode.Pinned pinned -> new ReadStamp(pinned.version(), ReadStamp.NO_LAG);
        };
    }

    private Components describeNodes(List<byte[]> keys, ReadStamp stamp) {
        var snapshot = new Snapshot(stamp.version());
        return new Components(
                keys.stream()
                        .map(key -> {
                            Set<String> members = snapshot.findMembers(decode(key));
                            long bannedCount = members.stream()
                                    .filter(snapshot.bannedKeys::contains)
                                    .count();
                            return new Components.NodeState(
                                    key,
                                    snapshot.bannedKeys.contains(decode(key)),
                                    createId(members),
                                    members.size(),
                                    bannedCount);
                        })
                        .toList(),
                stamp);
    }

    private Listing resolveListing(ListingStart start) {
        return switch (start) {
            case ListingStart.Node node ->
                createListing(createStamp(node.mode()), 0, node.bannedOnly(), decode(node.key()));
            // The status of this fake lists the component c1, which stands for that of the first edge.
            case ListingStart.ComponentId(String id, boolean bannedOnly, ReadMode mode) ->
                createListing(
                        createStamp(mode),
                        0,
                        bannedOnly,
                        id.equals("c1") ? decode(edges.getFirst().edge().source()) : "");
            case ListingStart.Cursor cursor -> {
                List<String> parts = List.of(
                        decode(Base64.getUrlDecoder().decode(cursor.cursor())).split(",", 4));
                yield createListing(
                        new ReadStamp(Long.parseLong(parts.get(0)), ReadStamp.NO_LAG),
                        Integer.parseInt(parts.get(1)),
                        Boolean.parseBoolean(parts.get(2)),
                        parts.get(3));
            }
        };
    }

    private Listing createListing(ReadStamp stamp, int offset, boolean bannedOnly, String key) {
        var snapshot = new Snapshot(stamp.version());
        return new Listing(stamp, offset, bannedOnly, key, snapshot, snapshot.findMembers(key));
    }

    private ExportChunk readChunk(long exportVersion, int offset) {
        exportChunkCount.incrementAndGet();
        List<VersionedEdge> visible =
                edges.stream().filter(edge -> edge.version() <= exportVersion).toList();
        int end = Math.min(visible.size(), offset + EXPORT_CHUNK_EDGE_COUNT);
        if (end == visible.size() && !isExportEndless) {
            List<BanChange> changes = banChanges.stream()
                    .filter(change -> change.version() <= exportVersion)
                    .toList();
            return new ExportChunk(exportVersion, visible.subList(offset, end), changes, List.of(), List.of(), null)
                    .withBanTimes(changes.stream()
                            .map(change -> hasBanTimes ? change.version() * 1000 : BanNote.NO_TIME)
                            .toList());
        }
        byte[] position = ByteBuffer.allocate(4).putInt(end % visible.size()).array();
        return new ExportChunk(
                exportVersion,
                visible.subList(offset, end),
                List.of(),
                List.of(),
                List.of(),
                new ExportChunk.Position(exportVersion, 0, 0, ExportChunk.Section.EDGES, position));
    }

    private static String createId(Set<String> members) {
        return members.isEmpty() ? null : "c" + Integer.toHexString(members.hashCode());
    }

    private static String decode(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    private record Listing(
            ReadStamp stamp, int offset, boolean bannedOnly, String key, Snapshot snapshot, Set<String> members) {
        <T> Page<T> createPage(int limit, List<T> items) {
            int end = Math.min(items.size(), offset + limit);
            byte[] cursor = (stamp.version() + "," + end + "," + bannedOnly + "," + key).getBytes(UTF_8);
            String nextCursor = end == items.size()
                    ? null
                    : Base64.getUrlEncoder().withoutPadding().encodeToString(cursor);
            return new Page<>(createId(members), members.size(), items.subList(offset, end), nextCursor, stamp);
        }
    }

    private final class Snapshot {
        private final Map<String, List<String>> neighbors = new HashMap<>();
        private final Set<String> bannedKeys = new HashSet<>();

        Snapshot(long snapshotVersion) {
            for (VersionedEdge edge : edges) {
                if (edge.version() <= snapshotVersion) {
                    getNeighbors(edge.edge().source()).add(decode(edge.edge().target()));
                    getNeighbors(edge.edge().target()).add(decode(edge.edge().source()));
                }
            }
            for (BanChange change : banChanges) {
                if (change.version() <= snapshotVersion && change.banned()) {
                    getNeighbors(change.node()).add(decode(change.node()));
                    bannedKeys.add(decode(change.node()));
                } else if (change.version() <= snapshotVersion) {
                    bannedKeys.remove(decode(change.node()));
                }
            }
        }

        private List<String> getNeighbors(byte[] key) {
            return neighbors.computeIfAbsent(decode(key), _ -> new ArrayList<>());
        }

        Set<String> findMembers(String key) {
            Set<String> members = new TreeSet<>();
            var queue = new ArrayDeque<>(neighbors.containsKey(key) ? List.of(key) : List.of());
            while (!queue.isEmpty()) {
                String member = queue.remove();
                if (members.add(member)) {
                    queue.addAll(neighbors.get(member));
                }
            }
            return members;
        }
    }
}
