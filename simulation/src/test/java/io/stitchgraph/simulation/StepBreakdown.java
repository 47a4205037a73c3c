package io.stitchgraph.simulation;

import io.stitchgraph.platform.DurationHistogram;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.ServerStatus;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** The percentiles of all servers' steps since a start, interpolated as tools/profile/report_profiles.py does. */
final class StepBreakdown {
    private static final double[] BOUNDS_SECONDS = DurationHistogram.getBucketBoundsSeconds();

    private final long[][] startCounts;

    StepBreakdown(List<ServerStatus> startStatuses) {
        startCounts = sumCounts(startStatuses);
    }

    String formatDurations(GraphCluster cluster) {
        long[][] endCounts = sumCounts(cluster.getStatuses());
        var text = new StringJoiner(", ", "steps, p50 / p99 in ms: ", "");
        for (TimedStep step : TimedStep.values()) {
            long[] counts = endCounts[step.ordinal()];
            Arrays.setAll(counts, index -> counts[index] - startCounts[step.ordinal()][index]);
            if (Arrays.stream(counts).sum() > 0) {
                text.add("%s %.1f / %.1f".formatted(step, estimateMillis(counts, 0.5), estimateMillis(counts, 0.99)));
            }
        }
        return text.toString();
    }

    private static long[][] sumCounts(List<ServerStatus> statuses) {
        long[][] sums = new long[TimedStep.values().length][BOUNDS_SECONDS.length];
        for (ServerStatus status : statuses) {
            for (TimedStep step : TimedStep.values()) {
                long[] counts = status.stepDurations().getHistogram(step).getBucketCounts();
                long[] stepSums = sums[step.ordinal()];
                Arrays.setAll(stepSums, index -> stepSums[index] + counts[index]);
            }
        }
        return sums;
    }

    private static double estimateMillis(long[] counts, double share) {
        double rank = share * Arrays.stream(counts).sum();
        int index = 0;
        for (; rank > counts[index]; index++) {
            rank -= counts[index];
        }
        double lowerSeconds = index == 0 ? 0 : BOUNDS_SECONDS[index - 1];
        return 1000 * (lowerSeconds + (BOUNDS_SECONDS[index] - lowerSeconds) * rank / counts[index]);
    }
}
