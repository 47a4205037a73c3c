package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;

/**
 * A trailing CRC32C that is bound to an address, such as a file position, so that intact bytes at the wrong address
 * fail the check too.
 */
final class Checksums {
    static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Appends the checksum of the bytes of writer from offset start. */
    static void appendChecksum(ByteWriter writer, int start, long address) {
        writer.writeInt(CheckedFiles.computeChecksum(writer.getArray(), start, writer.getLength() - start)
                ^ Long.hashCode(address));
    }

    /** Consumes reader and returns its bytes without the checksum, or throws {@link CorruptDataException}. */
    static ByteReader verifyChecksum(ByteReader reader, long address) {
        int offset = reader.getPosition();
        int length = reader.getRemaining() - BYTES;
        if (!hasValidChecksum(reader, address)) {
            throw new CorruptDataException("a range of " + length + " bytes fails its checksum");
        }
        return new ByteReader(reader.getArray(), offset, length);
    }

    /** Consumes reader. */
    static boolean hasValidChecksum(ByteReader reader, long address) {
        int length = reader.getRemaining() - BYTES;
        int offset = reader.skipBytes(length);
        int expected = CheckedFiles.computeChecksum(reader.getArray(), offset, length) ^ Long.hashCode(address);
        return reader.readInt() == expected;
    }
}
