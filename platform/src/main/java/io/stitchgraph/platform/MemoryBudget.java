package io.stitchgraph.platform;

/**
 * Divides the memory of one server. The heap follows the memory, and every queue and backlog follows the heap, so an
 * explicit -Xmx scales them too. docs/overload.md has the table, and journal/memory-budget.md the measurements.
 */
public record MemoryBudget(long heapBytes) {
    private static final long MIB = 1 << 20;

    /** The least memory of one server in which the smallest heap, the JVM, the buffers and a small graph fit. */
    public static final long MIN_SERVER_BYTES = 768 * MIB;

    /** Metaspace, compiled code, the collector's tables, the compilers' arenas and thread stacks. */
    private static final long JVM_OVERHEAD_BYTES = 224 * MIB;

    /** Returns the budget of a server whose share of the machine or container is serverBytes. */
    public static MemoryBudget createForServer(long serverBytes) {
        return new MemoryBudget(Math.clamp((serverBytes - JVM_OVERHEAD_BYTES) / 2, 320 * MIB, 4096 * MIB));
    }

    /** Returns the budget of this JVM's heap. */
    public static MemoryBudget createForProcess() {
        return new MemoryBudget(Runtime.getRuntime().maxMemory());
    }

    /** Returns what the heap, the JVM, the direct buffers and the root's window leave of serverBytes for the label indexes. */
    public long computeIndexBytes(long serverBytes) {
        long directBytes = getLargeRequestBytes() + getPeerQueueBytes();
        return Math.max(serverBytes - heapBytes - JVM_OVERHEAD_BYTES - directBytes - getWindowBytes(), serverBytes / 8);
    }

    /**
     * Returns the sum of the log backlogs of all shard replicas. A replica can hold its backlog three times: before its
     * checkpoint for a peer that lags, after it, and sorted in the edge store until the checkpoint flushes it.
     */
    public long getShardLogBytes() {
        return heapBytes / 12;
    }

    /** Returns the sum of the outboxes of all shard replicas: the edges that have a version, and are not yet shipped. */
    public long getOutboxBytes() {
        return heapBytes / 16;
    }

    /** Returns the allowance for the root's window, outside the heap. A larger window takes from the label indexes. */
    public long getWindowBytes() {
        return heapBytes / 8;
    }

    /** Returns the bound on the buffers of the merges of all edge stores. */
    public long getMergeBytes() {
        return heapBytes / 8;
    }

    public long getRootLogBytes() {
        return heapBytes / 8;
    }

    /** Returns the bound on a leader's writes or reports that await a version, and on a replica's unsynced deltas. */
    public long getReplicaQueueBytes() {
        return Math.min(heapBytes / 16, 64 * MIB);
    }

    /** Returns the bound on the keys of a gateway's writes, or reads, in flight. Each is copied about five times. */
    public long getGatewayKeyBytes() {
        return heapBytes / 48;
    }

    /** Returns the bound on the direct memory of the frames that wait for all peers. */
    public long getPeerQueueBytes() {
        return Math.min(heapBytes / 12, 128 * MIB);
    }

    /** Returns the bound on the buffers of each kind of catch-up, for all replicas: see {@link TransferLimiter}. */
    public long getTransferBytes() {
        return heapBytes / 32;
    }

    /** Returns the bound on the nodes and pages of the searches on the protocol loop, which has all searches for paths. */
    public long getSearchBytes() {
        return heapBytes / 4;
    }

    /** Returns the same bound for all gateways of checks together. */
    public long getCheckSearchBytes() {
        return heapBytes / 8;
    }

    /** Returns the bound on the filter of banned keys, which the gateways share. */
    public long getBanFilterBytes() {
        return heapBytes / 32;
    }

    /** Returns the bound on the table of the ball filter. The server that builds a new one has two meanwhile. */
    public long getBallTableBytes() {
        return heapBytes / 10;
    }

    /** Returns the bound on the last segments of the ball filter's log. */
    public long getBallLogBytes() {
        return heapBytes / 256;
    }

    /** Returns the size of the queues of a job for the ball filter from which it first empties the longest. */
    public long getBallQueueBytes() {
        return heapBytes / 64;
    }

    /** Returns the sum of the lists of recently changed nodes that the shard replicas keep for the ball filter. */
    public long getRecentSourceBytes() {
        return heapBytes / 64;
    }

    /** Returns the bound on all copies of the rules of removals and of the blocks. */
    public long getRuleBytes() {
        return heapBytes / 8;
    }

    /** Returns the bound on the caches of hubs of the gateways for checks. */
    public long getSearchCacheBytes() {
        return heapBytes / 128;
    }

    public long getSmallRequestBytes() {
        return Math.clamp(heapBytes / 16, 8 * MIB, 128 * MIB);
    }

    /** The lower limit admits a body of the maximum size. */
    public long getLargeRequestBytes() {
        return Math.clamp(heapBytes / 8, 24 * MIB, 256 * MIB);
    }
}
