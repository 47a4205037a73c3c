package io.stitchgraph.storage.edge;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link NeighborhoodCache}: a ring of records {@code length:int key:bytes version:varint degree:varint
 * neighbors:bytes entries}, and their index by source hash. Thread-safe, and only {@link #addRecord} can block.
 *
 * <p>A record has all edges of its node at its version, and the store had no later entry of the node when it was read.
 * Each entry that the store adds raises the last version of its slot. So a record is exact for the versions from its own on,
 * for as long as its slot has no later version.
 *
 * <p>The record of a hub has no entries, and only a lower bound of its degree. The degree of any record is a lower bound for all
 * later versions, whatever its slot has, until a removal takes one of the edges that it has counted. A listed edge has the
 * record's node as an end, and a listed node is that node or a neighbor. So a record has a 16-bit fingerprint of each counted
 * neighbor, a removal marks the fingerprints that it lists, and a record with a later mark is void.
 */
final class NeighborhoodTable {
    static final int MAX_ENTRY_BYTES = 2048;

    /** A record with a higher degree is void after any removal. */
    private static final int MAX_NEIGHBOR_COUNT = 256;

    private static final int FINGERPRINT_COUNT = 1 << Short.SIZE;
    private static final int RING_BYTES_PER_SLOT = 32;
    // The columns of a slot. A position counts all bytes that have been written to the ring.
    private static final int RECORD_POSITION = 0;
    private static final int LAST_VERSION = 1;
    private static final int COLUMN_COUNT = 2;

    private final StampedLock lock = new StampedLock();
    private final MemorySegment ring;
    private final MemorySegment slots;
    private final int slotMask;
    /** The last version that has marked each fingerprint: of a removed node, or complemented, of a node that may have lost an edge. */
    private final MemorySegment removalVersions;

    private volatile long lastRemovalVersion;
    /** Starts one lap ahead, so that an unused slot names an overwritten record. */
    private volatile long writePosition;

    private volatile boolean hasRecentRead;

    /** ringBytes is a power of two, and larger than a record. */
    NeighborhoodTable(Memory memory, long ringBytes) {
        ring = memory.allocateUnshared(ringBytes);
        slots = memory.allocateUnshared(computeSlotBytes(ringBytes));
        removalVersions = memory.allocateUnshared(computeRemovalBytes(ringBytes));
        slotMask = (int) (ringBytes / RING_BYTES_PER_SLOT - 1);
        writePosition = 2 * ringBytes;
    }

    static long computeByteCount(long ringBytes) {
        return ringBytes + computeSlotBytes(ringBytes) + computeRemovalBytes(ringBytes);
    }

    /** Appends the node with sourceHash to the neighbors of a future record. */
    static void writeNeighbor(int sourceHash, ByteWriter neighbors) {
        if (neighbors.getLength() < MAX_NEIGHBOR_COUNT * Short.BYTES) {
            neighbors.writeByte(sourceHash).writeByte(sourceHash >> Byte.SIZE);
        }
    }

    /**
     * Returns the first page of {@link Neighborhood#writeRequest}, or null. Every entry and removal up to version must have been
     * marked before this call, or added to the store before this table was created.
     */
    @Nullable
    Neighborhood findNeighborhood(byte[] key, int sourceHash, long version, long maxDegree, int pageBytes) {
        if (!hasRecentRead) {
            hasRecentRead = true;
        }
        byte[] bytes = copyRecord(sourceHash);
        if (bytes == null) {
            return null;
        }
        var record = new ByteReader(bytes);
        int keyLength = record.readLength();
        int keyOffset = record.skipBytes(keyLength);
        long recordVersion = record.readVarint();
        long degree = record.readVarint();
        ByteReader neighbors = record.readSlice();
        if (recordVersion > version
                || !Arrays.equals(bytes, keyOffset, keyOffset + keyLength, key, 0, key.length)
                || (recordVersion < lastRemovalVersion && mayLackEdge(sourceHash, recordVersion, degree, neighbors))) {
            return null;
        }
        if (degree > maxDegree) {
            return Neighborhood.createForHub(maxDegree);
        }
        boolean isExact = (degree == 0 || record.hasRemaining())
                && recordVersion >= slots.getAtIndex(JAVA_LONG, getIndex(sourceHash, LAST_VERSION));
        return isExact && record.getRemaining() <= pageBytes ? new Neighborhood(degree, record, EdgeView.EMPTY) : null;
    }

    /** Called only by the store's event loop, for each entry that the store adds. */
    void markEntry(int sourceHash, long version) {
        long index = getIndex(sourceHash, LAST_VERSION);
        slots.setAtIndex(JAVA_LONG, index, Math.max(version, slots.getAtIndex(JAVA_LONG, index)));
    }

    /** Called only by the store's event loop, in version order, for each end of an edge that the removal at version lists. */
    void markRemovedEdge(int sourceHash, long version) {
        markFingerprint(~sourceHash, version);
    }

    /** Like {@link #markRemovedEdge}, for each listed node of any shard. */
    void markRemovedNode(int sourceHash, long version) {
        markFingerprint(sourceHash, version);
        markRemovedEdge(sourceHash, version);
    }

    /**
     * version must not precede a removal that the store had before this table. neighbors is from {@link #writeNeighbor}.
     * entries has at most {@link #MAX_ENTRY_BYTES}, and is empty for a hub.
     */
    void addRecord(byte[] key, int sourceHash, long version, long degree, ByteWriter neighbors, ByteWriter entries) {
        var record = new ByteWriter(key.length + neighbors.getLength() + entries.getLength() + 3 * Long.BYTES);
        record.writeBytes(key).writeVarint(version).writeVarint(degree);
        record.writeBytes(neighbors.getArray(), 0, neighbors.getLength());
        record.writeRaw(entries.getArray(), 0, entries.getLength());
        long stamp = lock.writeLock();
        try {
            long position = writePosition;
            long remainingBytes = ring.byteSize() - getOffset(position);
            if (remainingBytes < Integer.BYTES + record.getLength()) {
                position += remainingBytes;
            }
            long offset = getOffset(position);
            ring.set(JAVA_INT_UNALIGNED, offset, record.getLength());
            MemorySegment.copy(record.getArray(), 0, ring, JAVA_BYTE, offset + Integer.BYTES, record.getLength());
            slots.setAtIndex(JAVA_LONG, getIndex(sourceHash, RECORD_POSITION), position);
            writePosition = position + Integer.BYTES + record.getLength();
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    boolean isFull() {
        return writePosition >= 3 * ring.byteSize();
    }

    /** Returns whether there has been a read since the last call. */
    boolean clearRecentRead() {
        boolean wasRead = hasRecentRead;
        hasRecentRead = false;
        return wasRead;
    }

    private static long computeSlotBytes(long ringBytes) {
        return ringBytes / RING_BYTES_PER_SLOT * COLUMN_COUNT * Long.BYTES;
    }

    private static long computeRemovalBytes(long ringBytes) {
        return Math.min(ringBytes / RING_BYTES_PER_SLOT, FINGERPRINT_COUNT) * Long.BYTES;
    }

    private void markFingerprint(int fingerprint, long version) {
        removalVersions.setAtIndex(JAVA_LONG, getRemovalIndex(fingerprint), version);
        lastRemovalVersion = version;
    }

    /** Returns false only if no removal after recordVersion has taken an edge that the record has counted. */
    private boolean mayLackEdge(int sourceHash, long recordVersion, long degree, ByteReader neighbors) {
        boolean isMarked = degree > MAX_NEIGHBOR_COUNT || getRemovalVersion(~sourceHash) > recordVersion;
        while (!isMarked && neighbors.hasRemaining()) {
            isMarked = getRemovalVersion(neighbors.readByte() | neighbors.readByte() << Byte.SIZE) > recordVersion;
        }
        return isMarked;
    }

    private long getRemovalVersion(int fingerprint) {
        return removalVersions.getAtIndex(JAVA_LONG, getRemovalIndex(fingerprint));
    }

    private int getRemovalIndex(int fingerprint) {
        return fingerprint & slotMask & (FINGERPRINT_COUNT - 1);
    }

    /** Returns null if the slot has no record, or if a record is being added. */
    private byte @Nullable [] copyRecord(int sourceHash) {
        long stamp = lock.tryOptimisticRead();
        long position = slots.getAtIndex(JAVA_LONG, getIndex(sourceHash, RECORD_POSITION));
        if (position < writePosition - ring.byteSize() || !lock.validate(stamp)) {
            return null;
        }
        int length = ring.get(JAVA_INT_UNALIGNED, getOffset(position));
        if (!lock.validate(stamp)) {
            return null;
        }
        var bytes = new byte[length];
        MemorySegment.copy(ring, JAVA_BYTE, getOffset(position) + Integer.BYTES, bytes, 0, length);
        return lock.validate(stamp) ? bytes : null;
    }

    private long getOffset(long position) {
        return position & (ring.byteSize() - 1);
    }

    private long getIndex(int sourceHash, int column) {
        return (long) (sourceHash & slotMask) * COLUMN_COUNT + column;
    }
}
