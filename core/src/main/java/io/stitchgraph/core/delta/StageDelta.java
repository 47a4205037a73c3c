package io.stitchgraph.core.delta;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step in the life of a label stage. It is the only content of its version's deltas, and every shard receives it.
 *
 * <p>A stage holds labels that were computed outside the root. Its id is the version of its {@link Reserve}, so no id
 * is used twice. At most one stage is open. It ends with an {@link Activate}, a {@link Drop} or the next reservation.
 */
public sealed interface StageDelta {
    /** Follows a ban header in place of the boolean, with the ordinal of the kind added. */
    int FIRST_TAG = 2;

    /** Opens a stage, which owns labelCount sequence numbers of this shard from firstSequence on. */
    record Reserve(int firstSequence, int labelCount) implements StageDelta {}

    /** Replaces the hashes of this shard's keys that the open stage fences. Logged from cluster version 7. */
    record Fence(List<Long> keyHashes) implements StageDelta {}

    /** Discards the open stage. */
    record Drop() implements StageDelta {}

    /**
     * Makes the chunks of the open stage, and the staged edges of operationId, part of this version.
     *
     * @param chunkCount the chunks in the shard's log
     * @param inlineChunks those that follow them, and are stored only in this delta
     * @param isRemoval false for a bulk load
     */
    record Activate(long stageId, long operationId, int chunkCount, List<byte[]> inlineChunks, boolean isRemoval)
            implements StageDelta {
        public Activate(long stageId, long operationId, int chunkCount) {
            this(stageId, operationId, chunkCount, List.of(), false);
        }
    }

    /** Returns null if the remaining bytes of deltas are ordinary records, and otherwise consumes them. */
    static @Nullable StageDelta decodeIfPresent(ByteReader deltas) {
        byte[] array = deltas.getArray();
        int position = deltas.getPosition();
        if (deltas.getRemaining() < 2 || array[position] != DeltaWriter.BAN_HEADER || array[position + 1] < FIRST_TAG) {
            return null;
        }
        deltas.skipBytes(1);
        int kind = deltas.readVarintBelow(FIRST_TAG + 5) - FIRST_TAG;
        return switch (kind) {
            case 0 -> new Reserve(deltas.readVarint32(), deltas.readVarint32());
            case 1 -> new Drop();
            case 4 -> new Fence(deltas.readList(ByteReader::readLong));
            default ->
                new Activate(
                        deltas.readVarint(),
                        deltas.readLong(),
                        deltas.readVarint32(),
                        deltas.hasRemaining() ? deltas.readList(ByteReader::readBytes) : List.of(),
                        /* isRemoval= */ kind == 3);
        };
    }

    default byte[] encodeDeltas() {
        var writer = new ByteWriter(32).writeByte(DeltaWriter.BAN_HEADER);
        switch (this) {
            case Reserve(int firstSequence, int labelCount) ->
                writer.writeByte(FIRST_TAG).writeVarint(firstSequence).writeVarint(labelCount);
            case Drop() -> writer.writeByte(FIRST_TAG + 1);
            case Fence(List<Long> keyHashes) ->
                writer.writeByte(FIRST_TAG + 4).writeList(keyHashes, (hash, out) -> out.writeLong(hash));
            case Activate(
                    long stageId,
                    long operationId,
                    int chunkCount,
                    List<byte[]> inlineChunks,
                    boolean isRemoval) -> {
                writer.writeByte(FIRST_TAG + (isRemoval ? 3 : 2))
                        .writeVarint(stageId)
                        .writeLong(operationId)
                        .writeVarint(chunkCount);
                // The root's log entries of earlier releases must yield the same deltas as then.
                if (!inlineChunks.isEmpty()) {
                    writer.writeList(inlineChunks, (chunk, out) -> out.writeBytes(chunk));
                }
            }
        }
        return writer.toByteArray();
    }
}
