package io.stitchgraph.protocol.message;

import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.SourceExport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolved writes from one gateway to one shard: either edges or one request's bans.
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
    private static final int EXPORT_BANS = 3;
    private static final int DATED_BANS = 4;
    private static final int DATED_EXPORT_BANS = 5;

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
            SourceExport export = banWrite.export();
            writer.writeByte(export == null ? DATED_BANS : DATED_EXPORT_BANS)
                    .writeLong(banWrite.writeId())
                    .writeBoolean(Objects.requireNonNull(banWrite.banned()))
                    .writeList(banWrite.keys(), (key, out) -> out.writeBytes(key));
            if (export != null) {
                export.encode(writer);
            }
            writer.writeVarint(banWrite.loggedVersion());
        }
    }

    private static @Nullable BanWrite decodeBanWrite(ByteReader reader) {
        int kind = reader.readVarintBelow(DATED_EXPORT_BANS + 1);
        if (kind == EDGES) {
            return null;
        }
        long writeId = reader.readLong();
        if (kind == UNRECORDED_BANS) {
            reader.readVarint(); // A version that only the leader of that time needed.
            return new BanWrite(writeId, null, reader.readList(ByteReader::readBytes));
        }
        return new BanWrite(
                writeId,
                reader.readBoolean(),
                reader.readList(ByteReader::readBytes),
                kind == EXPORT_BANS || kind == DATED_EXPORT_BANS ? SourceExport.decode(reader) : null,
                kind == BANS || kind == EXPORT_BANS ? 0 : reader.readVarint());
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
     * @param export null for a user's decision
     * @param loggedVersion the root's newest version that the leader knew, or 0. It is above the gap of
     *     every recovery that preceded the leader's start.
     */
    public record BanWrite(
            long writeId,
            @Nullable Boolean banned,
            List<byte[]> keys,
            @Nullable SourceExport export,
            long loggedVersion) {
        public BanWrite(long writeId, @Nullable Boolean banned, List<byte[]> keys) {
            this(writeId, banned, keys, null, 0);
        }

        public BanWrite withLoggedVersion(long newLoggedVersion) {
            return new BanWrite(writeId, banned, keys, export, newLoggedVersion);
        }

        int estimateByteCount() {
            return 30
                    + (export == null ? 0 : export.encode(new ByteWriter()).getLength())
                    + keys.stream().mapToInt(key -> 2 + key.length).sum();
        }
    }
}
