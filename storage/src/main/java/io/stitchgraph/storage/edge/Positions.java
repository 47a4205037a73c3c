package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.storage.file.Checksums;

/** Encodes where a listing resumes: an inclusive lower bound in the edge order, which need not be a stored edge. */
final class Positions {
    private static final int FORMAT_VERSION = 1;

    private Positions() {}

    static byte[] encodePosition(EdgeView bound) {
        var writer = new ByteWriter().writeByte(FORMAT_VERSION).writeLong(bound.sortKey);
        bound.writeRecord(writer);
        Checksums.appendChecksum(writer, 0, 0);
        return writer.toByteArray();
    }

    /** Returns a bound at entry that stays valid when entry's cursor moves. */
    static EdgeView copyPosition(EdgeView entry) {
        return decodePosition(encodePosition(entry));
    }

    /** An empty position precedes all edges. A malformed one throws {@link CorruptDataException}. */
    static EdgeView decodePosition(byte[] position) {
        EdgeView bound = EdgeView.createLowerBound(Integer.MIN_VALUE);
        if (position.length > 0) {
            ByteReader reader = Checksums.verifyChecksum(new ByteReader(position), 0);
            int formatVersion = reader.readByte();
            if (formatVersion != FORMAT_VERSION) {
                throw new CorruptDataException(
                        "position has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
            }
            bound.sortKey = reader.readLong();
            bound.parseRecord(reader);
            if (reader.hasRemaining()) {
                throw new CorruptDataException("position has " + reader.getRemaining() + " trailing bytes");
            }
        }
        return bound;
    }
}
