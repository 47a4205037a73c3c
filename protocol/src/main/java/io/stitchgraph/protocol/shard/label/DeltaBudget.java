package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.platform.Memory;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ShardUpdate;

/**
 * Bounds the heap of the deltas that all shard replicas of a server fetch, or have yet to sync, and adapts the fetches to
 * the bandwidth of the server's link. Owned by the event loop.
 */
public final class DeltaBudget {
    private static final int MIN_FETCH_COUNT = 8;
    private static final int TIMEOUT_FACTOR = 3;
    private static final long ESTIMATE_TTL_NANOS = 3000 * ServerContext.MILLISECOND;

    private final Memory memory;
    private final TransferLimiter fetchLimiter;
    private long unsyncedBytes;

    /** A decaying maximum of the response times of large fetches, or 0 if there was none recently. */
    private long peakResponseNanos;

    private long lastSampleNanos;

    DeltaBudget(Memory memory) {
        this.memory = memory;
        long fetchCount = memory.getBudget().getTransferBytes() / ShardUpdate.MAX_FETCH_BYTES;
        fetchLimiter = new TransferLimiter(Math.clamp(fetchCount, MIN_FETCH_COUNT, Integer.MAX_VALUE));
    }

    /** A permit stands for one fetch, until its answer has been applied or stored. */
    public TransferLimiter getFetchLimiter() {
        return fetchLimiter;
    }

    /** Records the arrival at nowNanos of a response that is large enough to measure the link's bandwidth. */
    public void recordLargeResponse(long requestNanos, long nowNanos) {
        long responseNanos = Math.min(nowNanos - requestNanos, ESTIMATE_TTL_NANOS);
        peakResponseNanos = Math.max(responseNanos, peakResponseNanos - peakResponseNanos / 8);
        lastSampleNanos = nowNanos;
        fetchLimiter.recordResponseTime(responseNanos);
    }

    /** Returns a fetch's timeout, at least minNanos. Once large responses have ceased, it resets the adaptation. */
    public long updateFetchTimeout(long minNanos, long nowNanos) {
        if (peakResponseNanos > 0 && nowNanos - lastSampleNanos > ESTIMATE_TTL_NANOS) {
            peakResponseNanos = 0;
            fetchLimiter.restoreMaxPermitCount();
        }
        return Math.max(minNanos, TIMEOUT_FACTOR * peakResponseNanos);
    }

    /** A negative byteCount records that deltas have been synced or dropped. */
    public void addUnsyncedBytes(long byteCount) {
        unsyncedBytes += byteCount;
    }

    /** Returns whether a replica with replicaBytes of unsynced deltas may take more. One alone cannot block the others. */
    public boolean hasCapacity(long replicaBytes) {
        long maxReplicaBytes = memory.getBudget().getReplicaQueueBytes();
        return replicaBytes < maxReplicaBytes && unsyncedBytes < 2 * maxReplicaBytes;
    }
}
