package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.Routing;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.RoutingWatch;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.ReadVersionMessage;
import io.stitchgraph.protocol.message.RestoreState;
import io.stitchgraph.protocol.message.Shortage;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.storage.EdgeStore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Turns clients' requests into calls to shards and the root. It holds no durable state. Owned by the event loop. */
public final class Gateway implements GraphService {
    // Costs are in edges or keys, with an allowance for each request.
    private static final int REQUEST_COST = 8;
    private static final int MAX_WRITE_COST = 65_536;
    private static final int MIN_WRITE_COST_LIMIT = 2048;
    private static final int MAX_READ_COST = 65_536;
    private static final int MAX_LISTING_COST = 1 << 20;
    private static final int MIN_LISTING_COST = 2048;

    /** The calls that concern this server and not the graph. */
    public interface Administration {
        ServerStatus getStatus();

        int forceVerification();
    }

    private final ServerContext context;
    private final Administration administration;
    private final Services services;
    private final Listings listings;
    private final Admission writes;
    private final Admission reads;
    private final Admission scans;

    public Gateway(
            ServerContext context,
            RootLink rootLink,
            Administration administration,
            IntFunction<@Nullable EdgeStore> localEdgeStores) {
        this.context = context;
        this.administration = administration;
        var dispatcher = new Dispatcher(context, rootLink);
        services = new Services(
                context,
                dispatcher,
                new Lookups(context, dispatcher),
                new RepeatFinder(context, localEdgeStores),
                new Appends(context, dispatcher),
                new ReadVersions(context, rootLink),
                new LedgerGate(context.view()),
                new HeavyCache(context.settings().heavyThreshold()),
                new RecentChanges());
        listings = new Listings(services);
        writes = new Admission(context, "writes");
        reads = new Admission(context, "reads");
        scans = new Admission(context, "listings");
    }

    public void handleResponse(int senderId, CallResponse response) {
        services.dispatcher().handleResponse(senderId, response);
    }

    public void handleReadVersionMessage(int senderId, ReadVersionMessage message) {
        services.readVersions().handleMessage(senderId, message);
    }

    public void handleNewLedger() {
        services.ledgerGate().handleNewLedger();
    }

    public void handleFrame(StreamMessage.Frame frame) {
        services.heavyCache().handleFrame(frame);
        services.recentChanges().handleFrame(frame);
    }

    public void handleDisconnect(int serverId) {
        services.dispatcher().handleDisconnect(serverId);
    }

    public void handleRootRouteChange() {
        services.dispatcher().handleRootRouteChange();
    }

    public long getWriteCostInFlight() {
        return writes.getCostInFlight();
    }

    @Override
    public void writeEdges(
            List<Edge> edges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback) {
        startWrite(new EdgeWrite(services, edges, checkKeys, callback), edges.size() + checkKeys.size(), timeoutMillis);
    }

    @Override
    public void writeBans(
            List<byte[]> keys,
            boolean banned,
            OptionalLong basedOnVersion,
            long timeoutMillis,
            Callback<BanResult> callback) {
        startWrite(
                new BanWrite(services, keys, banned, basedOnVersion, timeoutMillis, callback),
                keys.size(),
                timeoutMillis);
    }

    @Override
    public void writeNodes(List<byte[]> keys, long timeoutMillis, Callback<Long> callback) {
        startWrite(new NodeWrite(services, keys, callback), keys.size(), timeoutMillis);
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
        reads.startRequest(new Read<>(services, mode, body, callback), REQUEST_COST + 2, MAX_READ_COST, timeoutMillis);
    }

    @Override
    public void readComponents(List<byte[]> keys, ReadMode mode, long timeoutMillis, Callback<Components> callback) {
        var body = new PointRead<>(
                services, keys, NodeReader.Purpose.COUNTS, (nodes, stamp) -> new Components(nodes.listStates(), stamp));
        var read = new Read<>(services, mode, body, callback);
        reads.startRequest(
                keys.isEmpty() ? read.allowDuringRestore() : read,
                REQUEST_COST + keys.size(),
                MAX_READ_COST,
                timeoutMillis);
    }

    @Override
    public void listMembers(ListingStart start, int limit, long timeoutMillis, Callback<Page<byte[]>> callback) {
        startPage(Operation.Scan.Kind.MEMBERS, start, limit, ByteReader::readBytes, timeoutMillis, callback);
    }

    @Override
    public void listEdges(ListingStart start, int limit, long timeoutMillis, Callback<Page<VersionedEdge>> callback) {
        startPage(Operation.Scan.Kind.COMPONENT_EDGES, start, limit, VersionedEdge::decode, timeoutMillis, callback);
    }

    @Override
    public void startExport(
            @Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        startExportAt(ExportChunk.Section.BAN_CHANGES, shardId, mode, timeoutMillis, callback);
    }

    @Override
    public void startComponentExport(
            @Nullable Integer shardId, ReadMode mode, long timeoutMillis, Callback<ExportChunk> callback) {
        startExportAt(ExportChunk.Section.NODES, shardId, mode, timeoutMillis, callback);
    }

    private void startExportAt(
            ExportChunk.Section section,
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
        LongFunction<ExportChunk.Position> positionAt = version -> new ExportChunk.Position(
                version, shardId == null ? 0 : shardId, shardId == null ? lastShardId : shardId, section, new byte[0]);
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
            void start() {
                Call call = Call.createFor(this, response -> complete(response.value()));
                services.dispatcher().startCall(Placement.ROOT, new Operation.ChangePlacement(change), call);
            }
        };
        scans.startRequest(request, MIN_LISTING_COST, MAX_LISTING_COST, timeoutMillis);
    }

    @Override
    public void changeRestore(RestoreStep step, long timeoutMillis, Callback<Optional<RestoreStatus>> callback) {
        var request = new Request<>(callback) {
            @Override
            void start() {
                services.dispatcher()
                        .startCall(
                                Placement.ROOT,
                                new Operation.ChangeRestore(step),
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
    public int forceVerification() {
        return administration.forceVerification();
    }

    /** The pairs in flight on all gateways must stay well below the root's window, or overload would feed on expiry. */
    private void startWrite(Request<?> request, int itemCount, long timeoutMillis) {
        Shortage shortage = context.view().getShortage();
        if (shortage != null && !(request instanceof BanWrite && itemCount <= shortage.maxBanCount())) {
            request.fail(ErrorCode.RESOURCE_EXHAUSTED, shortage.formatRefusal());
            return;
        }
        int windowShare = context.settings().windowEntryCount()
                / context.view().getPlacement().servers().size()
                / 2;
        long costLimit = Math.clamp(windowShare, MIN_WRITE_COST_LIMIT, MAX_WRITE_COST);
        writes.startRequest(request, REQUEST_COST + itemCount, costLimit, timeoutMillis);
    }

    private <T> void startPage(
            Operation.Scan.Kind kind,
            ListingStart start,
            int limit,
            Function<ByteReader, T> decoder,
            long timeoutMillis,
            Callback<Page<T>> callback) {
        Read<Page<T>> read = listings.createPageRead(kind, start, limit, decoder, callback);
        if (read == null) {
            callback.handleFailure(ErrorCode.INVALID_ARGUMENT, ListingCursor.INVALID_MESSAGE);
        } else {
            scans.startRequest(read, Math.max(limit, MIN_LISTING_COST), MAX_LISTING_COST, timeoutMillis);
        }
    }
}
