package io.stitchgraph.storage.file;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads ranges of the first fileBytes of a file through one reused array, with read-ahead. Not thread-safe. */
public final class ReadBuffer {
    private static final byte[] ZERO_SECTOR = new byte[512];

    private final DiskFile file;
    private final long fileBytes;
    private final int readAheadBytes;
    private final boolean isZeroFilling;
    private byte[] array = new byte[0];
    private long start;
    private long end;
    private long lastUnreadablePosition = -1;

    public ReadBuffer(DiskFile file, long fileBytes, int readAheadBytes) {
        this(file, fileBytes, readAheadBytes, /* isZeroFilling= */ false);
    }

    private ReadBuffer(DiskFile file, long fileBytes, int readAheadBytes, boolean isZeroFilling) {
        this.isZeroFilling = isZeroFilling;
        this.file = file;
        this.fileBytes = fileBytes;
        this.readAheadBytes = readAheadBytes;
    }

    /** Returns a buffer in which an unreadable block has zeros, so that a scan reaches the records after it. */
    public static ReadBuffer createZeroFilling(DiskFile file, long fileBytes, int readAheadBytes) {
        return new ReadBuffer(file, fileBytes, readAheadBytes, /* isZeroFilling= */ true);
    }

    /** Returns whether zeros have replaced a block that begins at position or later. */
    public boolean hasUnreadableBlockFrom(long position) {
        return lastUnreadablePosition >= position;
    }

    /** Returns whether the range has only zeros in one of its sectors, as where a write has not reached the device. */
    public boolean hasZeroSector(long startPosition, long endPosition) {
        for (long position = startPosition; position < endPosition; ) {
            int length = (int) Math.min(endPosition - position, ZERO_SECTOR.length - position % ZERO_SECTOR.length);
            int offset = readRange(position, length).getPosition();
            if (Arrays.equals(array, offset, offset + length, ZERO_SECTOR, 0, length)) {
                return true;
            }
            position += length;
        }
        return false;
    }

    /** Returns a reader that is valid until the next call. Its array has at least 8 bytes after the range. */
    public ByteReader readRange(long position, int length) {
        if (length < 0 || length > fileBytes - position) {
            throw new CorruptDataException(
                    "length=%d at position=%d exceeds fileBytes=%d".formatted(length, position, fileBytes));
        }
        if (position < start || position + length > end) {
            int count = (int) Math.min(Math.max(length, readAheadBytes), fileBytes - position);
            if (count + Long.BYTES > array.length) {
                array = new byte[count + Long.BYTES];
            }
            end = start; // A failed read leaves the array undefined.
            if (isZeroFilling) {
                for (long unreadablePosition : file.readWithZeroFill(position, array, count)) {
                    lastUnreadablePosition = Math.max(lastUnreadablePosition, unreadablePosition);
                }
            } else {
                file.read(position, ByteBuffer.wrap(array, 0, count));
            }
            start = position;
            end = position + count;
        }
        return new ByteReader(array, (int) (position - start), length);
    }
}
