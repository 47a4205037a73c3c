package io.stitchgraph.simulation;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.Connected;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.link.FrameRouter;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Counts the frames between simulated servers under the benchmark's default load, routed as the Java client does, on a
 * network with a round trip of 2.3 ms. Simulated servers take no CPU time, so the latencies show only round trips, syncs and batching delays.
 * With --loaded-network, packets cost time and machines stall, as on the machines of docs/scaling.md.
 *
 * <pre>
 * TrafficMeter SERVER_COUNT EDGES_PER_SECOND QUERIES_PER_SECOND [OPTIONS]
 * </pre>
 */
public final class TrafficMeter {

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

    private static final int CLIENT_COUNT = 24;

    private final int serverCount;
    private final Duration warmup;
    private final long batchNanos;
    private final @Nullable Batch[] batches = new Batch[CLIENT_COUNT];
    private final Set<ClientFrame> clientFrames = new HashSet<>();
    private final Map<String, Integer> refusalCounts = new TreeMap<>();
    private final Map<String, Long> counterRates = new TreeMap<>();
    private final GraphCluster cluster;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SyntheticGraph graph =
            new SyntheticGraph(TrafficProfile.DEFAULT.createParameters(1, "traffic"), Slice.WHOLE);
    private final List<Long> writeNanos = new ArrayList<>();
    private final List<Long> readNanos = new ArrayList<>();
    private final ClientRouter router;
    private FrameCounts frameTypes = new FrameCounts();
    private StepBreakdown steps = new StepBreakdown(List.of());
    private List<Integer> gatewayIds;
    private @Nullable RemoteClients remoteClients;
    private long position;
    private int requestPaymentCount = 1;

    /** The first three rates after totalRate are the frames per second of one server, in both directions. peakRate is that of all in the busiest 10 ms. */
    record Traffic(
            double totalRate,
            double meanRate,
            long rootLeaderRate,
            long firstRelayRate,
            long messageRate,
            long peakRate,
            long clientFrameRate,
            long rootLeaderSentByteRate,
            long meanSentByteRate) {}

    /** The command line. */
    static final class Options {
        @Parameters(index = "0")
        int serverCount;

        @Parameters(index = "1")
        int edgeRate;

        @Parameters(index = "2")
        int queryRate;

        @Option(names = "--relay-threshold")
        int relayThreshold = ClusterSettings.DEFAULT_RELAY_THRESHOLD;

        @Option(names = "--dedicated-threshold")
        int dedicatedThreshold = ClusterSettings.DEFAULT_DEDICATED_THRESHOLD;

        @Option(names = "--zones", description = "The round trip is 0.2 ms within a zone, and 2.2 ms between zones.")
        boolean hasDistantZones;

        @Option(names = "--delay-micros", description = "The mean of a random delay at each end of a link.")
        int delayMicros;

        @Option(names = "--loaded-network", description = "Uses LoadedNetwork, and counts the clients' own trips.")
        boolean hasLoadedNetwork;

        @Option(names = "--request-payments", description = "400 payments have 1,000 edges.")
        int requestPaymentCount = 1;

        @Option(names = "--batch-micros", description = "A client sends the payments of this interval to one server.")
        int batchMicros;

        @Option(names = "--checkpoint-bytes", description = "It also sets the rate from which the root uses a chain.")
        int checkpointBytes = 32 << 20;

        @Option(names = "--preload-requests", description = "Each has 1,000 edges.")
        int preloadRequestCount = 4 * PRELOAD_REQUEST_COUNT;

        @Option(names = "--warmup-millis", description = "Clients need about 1,500 to find the slow servers.")
        int warmupMillis = 300;

        @Option(names = "--millis")
        int durationMillis = 250;

        @Option(names = "--seed")
        long seed = 1;
    }

    private record Batch(int serverId, long endNanos) {}

    private record ClientFrame(int clientId, int serverId, boolean isResponse, long nanos) {}

    TrafficMeter(int serverCount) {
        this(serverCount, ClusterSettings.DEFAULT_RELAY_THRESHOLD);
    }

