package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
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
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.RoutingWatch;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.CheckActivity;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.listing.FeedRead;
import io.stitchgraph.protocol.gateway.listing.HubFinder;
import io.stitchgraph.protocol.gateway.listing.ListingCursor;
import io.stitchgraph.protocol.gateway.listing.Listings;
import io.stitchgraph.protocol.gateway.lookup.VersionSource;
import io.stitchgraph.protocol.gateway.read.BanStateRead;
import io.stitchgraph.protocol.gateway.read.ComponentReads;
import io.stitchgraph.protocol.gateway.read.ImportCalls;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.PointRead;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.gateway.read.SummaryRead;
import io.stitchgraph.protocol.gateway.read.TimeReads;
import io.stitchgraph.protocol.gateway.read.VersionCheck;
import io.stitchgraph.protocol.gateway.read.WriteFence;
import io.stitchgraph.protocol.gateway.search.SearchHost;
import io.stitchgraph.protocol.gateway.search.Searches;
import io.stitchgraph.protocol.gateway.upload.OperationCalls;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.gateway.write.Writes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns clients' requests into calls to shards and the root. It holds no durable state. Owned by the event loop. */
public final class Gateway implements GraphService {
    private static final int MAX_READ_COST = 65_536;
    private static final int MAX_LISTING_COST = 1 << 20;
    private static final int MIN_LISTING_COST = 2048;

    /** A page also ends at a size in bytes, so a higher limit costs little more. */
    private static final int MAX_PAGE_COST = MAX_LISTING_COST / 64;

    /** A ranking of hubs occupies a worker on every shard. */
    private static final int HUBS_COST = MAX_LISTING_COST / 16;

    /** The calls that concern this server and not the graph. */
    public interface Administration extends SearchHost {
        ServerStatus getStatus();

        void bootstrapServer(Callback<Integer> callback);

        void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback);

        int forceVerification();

