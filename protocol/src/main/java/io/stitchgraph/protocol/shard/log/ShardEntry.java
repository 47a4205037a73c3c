package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.List;

/**
 * One entry of a shard's Raft log: the root's assignments for earlier entries, new writes, and shipping records. A
 * <em>stage entry</em> has stage records instead.
 */
public record ShardEntry(
        long index,
        long term,
        byte[] bytes,
        List<VersionAssignment> assignments,
        List<WriteBatch> batches,
        ShippingRecords shipping,
        List<StageRequest.ShardRecord> stageRecords) {
    // Formats 2, 4 and 6 each add a kind of {@link WriteBatch} to format 1.
    private static final int STAGE_FORMAT_VERSION = 3;

    /** Has the layout of format 4, and states {@link #hasCompleteVersions}. */
    private static final int FIRST_COMPLETE_FORMAT_VERSION = 5;

    /** The same for format 6. */
    private static final int COMPLETE_FORMAT_VERSION = 7;

    /** Adds a flag for {@link #hasCompleteVersions}, and the shipping records. */
    private static final int SHIPPING_FORMAT_VERSION = 8;

    public static byte[] encodeStageBytes(List<StageRequest.ShardRecord> records, int capacity) {
        return new ByteWriter(16 + capacity)
                .writeByte(STAGE_FORMAT_VERSION)
                .writeList(records, MessageCodec::encode)
                .toByteArray();
    }

    public static byte[] encodeBytes(
            List<VersionAssignment> assignments,
            boolean hasCompleteVersions,
            List<WriteBatch> batches,
            ShippingRecords shipping) {
        return encodeBytes(new ByteWriter(0), assignments, hasCompleteVersions, batches, shipping);
    }

    /** writer is an empty buffer, and is empty again afterwards. */
    public static byte[] encodeBytes(
            ByteWriter writer,
            List<VersionAssignment> assignments,
            boolean hasCompleteVersions,
            List<WriteBatch> batches,
            ShippingRecords shipping) {
        int capacity = 32 + 24 * assignments.size() + shipping.estimateByteCount();
        for (WriteBatch batch : batches) {
            capacity += batch.estimateByteCount();
        }
        writer.reserveBytes(capacity);
        writer.writeByte(SHIPPING_FORMAT_VERSION).writeBoolean(hasCompleteVersions);
        writer.writeList(assignments, VersionAssignment::encode).writeList(batches, WriteBatch::encode);
        shipping.encode(writer);
        return writer.takeBytes();
    }

    public static ShardEntry decodeBytes(long index, long term, byte[] bytes) {
        var reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion == STAGE_FORMAT_VERSION) {
            return new ShardEntry(
                    index,
                    term,
                    bytes,
                    List.of(),
                    List.of(),
                    ShippingRecords.EMPTY,
                    reader.readList(in -> MessageCodec.decode(in, StageRequest.ShardRecord.class)));
        }
        if (formatVersion < 1 || formatVersion > SHIPPING_FORMAT_VERSION) {
            throw new IllegalStateException("shard entry at index=" + index + " has formatVersion=" + formatVersion);
        }
        boolean hasShipping = formatVersion == SHIPPING_FORMAT_VERSION;
        reader.skipBytes(hasShipping ? 1 : 0);
        return new ShardEntry(
                index,
                term,
                bytes,
                reader.readList(VersionAssignment::decode),
                reader.readList(WriteBatch::decode),
                hasShipping ? ShippingRecords.decode(reader) : ShippingRecords.EMPTY,
                List.of());
    }

    static ShardEntry decode(ByteReader reader) {
        return decodeBytes(reader.readVarint(), reader.readVarint(), reader.readBytes());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(index).writeVarint(term).writeBytes(bytes);
    }

    public boolean isStage() {
        return bytes[0] == STAGE_FORMAT_VERSION;
    }

    /** Returns true if no later entry has an assignment with the version of one of assignments. */
    boolean hasCompleteVersions() {
        return shipsEdges()
                ? bytes[1] != 0
                : bytes[0] == COMPLETE_FORMAT_VERSION || bytes[0] == FIRST_COMPLETE_FORMAT_VERSION;
    }

    /** Returns false for an entry of a release before 0.6.0, whose assignments concern edges in their source's log. */
    boolean shipsEdges() {
        return bytes[0] >= SHIPPING_FORMAT_VERSION;
    }

    /** Returns true if the root's cut must include this entry. */
    public boolean needsReport() {
        return isStage() || !batches.isEmpty() || !shipping.shipments().isEmpty();
    }

    /** Returns a stage entry that only holds this one's position, until the root's cut includes it. */
    public ShardEntry withoutRecords() {
        return decodeBytes(index, term, encodeStageBytes(List.of(), 0));
    }

    /** Returns true if assignment was decided for exactly this entry as the end of its range. */
    public boolean isEndOf(VersionAssignment assignment) {
        return index == assignment.toIndex() && term == assignment.term();
    }

    public void checkEndOf(VersionAssignment assignment) {
        if (!isEndOf(assignment)) {
            throw new IllegalStateException(
                    "%s does not end at the entry with index=%d and term=%d".formatted(assignment, index, term));
        }
    }
}
