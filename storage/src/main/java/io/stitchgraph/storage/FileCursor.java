package io.stitchgraph.storage;

import static io.stitchgraph.storage.BlockWriter.HAS_SOURCE;
import static io.stitchgraph.storage.BlockWriter.HAS_SOURCE_LENGTH;
import static io.stitchgraph.storage.BlockWriter.HAS_TARGET_LENGTH;
import static io.stitchgraph.storage.BlockWriter.MAX_TYPE_INDEX;
import static io.stitchgraph.storage.BlockWriter.TYPE_INDEX_SHIFT;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;

/** Decodes the blocks that {@link BlockWriter} encodes. Sort keys are recomputed, which is cheaper than storing them. */
final class FileCursor extends RunCursor {
    private final FileRun run;
    private final RunIndex index;
    private final ReadBuffer buffer;
    private final Partitioner partitioner;
    private final long baseVersion;
    private final int[] typeOffsets = new int[MAX_TYPE_INDEX + 1];
    private final int[] typeLengths = new int[MAX_TYPE_INDEX + 1];
    private final long[] typeHashes = new long[MAX_TYPE_INDEX + 1];
    private ByteReader control = new ByteReader(EMPTY);
    private ByteReader text = control;
    private int nextBlockIndex;
    private int typeCount;
    private int sourceHash;
    private long typeHash;

    FileCursor(FileRun run, RunIndex index, ReadBuffer buffer, Partitioner partitioner) {
        this.run = run;
        this.index = index;
        this.buffer = buffer;
        this.partitioner = partitioner;
        this.baseVersion = index.summary().baseVersion();
    }

    @Override
    boolean advanceEdge() {
        if (!decodeEdge()) {
            return false;
        }
        updateSortKey();
        return true;
    }

    @Override
    boolean seekEdge(EdgeView bound) {
        nextBlockIndex = Math.max(0, countLowerKeys(index.firstKeys(), index.getBlockCount(), bound.sortKey) - 1);
        control = new ByteReader(EMPTY);
        int boundHash = getSourceHash(bound.sortKey);
        while (decodeEdge()) {
            if (sourceHash >= boundHash) {
                updateSortKey();
                if (compareEdge(bound) >= 0) {
                    return true;
                }
            }
        }
        return false;
    }

    private void updateSortKey() {
        sortKey = computeSortKey(sourceHash, partitioner.hashKey(array, targetOffset, targetLength), typeHash);
    }

    private boolean decodeEdge() {
        if (!control.hasRemaining() && !loadNextBlock()) {
            return false;
        }
        int flags = control.readByte();
        if ((flags & HAS_SOURCE_LENGTH) != 0) {
            sourceLength = control.readVarint32();
        }
        if ((flags & HAS_SOURCE) != 0) {
            sourceOffset = text.skipBytes(sourceLength);
            sourceHash = getSourceHash(partitioner.hashKey(array, sourceOffset, sourceLength));
        }
        if ((flags & HAS_TARGET_LENGTH) != 0) {
            targetLength = control.readVarint32();
        }
        targetOffset = text.skipBytes(targetLength);
        int typeIndex = flags >> TYPE_INDEX_SHIFT;
        if (typeIndex == typeCount) {
            decodeType();
        }
        typeOffset = typeOffsets[typeIndex];
        typeLength = typeLengths[typeIndex];
        typeHash = typeHashes[typeIndex];
        version = baseVersion + control.readVarint();
        return true;
    }

    private void decodeType() {
        int length = control.readVarint32();
        int offset = text.skipBytes(length);
        typeOffsets[typeCount] = offset;
        typeLengths[typeCount] = length;
        typeHashes[typeCount] = partitioner.hashKey(array, offset, length);
        typeCount = Math.min(typeCount + 1, MAX_TYPE_INDEX);
    }

    private boolean loadNextBlock() {
        if (nextBlockIndex == index.getBlockCount()) {
            return false;
        }
        text = run.readBlock(buffer, nextBlockIndex++);
        control = text.readSlice();
        array = text.getArray();
        typeCount = 0;
        return true;
    }
}
