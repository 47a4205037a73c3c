package io.stitchgraph.protocol.load;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How many of a shard's sealed edges, in the order of their cursor, have durable reverse entries. It outlives a job in the
 * server's memory, so that a later worker of the shard skips them. Only a recovery of the root can lose an acknowledged
 * entry or change the sealed edges, so it is valid for one recoveryRevision. Thread-safe.
 */
final class ReverseProgress {
    static final long ALL_EDGES = Long.MAX_VALUE;

    private final long operationId;
    private final long recoveryRevision;
    private final AtomicLong edgeCount = new AtomicLong();

    ReverseProgress(long operationId, long recoveryRevision) {
        this.operationId = operationId;
        this.recoveryRevision = recoveryRevision;
    }

    boolean isValidFor(long otherOperationId, long otherRecoveryRevision) {
        return operationId == otherOperationId && recoveryRevision == otherRecoveryRevision;
    }

    long getOperationId() {
        return operationId;
    }

    long getEdgeCount() {
        return edgeCount.get();
    }

    void raiseEdgeCount(long newEdgeCount) {
        edgeCount.accumulateAndGet(newEdgeCount, Math::max);
    }
}
