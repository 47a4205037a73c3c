package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Hub;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.core.label.LabelBase;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.FeedPosition;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.SalvagedWrites;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.shipping.EdgeReadBarrier;
import io.stitchgraph.protocol.shard.shipping.UnshippedEdges;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.ReadCallback;
import io.stitchgraph.storage.edge.ReadPriority;
import io.stitchgraph.storage.edge.Removal;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the scans of listings, exports and searches on any replica, once it has applied their version and stored that version's
 * edges. It refuses whenever the {@link ShardReader} does. Owned by the event loop.
 */
public final class ShardScanner {
    private static final int MAX_RUNNING_SCANS = 1024;

    /** Large searches can queue for long, and must leave capacity for listings and small searches. */
    private static final int MAX_SCANS_BEFORE_LOW_PRIORITY = MAX_RUNNING_SCANS / 2;

    private final ServerContext context;
    private final int shardId;
    private final ShardReader reader;
    private final DeltaFollower follower;
    private final ShardLog log;
    private final EdgeReadBarrier barrier;
    private final BanRecordBarrier banBarrier;
    private final Supplier<SalvageScan.@Nullable Snapshot> salvageSnapshot;
    private final Function<Caller, SalvageFilter> salvageFilters;

    /** A repeated attempt must not add to the edge store's queue. */
    private final RunningScans runningScans;

    private final HubScans hubScans;

    public ShardScanner(
            ServerContext context,
            int shardId,
            ShardReader reader,
            DeltaFollower follower,
            ShardLog log,
            EdgeReadBarrier barrier,
            BanRecordBarrier banBarrier,
            GroupCaller groupCaller,
            Supplier<SalvageScan.@Nullable Snapshot> salvageSnapshot) {
        this.salvageSnapshot = salvageSnapshot;
        this.context = context;
        this.shardId = shardId;
        this.reader = reader;
        this.follower = follower;
        this.log = log;
        this.barrier = barrier;
        this.banBarrier = banBarrier;
        runningScans = new RunningScans(context, shardId);
        hubScans = new HubScans(context);
        salvageFilters =
                caller -> new SalvageFilter(context, shardId, groupCaller, runningScans.createAbandonmentTest(caller));
    }

    public void handleScan(Caller caller, GroupRequest.Scan scan) {
        if (scan.kind() == GroupRequest.Scan.Kind.NODE_BAN_CHANGES || scan.kind() == GroupRequest.Scan.Kind.BAN_NOTE) {
            runWhenReadable(caller, scan.version(), /* readsEdges= */ false, () -> awaitBanRecords(caller, scan));
            return;
        }
        boolean readsEdges = scan.kind() == GroupRequest.Scan.Kind.COMPONENT_EDGES
                || scan.kind() == GroupRequest.Scan.Kind.ALL_EDGES
                || scan.kind() == GroupRequest.Scan.Kind.NOTED_BAN_CHANGES
                || scan.kind() == GroupRequest.Scan.Kind.BARE_NODES
                || scan.kind() == GroupRequest.Scan.Kind.REMOVED_NODES
                || scan.kind() == GroupRequest.Scan.Kind.REMOVED_EDGES
                || scan.kind() == GroupRequest.Scan.Kind.REMOVAL_LISTS
                || scan.kind() == GroupRequest.Scan.Kind.NEIGHBORS
                || scan.kind() == GroupRequest.Scan.Kind.HUBS;
        runWhenReadable(caller, scan.version(), readsEdges, () -> runScan(caller, scan));
    }

    public void handleNeighborhoods(Caller caller, NeighborhoodRequest request) {
        runWhenReadable(
                caller,
                request.version(),
                /* readsEdges= */ true,
                () -> {
                    int maxCount =
                            request.priority() == ReadPriority.LOW ? MAX_SCANS_BEFORE_LOW_PRIORITY : MAX_RUNNING_SCANS;
                    if (startScan(
                            caller,
                            request.getRetryNanos(),
                            request.version(),
                            request.version(),
                            runningScans.getCount() < maxCount)) {
                        runWithReverseEntries(caller, () -> readNeighborhoods(caller, request));
                    }
                });
    }

    public void handleBallRequest(Caller caller, BallRequest request) {
        recordChanges();
        boolean readsEdges = !(request instanceof BallRequest.ListBans);
        runWhenReadable(caller, request.version(), readsEdges, () -> {
            boolean hasCapacity = runningScans.getCount() < MAX_RUNNING_SCANS;
            if (startScan(
                    caller, request.getRetryNanos(), request.version(), request.getOldestVersion(), hasCapacity)) {
                runWithReverseEntries(caller, () -> runBallScan(caller, request));
            }
        });
    }

