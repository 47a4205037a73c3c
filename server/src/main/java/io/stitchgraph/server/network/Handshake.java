package io.stitchgraph.server.network;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import java.util.List;

/**
 * The first frame in each direction. The initiator sends it first. The acceptor answers any server of its cluster, also
 * one that it refuses, so that both can tell why.
 *
 * @param clusterVersions those at which the sender can run
 * @param settings the values that must be equal on all servers
 * @param areSettingsConfirmed true if the sender's data directory is bound to them
 * @param verdict what the acceptor's placement says about the initiator
 * @param refusalFrame the last frame for a refused initiator, or empty
 */
record Handshake(
        String clusterId,
        int senderId,
        int receiverId,
        ClusterVersionRange clusterVersions,
        long placementEpoch,
        List<String> settings,
        boolean areSettingsConfirmed,
        Verdict verdict,
        byte[] refusalFrame) {
    /** The limit for the initiator's handshake. */
    static final int MAX_BYTES = 1024;

    /** Covers this record and the framing. Releases before 0.6.0 have lower ones. The messages follow the cluster version. */
    private static final int WIRE_VERSION = 8;

    enum Verdict {
        ADMITTED,
        NOT_A_MEMBER,
        REMOVED
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeInt(WIRE_VERSION)
                .writeString(clusterId)
                .writeVarint(senderId)
                .writeVarint(receiverId);
        return clusterVersions
                .encode(writer)
                .writeVarint(placementEpoch)
                .writeList(settings, (value, out) -> out.writeString(value))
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
            throw new CorruptDataException("peer has wireVersion=" + wireVersion + ", expected " + WIRE_VERSION
                    + "; a server of release 0.5.0 or earlier must be stopped and upgraded");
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
                ClusterVersionRange.decode(reader),
                reader.readVarint(),
                reader.readList(ByteReader::readString),
                reader.readBoolean(),
                Verdict.values()[reader.readVarintBelow(Verdict.values().length)],
                reader.readBytes());
    }
}
