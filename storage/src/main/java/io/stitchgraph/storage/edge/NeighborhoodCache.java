package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded edges of the small nodes that searches have read, and the degrees of the hubs, so that an event loop can answer the next read without a worker.
 * The oldest are overwritten first, and the cache grows while the {@link CacheBudget} has space. Owned by the event loop.
 */
final class NeighborhoodCache implements CacheBudget.Entry {
    private static final long FIRST_RING_BYTES = 4 << 10;
    private static final long MAX_RING_BYTES = 128 << 20;
    /** A table that grows starts empty, so a busy store should reach the largest size in few steps. */
    private static final int GROWTH_FACTOR = 32;
    /** The ring takes at most this fraction of the free budget, which the filters need more. */
    private static final int FREE_BUDGET_DIVISOR = 4;

    private final StoreContext context;
    private @Nullable NeighborhoodTable table;
    private long ringBytes;
    private EventLoop.@Nullable Timer idleTimer;

    NeighborhoodCache(StoreContext context) {
        this.context = context;
    }

    @Nullable
    NeighborhoodTable getTable() {
        return table;
    }

    /** Returns the table for a task with the runs of this moment, or null if the budget has no space. */
    @Nullable
    NeighborhoodTable openTable() {
        long newRingBytes = Math.min(
                Math.clamp(GROWTH_FACTOR * ringBytes, FIRST_RING_BYTES, MAX_RING_BYTES),
                Long.highestOneBit(Math.max(0, context.cacheBudget.getFreeBytes()) / FREE_BUDGET_DIVISOR));
        if (newRingBytes >= FIRST_RING_BYTES && newRingBytes > ringBytes && (table == null || table.isFull())) {
            dropTable();
            ringBytes = newRingBytes;
            if (context.cacheBudget.reserveEntry(this)) {
                table = new NeighborhoodTable(context.memory, ringBytes);
                idleTimer = context.loop.schedule(FilterCache.IDLE_NANOS, this::dropTableIfIdle);
            } else {
                evictEntry();
            }
        }
        return table;
    }

    /** Takes the records of each {@link RunSet#addEdges} that reads can see. */
    void markEdges(long version, byte[] array, int offset, int length) {
        if (table == null) {
            return;
        }
        for (var records = new ByteReader(array, offset, length); records.hasRemaining(); ) {
            int sourceLength = records.readLength();
            long keyHash = context.partitioner.hashKey(array, records.skipBytes(sourceLength), sourceLength);
            table.markEntry(EdgeView.getSourceHash(keyHash), version);
            records.skipBytes(records.readLength());
            records.skipBytes(records.readLength());
        }
    }

    /** Takes each new removal. Only a list shows which nodes it changes. */
    void markRemoval(Removal removal) {
        for (RemovalRule rule : removal.rules()) {
            if (table != null && rule instanceof RemovalRule.Edges(List<Edge> edges)) {
                for (Edge edge : edges) {
                    table.markRemovedEdge(hashSource(edge.source()), removal.version());
                    table.markRemovedEdge(hashSource(edge.target()), removal.version());
                }
            } else if (table != null && rule instanceof RemovalRule.Nodes(List<byte[]> keys)) {
                for (byte[] key : keys) {
                    table.markRemovedNode(hashSource(key), removal.version());
                }
            } else {
                dropTable();
            }
        }
    }

    /** A load requires this, because it changes nodes without {@link #markEdges}. */
    void dropTable() {
        context.cacheBudget.releaseEntry(this);
        evictEntry();
    }

    @Override
    public long getByteCount() {
        return NeighborhoodTable.computeByteCount(ringBytes);
    }

    @Override
    public void evictEntry() {
        table = null;
        ringBytes = 0;
        if (idleTimer != null) {
            idleTimer.cancel();
            idleTimer = null;
        }
    }

    private int hashSource(byte[] key) {
        return EdgeView.getSourceHash(context.partitioner.hashKey(key));
    }

    private void dropTableIfIdle() {
        if (table != null && table.clearRecentRead()) {
            idleTimer = context.loop.schedule(FilterCache.IDLE_NANOS, this::dropTableIfIdle);
        } else {
            dropTable();
        }
    }
}
