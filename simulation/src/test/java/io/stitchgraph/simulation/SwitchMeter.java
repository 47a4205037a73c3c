package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;

import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import picocli.CommandLine;

/** Prints the latencies of a {@link TrafficMeter}'s load beside a local removal of 501 nodes, a full one and a bulk load. It takes the same arguments. */
public final class SwitchMeter {
    private static final Duration STEP = Duration.ofMillis(50);

    private final TrafficMeter.Options options;
    private final TrafficMeter meter;
    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;

    private SwitchMeter(TrafficMeter.Options options) {
        this.options = options;
        meter = new TrafficMeter(options);
        cluster = meter.getCluster();
        client = new RecordingClient(cluster);
        caller = new OperationCaller(cluster, client, new SplittableRandom(options.seed));
    }

    public static void main(String[] arguments) {
        new SwitchMeter(CommandLine.populateCommand(new TrafficMeter.Options(), arguments)).measureOperations();
    }

    private void measureOperations() {
        List.of("rest", "first", "second").forEach(hub -> writeEdges(createStar(hub, hub.equals("rest") ? 600 : 500)));
        writeEdges(List.of(createEdge("first", "rest")));
        long version = writeEdges(List.of(createEdge("second", "rest")));
        cluster.getServerIds()
                .forEach(id -> cluster.getNetwork().setServerDelay(id, Duration.ofNanos(1000L * options.delayMicros)));
        meter.measureRoundTrips();
        meter.takeLatencies();

        long endNanos = cluster.getScheduler().getNanoTime() + options.durationMillis * 1_000_000L;
        measureUntil("no operation", () -> cluster.getScheduler().getNanoTime() >= endNanos);
        measureRemoval("local removal", Selection.selectEdges(List.of(createEdge("first", "rest"))));
        measureRemoval("full removal", Selection.selectVersions(version, version));
        var loader = new BulkLoader(cluster, client, caller, "load", createStar("rest", 1600), 1, 1000);
        loader.startLoad(/* isAbandoned= */ false);
        measureUntil("bulk load", loader::isEnded);
    }

    private long writeEdges(List<TextEdge> edges) {
        return client.retryCall(() -> client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS))
                .stamp()
                .version();
    }

    private void measureRemoval(String name, Selection selection) {
        var remover = new Remover(
                cluster, client, caller, name, selection, /* removesIsolatedNodes= */ false, /* isDryRun= */ false);
        measureUntil(name, remover::isEnded);
    }

    /** The writes that a pause has held complete within two steps after it. */
    private void measureUntil(String name, BooleanSupplier isEnded) {
        long startNanos = cluster.getScheduler().getNanoTime();
        for (int laterStepCount = 0; laterStepCount < 2; laterStepCount += isEnded.getAsBoolean() ? 1 : 0) {
            meter.startLoad(options.edgeRate, options.queryRate, STEP);
            cluster.getScheduler().runFor(STEP);
        }
        System.out.printf(
                "%s, %d ms, aborted switches so far %d: %s%n",
                name,
                (cluster.getScheduler().getNanoTime() - startNanos) / 1_000_000,
                cluster.sumCounters().getOrDefault("aborted_switches", 0L),
                meter.takeLatencies());
    }
}
