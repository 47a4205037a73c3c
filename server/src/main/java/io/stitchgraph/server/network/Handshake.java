package io.stitchgraph.server.network;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.List;

/**
 * The first frame in each direction. The initiator sends it first. The acceptor answers any server of its cluster, also
 * one that it refuses, so that both can tell why.
 *
 * @param settings the values that must be equal on all servers
 * @param areSettingsConfirmed true if the sender's data directory is bound to them
 * @param verdict what the acceptor's placement says about the initiator
 * @param refusalFrame the last frame for a refused initiator, or empty
 */
record Handshake(
        String clusterId,
        int senderId,
        int receiverId,
        long placementEpoch,
        List<String> settings,
        boolean areSettingsConfirmed,
        Verdict verdict,
        byte[] refusalFrame) {
    /** The limit for the initiator's handshake. */
    static final int MAX_BYTES = 1024;

    /** Covers the framing and every message inside a frame. */
    private static final int WIRE_VERSION = 7;

    enum Verdict {
        ADMITTED,
        NOT_A_MEMBER,
        REMOVED
    }

    byte[] encode() {
        return new ByteWriter()
                .writeInt(WIRE_VERSION)
                .writeString(clusterId)
                .writeVarint(senderId)
                .writeVarint(receiverId)
                .writeVarint(placementEpoch)
                .writeList(settings, (value, writer) -> writer.writeString(value))
                .writeBoolean(areSettingsConfirmed)
                .writeVarint(verdict.ordinal())
                .writeBytes(refusalFrame)
                .toByteArray();
    }

    /** Throws {@link CorruptDataException} if frame is not meant for this server. */
    static Handshake decode(byte[] frame, String expectedClusterId, int expectedReceiverId) {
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
        return new Handshake(
                expectedClusterId,
                senderId,
                receiverId,
                reader.readVarint(),
                reader.readList(ByteReader::readString),
                reader.readBoolean(),
                Verdict.values()[reader.readVarintBelow(Verdict.values().length)],
                reader.readBytes());
    }
}
