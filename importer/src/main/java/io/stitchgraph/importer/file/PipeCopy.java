package io.stitchgraph.importer.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.output.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** The bytes that were read from a pipe: the first in memory, and the rest in a file that no signal leaves behind. */
public final class PipeCopy extends OutputStream {
    private static final int MAX_BYTES_IN_MEMORY = 16 << 20;

    private final ByteArrayOutputStream head = new ByteArrayOutputStream();
    private @Nullable FileChannel tail;

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (tail == null && head.size() >= MAX_BYTES_IN_MEMORY) {
            // On Linux, DELETE_ON_CLOSE removes the name at once.
            tail = FileChannel.open(
                    Files.createTempFile("stitchgraph-import", null),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        (tail == null ? head : Channels.newOutputStream(tail)).write(bytes, offset, length);
    }

    /** Invalidates the earlier streams. */
    public InputStream openStream() throws IOException {
        return tail == null
                ? head.toInputStream()
                : new SequenceInputStream(
                        head.toInputStream(), CloseShieldInputStream.wrap(Channels.newInputStream(tail.position(0))));
    }

    @Override
    public void close() throws IOException {
        if (tail != null) {
            tail.close();
        }
    }
}
