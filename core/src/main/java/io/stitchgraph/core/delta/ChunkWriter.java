package io.stitchgraph.core.delta;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the chunks of one shard's label stage. A chunk is its kind and {@link DeltaWriter}
 * records. One thread at a time may use it.
 *
 * <p><em>Hidden</em> records give reserved labels their nodes and first summaries, in any order. A node whose key exists
 * before the activation is void. <em>Deferred</em> records take effect at the activation, and a later one replaces an
 * earlier one of the same kind for the same label. A removal has <em>successor</em> records instead of hidden ones: they
 * move or remove nodes that exist before the activation, and the last for a key or label counts. Bans follow their
 * nodes without a record. A chunk has one kind, so callers should group their records.
 */
public final class ChunkWriter {
    public static final int DEFERRED_CHUNK = 0;
    public static final int HIDDEN_CHUNK = 1;
    public static final int SUCCESSOR_CHUNK = 2;

    /** A replica applies one chunk without interruption, in about half a millisecond. */
    private static final int CHUNK_BYTES = 32 << 10;

    private final int chunkBytes;
    private final ByteWriter chunk = new ByteWriter();
    private final ByteWriter encodedShards = new ByteWriter();
    private final List<byte[]> chunks = new ArrayList<>();
    private int chunkKind;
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
        beginRecord(HIDDEN_CHUNK, label, Keys.checkLength(length), DeltaWriter.NODE)
                .writeRaw(key, offset, length);
    }

    /** Adds the hidden summary of a reserved label whose home is this shard. */
    public void addHiddenSummary(long label, long size, MutableShardSet shards) {
        writeSummary(HIDDEN_CHUNK, label, size, 0, shards);
    }

    /**
     * Maps absorbedLabel to label, or cancels its mapping if the two are equal. At the activation a mapped label is
     * absorbed by the end of its chain of mappings, unless it has no members on this shard by then. The final mappings
     * must have no cycle.
     */
    public void addLink(long absorbedLabel, long label) {
        beginRecord(DEFERRED_CHUNK, label, absorbedLabel, DeltaWriter.LINK);
    }

    /** Sets the summary at the activation of a label whose home is this shard. It is ignored if label is mapped. */
    public void addSummary(long label, long size, long bannedCount, MutableShardSet shards) {
        writeSummary(DEFERRED_CHUNK, label, size, bannedCount, shards);
    }

    /** Gives a node of this shard a reserved label. */
    public void moveNode(long label, byte[] key, int offset, int length) {
        beginRecord(SUCCESSOR_CHUNK, label, Keys.checkLength(length), DeltaWriter.NODE)
                .writeRaw(key, offset, length);
    }

    /** Removes a node of this shard, with its ban. The record has the form of an unban. */
    public void removeNode(byte[] key, int offset, int length) {
        beginRecord(SUCCESSOR_CHUNK, Labels.NONE, 0, DeltaWriter.BAN_HEADER)
                .writeBoolean(false)
                .writeBytes(key, offset, Keys.checkLength(length));
    }

    /**
     * Sets the summary of a reserved label whose home is this shard, and to which a node of this shard is moved.
     *
     * @param shards those on which nodes are moved to label, or to a label that is mapped to it
     */
    public void addPartSummary(long label, long size, long bannedCount, MutableShardSet shards) {
        writeSummary(SUCCESSOR_CHUNK, label, size, bannedCount, shards);
    }

    /**
     * Like {@link #addSummary}, but keeps the label's shard set, which must never shrink. It is ignored if label has been
     * absorbed. A size of 0 ends the label, in a record that has the form of a rotation marker.
     */
    public void setTotals(long label, long size, long bannedCount) {
        beginRecord(DEFERRED_CHUNK, label, size, DeltaWriter.SUMMARY)
                .writeVarint(size == 0 ? 0 : DeltaBatch.checkBannedCount(bannedCount, size))
                .writeVarint(0);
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

    private void writeSummary(int newChunkKind, long label, long size, long bannedCount, MutableShardSet shards) {
        encodedShards.truncate(0);
        shards.encode(encodedShards);
        beginRecord(newChunkKind, label, size, DeltaWriter.SUMMARY)
                .writeVarint(DeltaBatch.checkBannedCount(bannedCount, size))
                .writeBytes(encodedShards.getArray(), 0, encodedShards.getLength());
    }

    private ByteWriter beginRecord(int newChunkKind, long label, long value, int kind) {
        if (newChunkKind != chunkKind || chunk.getLength() >= chunkBytes) {
            finishChunk();
        }
        if (chunk.getLength() == 0) {
            chunk.writeVarint(newChunkKind);
            chunkKind = newChunkKind;
        }
        if (label != selectedLabel && label != Labels.NONE) {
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
