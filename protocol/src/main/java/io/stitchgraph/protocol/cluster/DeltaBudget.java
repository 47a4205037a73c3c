package io.stitchgraph.protocol.cluster;

import io.stitchgraph.platform.Memory;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.protocol.message.ShardUpdate;

/** Bounds the heap of the deltas that all shard replicas of a server fetch, or have yet to sync. Owned by the event loop. */
public final class DeltaBudget {
    private static final int MIN_FETCH_COUNT = 8;

    private final Memory memory;
    private final TransferLimiter fetchLimiter;
    private long unsyncedBytes;

    DeltaBudget(Memory memory) {
        this.memory = memory;
        long fetchCount = memory.getBudget().getTransferBytes() / ShardUpdate.MAX_FETCH_BYTES;
        fetchLimiter = new TransferLimiter(Math.clamp(fetchCount, MIN_FETCH_COUNT, Integer.MAX_VALUE));
    }

    /** A permit stands for one fetch, until its answer has been applied or stored. */
    public TransferLimiter getFetchLimiter() {
        return fetchLimiter;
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
