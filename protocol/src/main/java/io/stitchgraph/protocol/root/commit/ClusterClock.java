package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.placement.Placement;
import java.time.Instant;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall clock of the root's leader, checked against those of the other servers. Expiry and retention delete data by
 * this clock, so one wrong server must not set it. Owned by the event loop.
 */
final class ClusterClock {
    static final long UNKNOWN = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

    /** A reading seems behind by its time in transit, so only a larger difference shows that a clock is wrong. */
    private static final long TOLERANCE_MILLIS = 10_000;

    /** Every server that runs reports within this time. */
    private static final long REPORT_TIMEOUT_NANOS = 2000 * MILLISECOND;

    private final ServerContext context;
    private long medianMillis = UNKNOWN;
    private long medianNanos;
    private boolean hasLoggedError;
    private boolean hasLoggedAmbiguity;

    ClusterClock(ServerContext context) {
        this.context = context;
        medianNanos = context.getNanoTime();
    }

    long readOwnMillis() {
        return Math.max(0, context.platform().epochMillis().getAsLong());
    }

    /** Returns this server's clock if it agrees with the median, otherwise the median, or UNKNOWN without a recent one. */
    long readEpochMillis() {
        long ageNanos = context.getNanoTime() - medianNanos;
        if (medianMillis == UNKNOWN || ageNanos > REPORT_TIMEOUT_NANOS) {
            return UNKNOWN;
        }
        long ownMillis = readOwnMillis();
        long referenceMillis = medianMillis + ageNanos / MILLISECOND;
        if (Math.abs(ownMillis - referenceMillis) <= TOLERANCE_MILLIS) {
            return ownMillis;
        }
        if (!hasLoggedError) {
            hasLoggedError = true;
            LOGGER.warn(
                    "The clock of this server shows {}, and the median of the servers' clocks {}. Versions get the latter time",
                    Instant.ofEpochMilli(ownMillis),
                    Instant.ofEpochMilli(referenceMillis));
        }
        return referenceMillis;
    }

    /**
     * Takes the median once there are as many readings as a majority of the root has. If two middle readings disagree, it
     * takes the later one if the earlier one is before lastSampleMillis. Otherwise either may be wrong, and it takes none:
     * the later one would delete old data early, and the earlier one new data, once the clock is corrected.
     *
     * @param readings what the clock of each server with a recent report shows now, in epoch milliseconds
     */
    void handleReadings(long[] readings, long lastSampleMillis) {
        if (2 * readings.length <= context.view().getHosts(Placement.ROOT).size()) {
            return;
        }
        long[] sorted = Arrays.stream(readings).sorted().toArray();
        long lowerMillis = sorted[(sorted.length - 1) / 2];
        long upperMillis = sorted[sorted.length / 2];
        boolean isLowerWrong = lowerMillis + TOLERANCE_MILLIS < lastSampleMillis;
        if (isLowerWrong || upperMillis - lowerMillis <= TOLERANCE_MILLIS) {
            medianMillis = Math.max(0, isLowerWrong ? upperMillis : lowerMillis);
            medianNanos = context.getNanoTime();
        } else if (!hasLoggedAmbiguity && context.getNanoTime() - medianNanos > REPORT_TIMEOUT_NANOS) {
            hasLoggedAmbiguity = true;
            LOGGER.warn(
                    "Half of the servers' clocks show {} or earlier, and half {} or later. Reads of times, expiry and historyDays wait until a clock is corrected or another server reports",
                    Instant.ofEpochMilli(lowerMillis),
                    Instant.ofEpochMilli(upperMillis));
        }
    }
}
