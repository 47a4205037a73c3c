package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.LatencyEstimate;
import io.stitchgraph.protocol.message.GatewayOperation;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.StageOperation;

/** Decides how long a call waits before its next attempt, from the latency of earlier calls. Owned by the event loop. */
final class HedgePolicy {
    static final long SLOW_OPERATION_NANOS = 100 * MILLISECOND;

    private static final long NANOS_PER_STAGED_BYTE = 8000;
    private static final long MAX_STAGING_NANOS = 1000 * MILLISECOND;
    private static final long MAX_RETRY_NANOS = 200 * MILLISECOND;
    private static final long MEMBER_SCAN_NANOS = 10 * MILLISECOND;
    private static final long MAX_REFUSAL_PAUSE_NANOS = 15 * MILLISECOND;

    private final LatencyEstimate lookupLatency = new LatencyEstimate(100 * MILLISECOND);
    private final LatencyEstimate appendLatency = new LatencyEstimate(500 * MILLISECOND);

    static boolean isPointRead(Operation operation) {
        return operation instanceof Operation.Lookup || operation instanceof GatewayOperation.FindRepeats;
    }

    void addLookupSample(long nanos) {
        lookupLatency.addSample(nanos);
    }

    void addAppendSample(long nanos) {
        appendLatency.addSample(nanos);
    }

    /** Returns how long to wait for an answer to the attempt after attemptCount earlier ones. */
    long computeRetryNanos(Operation operation, boolean isForLeader, int attemptCount) {
        if (isPointRead(operation)) {
            return Math.min(lookupLatency.getHedgeNanos() << Math.min(attemptCount / 2, 8), MAX_RETRY_NANOS);
        }
        if (attemptCount == 0 && isForLeader && !(operation instanceof StageOperation.ShardRecord)) {
            // In a bulk load every append takes longer than SLOW_OPERATION_NANOS, and a retry carries all its edges.
            return Math.max(SLOW_OPERATION_NANOS, appendLatency.getHedgeNanos());
        }
        if (attemptCount == 0 && operation instanceof Operation.Scan scan && scan.listsMembers()) {
            // A page waits for the slowest of many scans.
            return Math.min(SLOW_OPERATION_NANOS, lookupLatency.getHedgeNanos() + MEMBER_SCAN_NANOS);
        }
        return computeSlowNanos(operation);
    }

    /** Returns after how long an unanswered operation is slow. Each attempt carries the whole payload of a stage record. */
    static long computeSlowNanos(Operation operation) {
        return SLOW_OPERATION_NANOS
                + (operation instanceof StageOperation.ShardRecord record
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