    public void recordChanges() {
        log.getEdgeStore()
                .getRecentSources()
                .renewRecording(context.platform().memory().getBudget().getRecentSourceBytes()
                        / Math.max(1, context.view().getLocalShardIds().size()));
    }

    private void runBallScan(Caller caller, BallRequest request) {
        var scan = new BallScan(
                context,
                shardId,
                log.getEdgeStore(),
                runningScans.createAbandonmentTest(caller),
                payload -> sendPayload(caller, payload));
        LabelIndex index = follower.getLabels().getIndex(request.version());
        try {
            switch (request) {
                case BallRequest.ListBans bans -> scan.listBans(bans, index);
                case BallRequest.ListChanges changes -> scan.listChanges(changes);
                case BallRequest.Expand expansion -> scan.expandNodes(expansion, index);
            }
        } catch (CorruptDataException _) {
            refuseCursor(caller);
        }
    }

    private void awaitBanRecords(Caller caller, GroupRequest.Scan scan) {
        try {
            banBarrier.runWhenStored(
                    caller, BanChangeScan.decodeKey(scan), scan.version(), () -> runScan(caller, scan));
        } catch (CorruptDataException _) {
            refuseCursor(caller);
        }
    }

    /** Only small searches are answered on the loop, because a large one must yield it. */
    private void readNeighborhoods(Caller caller, NeighborhoodRequest request) {
        EdgeStore store = log.getEdgeStore();
        ByteWriter cached = request.priority() == ReadPriority.URGENT
                ? store.findCachedNeighborhoods(
                        request.requests().openReader(),
                        request.version(),
                        context.getKnob("neighborhoodBytes", 1024, NeighborhoodRequest.MAX_RESPONSE_BYTES))
                : null;
        if (cached != null) {
            sendPayload(caller, Bytes.wrap(cached));
            return;
        }
        store.readNeighborhoods(
                request.requests().openReader(),
                request.version(),
                request.priority(),
                context.getKnob("neighborhoodBytes", 1024, NeighborhoodRequest.MAX_RESPONSE_BYTES),
                createCallback(caller, result -> sendPayload(caller, result == null ? null : Bytes.wrap(result))));
    }

    private void runWhenReadable(Caller caller, long version, boolean readsEdges, Runnable task) {
        boolean hasVersion = follower.hasApplied(version);
        if (!reader.isServing() || (follower.isBehind() && !hasVersion)) {
            ShardReader.refuse(caller);
        } else if (!hasVersion) {
            follower.waitForVersion(version, () -> runWhenReadable(caller, version, readsEdges, task));
        } else if (readsEdges && !hasCommittedLoads(version)) {
            ShardReader.refuse(caller);
        } else if (readsEdges) {
            barrier.runWhenStored(caller, version, task);
        } else {
            task.run();
        }
    }

    /** Returns true if the labels have version, and the edge store has its edges. */
    public boolean hasStoredEdges(long version) {
        return log.isRestored()
                && follower.hasApplied(version)
                && version <= barrier.getEdgeVersion()
                && hasCommittedLoads(version);
    }

    /** Returns null unless this replica has cached neighborhoods, and would now answer a read of them. */
    public @Nullable CachedNeighborhoods publishNeighborhoods() {
        EdgeStore store = reader.findEdgeStore();
        if (store == null) {
            return null;
        }
        long version = Math.min(barrier.getEdgeVersion(), follower.getLabels().getAppliedVersion());
        CachedNeighborhoods neighborhoods = store.publishNeighborhoods(version);
        return neighborhoods != null && hasStoredEdges(version) && hasReverseEntries() ? neighborhoods : null;
    }

    private boolean hasReverseEntries() {
        return context.view().getUpgradeVersion() == 0
                || log.getBackfill().isComplete(context.settings().shardCount());
    }

    /** The shard's leader logs the commit of a load within milliseconds of its version. */
    private boolean hasCommittedLoads(long version) {
        LabelStage.Activation activation = log.getStages()
                .findUncommitted(
                        follower.getLabels().getIndex(version).getStage().listActivations());
        return activation == null || activation.version() > version;
    }

