package io.stitchgraph.protocol.gateway.listing;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.FeedPosition;
import org.jspecify.annotations.Nullable;

/**
 * Where the change feed continues, on any server.
 *
 * @param requiredVersion a readable version that has every event before position. If a recovery has lost it, the cursor
 *     belongs to another history.
 */
record FeedCursor(FeedPosition position, long requiredVersion) {
    /** Differs from the first byte of every {@link ListingCursor}. */
    private static final int FORMAT_VERSION = 64;

    String format(Partitioner partitioner) {
        return CursorText.format(
                position.encode(new ByteWriter().writeByte(FORMAT_VERSION)).writeVarint(requiredVersion), partitioner);
    }

    /** Returns null if text is not a cursor of this cluster's feed. */
    static @Nullable FeedCursor parse(String text, Partitioner partitioner) {
        return CursorText.parse(text, partitioner, reader -> {
            if (reader.readByte() != FORMAT_VERSION) {
                return null;
            }
            var cursor = new FeedCursor(FeedPosition.decode(reader), reader.readVarint());
            return cursor.position.shardId() < partitioner.getShardCount()
                            && cursor.position.afterVersion() >= 0
                            && cursor.position.afterVersion() <= cursor.requiredVersion
                    ? cursor
                    : null;
        });
    }
}
