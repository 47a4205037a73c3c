package io.stitchgraph.protocol.gateway.listing;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Hub;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Admission;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.read.Read;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads the hubs of all shards. It remembers which version was current 10 minutes ago, and on the root's leader it
 * measures the fastest growth once a minute, for the metrics. Owned by the event loop.
 */
public final class HubFinder {
    private static final long SAMPLE_NANOS = 30_000 * MILLISECOND;
    private static final long WINDOW_NANOS = 600_000 * MILLISECOND;
    private static final long MEASUREMENT_NANOS = 60_000 * MILLISECOND;
    private static final long MEASUREMENT_TIMEOUT_MILLIS = 50_000;
    private static final int MEASURED_HUBS_PER_SHARD = 20;

    private record Sample(long nanos, long version) {}

    private final Services services;
    private final ServerContext context;
    private final Admission admission;

    /** Oldest first. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long measuredNanos;
    private List<Hub> growingHubs = List.of();

    public HubFinder(Services services) {
        this.services = services;
        context = services.context();
        admission = new Admission(context, "measurements of hubs");
        measuredNanos = context.getNanoTime();
    }

    public Read<Hubs> createRead(Hubs.Order order, int limit, ReadMode mode, Callback<Hubs> callback) {
        long afterVersion = order == Hubs.Order.DEGREE || samples.isEmpty()
                ? 0
                : samples.getFirst().version();
        return createRead(afterVersion, limit, limit, mode, callback);
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        long nowNanos = context.getNanoTime();
        // A new cluster skips from version 0, which would turn the ranking by growth into the costlier one by degree.
        if (update.version() == 0
                || (!samples.isEmpty() && nowNanos - samples.getLast().nanos() < SAMPLE_NANOS)) {
            return;
        }
        samples.addLast(new Sample(nowNanos, update.version()));
        samples.removeIf(sample -> nowNanos - sample.nanos() > WINDOW_NANOS);
        if (update.rootLeaderId() != context.serverId() || samples.getFirst().version() >= update.version()) {
            growingHubs = List.of();
        } else if (nowNanos - measuredNanos >= MEASUREMENT_NANOS) {
            measuredNanos = nowNanos;
            Callback<Hubs> onResult =
                    Callback.create(result -> growingHubs = result.hubs(), (_, _) -> growingHubs = List.of());
            admission.startRequest(
                    createRead(
                            samples.getFirst().version(),
                            MEASURED_HUBS_PER_SHARD,
                            Integer.MAX_VALUE,
                            ReadMode.FRESH,
                            onResult),
                    1,
                    Long.MAX_VALUE,
                    MEASUREMENT_TIMEOUT_MILLIS);
        }
    }

    /** A new hub has at least doubled its degree. The gauges name no key, because metrics outlive a removal. */
    public void addGauges(Map<String, Long> gauges) {
        gauges.put("hub_added_edges", findMaxGrowth(_ -> true));
        gauges.put("new_hub_added_edges", findMaxGrowth(hub -> 2 * hub.addedEdgeCount() >= hub.degree()));
    }

    private long findMaxGrowth(Predicate<Hub> condition) {
        return growingHubs.stream()
                .filter(condition)
                .mapToLong(Hub::addedEdgeCount)
                .max()
                .orElse(0);
    }

    private Read<Hubs> createRead(
            long afterVersion, int shardLimit, int limit, ReadMode mode, Callback<Hubs> callback) {
        Read.Body<Hubs> body = (read, version) -> {
            var scan =
                    new GroupRequest.Scan(GroupRequest.Scan.Kind.HUBS, afterVersion, version, new byte[0], shardLimit);
            List<Hub> hubs = new ArrayList<>();
            int[] pendingCount = {context.settings().shardCount()};
            Consumer<CallResponse> onResponse = response -> {
                if (response.value() != 0) {
                    read.fail(
                            ErrorCode.UNAVAILABLE,
                            response.payload().openReader().readString());
                    return;
                }
                hubs.addAll(GroupRequest.Scan.decodeSlice(response.payload(), Hub::decode)
                        .items());
                hubs.sort(Hub.ORDER);
                hubs.subList(Math.min(limit, hubs.size()), hubs.size()).clear();
                if (--pendingCount[0] == 0) {
                    read.finish(stamp -> new Hubs(hubs, afterVersion, stamp));
                }
            };
            for (int shardId = 0; shardId < context.settings().shardCount(); shardId++) {
                services.dispatcher().startCall(shardId, scan, Call.createFor(read, onResponse));
            }
        };
        return new Read<>(services, mode, body, callback);
    }
}
