package io.stitchgraph.platform;

import static io.stitchgraph.platform.Directory.BLOCK_SIZE;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An open file. Calls block, are thread-safe and throw {@link java.io.UncheckedIOException}. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /** Fills target from position, or throws {@link CorruptDataException} if the file ends first or is unreadable. */
    void read(long position, ByteBuffer target);

    /**
     * Fills array[0, length) from position, with zeros for each block that {@link #read} fails on. For formats whose
     * records are usable after a damaged one. Returns the positions at which those blocks' zeros begin, in order.
     */
    default List<Long> readWithZeroFill(long position, byte[] array, int length) {
        try {
            read(position, ByteBuffer.wrap(array, 0, length));
            return List.of();
        } catch (CorruptDataException _) {
            List<Long> unreadablePositions = new ArrayList<>();
            for (int offset = 0; offset < length; ) {
                int count = (int) Math.min(length - offset, BLOCK_SIZE - (position + offset) % BLOCK_SIZE);
                try {
                    read(position + offset, ByteBuffer.wrap(array, offset, count));
                } catch (CorruptDataException _) {
                    Arrays.fill(array, offset, offset + count, (byte) 0);
                    unreadablePositions.add(position + offset);
                }
                offset += count;
            }
            return unreadablePositions;
        }
    }

    /** Writes all remaining bytes of source at position. They are durable only after {@link #sync}. */
    void write(long position, ByteBuffer source);

    void truncate(long size);

    /** Makes the content and size durable (fdatasync). */
    void sync();

    @Override
    void close();
}
