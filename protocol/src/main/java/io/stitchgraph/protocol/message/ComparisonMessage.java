package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** The messages with which a restarted shard replica compares its delta history with those of the voters. */
public sealed interface ComparisonMessage extends Message {
    int shardId();

    /** Asks for the {@link Checksum} of the delta history up to version. */
    record Query(int shardId, long version) implements ComparisonMessage {
        static Query decode(ByteReader reader) {
            return new Query(reader.readVarint32(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(version);
        }
    }

    /**
     * Tells the sender of a {@link Query} not to wait for a {@link Checksum}.
     *
     * @param isDiverged true if the server is diverged, which invalidates its earlier checksums; false if its disk has stalled
     */
    record Abstention(int shardId, boolean isDiverged) implements ComparisonMessage {
        static Abstention decode(ByteReader reader) {
            return new Abstention(reader.readVarint32(), reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeBoolean(isDiverged);
        }
    }

    /**
     * The answer to a {@link Query}.
     *
     * @param version that of the query, or of the sender's last block if it is behind, or 0 if it has nothing to compare
     * @param checksum the unsigned CRC32C of the deltas of version, or {@link #NO_BLOCK}
     * @param historyChecksum the checksum of all blocks up to version, or {@link #UNKNOWN}
     */
    record Checksum(int shardId, long version, long checksum, long historyChecksum) implements ComparisonMessage {
        /** The shard has no deltas at the version. */
        public static final long NO_BLOCK = -1;

        /** Damage hides the checksum of the history, so only the blocks of version can be compared. */
        public static final long UNKNOWN = 0;

        /** other must have the same version. */
        public boolean matchesChecksum(Checksum other) {
            return checksum == other.checksum
                    && (historyChecksum == other.historyChecksum
                            || historyChecksum == UNKNOWN
                            || other.historyChecksum == UNKNOWN);
        }

        static Checksum decode(ByteReader reader) {
            return new Checksum(reader.readVarint32(), reader.readVarint(), reader.readLong(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(version).writeLong(checksum).writeLong(historyChecksum);
        }
    }
}
