package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.placement.Placement;

/** The first message of a frame, which names the sender's {@link Lineage}. A frame without one has the initial lineage. */
public sealed interface LineageMessage extends Message {
    long lineageId();

    /** Suffices for a receiver with the same lineage. */
    record Stamp(long lineageId) implements LineageMessage {
        static Stamp decode(ByteReader reader) {
            return new Stamp(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(lineageId);
        }
    }

    /** What the receiver needs to join the sender's lineage. A root replica also sends one to its own server. */
    record Announcement(Lineage lineage, Placement placement) implements LineageMessage {
        static Announcement decode(ByteReader reader) {
            return new Announcement(Lineage.decode(reader), Placement.decode(reader));
        }

        @Override
        public long lineageId() {
            return lineage.getId();
        }

        @Override
        public void encode(ByteWriter writer) {
            lineage.encode(writer);
            placement.encode(writer);
        }
    }
}
