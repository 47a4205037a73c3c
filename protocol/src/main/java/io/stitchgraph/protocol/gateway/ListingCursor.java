package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.message.Operation;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Where a listing continues, on any server. The items of a shard have one order on every replica.
 *
 * @param listedCount the items on earlier pages
 * @param skipCount the items after position that were on earlier pages
 */
record ListingCursor(
        Operation.Scan.Kind kind,
        long label,
        long version,
        long listedCount,
        int shardId,
        byte[] position,
        int skipCount) {
    static final String INVALID_MESSAGE = "cursor is not a nextCursor of this call on this cluster";

    private static final int FORMAT_VERSION = 1;

    /**
     * The keyed hash rejects a cursor that is damaged or was made with another hash seed. One that passes may still come
     * from an earlier cluster with the same configuration, so a contradiction with the graph is the client's error.
     */
    String format(Partitioner partitioner) {
        var writer = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarint(kind.ordinal())
                .writeVarint(label)
                .writeVarint(version);
        writer.writeVarint(listedCount)
                .writeVarint(shardId)
                .writeBytes(position)
                .writeVarint(skipCount);
        writer.writeLong(partitioner.hashKey(writer.getArray(), 0, writer.getLength()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    /** Returns null if text is not a cursor of this cluster. */
    static @Nullable ListingCursor parse(String text, Partitioner partitioner) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var reader = new ByteReader(bytes);
            int formatVersion = reader.readByte();
            var cursor = new ListingCursor(
                    Operation.Scan.Kind.values()[reader.readVarintBelow(Operation.Scan.Kind.values().length)],
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarintBelow(partitioner.getShardCount()),
                    reader.readBytes(),
                    reader.readVarintBelow(Operation.Scan.MAX_LIMIT));
            boolean isIntact = partitioner.hashKey(bytes, 0, reader.getPosition()) == reader.readLong();
            boolean isLabelValid = cursor.label > 0 && Labels.getHomeShard(cursor.label) < partitioner.getShardCount();
            return isIntact && isLabelValid && formatVersion == FORMAT_VERSION && !reader.hasRemaining()
                    ? cursor
                    : null;
        } catch (IllegalArgumentException | CorruptDataException _) {
            return null;
        }
    }
}