    TrafficMeter(int serverCount, int relayThreshold) {
        this(serverCount, relayThreshold, ClusterSettings.DEFAULT_DEDICATED_THRESHOLD);
    }

    TrafficMeter(int serverCount, int relayThreshold, int dedicatedThreshold) {
        this(CommandLine.populateCommand(
                new Options(),
                String.valueOf(serverCount),
                "0",
                "0",
                "--relay-threshold=" + relayThreshold,
                "--dedicated-threshold=" + dedicatedThreshold,
                "--preload-requests=" + PRELOAD_REQUEST_COUNT,
                "--checkpoint-bytes=" + (256 << 10)));
    }

    /** Starts the cluster and preloads it. */
    TrafficMeter(Options options) {
        serverCount = options.serverCount;
        warmup = Duration.ofMillis(options.warmupMillis);
        batchNanos = 1000L * options.batchMicros;
        gatewayIds = IntStream.range(0, serverCount).boxed().toList();
        var servers = GraphCluster.createAddresses(serverCount);
        var defaults = ClusterSettings.createDefault(1, PlacementPlanner.countShardServers(servers), servers);
        cluster = new GraphCluster(
                options.seed,
                new ClusterSettings(
                        1,
                        defaults.shardCount(),
                        defaults.foundingServers(),
                        defaults.windowEntryCount(),
                        HEAVY_THRESHOLD,
                        options.checkpointBytes,
                        options.relayThreshold,
                        options.dedicatedThreshold));
        addDelays(options);
        cluster.waitUntilReady();
        router = new ClientRouter(cluster, random);
        router.watchServer(serverCount / 2);
        for (int index = 0; index < options.preloadRequestCount; index++) {
            sendWrite(PRELOAD_REQUEST_PAYMENTS);
            cluster.getScheduler().runFor(Duration.ofMillis(5));
        }
        cluster.getScheduler().runFor(SHIPPING_DELAY);
    }

    public static void main(String[] arguments) {
        Options options = CommandLine.populateCommand(new Options(), arguments);
        var meter = new TrafficMeter(options);
        meter.gatewayIds.forEach(
                id -> meter.cluster.getNetwork().setServerDelay(id, Duration.ofNanos(1000L * options.delayMicros)));
        LoadedNetwork network = options.hasLoadedNetwork ? meter.useLoadedNetwork(options.seed) : null;
        meter.measureRoundTrips();
        // A request of whole rounds has a fixed number of edges.
        meter.position = Math.ceilDiv(meter.position, SyntheticGraph.ROUND_PAYMENTS) * SyntheticGraph.ROUND_PAYMENTS;
        meter.requestPaymentCount = options.requestPaymentCount;
        Duration duration = Duration.ofMillis(options.durationMillis);
        Traffic traffic = meter.measureTraffic(options.edgeRate, options.queryRate, duration);
        System.out.printf(
                "%s%n%s%nper second: %s%n%s%n",
                meter.frameTypes.formatRates(duration), traffic, meter.counterRates, meter.takeLatencies());
        System.out.println(meter.steps.formatDurations(meter.cluster));
        if (network != null) {
            System.out.printf(
                    "echo %s%n%s%n",
                    formatPercentiles(network.getEchoNanos()),
                    Objects.requireNonNull(meter.remoteClients).formatCounts());
        }
    }

    private LoadedNetwork useLoadedNetwork(long seed) {
        var network = new LoadedNetwork(cluster, CLIENT_COUNT * serverCount / 200 + 1, seed);
        cluster.getNetwork().setDelayModel(network);
        remoteClients = new RemoteClients(cluster, network, random);
        return network;
    }

    /** Runs a light load until the servers know their round trips. */
    void measureRoundTrips() {
        startLoad(PROBING_EDGE_RATE, 0, PROBING_DELAY);
        cluster.getScheduler().runFor(PROBING_DELAY);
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
        String text = "write-then-check %s, fresh read %s, refusals %s"
                .formatted(formatPercentiles(writeNanos), formatPercentiles(readNanos), refusalCounts);
        writeNanos.clear();
        readNanos.clear();
        return text;
    }

