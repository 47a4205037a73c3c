package io.stitchgraph.core.label;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/** Encodes the position of a listing as one varint. */
final class Positions {
    private Positions() {}

    static byte[] encodePosition(long value) {
        return new ByteWriter(16).writeVarint(value).toByteArray();
    }

    static long decodePosition(byte[] position) {
        var reader = new ByteReader(position);
        long value = reader.readVarint();
        if (value < 0 || reader.hasRemaining()) {
            throw new CorruptDataException("position of " + position.length + " bytes is not one non-negative varint");
        }
        return value;
    }
}
