package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * All edges and reverse entries that the entries in (fromIndex, end.index] of an origin's log have for one destination.
 * It is a request for the destination's leader, and a part of its log entry. The response follows once that entry is
 * inside the root's cut, and has the entry's index.
 *
 * @param edges an {@code EdgeBatch}
 */
public record Shipment(int originId, long fromIndex, Watermark end, Bytes edges) implements GroupRequest {
    private static final int MAX_HEADER_BYTES = 48;

    /** An entry of an origin's log, with the version of its edges. */
    public record Watermark(long index, long term, long version) {
        public static final Watermark NONE = new Watermark(0, 0, 0);

        public static Watermark decode(ByteReader reader) {
            return new Watermark(reader.readVarint(), reader.readVarint(), reader.readVarint());
        }

        public void encode(ByteWriter writer) {
            writer.writeVarint(index).writeVarint(term).writeVarint(version);
        }
    }

    public static Shipment decode(ByteReader reader) {
        return new Shipment(reader.readVarint32(), reader.readVarint(), Watermark.decode(reader), Bytes.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
        end.encode(writer.writeVarint(originId).writeVarint(fromIndex));
        edges.encode(writer);
    }

    public Shipment withEdges(Bytes newEdges) {
        return new Shipment(originId, fromIndex, end, newEdges);
    }

    /** Returns an upper bound of the encoded size. */
    public int estimateByteCount() {
        return MAX_HEADER_BYTES + edges.length();
    }
}
