package io.stitchgraph.protocol.message;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolved writes from one gateway for one shard's log: either edges or one request's bans.
 *
 * @param resolvedVersion the oldest version at which a fact in the batch was read, or {@link #NO_LOOKUPS}
 * @param changes the {@code GraphChanges} records that the root must see
 * @param edges the encoded edges
 */
public record WriteBatch(
        long resolvedVersion,
        Bytes changes,
        Bytes edges,
        @Nullable BanWrite banWrite) {
    /** The resolvedVersion of writes that cannot expire. It is above every version. */
    public static final long NO_LOOKUPS = 1L << 53;

    // The byte that follows the edges.
    private static final int EDGES = 0;
    private static final int UNRECORDED_BANS = 1;
    private static final int BANS = 2;
    // Only release 0.5.0 wrote these. They add the export that the states came from, a version, or both.
    private static final int EXPORT_BANS = 3;
    private static final int DATED_BANS = 4;
    private static final int DATED_EXPORT_BANS = 5;
    // Adds a note.
    private static final int NOTED_BANS = 6;

    // The optional fields of such an export.
    private static final int HISTORY_FLAG = 2;
    private static final int CHANGE_VERSIONS_FLAG = 4;

    public static WriteBatch decode(ByteReader reader) {
        return new WriteBatch(reader.readVarint(), Bytes.decode(reader), Bytes.decode(reader), decodeBanWrite(reader));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(resolvedVersion);
        changes.encode(writer);
        edges.encode(writer);
        if (banWrite == null) {
            writer.writeByte(EDGES);
        } else {
            writer.writeByte(banWrite.notedKeys().isEmpty() ? BANS : NOTED_BANS)
                    .writeLong(banWrite.writeId())
                    .writeBoolean(Objects.requireNonNull(banWrite.banned()))
                    .writeList(banWrite.keys(), (key, out) -> out.writeBytes(key));
            if (!banWrite.notedKeys().isEmpty()) {
                banWrite.note().encode(writer);
                writer.writeList(banWrite.notedKeys(), NotedKey::encode);
            }
        }
    }

    private static @Nullable BanWrite decodeBanWrite(ByteReader reader) {
        int kind = reader.readVarintBelow(NOTED_BANS + 1);
        if (kind == EDGES) {
            return null;
        }
        long writeId = reader.readLong();
        if (kind == UNRECORDED_BANS) {
            reader.readVarint(); // A version that only the leader of that time needed.
            return new BanWrite(writeId, null, reader.readList(ByteReader::readBytes));
        }
        var banWrite = new BanWrite(writeId, reader.readBoolean(), reader.readList(ByteReader::readBytes));
        if (kind == NOTED_BANS) {
            return new BanWrite(
                    writeId,
                    banWrite.banned(),
                    banWrite.keys(),
                    BanNote.decode(reader),
                    reader.readList(NotedKey::decode));
        }
        if (kind == EXPORT_BANS || kind == DATED_EXPORT_BANS) {
            skipExport(reader);
        }
        if (kind == DATED_BANS || kind == DATED_EXPORT_BANS) {
            reader.readVarint();
        }
        return banWrite;
    }

    private static void skipExport(ByteReader reader) {
        reader.readString(); // The cluster id.
        reader.readVarint(); // The export's version.
        reader.readBoolean(); // Whether it had all ban changes.
        int flags = reader.readVarint32();
        if ((flags & HISTORY_FLAG) != 0) {
            reader.readVarint(); // The history's tag.
            reader.readList(in -> List.of(in.readVarint(), in.readVarint())); // Its gaps.
            reader.readVarint(); // The last version before the next gap.
        }
        if ((flags & CHANGE_VERSIONS_FLAG) != 0) {
            reader.readList(ByteReader::readVarint);
        }
    }

    /** Returns the keys of a write of nodes, which has neither edges nor bans. Any other batch has none. */
    public List<byte[]> decodeNewNodes() {
        if (banWrite != null || edges.length() > 0) {
            return List.of();
        }
        List<byte[]> keys = new ArrayList<>();
        for (ByteReader reader = changes.openReader(); reader.hasRemaining(); ) {
            keys.add(GraphChanges.readNewNode(reader));
        }
        return keys;
    }

    /** Returns an upper bound of the encoded size, on which the limit of a log entry rests. */
    public int estimateByteCount() {
        return 20 + changes.length() + edges.length() + (banWrite == null ? 0 : banWrite.estimateByteCount());
    }

    /**
     * A ban request on one shard.
     *
     * @param writeId the same across retries
     * @param banned null in a log entry of format 1, which has only the changes
     * @param keys every key that is not skipped, also those whose state does not change
     * @param notedKeys those of keys that get note
     */
    public record BanWrite(
            long writeId, @Nullable Boolean banned, List<byte[]> keys, BanNote note, List<NotedKey> notedKeys) {
        public BanWrite(long writeId, @Nullable Boolean banned, List<byte[]> keys) {
            this(writeId, banned, keys, BanNote.NONE, List.of());
        }

        int estimateByteCount() {
            return 30
                    + note.estimateByteCount()
                    + 3 * notedKeys.size()
                    + keys.stream().mapToInt(key -> 2 + key.length).sum();
        }
    }

    /** The key at index of a ban write. isRepeat is true if its node was banned already. */
    public record NotedKey(int index, boolean isRepeat) {
        static NotedKey decode(ByteReader reader) {
            int value = reader.readVarint32();
            return new NotedKey(value >>> 1, (value & 1) != 0);
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(2L * index + (isRepeat ? 1 : 0));
        }
    }
}
