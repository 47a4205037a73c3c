package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/** An immutable range of an array, so that payloads pass from frames to logs without a copy. */
public record Bytes(byte[] array, int offset, int length) {
    public static final Bytes EMPTY = wrap(new byte[0]);

    public static Bytes wrap(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    /** The writer must not be used afterwards. */
    public static Bytes wrap(ByteWriter writer) {
        return new Bytes(writer.getArray(), 0, writer.getLength());
    }

    public static Bytes decode(ByteReader reader) {
        int length = reader.readLength();
        return new Bytes(reader.getArray(), reader.skipBytes(length), length);
    }

    public void encode(ByteWriter writer) {
        writer.writeBytes(array, offset, length);
    }

    /** Writes the content without a length prefix. */
    public void appendTo(ByteWriter writer) {
        writer.writeRaw(array, offset, length);
    }

    public Bytes copy() {
        return wrap(Arrays.copyOfRange(array, offset, offset + length));
    }

    public ByteReader openReader() {
        return new ByteReader(array, offset, length);
    }
}
