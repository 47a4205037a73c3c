package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

/**
 * Classifies a disk by the age of its oldest pending call, such as a sync or a transfer of at most 1 MiB. The time that a
 * task waits for a worker does not count, so a long queue is no stall.
 */
public enum DiskHealth {
    RESPONSIVE,
    /** The cluster avoids the server. */
    STALLED,
    /** The server also hands over its leadership. By now it knows of every stall that began together with its own. */
    UNRESPONSIVE;

    private static final long STALLED_CALL_NANOS = 4000 * MILLISECOND;
    private static final long UNRESPONSIVE_CALL_NANOS = 2 * STALLED_CALL_NANOS;

    /** A stall counts for this long after its call, so that a next call that is as long continues it. */
    public static final long HOLD_NANOS = STALLED_CALL_NANOS * 3 / 2;

    static DiskHealth classifyCallAge(long oldestCallNanos) {
        if (oldestCallNanos >= UNRESPONSIVE_CALL_NANOS) {
            return UNRESPONSIVE;
        }
        return oldestCallNanos >= STALLED_CALL_NANOS ? STALLED : RESPONSIVE;
    }

    public boolean isStalled() {
        return this != RESPONSIVE;
    }
}
