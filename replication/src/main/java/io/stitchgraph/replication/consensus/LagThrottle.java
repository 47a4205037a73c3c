package io.stitchgraph.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.AppendResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Limits a leader while a reachable follower is far behind: to three quarters of the rate at which that follower applies
 * entries, but not below 10 MB/s. The follower then catches up from the log, instead of restoring one checkpoint after
 * another. Owned by the event loop.
 */
final class LagThrottle {
    private static final long NANOS_PER_BYTE = 100;

    /** Appends may run ahead of the rate by this time. */
    private static final long MAX_LEAD_NANOS = MILLISECONDS.toNanos(50);

    /** A follower that has acknowledged no entry for this long since it became reachable is not waited for. */
    private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(30);

    /** Bounds a follower's credit and its debt. It covers two responses of archived entries. */
    private static final long MAX_CREDIT_BYTES = 8 << 20;

    private final List<Follower> laggingFollowers = new ArrayList<>();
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
        return dueNanos - context.getNanoTime() < MAX_LEAD_NANOS || hasCredit();
    }

    /** A rejection can overtake an earlier acceptance, and a restart resets appliedBytes. */
    void addProgress(Follower follower, AppendResponse response) {
        if (response.requestId() < follower.appliedBytesRequestId) {
            return;
        }
        if (follower.appliedBytes >= 0) {
            long newBytes = Math.clamp(response.appliedBytes() - follower.appliedBytes, 0, 4 * MAX_CREDIT_BYTES);
            follower.creditBytes = Math.min(follower.creditBytes + newBytes * 3 / 4, MAX_CREDIT_BYTES);
        }
        follower.appliedBytes = response.appliedBytes();
        follower.appliedBytesRequestId = response.requestId();
    }

    void addAppendedBytes(long byteCount, Collection<Follower> followers) {
        long now = context.getNanoTime();
        laggingFollowers.clear();
        for (Follower follower : followers) {
            if (!context.peers.isReachable(follower.serverId)) {
                follower.waitStartNanos = now;
            } else if (isFarBehind(follower) && now - follower.waitStartNanos < PROGRESS_TIMEOUT_NANOS) {
                laggingFollowers.add(follower);
            }
        }
        if (!laggingFollowers.isEmpty()) {
            // The bytes count against both limits, so that the rates do not add up.
            long leadNanos = Math.clamp(dueNanos - now, 0, hasCredit() ? MAX_LEAD_NANOS : Long.MAX_VALUE);
            dueNanos = now + leadNanos + byteCount * NANOS_PER_BYTE;
            for (Follower follower : laggingFollowers) {
                follower.creditBytes = Math.max(follower.creditBytes - byteCount, -MAX_CREDIT_BYTES);
            }
        }
    }

    private boolean hasCredit() {
        return laggingFollowers.stream().allMatch(follower -> follower.creditBytes > 0);
    }

    private boolean isFarBehind(Follower follower) {
        long index = Math.min(follower.windowStartIndex, follower.appliedIndex);
        return follower.windowStartIndex < log.getBaseIndex()
                || log.countBytes(Math.max(index, log.getBaseIndex()), log.getCommitIndex()) > context.getMaxLagBytes();
    }
}
