package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** The messages that confirm the version of a fresh read. */
public sealed interface ReadVersionMessage extends Message {
    @Override
    default boolean canWait() {
        return true;
    }

    /** Asks a root replica (isForRoot) for a {@link Vote}, or a relay for a {@link Confirmed} version. */
    record Query(long roundId, boolean isForRoot) implements ReadVersionMessage {
        static Query decode(ByteReader reader) {
            return new Query(reader.readLong(), reader.readBoolean());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(roundId).writeBoolean(isForRoot);
        }
    }

    /** A verified root replica's term. Only the leader sets version and voters; others send no voters. */
    record Vote(long roundId, long term, long version, List<Integer> voters) implements ReadVersionMessage {
        static Vote decode(ByteReader reader) {
            return new Vote(
                    reader.readLong(), reader.readVarint(), reader.readVarint(), MessageCodec.decodeIds(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encodeIds(
                    voters, writer.writeLong(roundId).writeVarint(term).writeVarint(version));
        }
    }

    /** A version that a relay confirmed in a round that it began after the query arrived. */
    record Confirmed(long roundId, long version) implements ReadVersionMessage {
        static Confirmed decode(ByteReader reader) {
            return new Confirmed(reader.readLong(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(roundId).writeVarint(version);
        }
    }
}
