package io.stitchgraph.protocol.link;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/**
 * The header of a frame that travels through an intermediary. It names one server: the destination on the first hop, and
 * the origin on the second. So no origin names itself: the intermediary inserts the id that its connection authenticated.
 *
 * @param isForwarded true on the second hop
 */
record Envelope(Kind kind, boolean isForwarded, int serverId) {
    /** The first byte of the router's own frames. Those of the protocol begin with a wire version, which is not 0. */
    static final int FRAME_TYPE = 0;

    static final int MAX_HEADER_BYTES = 8;

    enum Kind {
        /** The payload is a frame of the protocol. */
        DATA,
        PROBE,
        /** A probe whose origin reaches the destination through no other intermediary. */
        SOLE_ROUTE_PROBE,
        REPLY
    }

    /** Reads the header after the frame type, and leaves reader at the payload. */
    static Envelope decode(ByteReader reader) {
        Kind[] kinds = Kind.values();
        var envelope =
                new Envelope(kinds[reader.readVarintBelow(kinds.length)], reader.readBoolean(), reader.readVarint32());
        if (reader.hasRemaining() != (envelope.kind == Kind.DATA)) {
            throw new CorruptDataException(envelope + " has payloadBytes=" + reader.getRemaining());
        }
        return envelope;
    }

    ByteWriter encodeFrame(byte[] payload, int offset, int length) {
        return new ByteWriter(MAX_HEADER_BYTES + length)
                .writeByte(FRAME_TYPE)
                .writeVarint(kind.ordinal())
                .writeBoolean(isForwarded)
                .writeVarint(serverId)
                .writeRaw(payload, offset, length);
    }
}