        /** Returns true if this server has a replica of shardId that is in contact with a leader and a majority. */
        boolean acceptsWrites(int shardId);
    }

    private final ServerContext context;
    private final Administration administration;
    private final Services services;
    private final Listings listings;
    private final HubFinder hubs;
    private final Writes writes;
    private final Searches searches;
    private final StageCalls stageCalls;
    private final OperationCalls operations;
    private final ImportCalls imports;
    private final Admission reads;
    private final Admission batchReads;
    private final Admission versionChecks;
    private final Admission scans;
    private final Admission feeds;

    public Gateway(ServerContext context, VersionSource readVersions, Administration administration) {
        this.context = context;
        this.administration = administration;
        services = Services.create(context, readVersions);
        listings = new Listings(services);
        hubs = new HubFinder(services);
        writes = new Writes(services, administration::acceptsWrites);
        searches = new Searches(services, administration);
        stageCalls = new StageCalls(context, services.dispatcher());
        imports = new ImportCalls(services);
        operations = new OperationCalls(services, imports);
        reads = new Admission(context, "reads");
        batchReads = new Admission(context, "reads");
        versionChecks = new Admission(context, "checks of a required version");
        scans = new Admission(context, "listings");
        feeds = new Admission(context, "reads of the change feed");
    }

    public Searches getSearches() {
        return searches;
    }

    public StageCalls getStageCalls() {
        return stageCalls;
    }

    /** Returns the blocks that this server has heard of. */
    public BlockList getKnownBlocks() {
        return services.blocks().getList();
    }

    public GroupCaller getGroupCaller() {
        return services.dispatcher();
    }

    public void registerHandlers(MessageRouter router) {
        router.addHandler(
                CallResponse.class,
                (senderId, response) ->
                        services.clock().runEvent(() -> services.dispatcher().handleResponse(senderId, response)));
    }

    /** Runs handler, which ends a step of many requests. Their timers share one reading of the clock. */
    public void runEvent(Runnable handler) {
        services.clock().runEvent(handler);
    }

    public void handleNewMetadata() {
        services.metadataBarrier().handleNewMetadata();
        services.standbyLag().handleNewMetadata();
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        services.heavyCache().handleVersionUpdate(versionUpdate);
        services.recentChanges().handleVersionUpdate(versionUpdate);
        services.blocks().handleVersionUpdate(versionUpdate.version(), versionUpdate.blockVersion());
        if (context.loopIndex() == 0) {
            hubs.handleVersionUpdate(versionUpdate);
        }
        searches.handleVersionUpdate(versionUpdate);
        services.recentChanges().runWaiters();
    }

    public void handleDisconnect(int serverId) {
        services.dispatcher().handleDisconnect(serverId);
    }

    /** Reads the summary of a label that exists at version, from whichever shard has it. */
    public void readSummary(long label, long version, long timeoutMillis, Callback<Summary> callback) {
        scans.startRequest(new SummaryRead(services, label, version, callback), 1, Long.MAX_VALUE, timeoutMillis);
    }

    public long getWriteCostInFlight() {
        return writes.getCostInFlight();
    }

    /** Makes bulk work yield to the checks that another gateway of this server has just served. */
    public void markChecksActive() {
        services.checks().markActive();
    }

    public Map<String, Long> getGauges() {
        Map<String, Long> gauges = new TreeMap<>();
        gauges.put("in_flight_edges", writes.getCostInFlight());
        gauges.put("blocked_nodes", (long) services.blocks().getList().countBlocks());
        hubs.addGauges(gauges);
        services.standbyLag().addGauges(gauges);
        return gauges;
    }

    @Override
    public void writeEdges(
            List<Edge> edges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback) {
        writes.writeEdges(edges, checkKeys, timeoutMillis, callback);
    }

    @Override
    public void writeEdgesAndSearch(
            List<Edge> edges,
            List<byte[]> checkKeys,
            NearestBanQuery query,
            long timeoutMillis,
            Callback<CheckResult> callback) {
        Callback<Components> onChecked = searches.addSearches(edges, checkKeys, query, timeoutMillis, callback);
        if (edges.isEmpty()) {
            readComponents(checkKeys, ReadMode.FRESH, timeoutMillis, onChecked);
        } else {
            writeEdges(edges, checkKeys, timeoutMillis, onChecked);
        }
    }

    @Override
    public void writeBans(BanRequest request, long timeoutMillis, Callback<BanResult> callback) {
        writes.writeBans(request, timeoutMillis, callback);
    }

    @Override
    public void writeNodes(List<byte[]> keys, long timeoutMillis, Callback<Long> callback) {
        writes.writeNodes(keys, timeoutMillis, callback);
    }

    @Override
    public void readConnected(
            byte[] first, byte[] second, ReadMode mode, long timeoutMillis, Callback<Connected> callback) {
        var body = new PointRead<>(
                services,
                List.of(first, second),
                NodeReader.Purpose.LABELS,
                (nodes, stamp) -> new Connected(
                        nodes.getLabel(0) != Labels.NONE && nodes.getLabel(0) == nodes.getLabel(1), stamp));
        services.checks().recordCheck();
        reads.startRequest(
                new Read<>(services, mode, body, callback), Admission.REQUEST_COST + 2, MAX_READ_COST, timeoutMillis);
    }

    @Override
    public void readComponents(List<byte[]> keys, ReadMode mode, long timeoutMillis, Callback<Components> callback) {
        boolean isCheck = keys.size() <= CheckActivity.MAX_CHECK_ITEMS;
        if (isCheck && !keys.isEmpty() && !CheckActivity.isProbe(keys)) {
            services.checks().recordCheck();
        }
        long byteLimit = context.platform().memory().getBudget().getGatewayKeyBytes() / context.gatewayCount();
        (isCheck ? reads : batchReads)
                .startRequest(
                        keys.size()
                                        <= services.context()
                                                .getKnob("unslicedKeyCount", 2, GraphService.MAX_UNSLICED_ITEMS)
                                ? ComponentReads.createRead(services, keys, mode, callback)
                                : ComponentReads.createSlicedRead(services, keys, mode, callback),
                        Admission.computeCost(keys.size(), Admission.countKeyBytes(keys), MAX_READ_COST, byteLimit),
                        MAX_READ_COST,
                        timeoutMillis);
    }

    @Override
    public void findPath(PathQuery query, ReadMode mode, long timeoutMillis, Callback<PathResult> callback) {
        searches.findPath(query, mode, timeoutMillis, callback);
    }

    @Override
    public void listMembers(ListingStart start, int limit, long timeoutMillis, Callback<Page<byte[]>> callback) {
        startPage(GroupRequest.Scan.Kind.MEMBERS, start, limit, ByteReader::readBytes, timeoutMillis, callback);
    }

    @Override
    public void listEdges(ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback) {
        startPage(GroupRequest.Scan.Kind.COMPONENT_EDGES, start, limit, VersionedEdge::decode, timeoutMillis, callback);
    }

    @Override
    public void listNeighbors(
            ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback) {
        startPage(GroupRequest.Scan.Kind.NEIGHBORS, start, limit, VersionedEdge::decode, timeoutMillis, callback);
    }

    @Override
    public void listBanChanges(ListingStart start, int limit, long timeoutMillis, Callback<Page<BanEvent>> callback) {
        // The root's leader looks up a time for each item.
        int pageLimit = Math.min(limit, GroupRequest.Scan.MAX_SMALL_LIMIT);
        startPageRead(listings.createBanHistoryRead(start, pageLimit, callback), pageLimit, timeoutMillis, callback);
    }

    @Override
    public void findVersion(long epochMillis, long timeoutMillis, Callback<VersionTime> callback) {
        batchReads.startRequest(
                TimeReads.createVersionRead(services, epochMillis, callback),
                Admission.REQUEST_COST,
                MAX_READ_COST,
                timeoutMillis);
    }

    @Override
    public void readTime(ReadMode mode, long timeoutMillis, Callback<VersionTime> callback) {
        batchReads.startRequest(
                TimeReads.createTimeRead(services, mode, callback),
                Admission.REQUEST_COST,
                MAX_READ_COST,
                timeoutMillis);
    }

    @Override
    public void readChanges(ChangeQuery query, long timeoutMillis, Callback<ChangePage> callback) {
        feeds.startRequest(new FeedRead(services, query, callback), MIN_LISTING_COST, MAX_LISTING_COST, timeoutMillis);
    }

    @Override
    public void readHubs(Hubs.Order order, int limit, ReadMode mode, long timeoutMillis, Callback<Hubs> callback) {
        scans.startRequest(hubs.createRead(order, limit, mode, callback), HUBS_COST, MAX_LISTING_COST, timeoutMillis);
    }

    @Override
    public void startExport(
            @Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        startExportAt(ExportChunk.Section.BAN_CHANGES, null, shardId, mode, timeoutMillis, callback);
    }

    @Override
    public void startComponentExport(
            @Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        startExportAt(ExportChunk.Section.NODES, null, shardId, mode, timeoutMillis, callback);
    }

    @Override
    public void startKeyExport(
            long afterVersion,
            @Nullable Integer shardId,
            ReadMode mode,
            long timeoutMillis,
            Callback<ExportChunk> callback) {
        var increment = new Increment(afterVersion, /* hasHead= */ false, /* hasTail= */ true);
        startExportAt(ExportChunk.Section.KEYS, increment, shardId, mode, timeoutMillis, callback);
    }

    @Override
    public void startSalvage(int shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        startExportAt(ExportChunk.Section.UNSHIPPED_EDGES, null, shardId, mode, timeoutMillis, callback);
    }

    @Override
    public void startIncrement(
            Increment increment,
            @Nullable Integer shardId,
            ReadMode mode,
            long timeoutMillis,
            Callback<ExportChunk> callback) {
        startExportAt(
                increment.hasHead() ? ExportChunk.Section.REMOVED_NODES : ExportChunk.Section.EDGES,
                increment,
                shardId,
                mode,
                timeoutMillis,
                callback);
    }

    private void startExportAt(
            ExportChunk.Section section,
            @Nullable Increment increment,
            @Nullable Integer shardId,
            ReadMode mode,
            long timeoutMillis,
            Callback<ExportChunk> callback) {
        int lastShardId = context.settings().shardCount() - 1;
        if (shardId != null && (shardId < 0 || shardId > lastShardId)) {
            callback.handleFailure(
                    ErrorCode.INVALID_ARGUMENT, "shard=" + shardId + " must be from 0 to " + lastShardId);
            return;
        }
        int firstShardId = shardId == null ? 0 : shardId;
        LongFunction<ExportChunk.Position> positionAt = version -> new ExportChunk.Position(
                version,
                firstShardId,
                shardId == null ? lastShardId : shardId,
                section,
                new byte[0],
                firstShardId,
                increment);
        scans.startRequest(
                listings.createExportRead(mode, positionAt, callback),
                MIN_LISTING_COST,
                MAX_LISTING_COST,
                timeoutMillis);
    }

    /** Has no cost limit: an export has one chunk in flight, and a refusal would end it halfway. */
    @Override
    public void continueExport(ExportChunk.Position position, long timeoutMillis, Callback<ExportChunk> callback) {
        Read<ExportChunk> read =
                listings.createExportRead(new ReadMode.Pinned(position.version()), _ -> position, callback);
        scans.startRequest(read, MIN_LISTING_COST, Long.MAX_VALUE, timeoutMillis);
    }

    @Override
    public OperationCalls getOperations() {
        return operations;
    }

    @Override
    public ImportCalls getImports() {
        return imports;
    }

    @Override
    public void watchRouting(Consumer<Routing> listener) {
        RoutingWatch.start(context, listener);
    }

    @Override
    public ServerStatus getStatus() {
        return administration.getStatus();
    }

    @Override
    public void changePlacement(PlacementChange change, long timeoutMillis, Callback<Long> callback) {
        var request = new Request<>(callback) {
            @Override
            public void start() {
                Call call = Call.createFor(this, response -> complete(response.value()));
                services.dispatcher().startCall(Placement.ROOT, new GroupRequest.ChangePlacement(change), call);
            }
        };
        scans.startRequest(request, MIN_LISTING_COST, MAX_LISTING_COST, timeoutMillis);
    }

    @Override
    public void requireVersion(long version, long timeoutMillis, Callback<Long> callback) {
        versionChecks.startRequest(
                VersionCheck.createWritesRequest(services, version, callback),
                Admission.REQUEST_COST,
                MAX_READ_COST,
                timeoutMillis);
    }

    @Override
    public void changeRestore(RestoreStep step, long timeoutMillis, Callback<Optional<RestoreStatus>> callback) {
        var request = new Request<>(callback) {
            @Override
            public void start() {
                WriteFence.runIfWritable(services, this, this::callRoot);
            }

            private void callRoot() {
                services.dispatcher()
                        .startCall(
                                Placement.ROOT,
                                new GroupRequest.ChangeRestore(step),
                                Call.createFor(this, this::handleState));
            }

            private void handleState(CallResponse response) {
                RestoreState restore =
                        RestoreState.decodeNullable(response.payload().openReader());
                complete(Optional.ofNullable(restore).map(RestoreState::createStatus));
            }
        };
        scans.startRequest(request, MIN_LISTING_COST, MAX_LISTING_COST, timeoutMillis);
    }

    @Override
    public void readRestoreBans(List<byte[]> keys, long timeoutMillis, Callback<BanStates> callback) {
        scans.startRequest(
                BanStateRead.createRequest(services, keys, callback),
                MIN_LISTING_COST,
                MAX_LISTING_COST,
                timeoutMillis);
    }

    @Override
    public void bootstrapServer(Callback<Integer> callback) {
        administration.bootstrapServer(callback);
    }

    @Override
    public void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback) {
        administration.finalizeUpgrade(timeoutMillis, callback);
    }

    @Override
    public int forceVerification() {
        return administration.forceVerification();
    }

    private <T> void startPage(
            GroupRequest.Scan.Kind kind,
            ListingStart start,
            int limit,
            Function<ByteReader, T> decoder,
            long timeoutMillis,
            Callback<Page<T>> callback) {
        startPageRead(listings.createPageRead(kind, start, limit, decoder, callback), limit, timeoutMillis, callback);
    }

    private <T> void startPageRead(
            @Nullable Read<Page<T>> read, int limit, long timeoutMillis, Callback<Page<T>> callback) {
        if (read == null) {
            callback.handleFailure(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
        } else {
            scans.startRequest(
                    read, Math.clamp(limit, MIN_LISTING_COST, MAX_PAGE_COST), MAX_LISTING_COST, timeoutMillis);
        }
    }
}
