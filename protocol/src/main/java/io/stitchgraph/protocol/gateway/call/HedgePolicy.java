package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.LatencyEstimate;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.storage.edge.ReadPriority;

/** Decides how long a call waits before its next attempt, from the latency of earlier calls. Owned by the event loop. */
public final class HedgePolicy {
    public static final long SLOW_OPERATION_NANOS = 100 * MILLISECOND;

    private static final long NANOS_PER_STAGED_BYTE = 8000;
    private static final long MAX_STAGING_NANOS = 1000 * MILLISECOND;
    private static final long MAX_RETRY_NANOS = 200 * MILLISECOND;
    private static final long MEMBER_SCAN_NANOS = 10 * MILLISECOND;
    private static final long MAX_REFUSAL_PAUSE_NANOS = 15 * MILLISECOND;

    private final LatencyEstimate lookupLatency = new LatencyEstimate(100 * MILLISECOND);
    private final LatencyEstimate localLookupLatency = new LatencyEstimate(100 * MILLISECOND);
    private final LatencyEstimate appendLatency = new LatencyEstimate(500 * MILLISECOND);

    static boolean isPointRead(GroupRequest groupRequest) {
        return groupRequest instanceof GroupRequest.Lookup;
    }

    void addLookupSample(long nanos) {
        lookupLatency.addSample(nanos);
    }

    void addLocalLookupSample(long nanos) {
        localLookupLatency.addSample(nanos);
    }

    /**
     * Like {@link #computeRetryNanos}, for the first attempt of a lookup on this server. Its hedge would pass the same busy
     * loop, so it helps only if the replica waits for a version.
     */
    long computeLocalRetryNanos(GroupRequest.Lookup lookup) {
        return lookup.minVersion() == 0
                ? SLOW_OPERATION_NANOS
                : Math.min(lookupLatency.getHedgeNanos() + 2 * localLookupLatency.getAverageNanos(), MAX_RETRY_NANOS);
    }

    void addAppendSample(long nanos) {
        appendLatency.addSample(nanos);
    }

    /** Returns how long to wait for an answer to the attempt after attemptCount earlier ones. */
    long computeRetryNanos(GroupRequest groupRequest, boolean isForLeader, int attemptCount) {
        if (isPointRead(groupRequest)) {
            return Math.min(lookupLatency.getHedgeNanos() << Math.min(attemptCount / 2, 8), MAX_RETRY_NANOS);
        }
        if (attemptCount == 0 && isForLeader && !(groupRequest instanceof StageRequest.ShardRecord)) {
            // In a bulk load every append takes longer than SLOW_OPERATION_NANOS, and a retry carries all its edges.
            return Math.max(SLOW_OPERATION_NANOS, appendLatency.getHedgeNanos());
        }
        if (attemptCount == 0
                && ((groupRequest instanceof GroupRequest.Scan scan && scan.listsMembers())
                        || (groupRequest instanceof NeighborhoodRequest request
                                && request.priority() == ReadPriority.URGENT
                                && request.isShipped()))) {
            // A page, or a level of a search, waits for the slowest of many calls.
            return Math.min(SLOW_OPERATION_NANOS, lookupLatency.getHedgeNanos() + MEMBER_SCAN_NANOS);
        }
        return switch (groupRequest) {
            case NeighborhoodRequest request -> request.getRetryNanos();
            case BallRequest request -> request.getRetryNanos();
            case GroupRequest.Scan _ -> GroupRequest.Scan.RETRY_NANOS;
            default -> computeSlowNanos(groupRequest);
        };
    }

    /** Returns after how long an unanswered operation is slow. A stage record waits in a queue of such records. */
    static long computeSlowNanos(GroupRequest groupRequest) {
        return SLOW_OPERATION_NANOS
                + (groupRequest instanceof StageRequest.ShardRecord record
                        ? Math.min(record.getPayloadBytes() * NANOS_PER_STAGED_BYTE, MAX_STAGING_NANOS)
                        : 0);
    }

    /**
     * Returns the pause after a refusal that names no other replica, which follows pauseCount earlier pauses. A write's
     * first pauses are short, because a transfer of leadership takes only two round trips.
     */
    static long computeRefusalPauseNanos(boolean isForLeader, int pauseCount) {
        return isForLeader
                ? Math.min(MILLISECOND << Math.min(pauseCount / 2, 4), MAX_REFUSAL_PAUSE_NANOS)
                : MAX_REFUSAL_PAUSE_NANOS;
    }
}
