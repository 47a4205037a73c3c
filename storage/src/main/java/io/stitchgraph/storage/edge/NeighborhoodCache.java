package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded edges of small nodes that searches have read, each with the version of that read. Nothing invalidates them:
 * a read of a later version uses one only if no run has a later entry of the node, which the runs' filters and indexes
 * normally tell without reading a block. The oldest are overwritten first, and the cache grows while the {@link CacheBudget}
 * has space. Its size is changed on the event loop, and the workers use its {@link Table}.
 */
final class NeighborhoodCache implements CacheBudget.Entry {
    private static final long FIRST_RING_BYTES = 4 << 10;
    private static final long MAX_RING_BYTES = 128 << 20;
    private static final int GROWTH_FACTOR = 8;
    private static final int RING_BYTES_PER_SLOT = 32;

    /** The cache takes at most this fraction of the free budget, which the filters need more. */
    private static final int FREE_BUDGET_DIVISOR = 4;

    /** A ring of records {@code length:int key:bytes version:varint degree:varint entries}, and their index. Thread-safe. */
    static final class Table {
        static final int MAX_ENTRY_BYTES = 2048;

        private final MemorySegment ring;
        /** By a key's hash, the position of its last record in the sequence of all written bytes. */
        private final MemorySegment slots;

        /** Starts one lap ahead, so that an unused slot names an overwritten record. */
        private long writePosition;

        private Table(Memory memory, long ringBytes) {
            ring = memory.allocateUnshared(ringBytes);
            slots = memory.allocateUnshared(ringBytes / RING_BYTES_PER_SLOT * Long.BYTES);
            writePosition = 2 * ringBytes;
        }

        /** Returns the record of key after its key, as a view of buffer, or null. */
        @Nullable
        ByteReader findRecord(byte[] key, int sourceHash, ByteWriter buffer) {
            buffer.truncate(0);
            int length;
            synchronized (this) {
                long position = slots.getAtIndex(ValueLayout.JAVA_LONG, getSlot(sourceHash));
                if (position < writePosition - ring.byteSize()) {
                    return null;
                }
                long offset = position & (ring.byteSize() - 1);
                length = ring.get(ValueLayout.JAVA_INT_UNALIGNED, offset);
                MemorySegment.copy(
                        ring, ValueLayout.JAVA_BYTE, offset + Integer.BYTES, buffer.reserveBytes(length), 0, length);
            }
            var record = new ByteReader(buffer.getArray(), 0, length);
            int keyLength = record.readLength();
            int keyOffset = record.skipBytes(keyLength);
            return Arrays.equals(buffer.getArray(), keyOffset, keyOffset + keyLength, key, 0, key.length)
                    ? record
                    : null;
        }

        /** record has all fields after the length. */
        synchronized void addRecord(int sourceHash, ByteWriter record) {
            long remainingBytes = ring.byteSize() - (writePosition & (ring.byteSize() - 1));
            if (remainingBytes < Integer.BYTES + record.getLength()) {
                writePosition += remainingBytes;
            }
            long offset = writePosition & (ring.byteSize() - 1);
            ring.set(ValueLayout.JAVA_INT_UNALIGNED, offset, record.getLength());
            MemorySegment.copy(
                    record.getArray(), 0, ring, ValueLayout.JAVA_BYTE, offset + Integer.BYTES, record.getLength());
            slots.setAtIndex(ValueLayout.JAVA_LONG, getSlot(sourceHash), writePosition);
            writePosition += Integer.BYTES + record.getLength();
        }

        private synchronized boolean isFull() {
            return writePosition >= 3 * ring.byteSize();
        }

        private long getSlot(int sourceHash) {
            return sourceHash & (ring.byteSize() / RING_BYTES_PER_SLOT - 1);
        }
    }

    private final StoreContext context;
    private @Nullable Table table;
    private long ringBytes;
    private EventLoop.@Nullable Timer idleTimer;
    private boolean hasRecentRequest;

    NeighborhoodCache(StoreContext context) {
        this.context = context;
    }

    /** Returns the table for the next task, or null if the budget has no space. A table that grows starts empty. */
    @Nullable
    Table openTable() {
        long newRingBytes = ringBytes == 0 ? FIRST_RING_BYTES : GROWTH_FACTOR * ringBytes;
        if (newRingBytes <= MAX_RING_BYTES
                && newRingBytes <= context.cacheBudget.getFreeBytes() / FREE_BUDGET_DIVISOR
                && (table == null || table.isFull())) {
            context.cacheBudget.releaseEntry(this);
            ringBytes = newRingBytes;
            table = context.cacheBudget.reserveEntry(this) ? new Table(context.memory, ringBytes) : null;
        }
        hasRecentRequest = true;
        if (table != null && idleTimer == null) {
            idleTimer = context.loop.schedule(FilterCache.IDLE_NANOS, this::dropTableIfIdle);
        }
        return table;
    }

    void dropTable() {
        context.cacheBudget.releaseEntry(this);
        evictEntry();
    }

    @Override
    public long getByteCount() {
        return ringBytes + ringBytes / RING_BYTES_PER_SLOT * Long.BYTES;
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

    private void dropTableIfIdle() {
        if (hasRecentRequest) {
            hasRecentRequest = false;
            idleTimer = context.loop.schedule(FilterCache.IDLE_NANOS, this::dropTableIfIdle);
        } else {
            dropTable();
        }
    }
}
