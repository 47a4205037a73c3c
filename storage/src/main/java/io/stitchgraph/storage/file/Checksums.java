package io.stitchgraph.storage.file;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.CrcPolynomial;
import java.util.Arrays;

/**
 * A trailing CRC32C that is bound to an address, such as a file position, so that intact bytes at the wrong address
 * fail the check too.
 */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** Appends the checksum of the bytes of writer from offset start. */
    public static void appendChecksum(ByteWriter writer, int start, long address) {
        writer.writeInt(CheckedFiles.computeChecksum(writer.getArray(), start, writer.getLength() - start)
                ^ Long.hashCode(address));
    }

    /** Consumes reader and returns its bytes without the checksum, or throws {@link CorruptDataException}. */
    public static ByteReader verifyChecksum(ByteReader reader, long address) {
        int offset = reader.getPosition();
        int length = reader.getRemaining() - BYTES;
        if (!hasValidChecksum(reader, address)) {
            throw new CorruptDataException("a range of " + length + " bytes fails its checksum");
        }
        return new ByteReader(reader.getArray(), offset, length);
    }

    /** Like {@link #verifyChecksum}, on a copy after {@link CrcPolynomial#correctBit}, whose result needs confirmation. */
    public static ByteReader correctBit(ByteReader reader, long address) {
        byte[] bytes = Arrays.copyOfRange(
                reader.getArray(), reader.getPosition(), reader.getPosition() + reader.getRemaining());
        int syndrome = computeSyndrome(reader, address);
        // A syndrome of one bit locates that bit in the checksum itself.
        if (Integer.bitCount(syndrome) > 1 && !CrcPolynomial.CRC32C.correctBit(bytes, bytes.length - BYTES, syndrome)) {
            throw new CorruptDataException("a range of " + bytes.length + " bytes has more than one inverted bit");
        }
        return new ByteReader(bytes, 0, bytes.length - BYTES);
    }

    /** Consumes reader. */
    public static boolean hasValidChecksum(ByteReader reader, long address) {
        return computeSyndrome(reader, address) == 0;
    }

    private static int computeSyndrome(ByteReader reader, long address) {
        int length = reader.getRemaining() - BYTES;
        int offset = reader.skipBytes(length);
        int expected = CheckedFiles.computeChecksum(reader.getArray(), offset, length) ^ Long.hashCode(address);
        return reader.readInt() ^ expected;
    }
}
