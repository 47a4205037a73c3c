package io.stitchgraph.server.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that is read and written by position. Thread-safe, provided that no calling thread is interrupted. */
sealed class ChannelFile implements DiskFile permits DirectFile {
    /** The JDK copies a heap buffer through a native one of equal size, and caches that for the thread's lifetime. */
    static final int MAX_TRANSFER_BYTES = 1 << 20;

    private static final int SMALL_FILE_BYTES = 64 << 10;

    final Path path;
    final FileChannel channel;

    ChannelFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    static ChannelFile open(Path path) {
        return new ChannelFile(
                path, FileCalls.callWithReserve("open", path, () -> FileChannel.open(path, CREATE, READ, WRITE)));
    }

    @Override
    public long getSize() {
        return FileCalls.call("get the size of", path, channel::size);
    }

    @Override
    public void read(long position, ByteBuffer target) {
        long offset = position;
        while (target.hasRemaining()) {
            int byteCount = readOnce(offset, target);
            if (byteCount <= 0) {
                throw new CorruptDataException("file %s ends at or before position=%d, and %d more bytes were expected"
                        .formatted(path, offset, target.remaining()));
            }
            target.position(target.position() + byteCount);
            offset += byteCount;
        }
    }

    /** Reads into a prefix of target without moving its position. Returns the byte count, or at most 0 at the end. */
    int readOnce(long position, ByteBuffer target) {
        return FileCalls.call("read", path, () -> channel.read(slicePrefix(target), position));
    }

    @Override
    public void write(long position, ByteBuffer source) {
        long offset = position;
        while (source.hasRemaining()) {
            int byteCount = writeOnce(offset, slicePrefix(source));
            source.position(source.position() + byteCount);
            offset += byteCount;
        }
    }

    /** Writes a prefix of source and returns its byte count. */
    int writeOnce(long position, ByteBuffer source) {
        // The log and a start write on threads of their own. The large files of the shared threads can wait.
        boolean isUrgent = !WorkerPool.isSharedThread() || position + source.remaining() <= SMALL_FILE_BYTES;
        return DiskReserve.callWithSpace(
                isUrgent, () -> FileCalls.call("write", path, () -> channel.write(source, position)));
    }

    @Override
    public void truncate(long size) {
        FileCalls.call("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public void sync() {
        FileCalls.run("sync", path, () -> channel.force(false));
    }

    @Override
    public void close() {
        FileCalls.run("close", path, channel::close);
    }

    private static ByteBuffer slicePrefix(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
}
