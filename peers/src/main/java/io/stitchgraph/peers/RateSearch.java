package io.stitchgraph.peers;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleSupplier;

/**
 * Finds the highest rate of one peer within the latency limits. It descends from the closed loop's rate until a step
 * passes, because a bisection would end far too low after one step that noise made fail.
 */
final class RateSearch {
    private static final double MAX_QUERY_P99_MILLIS = 10;
    private static final double MAX_WRITE_P99_MILLIS = 50;
    private static final double RATE_FACTOR = 0.85;
    private static final int MAX_DESCENTS = 12;
    private static final int MAX_ASCENTS = 6;

    private final PeerGraph graph;
    private final Peer peer;
    private final Duration stepDuration;
    private final DoubleSupplier serverCpuSeconds;
    private final PrintWriter output;
    private int nextEdgeIndex;

    RateSearch(PeerGraph graph, Peer peer, Duration stepDuration, DoubleSupplier serverCpuSeconds, PrintWriter output) {
        this.graph = graph;
        this.peer = peer;
        this.stepDuration = stepDuration;
        this.serverCpuSeconds = serverCpuSeconds;
        this.output = output;
    }

    /** Returns edges per second, or 0 if no step passes. Throws on a wrong answer. */
    long findHighestRate() throws Exception {
        loadGraph();
        double rate = runStep("warm-up", 0, stepDuration).servedRate();
        reserveEdges(rate);
        rate = runStep("closed-loop", 0, stepDuration).servedRate();
        for (int count = 0; count < MAX_DESCENTS; count++, rate *= RATE_FACTOR) {
            if (isWithinLimits(rate)) {
                return Math.round(raiseRate(rate, count == 0 ? MAX_ASCENTS : 1));
            }
        }
        return 0;
    }

    /** Tries up to maxCount increases, each of half the size of a descent. */
    private double raiseRate(double passedRate, int maxCount) throws Exception {
        double rate = passedRate / Math.sqrt(RATE_FACTOR);
        return maxCount > 0 && isWithinLimits(rate) ? raiseRate(rate, maxCount - 1) : passedRate;
    }

    private boolean isWithinLimits(double rate) throws Exception {
        reserveEdges(rate);
        LoadStep.Result result = runStep("open-loop", rate, stepDuration);
        return result.queryP99Millis() <= MAX_QUERY_P99_MILLIS && result.writeP99Millis() <= MAX_WRITE_P99_MILLIS;
    }

    /** Loads the graph again if its remaining edges do not last for a step at rate. */
    private void reserveEdges(double rate) throws Exception {
        if (graph.edgeCount - nextEdgeIndex < rate * (double) stepDuration.toMillis() / 1000) {
            loadGraph();
            runStep("warm-up", rate / 10, stepDuration.dividedBy(4));
        }
    }

    private void loadGraph() throws Exception {
        long startNanos = System.nanoTime();
        peer.loadGraph();
        nextEdgeIndex = graph.preloadEdgeCount;
        output.println(String.format(
                Locale.ROOT,
                "preload edges=%d seconds=%.1f",
                nextEdgeIndex,
                (double) (System.nanoTime() - startNanos) / 1e9));
    }

    private LoadStep.Result runStep(String label, double rate, Duration duration) throws Exception {
        double startCpuSeconds = serverCpuSeconds.getAsDouble();
        LoadStep.Result result = new LoadStep(graph, peer, nextEdgeIndex, rate, duration).runLoad();
        int edgeCount = result.endEdgeIndex() - nextEdgeIndex;
        nextEdgeIndex = result.endEdgeIndex();
        output.println(String.format(
                Locale.ROOT,
                "%s offered=%.0f served=%.0f seconds=%.1f query_ms=%.2f/%.2f write_ms=%.2f/%.2f"
                        + " cpu_seconds_per_million_edges=%.1f checked=%d wrong=%d",
                label,
                rate,
                result.servedRate(),
                edgeCount / result.servedRate(),
                result.queryP50Millis(),
                result.queryP99Millis(),
                result.writeP50Millis(),
                result.writeP99Millis(),
                (serverCpuSeconds.getAsDouble() - startCpuSeconds) * 1e6 / edgeCount,
                result.checkedCount(),
                result.wrongCount()));
        if (result.wrongCount() > 0) {
            throw new IllegalStateException(
                    "%d of %d answers were wrong".formatted(result.wrongCount(), result.checkedCount()));
        }
        return result;
    }
}
