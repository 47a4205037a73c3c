package io.stitchgraph.protocol.shard;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.StageOperation;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.List;

/** One entry of a shard's Raft log: the root's outcomes for earlier entries, and new writes. A <em>stage entry</em> has
 * stage records instead of both.
 */
record ShardEntry(
        long index,
        long term,
        byte[] bytes,
        List<Outcome> outcomes,
        List<WriteBatch> batches,
        List<StageOperation.ShardRecord> stageRecords) {
    /** Formats 2, 4 and 6 each add a kind of {@link WriteBatch} to format 1. */
    private static final int FORMAT_VERSION = 6;

    private static final int STAGE_FORMAT_VERSION = 3;

    /** Has the layout of format 4, and states {@link #hasCompleteVersions}. */
    private static final int FIRST_COMPLETE_FORMAT_VERSION = 5;

    /** The same for format 6. */
    private static final int COMPLETE_FORMAT_VERSION = 7;

    static byte[] encodeStageBytes(List<StageOperation.ShardRecord> records, int capacity) {
        return new ByteWriter(16 + capacity)
                .writeByte(STAGE_FORMAT_VERSION)
                .writeList(records, MessageCodec::encode)
                .toByteArray();
    }

    static byte[] encodeBytes(List<Outcome> outcomes, boolean hasCompleteVersions, List<WriteBatch> batches) {
        int capacity = 32 + 24 * outcomes.size();
        for (WriteBatch batch : batches) {
            capacity += batch.estimateByteCount();
        }
        var writer = new ByteWriter(capacity).writeByte(hasCompleteVersions ? COMPLETE_FORMAT_VERSION : FORMAT_VERSION);
        return writer.writeList(outcomes, Outcome::encode)
                .writeList(batches, WriteBatch::encode)
                .toByteArray();
    }

    static ShardEntry decodeBytes(long index, long term, byte[] bytes) {
        var reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion == STAGE_FORMAT_VERSION) {
            return new ShardEntry(
                    index,
                    term,
                    bytes,
                    List.of(),
                    List.of(),
                    reader.readList(in -> MessageCodec.decode(in, StageOperation.ShardRecord.class)));
        }
        if (formatVersion < 1 || formatVersion > COMPLETE_FORMAT_VERSION) {
            throw new IllegalStateException("shard entry at index=" + index + " has formatVersion=" + formatVersion);
        }
        return new ShardEntry(
                index, term, bytes, reader.readList(Outcome::decode), reader.readList(WriteBatch::decode), List.of());
    }

    static ShardEntry decode(ByteReader reader) {
        return decodeBytes(reader.readVarint(), reader.readVarint(), reader.readBytes());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(index).writeVarint(term).writeBytes(bytes);
    }

    boolean isStage() {
        return bytes[0] == STAGE_FORMAT_VERSION;
    }

    /** Returns true if no later entry has an outcome with the version of one of outcomes. */
    boolean hasCompleteVersions() {
        return bytes[0] == COMPLETE_FORMAT_VERSION || bytes[0] == FIRST_COMPLETE_FORMAT_VERSION;
    }

    /** Returns true if its release logs a loggedVersion with each ban write. */
    boolean hasLoggedVersions() {
        return bytes[0] >= FORMAT_VERSION;
    }

    /** Returns a stage entry that only holds this one's position, until the root's cut includes it. */
    ShardEntry withoutRecords() {
        return decodeBytes(index, term, encodeStageBytes(List.of(), 0));
    }

    /** Returns true if outcome was decided for exactly this entry as the end of its range. */
    boolean isEndOf(Outcome outcome) {
        return index == outcome.toIndex() && term == outcome.term();
    }

    void checkEndOf(Outcome outcome) {
        if (!isEndOf(outcome)) {
            throw new IllegalStateException(
                    "%s does not end at the entry with index=%d and term=%d".formatted(outcome, index, term));
        }
    }
}
