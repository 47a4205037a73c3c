package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.EdgeList;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.ban.BanWrite;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.CheckActivity;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Admits the writes of one gateway. Checks have a limit of their own, so that no other write can displace them. Checks
 * and ordinary batches, also of bans, start at once, and all other writes are sliced. Owned by the event loop.
 */
public final class Writes {
    private static final int MAX_COST_LIMIT = 65_536;
    private static final int MIN_COST_LIMIT = 2048;

    /** Clients send all checks of a hot key to one gateway, and most of a check's cost is not pairs. */
    private static final int MIN_CHECK_COST_LIMIT = 4 * MIN_COST_LIMIT;

    /** Admitted writes are due within half of their timeouts, so these two bound their rate beside checks. */
    private static final long MAX_YIELDING_KEY_BYTES = 4 << 20;

    private static final int YIELDING_COST_FACTOR = 2;

    private final Services services;
    private final int maxUnslicedCount;
    private final ServerContext context;
    private final Appends appends;
    private final Admission checks;
    private final Admission batches;

    /** acceptsWrites tests whether this server's replica of a shard is in contact with a leader and a majority. */
    public Writes(Services services, IntPredicate acceptsWrites) {
        maxUnslicedCount = services.context().getKnob("unslicedItemCount", 16, GraphService.MAX_UNSLICED_ITEMS);
        this.services = services;
        context = services.context();
        appends = new Appends(context, services.dispatcher(), new LogSelector(context, acceptsWrites));
        checks = new Admission(context, "writes");
        batches = new Admission(context, "writes");
    }

    public long getCostInFlight() {
        return checks.getCostInFlight() + batches.getCostInFlight();
    }

    public void writeEdges(
            List<Edge> givenEdges, List<byte[]> checkKeys, long timeoutMillis, Callback<Components> callback) {
        if (refuseForExhaustion(false, givenEdges.size(), callback)) {
            return;
        }
        int itemCount = givenEdges.size() + checkKeys.size();
        EdgeList edges = EdgeList.copyOf(givenEdges);
        long byteCount = Admission.countKeyBytes(checkKeys) + edges.getByteCount();
        if (itemCount <= CheckActivity.MAX_CHECK_ITEMS) {
            services.checks().recordCheck();
            startWrite(
                    checks,
                    new EdgeWrite(services, appends, edges, checkKeys, callback),
                    itemCount,
                    byteCount,
                    timeoutMillis);
        } else if (edges.size() <= maxUnslicedCount) {
            startWrite(
                    batches,
                    new EdgeWrite(services, appends, edges, checkKeys, callback),
                    batches.estimateEdgeCost(edges.size(), computeCostLimit(MIN_COST_LIMIT)) + checkKeys.size(),
                    byteCount,
                    timeoutMillis);
        } else {
            var write = new SlicedWrite<Edge, Components>(
                    services,
                    edges,
                    edges::countBytes,
                    (slice, firstIndex, isLast, _, onResult) -> new EdgeWrite(
                            services,
                            appends,
                            slice,
                            isLast ? checkKeys : List.of(),
                            onResult.mapResult(result -> shiftSkippedEdges(result, firstIndex))),
                    Writes::mergeResults,
                    result -> result.stamp().version(),
                    callback);
            startWrite(batches, write, itemCount, byteCount, timeoutMillis);
        }
    }

    /** A key is in only one slice, because a request takes effect at most once for each node. */
    public void writeBans(BanRequest request, long timeoutMillis, Callback<BanResult> callback) {
        List<byte[]> keys = request.keys();
        if (refuseForExhaustion(true, keys.size(), callback)) {
            return;
        }
        Set<ByteBuffer> startedKeys = new HashSet<>();
        BiFunction<List<byte[]>, Callback<BanResult>, BanWrite> createWrite = (slice, onResult) -> new BanWrite(
                services,
                slice.stream()
                        .filter(key -> startedKeys.add(ByteBuffer.wrap(key)))
                        .toList(),
                request,
                onResult);
        Request<BanResult> write = keys.size() <= maxUnslicedCount
                ? createWrite.apply(keys, callback)
                : new SlicedWrite<byte[], BanResult>(
                        services,
                        keys,
                        index -> keys.get(index).length,
                        (slice, _, _, _, onResult) -> createWrite.apply(slice, onResult),
                        BanResult::mergeWith,
                        /* versionGetter= */ null,
                        callback);
        startWrite(batches, write, keys.size(), Admission.countKeyBytes(keys), timeoutMillis);
    }

    public void writeNodes(List<byte[]> keys, long timeoutMillis, Callback<Long> callback) {
        if (refuseForExhaustion(false, keys.size(), callback)) {
            return;
        }
        var write = new SlicedWrite<byte[], Long>(
                services,
                keys,
                index -> keys.get(index).length,
                (slice, _, _, _, onResult) -> new NodeWrite(services, slice, onResult),
                Math::max,
                Long::longValue,
                callback);
        startWrite(batches, write, keys.size(), Admission.countKeyBytes(keys), timeoutMillis);
    }

    private static Components shiftSkippedEdges(Components result, int offset) {
        return new Components(
                result.nodes(),
                result.stamp(),
                result.skippedEdges().stream().map(index -> offset + index).toList());
    }

    private static Components mergeResults(Components earlier, Components later) {
        return new Components(
                later.nodes(),
                later.stamp(),
                Stream.concat(earlier.skippedEdges().stream(), later.skippedEdges().stream())
                        .toList());
    }

    private void startWrite(Admission admission, Request<?> write, int itemCount, long byteCount, long timeoutMillis) {
        long byteLimit = context.platform().memory().getBudget().getGatewayKeyBytes() / context.gatewayCount();
        boolean isYielding = write instanceof SlicedWrite && services.checks().isActive();
        if (isYielding) {
            byteLimit = Math.min(byteLimit, MAX_YIELDING_KEY_BYTES);
        }
        long costLimit = computeCostLimit(admission == checks ? MIN_CHECK_COST_LIMIT : MIN_COST_LIMIT);
        admission.startRequest(
                write,
                Admission.computeCost(
                        isYielding ? YIELDING_COST_FACTOR * itemCount : itemCount, byteCount, costLimit, byteLimit),
                Admission.computeCost(0, byteCount, costLimit, byteLimit),
                costLimit,
                timeoutMillis);
    }

    /** Returns true if it has failed callback. */
    private boolean refuseForExhaustion(boolean isBan, int itemCount, Callback<?> callback) {
        ResourceExhaustion exhaustion = context.view().getExhaustion();
        if (exhaustion == null || (isBan && itemCount <= exhaustion.maxBanCount())) {
            return false;
        }
        callback.handleFailure(ErrorCode.RESOURCE_EXHAUSTED, exhaustion.formatRefusal());
        return true;
    }

    /**
     * The pairs in flight on all gateways must stay well below windowEntryCount. Otherwise their reports expire, and
     * resolving them again adds to the load that made them expire.
     */
    private long computeCostLimit(int minLimit) {
        int windowShare = context.settings().windowEntryCount()
                / context.view().getPlacement().servers().size()
                / context.gatewayCount()
                / 2;
        return Math.clamp(windowShare, minLimit, MAX_COST_LIMIT);
    }
}
