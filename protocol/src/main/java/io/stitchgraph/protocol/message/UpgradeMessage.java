package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;

/** The messages that finalize an upgrade. Every later release must keep them as they are. */
public sealed interface UpgradeMessage extends Message {
    /** Asks a server to stop accepting the cluster versions below minVersion, if it supports that one. 0 only asks for its range. */
    record Request(long requestId, int minVersion) implements UpgradeMessage {
        static Request decode(ByteReader reader) {
            return new Request(reader.readLong(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(requestId).writeVarint(minVersion);
        }
    }

    /** The lower end of range is durable. */
    record Response(long requestId, ClusterVersionRange range) implements UpgradeMessage {
        static Response decode(ByteReader reader) {
            return new Response(reader.readLong(), ClusterVersionRange.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            range.encode(writer.writeLong(requestId));
        }
    }
}
