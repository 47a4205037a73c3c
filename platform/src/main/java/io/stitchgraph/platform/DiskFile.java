package io.stitchgraph.platform;

import java.nio.ByteBuffer;

/** An open file. Calls block, are thread-safe and throw {@link java.io.UncheckedIOException}. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /** Fills target from position, or throws {@link CorruptDataException} if the file ends first. */
    void read(long position, ByteBuffer target);

    /** Writes all remaining bytes of source at position. They are durable only after {@link #sync}. */
    void write(long position, ByteBuffer source);

    void truncate(long size);

    /** Makes the content and size durable (fdatasync). */
    void sync();

    @Override
    void close();
}
