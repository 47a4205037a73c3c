package io.stitchgraph.core.delta;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the chunks of one shard's label stage. A chunk is a boolean, true if it is hidden, and {@link DeltaWriter}
 * records. One thread at a time may use it.
 *
 * <p><em>Hidden</em> records give reserved labels their nodes and first summaries, in any order. A node whose key exists
 * before the activation is void. <em>Deferred</em> records take effect at the activation, and a later one replaces an
 * earlier one of the same kind for the same label.
 */
public final class ChunkWriter {
    /** A replica applies one chunk without interruption, in about half a millisecond. */
    private static final int CHUNK_BYTES = 32 << 10;

    private final int chunkBytes;
    private final ByteWriter chunk = new ByteWriter();
    private final ByteWriter encodedShards = new ByteWriter();
    private final List<byte[]> chunks = new ArrayList<>();
    private boolean isChunkHidden;
    private long selectedLabel;
    private long finishedBytes;

    public ChunkWriter() {
        this(CHUNK_BYTES);
    }

    /** A chunk ends with the record that takes it to chunkBytes. */
    public ChunkWriter(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    /** Adds a hidden node to a reserved label. A key may occur once in a stage. */
    public void addNode(long label, byte[] key, int offset, int length) {
        beginRecord(true, label, Keys.checkLength(length), DeltaWriter.NODE).writeRaw(key, offset, length);
    }

    /** Adds the hidden summary of a reserved label whose home is this shard. */
    public void addHiddenSummary(long label, long size, MutableShardSet shards) {
        writeSummary(true, label, size, 0, shards);
    }

    /**
     * Maps absorbedLabel to label, or cancels its mapping if the two are equal. At the activation a mapped label is
     * absorbed by the end of its chain of mappings, unless it has no members on this shard by then. The final mappings
     * must have no cycle.
     */
    public void addLink(long absorbedLabel, long label) {
        beginRecord(false, label, absorbedLabel, DeltaWriter.LINK);
    }

    /** Sets the summary at the activation of a label whose home is this shard. It is ignored if label is mapped. */
    public void addSummary(long label, long size, long bannedCount, MutableShardSet shards) {
        writeSummary(false, label, size, bannedCount, shards);
    }

    /** Returns the bytes that {@link #drainChunks} would return. */
    public long getByteCount() {
        return finishedBytes + chunk.getLength();
    }

    /** Returns the records since the last call. */
    public List<byte[]> drainChunks() {
        finishChunk();
        List<byte[]> drained = List.copyOf(chunks);
        chunks.clear();
        finishedBytes = 0;
        return drained;
    }

    private void writeSummary(boolean isHidden, long label, long size, long bannedCount, MutableShardSet shards) {
        encodedShards.truncate(0);
        shards.encode(encodedShards);
        beginRecord(isHidden, label, size, DeltaWriter.SUMMARY)
                .writeVarint(DeltaBatch.checkBannedCount(bannedCount, size))
                .writeBytes(encodedShards.getArray(), 0, encodedShards.getLength());
    }

    private ByteWriter beginRecord(boolean isHidden, long label, long value, int kind) {
        if (isHidden != isChunkHidden || chunk.getLength() >= chunkBytes) {
            finishChunk();
        }
        if (chunk.getLength() == 0) {
            chunk.writeBoolean(isHidden);
            isChunkHidden = isHidden;
        }
        if (label != selectedLabel) {
            chunk.writeVarint(label << DeltaWriter.KIND_BITS | DeltaWriter.SELECT);
            selectedLabel = label;
        }
        return chunk.writeVarint(value << DeltaWriter.KIND_BITS | kind);
    }

    private void finishChunk() {
        if (chunk.getLength() > 0) {
            chunks.add(chunk.toByteArray());
            finishedBytes += chunk.getLength();
            chunk.truncate(0);
            selectedLabel = Labels.NONE;
        }
    }
}
