package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** An immutable message between servers. {@link MessageCodec} lists the types. */
public interface Message {
    void encode(ByteWriter writer);

    /** Returns whether a busy server may hold this message for up to a round trip, so that it shares a frame. */
    default boolean canWait() {
        return false;
    }

    /** A message of the replication module. */
    record Replication(Bytes payload) implements Message {
        static Replication decode(ByteReader reader) {
            return new Replication(Bytes.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            payload.encode(writer);
        }
    }
}
