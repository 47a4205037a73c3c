package io.stitchgraph.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import java.util.Collection;

/**
 * Limits a leader to 10 MB/s while a reachable follower is far behind. That follower then catches up from the log,
 * instead of restoring one checkpoint after another. Lower rates are not affected. Owned by the event loop.
 */
final class LagThrottle {
    private static final long NANOS_PER_BYTE = 100;

    /** Appends may run ahead of the rate by this time. */
    private static final long MAX_LEAD_NANOS = MILLISECONDS.toNanos(50);

    /** A follower that has acknowledged no entry for this long since it became reachable is not waited for. */
    private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private final GroupContext context;
    private final GroupLog log;

    /** When the bytes that were appended during a lag would have been sent at the limited rate. */
    private long dueNanos;

    LagThrottle(GroupContext context) {
        this.context = context;
        log = context.log;
        dueNanos = context.getNanoTime();
    }

    boolean isOpen() {
        return dueNanos - context.getNanoTime() < MAX_LEAD_NANOS;
    }

    void addAppendedBytes(long byteCount, Collection<Follower> followers) {
        long now = context.getNanoTime();
        boolean hasLag = false;
        for (Follower follower : followers) {
            if (context.peers.isReachable(follower.serverId)) {
                hasLag |= isFarBehind(follower) && now - follower.waitStartNanos < PROGRESS_TIMEOUT_NANOS;
            } else {
                follower.waitStartNanos = now;
            }
        }
        if (hasLag) {
            dueNanos = now + Math.max(0, dueNanos - now) + byteCount * NANOS_PER_BYTE;
        }
    }

    private boolean isFarBehind(Follower follower) {
        long index = Math.min(follower.windowStartIndex, follower.appliedIndex);
        return follower.windowStartIndex < log.getBaseIndex()
                || log.countBytes(Math.max(index, log.getBaseIndex()), log.getCommitIndex()) > context.getMaxLagBytes();
    }
}
