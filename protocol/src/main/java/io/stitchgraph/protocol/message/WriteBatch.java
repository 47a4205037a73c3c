package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolved writes from one gateway to one shard: either edges or one request's bans.
 *
 * @param resolvedVersion the oldest version at which a fact in the batch was read, or {@link #NO_FACTS}
 * @param changes the {@code GraphChanges} records that the root must see
 * @param edges the encoded edges
 */
public record WriteBatch(
        long resolvedVersion,
        Bytes changes,
        Bytes edges,
        @Nullable BanWrite banWrite) {
    /** The resolvedVersion of writes that cannot expire. It is above every version. */
    public static final long NO_FACTS = 1L << 53;

    public static WriteBatch decode(ByteReader reader) {
        return new WriteBatch(
                reader.readVarint(),
                Bytes.decode(reader),
                Bytes.decode(reader),
                reader.readBoolean() ? BanWrite.decode(reader) : null);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(resolvedVersion);
        changes.encode(writer);
        edges.encode(writer);
        writer.writeBoolean(banWrite != null);
        if (banWrite != null) {
            banWrite.encode(writer);
        }
    }

    /** Returns an upper bound of the encoded size, on which the limit of a log entry rests. */
    public int estimateByteCount() {
        return 20 + changes.length() + edges.length() + (banWrite == null ? 0 : banWrite.estimateByteCount());
    }

    /**
     * The identity of a ban request on one shard, which stays the same across retries.
     *
     * @param firstResolvedVersion a version older than any at which an attempt can have taken effect
     * @param keys every key of the request, also those whose state does not change
     */
    public record BanWrite(long writeId, long firstResolvedVersion, List<byte[]> keys) {
        int estimateByteCount() {
            return 20 + keys.stream().mapToInt(key -> 2 + key.length).sum();
        }

        static BanWrite decode(ByteReader reader) {
            return new BanWrite(reader.readLong(), reader.readVarint(), reader.readList(ByteReader::readBytes));
        }

        void encode(ByteWriter writer) {
            writer.writeLong(writeId)
                    .writeVarint(firstResolvedVersion)
                    .writeList(keys, (key, out) -> out.writeBytes(key));
        }
    }
}
