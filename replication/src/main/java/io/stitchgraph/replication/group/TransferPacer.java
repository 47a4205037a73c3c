package io.stitchgraph.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the rate at which a replica pulls archived entries or a checkpoint. The limit is above
 * the rate to which a leader slows down for a lagging follower, and applies only while the group has a majority without
 * this replica. Owned by the event loop.
 */
public final class TransferPacer {
    /** About 32 MiB/s. */
    private static final long NANOS_PER_BYTE = 30;

    /** Bounds the credit of an idle period. */
    private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(10);

    private final GroupContext context;
    private long dueNanos;
    private boolean isTimerSet;

    public TransferPacer(GroupContext context) {
        this.context = context;
        dueNanos = context.getNanoTime();
    }

    /** Returns the bytes that the limit allows in nanos. */
    public static long computeBytes(long nanos) {
        return nanos / NANOS_PER_BYTE;
    }

    /** The bytes count from requestNanos, when they were requested, so that a round trip does not lower the rate. */
    public void addBytes(long byteCount, long requestNanos) {
        if (context.log.getMembership().hasMajority(context.peers::isCurrent)) {
            dueNanos = requestNanos + Math.max(dueNanos - requestNanos, -MAX_CREDIT_NANOS) + byteCount * NANOS_PER_BYTE;
        }
    }

    /** Returns whether more may be requested. If not, a step follows once it may. */
    public boolean checkOpen() {
        long delayNanos = dueNanos - context.getNanoTime();
        if (delayNanos > 0 && !isTimerSet) {
            isTimerSet = true;
            context.loop.schedule(delayNanos, () -> {
                isTimerSet = false;
                context.scheduleStep();
            });
        }
        return delayNanos <= 0;
    }
}
