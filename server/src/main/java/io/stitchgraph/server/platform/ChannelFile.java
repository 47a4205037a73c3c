package io.stitchgraph.server.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.UnreadableDataException;
import io.stitchgraph.server.platform.ChannelCache.Access;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;

/** A file that is read and written by position. Thread-safe, provided that no calling thread is interrupted. */
sealed class ChannelFile implements DiskFile permits DirectFile {
    /** The JDK copies a heap buffer through a native one of equal size, and caches that for the thread's lifetime. */
    static final int MAX_TRANSFER_BYTES = 1 << 20;

    private static final int SMALL_FILE_BYTES = 64 << 10;

    final Path path;
    private final ChannelCache.Handle handle;

    ChannelFile(Path path, ChannelCache.Handle handle) {
        this.path = path;
        this.handle = handle;
    }

    static ChannelFile open(Path path, ChannelCache cache) {
        return new ChannelFile(
                path,
                FileCalls.callWithReserve("open", path, () -> cache.openHandle(path, Set.of(CREATE, READ, WRITE))));
    }

    @Override
    public long getSize() {
        return FileCalls.call("get the size of", path, () -> handle.callChannel(Access.READ, FileChannel::size));
    }

    @Override
    public void read(long position, ByteBuffer target) {
        long offset = position;
        while (target.hasRemaining()) {
            long readPosition = offset;
            int byteCount = readOnce(readPosition, target);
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
        return FileCalls.call(
                "read",
                path,
                () -> handle.callChannel(Access.READ, channel -> {
                    try {
                        return channel.read(slicePrefix(target), position);
                    } catch (IOException failure) {
                        if (!FileErrors.isDamage(failure)) {
                            throw failure;
                        }
                        // A bad sector, or a checksum of the file system or the device that does not match.
                        throw new UnreadableDataException(
                                "cannot read %s at position=%d: %s".formatted(path, position, failure.getMessage()));
                    }
                }));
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
                path,
                isUrgent,
                () -> FileCalls.call(
                        "write",
                        path,
                        () -> handle.callChannel(Access.WRITE, channel -> channel.write(source, position))));
    }

    @Override
    public void truncate(long size) {
        FileCalls.callWithReserve(
                "truncate", path, () -> handle.callChannel(Access.WRITE, channel -> channel.truncate(size)));
    }

    @Override
    public void sync() {
        FileCalls.call(
                "sync",
                path,
                () -> handle.callChannel(Access.SYNC, channel -> {
                    channel.force(false);
                    return true;
                }));
    }

    @Override
    public void close() {
        FileCalls.run("close", path, handle::close);
    }

    private static ByteBuffer slicePrefix(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
}
