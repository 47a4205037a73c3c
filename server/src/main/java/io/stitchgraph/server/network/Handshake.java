package io.stitchgraph.server.network;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/** The first frame in each direction. The initiator sends it first, and the acceptor answers only if it agrees. */
record Handshake(String clusterId, int senderId, int receiverId) {
    static final int MAX_BYTES = 256;

    /** Covers the framing and every message inside a frame. */
    private static final int WIRE_VERSION = 3;

    byte[] encode() {
        return new ByteWriter()
                .writeInt(WIRE_VERSION)
                .writeString(clusterId)
                .writeVarint(senderId)
                .writeVarint(receiverId)
                .toByteArray();
    }

    /** Returns the sender's id, or throws {@link CorruptDataException} if frame is not meant for this server. */
    static int decodeSenderId(byte[] frame, String expectedClusterId, int expectedReceiverId) {
        var reader = new ByteReader(frame);
        int wireVersion = reader.readInt();
        if (wireVersion != WIRE_VERSION) {
            throw new CorruptDataException("peer has wireVersion=" + wireVersion + ", expected " + WIRE_VERSION);
        }
        if (!reader.readString().equals(expectedClusterId)) {
            throw new CorruptDataException("peer belongs to another cluster");
        }
        int senderId = reader.readVarint32();
        int receiverId = reader.readVarint32();
        if (receiverId != expectedReceiverId || senderId == expectedReceiverId) {
            throw new CorruptDataException("handshake with senderId=%d and receiverId=%d reached serverId=%d"
                    .formatted(senderId, receiverId, expectedReceiverId));
        }
        return senderId;
    }
}
