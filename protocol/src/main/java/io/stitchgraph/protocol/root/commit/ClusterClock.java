package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.placement.Placement;
import java.time.Instant;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The wall clock of the root's leader, checked against those of the other servers. Owned by the event loop. */
final class ClusterClock {
    /** A reading seems behind by its time in transit, so only a larger difference shows that a clock is wrong. */
    static final long TOLERANCE_MILLIS = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

    /** Every server that runs reports within this time. */
    private static final long REPORT_TIMEOUT_NANOS = 2000 * MILLISECOND;

    /** How many of the reporting servers' clocks support a reading. */
    enum Support {
        /** Too few servers have reported, so the reading is this server's own. */
        UNKNOWN,
        HALF,
        MAJORITY
    }

    record Reading(long epochMillis, Support support) {}

    private final ServerContext context;

    /** The two middle readings at readingNanos, which are the same one if their count is odd. */
    private long lowerMillis;

    private long upperMillis;
    private long readingNanos;
    private boolean hasLoggedError;

    ClusterClock(ServerContext context) {
        this.context = context;
        readingNanos = context.getNanoTime() - 2 * REPORT_TIMEOUT_NANOS;
    }

    long readOwnMillis() {
        return Math.max(0, context.platform().epochMillis().getAsLong());
    }

    /**
     * Returns this server's clock if it agrees with the median, and otherwise the median. Of two middle readings that
     * disagree, the earlier one counts only if it continues expectedMillis, the time that the root has reached. A time that
     * is too late can be corrected, and deletes nothing.
     */
    Reading readClock(long expectedMillis) {
        long ownMillis = readOwnMillis();
        long ageNanos = context.getNanoTime() - readingNanos;
        if (ageNanos > REPORT_TIMEOUT_NANOS) {
            return new Reading(ownMillis, Support.UNKNOWN);
        }
        long ageMillis = ageNanos / MILLISECOND;
        long leadMillis = lowerMillis + ageMillis - expectedMillis;
        boolean isSplit = upperMillis - lowerMillis > TOLERANCE_MILLIS;
        boolean isLowerWrong = leadMillis < -TOLERANCE_MILLIS;
        boolean takesUpper = isSplit && (isLowerWrong || leadMillis > VersionTimes.MAX_IDLE_MILLIS + TOLERANCE_MILLIS);
        long medianMillis = Math.max(0, (takesUpper ? upperMillis : lowerMillis) + ageMillis);
        Support support = isSplit && !isLowerWrong ? Support.HALF : Support.MAJORITY;
        if (Math.abs(ownMillis - medianMillis) <= TOLERANCE_MILLIS) {
            return new Reading(ownMillis, support);
        }
        if (!hasLoggedError) {
            hasLoggedError = true;
            LOGGER.warn(
                    "The clock of this server shows {}, and the median of the servers' clocks {}. Versions get the latter time",
                    Instant.ofEpochMilli(ownMillis),
                    Instant.ofEpochMilli(medianMillis));
        }
        return new Reading(medianMillis, support);
    }

    /**
     * Takes the median once there are as many readings as a majority of the root has.
     *
     * @param readings what the clock of each server with a recent report shows now, in epoch milliseconds
     */
    void handleReadings(long[] readings) {
        if (2 * readings.length > context.view().getHosts(Placement.ROOT).size()) {
            long[] sorted = Arrays.stream(readings).sorted().toArray();
            lowerMillis = sorted[(sorted.length - 1) / 2];
            upperMillis = sorted[sorted.length / 2];
            readingNanos = context.getNanoTime();
        }
    }
}
