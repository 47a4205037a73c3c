package io.stitchgraph.protocol.job;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/** A timeout discards all work of a job, so each timeout grows with the job's age. journal/long-loads.md has the design. */
public final class JobTimeouts {
    static final long TICK_NANOS = 100 * MILLISECOND;

    private static final int AGE_DIVISOR = 4;
    private static final long MAX_EXTENSION_NANOS = 60_000 * MILLISECOND;

    /** Beyond its base timeout, a request is repeated at this period, because a stalled link may queue every repeat. */
    private static final int BACKOFF_PERIOD_TICKS = 10;

    private JobTimeouts() {}

    /** Returns what to add to the base timeout of a wait that began when the job was ageNanos old. */
    public static long computeExtensionNanos(long ageNanos) {
        return Math.clamp(ageNanos / AGE_DIVISOR, 0, MAX_EXTENSION_NANOS);
    }

    /** @param ageTicks the job's current age, which includes waitedTicks */
    static boolean hasExpired(int waitedTicks, int baseTimeoutTicks, long ageTicks) {
        return waitedTicks
                > baseTimeoutTicks + computeExtensionNanos((ageTicks - waitedTicks) * TICK_NANOS) / TICK_NANOS;
    }

    static boolean isRepeatDue(int waitedTicks, int baseTimeoutTicks) {
        return waitedTicks <= baseTimeoutTicks || waitedTicks % BACKOFF_PERIOD_TICKS == 0;
    }
}
