package io.stitchgraph.workload.load;

import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.load.BenchmarkSettings.Load;
import io.stitchgraph.workload.search.SearchLimits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One uninterrupted run of the workers: a preload, or a warm-up followed by the measured steps. Times are nanoseconds
 * since the stage's start, and rates are those of one worker.
 *
 * @param phases contiguous, from time 0
 * @param concurrency the unacknowledged writes of this process in a closed loop; 0 in an open loop
 * @param endPosition no payment from this position on is sent
 */
record Stage(
        List<Phase> phases,
        int paymentsPerRequest,
        int concurrency,
        double queriesPerEdge,
        double listingRate,
        long endPosition,
        boolean hasTimeline,
        @Nullable SearchLimits search) {
    static final long NEVER = Long.MAX_VALUE;

    private static final double EDGES_PER_PAYMENT = (double) SyntheticGraph.ROUND_EDGES / SyntheticGraph.ROUND_PAYMENTS;

    /** The share of the first step's rate in each equal part of the warm-up. A cold JIT cannot take the full rate. */
    private static final double[] WARMUP_RATE_SHARES = {0.05, 0.15, 0.3, 0.5, 0.75, 1, 1, 1, 1, 1};

    /** The interval [startNanos, endNanos). edgeRate is 0 in a closed loop. */
    record Phase(long startNanos, long endNanos, double edgeRate, boolean isMeasured) {}

    static Stage createPreload(BenchmarkSettings.Preload preload, long endPosition) {
        List<Phase> phases = List.of(new Phase(0, NEVER, 0, false));
        return new Stage(
                phases, toPayments(preload.edgesPerRequest()), preload.concurrency(), 0, 0, endPosition, false, null);
    }

    static Stage createMixedLoad(BenchmarkSettings settings, long startPosition) {
        Load load = settings.load();
        boolean isClosedLoop = load.edgeRates().isEmpty();
        List<Double> edgeRates = isClosedLoop ? List.of(0.0) : load.edgeRates();
        int workerCount = settings.slice().count() * settings.threadCount();
        List<Phase> phases = new ArrayList<>();
        for (double share : WARMUP_RATE_SHARES) {
            long durationNanos = load.warmup().toNanos() / WARMUP_RATE_SHARES.length;
            addPhase(phases, durationNanos, edgeRates.getFirst() * share / workerCount, false);
        }
        for (double edgeRate : edgeRates) {
            addPhase(phases, load.stepDuration().toNanos(), edgeRate / workerCount, true);
        }
        int paymentsPerRequest = Math.max(1, toPayments(load.edgesPerRequest()));
        return new Stage(
                phases,
                paymentsPerRequest,
                isClosedLoop ? load.concurrency() : 0,
                load.edgesPerQuery() == 0 ? 0 : 1 / load.edgesPerQuery(),
                load.listingRate() / workerCount,
                isClosedLoop
                        ? SyntheticGraph.MAX_PAYMENT_COUNT
                        : startPosition + computeMaxPaymentCount(phases, paymentsPerRequest, settings.threadCount()),
                load.hasTimeline(),
                load.search());
    }

    double getEdgesPerRequest() {
        return paymentsPerRequest * EDGES_PER_PAYMENT;
    }

    long getEndNanos() {
        return phases.getLast().endNanos();
    }

    List<Phase> getMeasuredPhases() {
        return phases.stream().filter(Phase::isMeasured).toList();
    }

    private static void addPhase(List<Phase> phases, long durationNanos, double edgeRate, boolean isMeasured) {
        long startNanos = phases.isEmpty() ? 0 : phases.getLast().endNanos();
        phases.add(new Phase(startNanos, startNanos + durationNanos, edgeRate, isMeasured));
    }

    /** The request count is a Poisson variable. The limit, in whole rounds, is 8 standard deviations above its mean. */
    private static long computeMaxPaymentCount(List<Phase> phases, int paymentsPerRequest, int threadCount) {
        double edgeCount = phases.stream()
                .mapToDouble(phase -> phase.edgeRate() * (double) (phase.endNanos() - phase.startNanos()) / 1e9)
                .sum();
        double meanRequestCount = edgeCount * threadCount / EDGES_PER_PAYMENT / paymentsPerRequest;
        long maxRequestCount = (long) (meanRequestCount + 8 * Math.sqrt(meanRequestCount)) + 16;
        return Math.ceilDiv(maxRequestCount * paymentsPerRequest, SyntheticGraph.ROUND_PAYMENTS)
                * SyntheticGraph.ROUND_PAYMENTS;
    }

    private static int toPayments(int edgeCount) {
        return edgeCount / SyntheticGraph.ROUND_EDGES * SyntheticGraph.ROUND_PAYMENTS;
    }
}