    /** Schedules open-loop requests for duration, which run as the caller advances the time. */
    void startLoad(int edgeRate, int queryRate, Duration duration) {
        long endNanos = cluster.getScheduler().getNanoTime() + duration.toNanos();
        double paymentRate = (double) edgeRate * SyntheticGraph.ROUND_PAYMENTS / SyntheticGraph.ROUND_EDGES;
        scheduleArrivals(paymentRate / requestPaymentCount, endNanos, () -> sendWrite(requestPaymentCount));
        scheduleArrivals(queryRate, endNanos, this::sendRead);
    }

    Traffic measureTraffic(int edgeRate, int queryRate, Duration duration) {
        startLoad(edgeRate, queryRate, warmup.plus(duration));
        cluster.getScheduler().runFor(warmup);
        writeNanos.clear();
        readNanos.clear();
        frameTypes = new FrameCounts();
        endStalls();
        steps = new StepBreakdown(cluster.getStatuses());
        if (remoteClients != null) {
            remoteClients.resetCounts();
        }
        clientFrames.clear();
        refusalCounts.clear();
        Map<String, Long> startCounts = cluster.sumCounters();
        long[] frameCounts = new long[serverCount];
        int rootLeaderId = cluster.findLeaderId(Placement.ROOT).orElseThrow();
        Map<Long, Long> countsByWindow = new HashMap<>();
        long[] sentBytes = new long[serverCount];
        cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            frameTypes.addFrame(frame);
            if (senderId == rootLeaderId && !FrameRouter.isIndirectFrame(frame, frame.length)) {
                frameTypes.addRootBytes(frame);
            }
            sentBytes[senderId] += frame.length;
            countsByWindow.merge(cluster.getScheduler().getNanoTime() / 10_000_000, 100L, Long::sum);
            frameCounts[senderId]++;
            frameCounts[receiverId]++;
            return true;
        });
        cluster.getScheduler().runFor(duration);
        endStalls();
        cluster.sumCounters().forEach((name, count) -> {
            long increase = count - startCounts.getOrDefault(name, 0L);
            counterRates.compute(name, (_, _) -> increase == 0 ? null : increase * 1000 / duration.toMillis());
        });
        long[] rates = LongStream.of(frameCounts)
                .map(count -> count * 1000 / duration.toMillis())
                .toArray();
        double rateSum = (double) Arrays.stream(rates).sum();
        return new Traffic(
                rateSum / 2,
                rateSum / serverCount,
                rates[rootLeaderId],
                rates[0],
                frameTypes.getMessageCount() * 1000 / duration.toMillis(),
                countsByWindow.values().stream().reduce(0L, Math::max),
                clientFrames.size() * 1000L / duration.toMillis(),
                sentBytes[rootLeaderId] * 1000 / duration.toMillis(),
                Arrays.stream(sentBytes).sum() / serverCount * 1000 / duration.toMillis());
    }

    /** A server that a {@link LoadedNetwork} has paused has no status. */
    private void endStalls() {
        if (remoteClients != null) {
            cluster.getServerIds().forEach(id -> cluster.getServer(id).resume());
        }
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
        List<byte[]> checkKeys = List.of(edges.getLast().target());
        if (remoteClients != null) {
            remoteClients.<Components>sendCall(
                    new String(edges.getFirst().source(), StandardCharsets.UTF_8),
                    /* isWrite= */ true,
                    writeNanos::add,
                    (service, callback) -> service.writeEdges(edges, checkKeys, TIMEOUT_MILLIS, callback));
            return;
        }
        OptionalInt routedId = paymentCount > 1
                ? OptionalInt.empty()
                : router.findWriteServer(edges.stream()
                        .map(edge -> new String(edge.source(), StandardCharsets.UTF_8))
                        .toList());
        this.<Components>callGateway(
                routedId,
                paymentCount == 1,
                writeNanos,
                (service, callback) -> service.writeEdges(edges, checkKeys, TIMEOUT_MILLIS, callback));
    }

    private void sendRead() {
        var edge = graph.getPayment(random.nextLong(position)).edges().getFirst();
        byte[] source = encodeKey(edge.source());
        String sourceKey = graph.getKeyCodec().formatKey(edge.source());
        OptionalInt routedId = router.findReadServer(sourceKey);
        if (random.nextBoolean()) {
            this.<Components>callReader(
                    sourceKey,
                    routedId,
                    (service, callback) ->
                            service.readComponents(List.of(source), ReadMode.FRESH, TIMEOUT_MILLIS, callback));
        } else {
            this.<Connected>callReader(
                    sourceKey,
                    routedId,
                    (service, callback) -> service.readConnected(
                            source, encodeKey(edge.target()), ReadMode.FRESH, TIMEOUT_MILLIS, callback));
        }
    }

    private <T> void callReader(String key, OptionalInt routedId, BiConsumer<GraphService, Callback<T>> call) {
        if (remoteClients != null) {
            remoteClients.sendCall(key, /* isWrite= */ false, readNanos::add, call);
        } else {
            callGateway(routedId, /* isBatched= */ false, readNanos, call);
        }
    }

    private <T> void callGateway(
            OptionalInt routedId,
            boolean isBatched,
            List<Long> latencyNanos,
            BiConsumer<GraphService, Callback<T>> call) {
        int clientId = random.nextInt(CLIENT_COUNT);
        long startNanos = cluster.getScheduler().getNanoTime();
        Batch batch = batches[clientId];
        if (!isBatched || batch == null || batch.endNanos() <= startNanos) {
            batch = new Batch(
                    routedId.isPresent() && gatewayIds.contains(routedId.getAsInt())
                            ? routedId.getAsInt()
                            : Draws.drawElement(random, gatewayIds),
                    startNanos + (isBatched ? batchNanos : 0));
            batches[clientId] = isBatched ? batch : batches[clientId];
        }
        int serverId = batch.serverId();
        clientFrames.add(new ClientFrame(clientId, serverId, false, batch.endNanos()));
        GraphCluster.Incarnation gateway = cluster.getIncarnation(serverId);
        var callback = new Callback<T>() {
            @Override
            public void handleSuccess(T result) {
                long nowNanos = cluster.getScheduler().getNanoTime();
                latencyNanos.add(nowNanos - startNanos);
                clientFrames.add(new ClientFrame(clientId, serverId, true, nowNanos));
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                if (requestPaymentCount == 1 || code != ErrorCode.RESOURCE_EXHAUSTED) {
                    throw new IllegalStateException("a request failed with code=" + code + ": " + message);
                }
                refusalCounts.merge(message.replaceAll("[0-9]+", "N"), 1, Integer::sum);
            }
        };
        cluster.getScheduler()
                .schedule(
                        batch.endNanos() - startNanos,
                        () -> gateway.getLoop().execute(() -> call.accept(gateway.getService(), callback)));
    }

    private byte[] encodeKey(Node node) {
        return Keys.encodeKey(graph.getKeyCodec().formatKey(node));
    }

    private void addDelays(Options options) {
        List<ServerAddress> servers = cluster.getSettings().foundingServers();
        Duration minLatency = Duration.ofNanos(options.hasDistantZones ? 70_000 : 800_000);
        Duration maxLatency = Duration.ofNanos(options.hasDistantZones ? 130_000 : 1_500_000);
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(minLatency, maxLatency));
        for (ServerAddress sender : servers) {
            servers.stream()
                    .filter(receiver ->
                            options.hasDistantZones && !receiver.zone().equals(sender.zone()))
                    .forEach(receiver ->
                            cluster.getNetwork().setLinkDelay(sender.id(), receiver.id(), Duration.ofMillis(1)));
        }
    }

    private static String formatPercentiles(List<Long> nanos) {
        double[] millis =
                nanos.stream().mapToDouble(value -> value / 1e6).sorted().toArray();
        return millis.length == 0
                ? "absent"
                : "count %d, p50 %.1f, p99 %.1f, max %.1f ms"
                        .formatted(
                                millis.length,
                                millis[millis.length / 2],
                                millis[millis.length * 99 / 100],
                                millis[millis.length - 1]);
    }
}
