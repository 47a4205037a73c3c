package io.stitchgraph.simulation;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.testkit.NetworkConditions;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.graph.TrafficProfile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts the frames between simulated servers under the benchmark's default load, routed as the Java client does, on a
 * network with a round trip of 2.3 ms. Simulated servers take no CPU time, so the latencies show only round trips, syncs and batching delays.
 *
 * <pre>
 * TrafficMeter SERVER_COUNT EDGES_PER_SECOND QUERIES_PER_SECOND
 * </pre>
 */
public final class TrafficMeter {
    private static final Duration WARMUP = Duration.ofMillis(300);
    private static final Duration MEASUREMENT = Duration.ofMillis(250);
    /** Servers measure their round trips, which bound the pacing, only while there are checks. */
    private static final Duration PROBING_DELAY = Duration.ofSeconds(4);

    private static final int PROBING_EDGE_RATE = 500;

    /** The frames that ship the preloaded edges belong to no measurement. */
    private static final Duration SHIPPING_DELAY = Duration.ofSeconds(1);

    private static final long TIMEOUT_MILLIS = 5000;
    private static final int PRELOAD_REQUEST_COUNT = 200;
    private static final int PRELOAD_REQUEST_PAYMENTS = 400;
    /** Lets the giant of the small preloaded graph be heavy. */
    private static final int HEAVY_THRESHOLD = 2000;

    private final int serverCount;
    private final GraphCluster cluster;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SyntheticGraph graph =
            new SyntheticGraph(TrafficProfile.DEFAULT.createParameters(1, "traffic"), Slice.WHOLE);
    private final List<Long> writeNanos = new ArrayList<>();
    private final List<Long> readNanos = new ArrayList<>();
    private final ClientRouter router;
    private FrameCounts frameTypes = new FrameCounts();
    private List<Integer> gatewayIds;
    private long position;

    /** Rates other than messageRate are frames per second, and those of one server count both directions. */
    record Traffic(double totalRate, double meanRate, long rootLeaderRate, long firstRelayRate, long messageRate) {}

    TrafficMeter(int serverCount) {
        this(serverCount, ClusterSettings.DEFAULT_RELAY_THRESHOLD);
    }

    /** Starts the cluster and preloads it. */
    TrafficMeter(int serverCount, int relayThreshold) {
        this.serverCount = serverCount;
        gatewayIds = IntStream.range(0, serverCount).boxed().toList();
        var servers = GraphCluster.createAddresses(serverCount);
        var defaults = ClusterSettings.createDefault(1, PlacementPlanner.countShardServers(servers), servers);
        cluster = new GraphCluster(
                1,
                new ClusterSettings(
                        1,
                        defaults.shardCount(),
                        defaults.foundingServers(),
                        defaults.windowEntryCount(),
                        HEAVY_THRESHOLD,
                        256 << 10,
                        relayThreshold,
                        defaults.dedicatedThreshold()));
        cluster.getNetwork()
                .setConditions(
                        NetworkConditions.RELIABLE.withLatency(Duration.ofNanos(800_000), Duration.ofNanos(1_500_000)));
        cluster.waitUntilReady();
        router = new ClientRouter(cluster, random);
        router.watchServer(serverCount / 2);
        for (int index = 0; index < PRELOAD_REQUEST_COUNT; index++) {
            sendWrite(PRELOAD_REQUEST_PAYMENTS);
            cluster.getScheduler().runFor(Duration.ofMillis(5));
        }
        cluster.getScheduler().runFor(SHIPPING_DELAY);
    }

