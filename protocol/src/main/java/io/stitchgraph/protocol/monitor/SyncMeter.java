package io.stitchgraph.protocol.monitor;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.DurationHistogram;
import java.util.ArrayDeque;

/**
 * Estimates the time that the log takes to sync, from the syncs that writes cause anyway. It takes the mean between two
 * reports, and the median of the last few such means, so that a single long sync does not count.
 */
final class SyncMeter {
    private static final int MIN_INTERVAL_COUNT = 3;
    private static final int MAX_INTERVAL_COUNT = 5;

    /** Holds MIN_INTERVAL_COUNT syncs that are just too short to count as a stall. */
    private static final long WINDOW_NANOS = 12_000 * MILLISECOND;

    private record Interval(long endNanos, long meanMicros) {}

    private final DurationHistogram syncDurations;
    private final ArrayDeque<Interval> intervals = new ArrayDeque<>();
    private long syncCount;
    private double totalSeconds;

    SyncMeter(DurationHistogram syncDurations) {
        this.syncDurations = syncDurations;
    }

    /** Ends an interval, and returns the estimate. */
    long measureSyncMicros(long nowNanos) {
        long newCount = syncDurations.getCount() - syncCount;
        if (newCount > 0) {
            double newSeconds = syncDurations.getTotalSeconds() - totalSeconds;
            intervals.addLast(new Interval(nowNanos, Math.max(1, (long) (1e6 * newSeconds / newCount))));
            syncCount += newCount;
            totalSeconds += newSeconds;
        }
        while (intervals.size() > MAX_INTERVAL_COUNT
                || (!intervals.isEmpty() && nowNanos - intervals.getFirst().endNanos() > WINDOW_NANOS)) {
            intervals.removeFirst();
        }
        return Medians.computeLowerMedian(
                intervals.stream().map(Interval::meanMicros).toList(), MIN_INTERVAL_COUNT);
    }
}
