package io.stitchgraph.tools.merge;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.NettyEventLoop;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures the merge step with replication on. Five processes run the root replicas of a cluster of 200 servers, and
 * this process stands in for its relays and shard leaders. By default every pair joins two new 24-byte keys. Every delta is
 * checked. docs/internals/merge-benchmark.md has the command.
 */
public final class MergeBenchmark {
    private static final int LOOP_COUNT = 5;

    /** The first leader may hand over to the preferred one. */
    private static final int LEADER_SETTLING_SECONDS = 1;

    private final MergeOptions options;
    private final List<ReplicaProcess> replicas = new ArrayList<>();
    private final List<SyntheticRelay> relays = new ArrayList<>();

    private MergeBenchmark(MergeOptions options) {
        this.options = options;
    }

    public static void main(String[] arguments) throws Exception {
        MergeOptions options = MergeOptions.parseArguments(arguments);
        Files.createDirectory(options.directory);
        var benchmark = new MergeBenchmark(options);
        try {
            options.createAuthority();
            benchmark.startCluster(arguments);
            benchmark.measureLoad();
            benchmark.verifyResults();
        } finally {
            for (ReplicaProcess replica : benchmark.replicas) {
                replica.stopProcess();
            }
            FileDirectory.open(options.directory.toAbsolutePath().resolveSibling("."))
                    .deleteEntry(options.directory.getFileName().toString());
        }
        System.exit(0);
    }

    /** Ends the process. The replica processes end when their input is closed. */
    static void haltProcess(Throwable failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    private void startCluster(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        Placement placement = options.createPlacement();
        for (int serverId : placement.root().target()) {
            replicas.add(new ReplicaProcess(serverId, arguments));
        }
        List<NettyEventLoop> loops = IntStream.range(0, LOOP_COUNT)
                .mapToObj(_ -> new NettyEventLoop(MergeBenchmark::haltProcess))
                .toList();
        for (int relayId = 0; relayId < MergeOptions.RELAY_COUNT; relayId++) {
            relays.add(new SyntheticRelay(options, placement, relayId, loops.get(relayId % LOOP_COUNT)));
        }
        for (ReplicaProcess replica : replicas) {
            replica.readUsage();
        }
        relays.forEach(relay -> relay.getLoop().execute(relay::subscribe));
        waitUntil(() -> !callRelays(SyntheticRelay::getVersion).contains(-1L), "the root has no leader");
    }

    private void measureLoad() throws Exception {
        SECONDS.sleep(LEADER_SETTLING_SECONDS);
        relays.forEach(relay -> relay.getLoop().execute(relay::startLoad));
        SECONDS.sleep(options.warmUpSeconds);
        List<ReplicaProcess.Usage> startUsages = readUsages();
        System.err.println("measuring for " + options.seconds + " s");
        callRelays(SyntheticRelay::takeMeasurement);
        long startNanos = System.nanoTime();
        SECONDS.sleep(options.seconds);
        List<SyntheticRelay.Measurement> measurements = callRelays(SyntheticRelay::takeMeasurement);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        List<ReplicaProcess.Usage> endUsages = readUsages();
        relays.forEach(relay -> relay.getLoop().execute(relay::stopLoad));

        var latencyMicros = new Histogram(3);
        measurements.forEach(measurement -> latencyMicros.add(measurement.latencyMicros()));
        long pairCount = latencyMicros.getTotalCount() * options.reportPairCount;
        System.out.printf(
                "%.0f pairs/s, %d expired reports, latency p50 %.2f, p99 %.2f, p99.9 %.2f ms%n",
                pairCount / seconds,
                measurements.stream()
                        .mapToLong(SyntheticRelay.Measurement::expiredCount)
                        .sum(),
                latencyMicros.getValueAtPercentile(50) / 1e3,
                latencyMicros.getValueAtPercentile(99) / 1e3,
                latencyMicros.getValueAtPercentile(99.9) / 1e3);
        for (int index = 0; index < replicas.size(); index++) {
            System.out.println(endUsages.get(index).formatSince(startUsages.get(index), pairCount));
        }
    }

    private void verifyResults() throws Exception {
        waitUntil(() -> !callRelays(SyntheticRelay::isDrained).contains(false), "a report has no outcome");
        long version = Collections.max(callRelays(SyntheticRelay::getVersion));
        waitUntil(
                () -> Collections.min(callRelays(SyntheticRelay::getVersion)) == version,
                "a relay lacks version=" + version);
        DeltaChecker.verifyTotals(callRelays(SyntheticRelay::getChecker));
        for (ReplicaProcess replica : replicas) {
            waitUntil(() -> replica.readUsage().version() == version, "a replica lacks version=" + version);
        }
        System.out.println("the deltas are correct, and every replica has version=" + version);
    }

    private List<ReplicaProcess.Usage> readUsages() {
        return replicas.stream().map(ReplicaProcess::readUsage).toList();
    }

    private static void waitUntil(BooleanSupplier condition, String failure) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > SECONDS.toNanos(20)) {
                throw new IllegalStateException(failure + " after 20 s");
            }
            Thread.sleep(50);
        }
    }

    private <T> List<T> callRelays(Function<SyntheticRelay, T> call) {
        return relays.stream()
                .map(relay -> CompletableFuture.supplyAsync(() -> call.apply(relay), relay.getLoop()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }
}