    public static void main(String[] arguments) {
        var meter = new TrafficMeter(Integer.parseInt(arguments[0]));
        for (int index = 0; index < 3 * PRELOAD_REQUEST_COUNT; index++) {
            meter.sendWrite(PRELOAD_REQUEST_PAYMENTS);
            meter.cluster.getScheduler().runFor(Duration.ofMillis(5));
        }
        meter.startLoad(PROBING_EDGE_RATE, 0, PROBING_DELAY);
        meter.cluster.getScheduler().runFor(PROBING_DELAY);
        Traffic traffic =
                meter.measureTraffic(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), MEASUREMENT);
        System.out.printf("%s%n%s%n%s%n", meter.frameTypes.formatRates(MEASUREMENT), traffic, meter.takeLatencies());
    }

    GraphCluster getCluster() {
        return cluster;
    }

    /** Sets the servers that receive requests. Initially all do. */
    void setGatewayIds(List<Integer> serverIds) {
        gatewayIds = serverIds;
    }

    /** Describes the latencies of the requests that have completed since the last call. */
    String takeLatencies() {
        String text = "write-then-check %s, fresh read %s"
                .formatted(formatPercentiles(writeNanos), formatPercentiles(readNanos));
        writeNanos.clear();
        readNanos.clear();
        return text;
    }

    /** Schedules open-loop requests for duration, which run as the caller advances the time. */
    void startLoad(int edgeRate, int queryRate, Duration duration) {
        long endNanos = cluster.getScheduler().getNanoTime() + duration.toNanos();
        double paymentRate = (double) edgeRate * SyntheticGraph.ROUND_PAYMENTS / SyntheticGraph.ROUND_EDGES;
        scheduleArrivals(paymentRate, endNanos, () -> sendWrite(1));
        scheduleArrivals(queryRate, endNanos, this::sendRead);
    }

    Traffic measureTraffic(int edgeRate, int queryRate, Duration duration) {
        startLoad(edgeRate, queryRate, WARMUP.plus(duration));
        cluster.getScheduler().runFor(WARMUP);
        writeNanos.clear();
        readNanos.clear();
        frameTypes = new FrameCounts();
        long[] frameCounts = new long[serverCount];
        cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            frameTypes.addFrame(frame);
            frameCounts[senderId]++;
            frameCounts[receiverId]++;
            return true;
        });
        cluster.getScheduler().runFor(duration);
        long[] rates = LongStream.of(frameCounts)
                .map(count -> count * 1000 / duration.toMillis())
                .toArray();
        double rateSum = (double) Arrays.stream(rates).sum();
        int rootLeaderId = cluster.findLeaderId(Placement.ROOT).orElseThrow();
        return new Traffic(
                rateSum / 2,
                rateSum / serverCount,
                rates[rootLeaderId],
                rates[0],
                frameTypes.getMessageCount() * 1000 / duration.toMillis());
    }

    private void scheduleArrivals(double rate, long endNanos, Runnable sender) {
        if (rate > 0 && cluster.getScheduler().getNanoTime() < endNanos) {
            cluster.getScheduler().schedule((long) (random.nextExponential() * 1e9 / rate), () -> {
                sender.run();
                scheduleArrivals(rate, endNanos, sender);
            });
        }
    }

    private void sendWrite(int paymentCount) {
        List<Edge> edges = LongStream.range(position, position + paymentCount)
                .mapToObj(graph::getPayment)
                .flatMap(payment -> payment.edges().stream())
                .map(edge ->
                        new Edge(encodeKey(edge.source()), encodeKey(edge.target()), Keys.encodeKey(edge.getType())))
                .toList();
        position += paymentCount;
        OptionalInt routedId = paymentCount > 1
                ? OptionalInt.empty()
                : router.findWriteServer(edges.stream()
                        .map(edge -> new String(edge.source(), StandardCharsets.UTF_8))
                        .toList());
        callGateway(
                routedId,
                service -> service.writeEdges(
                        edges, List.of(edges.getLast().target()), TIMEOUT_MILLIS, createCallback(writeNanos)));
    }

    private void sendRead() {
        var edge = graph.getPayment(random.nextLong(position)).edges().getFirst();
        byte[] source = encodeKey(edge.source());
        OptionalInt routedId = router.findReadServer(graph.getKeyCodec().formatKey(edge.source()));
        if (random.nextBoolean()) {
            callGateway(
                    routedId,
                    service -> service.readComponents(
                            List.of(source), ReadMode.FRESH, TIMEOUT_MILLIS, createCallback(readNanos)));
        } else {
            callGateway(
                    routedId,
                    service -> service.readConnected(
                            source,
                            encodeKey(edge.target()),
                            ReadMode.FRESH,
                            TIMEOUT_MILLIS,
                            createCallback(readNanos)));
        }
    }

    private void callGateway(OptionalInt routedId, Consumer<GraphService> call) {
        int serverId = routedId.isPresent() && gatewayIds.contains(routedId.getAsInt())
                ? routedId.getAsInt()
                : gatewayIds.get(random.nextInt(gatewayIds.size()));
        GraphCluster.Incarnation gateway = cluster.getIncarnation(serverId);
        gateway.getLoop().execute(() -> call.accept(gateway.getService()));
    }

    private byte[] encodeKey(Node node) {
        return Keys.encodeKey(graph.getKeyCodec().formatKey(node));
    }

    private <T> Callback<T> createCallback(List<Long> latencyNanos) {
        long startNanos = cluster.getScheduler().getNanoTime();
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                latencyNanos.add(cluster.getScheduler().getNanoTime() - startNanos);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                throw new IllegalStateException("a request failed with code=" + code + ": " + message);
            }
        };
    }

    private static String formatPercentiles(List<Long> nanos) {
        double[] millis =
                nanos.stream().mapToDouble(value -> value / 1e6).sorted().toArray();
        return millis.length == 0
                ? "absent"
                : "p50 %.1f, p99 %.1f ms".formatted(millis[millis.length / 2], millis[millis.length * 99 / 100]);
    }
}