    /** Returns false if it has answered instead. */
    private boolean startScan(
            Caller caller, long retryNanos, long version, long oldestReadVersion, boolean hasCapacity) {
        if (!reader.isServing() || !follower.hasApplied(version)) {
            ShardReader.refuse(caller);
        } else if (runningScans.renewScan(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else if (isExpired(oldestReadVersion)) {
            caller.sendStatus(CallResponse.Status.VERSION_EXPIRED, 0);
        } else if (!hasCapacity) {
            caller.sendStatus(CallResponse.Status.OVERLOADED, 0);
        } else {
            runningScans.addScan(caller, oldestReadVersion, retryNanos);

            return true;
        }
        return false;
    }

    private long findOldestReadVersion(GroupRequest.Scan scan) {
        if (scan.kind() == GroupRequest.Scan.Kind.SUMMARY) {
            // A search may reach a period before the base, which has each label's last totals.
            LabelBase.HeavyTotals totals = follower.getLabels().getBase().findTotals(scan.label());
            return totals != null && totals.version() > scan.version() ? scan.version() : Long.MAX_VALUE;
        }
        if (scan.kind() == GroupRequest.Scan.Kind.CHANGES) {
            return FeedPosition.decode(new ByteReader(scan.position())).afterVersion();
        }
        if (scan.getAfterVersion() > 0) {
            return scan.getAfterVersion();
        }
        return scan.isSalvage() || scan.kind() == GroupRequest.Scan.Kind.SALVAGE_FILTER
                ? Long.MAX_VALUE
                : scan.version();
    }

    private boolean isExpired(long version) {
        return version
                < Math.max(
                        log.getBanDecisions().getOldestVersion(),
                        log.getEdgeStore().getOldestVersion());
    }

    private void runScan(Caller caller, GroupRequest.Scan scan) {
        boolean hasCapacity = runningScans.getCount() < MAX_RUNNING_SCANS
                && (scan.kind() != GroupRequest.Scan.Kind.HUBS || hubScans.hasCapacity());
        if (!startScan(
                caller, GroupRequest.Scan.RETRY_NANOS, scan.version(), findOldestReadVersion(scan), hasCapacity)) {
            return;
        }
        if (scan.getAfterVersion() > 0
                && scan.getAfterVersion() < context.view().getOldestVersion()) {
            sendPayload(caller, null); // The gateway answers VERSION_EXPIRED once it knows the oldest version.
        } else if (scan.kind() == GroupRequest.Scan.Kind.SUMMARY) {
            follower.getLabels()
                    .searchSummary(scan.label(), scan.version(), found -> sendSlice(caller, found, Summary::encode));
        } else if (scan.kind() == GroupRequest.Scan.Kind.CHANGES) {
            ChangeScan.readSlice(
                    context, follower.getLabels(), scan, events -> sendSlice(caller, events, ChangeEvent::encode));
        } else if (scan.isSalvage()) {
            scanSalvage(caller, scan);
        } else if (scan.kind() == GroupRequest.Scan.Kind.SALVAGE_FILTER) {
            SalvagedWrites kept = SalvageFilter.applyRemovals(log.getEdgeStore(), scan);
            sendSlice(caller, new Slice<>(List.of(kept), null), SalvagedWrites::encode);
        } else if (!scan.listsMembers()) {
            scanExportOrEdges(caller, scan);
        } else {
            scanMembers(caller, scan);
        }
    }

    /** Answers a scan of a salvage on a replica that serves nothing else, because its log is newer than the leader's. */
    public void handleDelegatedSalvage(Caller caller, GroupRequest.Scan scan) {
        if (runningScans.renewScan(caller)) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else {
            runningScans.addScan(caller, findOldestReadVersion(scan), GroupRequest.Scan.RETRY_NANOS);
            scanSalvage(caller, scan);
        }
    }

    private void scanUnshippedEdges(Caller caller, GroupRequest.Scan scan) {
        Slice<VersionedEdge> slice = new UnshippedEdges(log, context.partitioner(), (int) scan.label())
                .readSlice(scan.position(), scan.limit());
        salvageFilters
                .apply(caller)
                .filterWrites(
                        SalvagedWrites.wrapEdges(slice.items()),
                        /* hasFirstVersions= */ false,
                        kept -> sendSlice(
                                caller,
                                kept == null ? null : new Slice<>(kept.edges(), slice.nextPosition()),
                                VersionedEdge::encode));
    }

    private void scanSalvage(Caller caller, GroupRequest.Scan scan) {
        if (scan.kind() == GroupRequest.Scan.Kind.UNSHIPPED_EDGES) {
            scanUnshippedEdges(caller, scan);
            return;
        }
        Consumer<@Nullable Slice<SalvagedWrites>> callback = slice -> sendSlice(caller, slice, SalvagedWrites::encode);
        SalvageScan.Snapshot current = salvageSnapshot.get();
        if (current == null) {
            callback.accept(null);
            return;
        }
        SalvageScan.Position position = SalvageScan.Position.decode(scan.position(), current);
        if (position.snapshot().term() == current.term()
                && position.snapshot().labelVersion() <= current.labelVersion()) {
            new SalvageScan(
                            log,
                            follower.getLabels(),
                            context.view().getOperations(),
                            salvageFilters.apply(caller),
                            position,
                            callback)
                    .readSlice();
        } else {
            callback.accept(null);
        }
    }

    private void scanMembers(Caller caller, GroupRequest.Scan scan) {
        boolean bannedOnly = scan.kind() == GroupRequest.Scan.Kind.BANNED_MEMBERS;
        try {
            Slice<byte[]> members = follower.getLabels()
                    .getIndex(scan.version())
                    .listMembers(scan.label(), scan.version(), bannedOnly, scan.position(), scan.limit());
            sendSlice(caller, members, (key, writer) -> writer.writeBytes(key));
        } catch (CorruptDataException _) {
            refuseCursor(caller);
        }
    }

    private void refuseCursor(Caller caller) {
        runningScans.removeScan(caller);
        caller.sendInvalid("cursor is not valid");
    }

    /** Returns the index for a later step of scan, or null if this replica no longer has the versions that it reads. */
    private @Nullable LabelIndex findIndex(GroupRequest.Scan scan) {
        return follower.hasApplied(scan.version()) && !isExpired(findOldestReadVersion(scan))
                ? follower.getLabels().getIndex(scan.version())
                : null;
    }

    private List<RemovalRule> listRemovalRules(GroupRequest.Scan scan) {
        List<Removal> removals = log.getEdgeStore().listRemovals(scan.getAfterVersion(), scan.version());
        boolean isListed = removals.size() == 1
                && removals.getFirst().version() == scan.version()
                && removals.getFirst().countListedItems() <= scan.limit();
        return isListed ? removals.getFirst().rules() : List.of();
    }

    private void scanExportOrEdges(Caller caller, GroupRequest.Scan scan) {
        LabelIndex index = follower.getLabels().getIndex(scan.version());
        try {
            switch (scan.kind()) {
                case BAN_CHANGES ->
                    sendSlice(
                            caller,
                            index.listBanChanges(scan.label(), scan.version(), scan.position(), scan.limit()),
                            BanChange::encode);
                case ALL_NODES ->
                    sendSlice(
                            caller,
                            index.listNodes(scan.getAfterVersion(), scan.version(), scan.position(), scan.limit()),
                            LabeledNode::encode);
                case PROBED_NODES ->
                    new ProbedNodeScan(
                                    context,
                                    () -> findIndex(scan),
                                    scan,
                                    keys -> sendSlice(caller, keys, (key, writer) -> writer.writeBytes(key)))
                            .start();
                case BARE_NODES ->
                    new BareNodeScan(
                                    log.getEdgeStore(),
                                    scan.version(),
                                    nodes -> sendSlice(caller, nodes, BareNode::encode))
                            .start(index, scan.getAfterVersion(), scan.position());
                case REMOVED_NODES ->
                    sendSlice(
                            caller,
                            scan.getAfterVersion() == 0
                                            || log.getEdgeStore().getLastRemovalVersion() <= scan.getAfterVersion()
                                    ? new Slice<byte[]>(List.of(), null)
                                    : index.listRemovedNodes(
                                            scan.getAfterVersion(), scan.version(), scan.position(), scan.limit()),
                            (key, writer) -> writer.writeBytes(key));
                case REMOVED_EDGES ->
                    log.getEdgeStore()
                            .scanRemovedEdges(
                                    index.getShardId(),
                                    scan.getAfterVersion(),
                                    scan.version(),
                                    scan.position(),
                                    scan.limit(),
                                    createCallback(
                                            caller,
                                            edges -> sendSlice(
                                                    caller,
                                                    edges,
                                                    (removed, writer) ->
                                                            removed.edge().encode(writer))));
                case REMOVAL_LISTS -> sendSlice(caller, new Slice<>(listRemovalRules(scan), null), RemovalRule::encode);
                case NODE_BAN_CHANGES ->
                    BanChangeScan.readHistory(
                            index,
                            log.getBanDecisions(),
                            scan,
                            changes -> sendSlice(caller, changes, BanChange::encode));
                case BAN_NOTE ->
                    BanChangeScan.readNote(
                            log.getBanDecisions(), scan, note -> sendSlice(caller, note, BanNote::encode));
                case NOTED_BAN_CHANGES ->
                    BanChangeScan.readShard(
                            () -> findIndex(scan),
                            log.getBanDecisions(),
                            scan,
                            changes -> sendSlice(caller, changes, BanChange::encode));
                case NEIGHBORS -> runWithReverseEntries(caller, () -> scanNeighbors(caller, scan));
                case HUBS -> runWithReverseEntries(caller, () -> scanHubs(caller, scan));
                case COMPONENT_EDGES ->
                    new ComponentEdgeReader(
                                    context.platform().loop(),
                                    follower,
                                    log.getEdgeStore(),
                                    scan,
                                    createCallback(caller, edges -> sendSlice(caller, edges, VersionedEdge::encode)))
                            .readEdges();
                default ->
                    log.getEdgeStore()
                            .scanNewEdges(
                                    scan.getAfterVersion(),
                                    scan.version(),
                                    scan.position(),
                                    scan.limit(),
                                    createCallback(caller, edges -> sendSlice(caller, edges, VersionedEdge::encode)));
            }
        } catch (CorruptDataException _) {
            refuseCursor(caller);
        }
    }

    private <T> ReadCallback<T> createCallback(Caller caller, Consumer<@Nullable T> onResult) {
        return new ReadCallback<>(runningScans.createAbandonmentTest(caller), onResult);
    }

    /** The gateway must know that this replica has the scan, because the others may refuse its hedges. */
    private void scanHubs(Caller caller, GroupRequest.Scan scan) {
        caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        hubScans.submitScan(
                log.getEdgeStore(),
                scan,
                createCallback(
                        caller, hubs -> sendSlice(caller, hubs == null ? null : new Slice<>(hubs, null), Hub::encode)));
    }

    private void scanNeighbors(Caller caller, GroupRequest.Scan scan) {
        var position = new ByteReader(scan.position());
        byte[] key = position.readBytes();
        log.getEdgeStore()
                .readNeighbors(
                        key,
                        scan.version(),
                        position.readBytes(),
                        scan.limit(),
                        createCallback(
                                caller,
                                edges -> sendSlice(
                                        caller,
                                        edges == null ? null : addKeyToPosition(key, edges),
                                        VersionedEdge::encode)));
    }

    private void runWithReverseEntries(Caller caller, Runnable scan) {
        int shardCount = context.settings().shardCount();
        if (hasReverseEntries()) {
            scan.run();
        } else if (context.view().getUpgradeVersion() == ClusterView.UNKNOWN_VERSION) {
            sendPayload(caller, null);
        } else {
            runningScans.removeScan(caller);
            String reason =
                    "the edges of earlier releases are still being indexed by their targets, which is %d%% complete on this node's shard"
                            .formatted(log.getBackfill().computePercent(shardCount));
            caller.sendResult(1, Bytes.wrap(new ByteWriter().writeString(reason)));
        }
    }

    private static Slice<VersionedEdge> addKeyToPosition(byte[] key, Slice<VersionedEdge> edges) {
        byte[] position = edges.nextPosition();
        return new Slice<>(
                edges.items(), position == null ? null : GroupRequest.Scan.encodeNeighborPosition(key, position));
    }

    private <T> void sendSlice(Caller caller, @Nullable Slice<T> slice, BiConsumer<T, ByteWriter> encoder) {
        sendPayload(caller, slice == null ? null : GroupRequest.Scan.encodeSlice(slice, encoder));
    }

    /** Refuses if payload is null, or if retention has begun to delete what the scan has read. */
    private void sendPayload(Caller caller, @Nullable Bytes payload) {
        Long oldestReadVersion = runningScans.removeScan(caller);
        if (oldestReadVersion != null && isExpired(oldestReadVersion)) {
            caller.sendStatus(CallResponse.Status.VERSION_EXPIRED, 0);
        } else if (payload == null) {
            ShardReader.refuse(caller);
        } else {
            caller.sendResult(0, payload);
        }
    }
}
