package io.stitchgraph.server.platform;

import static io.stitchgraph.platform.Directory.BLOCK_SIZE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stitchgraph.platform.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * A log file opened with O_DIRECT (see journal/log-file-writes.md). Writes must be block-aligned. Reads may have any
 * range, and bypass the page cache too, so recovery sees what the device has and not a page whose write failed.
 */
final class DirectFile extends ChannelFile {
    /**
     * Every transfer goes through this buffer. The JDK rejects a misaligned native buffer, and for a heap buffer JDK 25
     * leaks its temporary copy whenever that is not aligned by chance.
     */
    private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER = ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

    private DirectFile(Path path, ChannelCache.Handle handle) {
        super(path, handle);
    }

    /** Returns empty if the file system has no direct I/O at an alignment of BLOCK_SIZE. */
    static Optional<DiskFile> openIfSupported(Path path, ChannelCache cache) {
        try {
            long blockSize = FileCalls.call(
                    "stat",
                    path,
                    () -> Files.getFileStore(path.resolveSibling(".")).getBlockSize());
            if (BLOCK_SIZE % blockSize != 0) {
                return Optional.empty();
            }
            // A direct reference causes a compiler warning that cannot be suppressed.
            var direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return Optional.of(new DirectFile(
                    path,
                    FileCalls.call("open", path, () -> cache.openHandle(path, Set.of(CREATE, READ, WRITE, direct)))));
        } catch (UncheckedIOException | ReflectiveOperationException | UnsupportedOperationException exception) {
            // Any other cause makes the buffered open fail too, and is reported there.
            return Optional.empty();
        }
    }

    @Override
    int readOnce(long position, ByteBuffer target) {
        int skippedCount = (int) (position % BLOCK_SIZE);
        int spanBytes = (int) Math.min((long) skippedCount + target.remaining(), MAX_TRANSFER_BYTES);
        ByteBuffer blocks = getAlignedBuffer(Math.ceilDiv(spanBytes, BLOCK_SIZE) * BLOCK_SIZE);
        int byteCount = Math.min(super.readOnce(position - skippedCount, blocks), spanBytes) - skippedCount;
        if (byteCount > 0) {
            target.put(target.position(), blocks, skippedCount, byteCount);
        }
        return byteCount;
    }

    @Override
    int writeOnce(long position, ByteBuffer source) {
        if (position % BLOCK_SIZE != 0 || source.remaining() % BLOCK_SIZE != 0) {
            throw new IllegalArgumentException("position=%d and length=%d must be multiples of %d in %s"
                    .formatted(position, source.remaining(), BLOCK_SIZE, path));
        }
        return super.writeOnce(
                position, getAlignedBuffer(source.remaining()).put(source).flip());
    }

    /** Returns this thread's buffer, with byteCount bytes remaining. */
    private static ByteBuffer getAlignedBuffer(int byteCount) {
        ByteBuffer buffer = ALIGNED_BUFFER.get();
        if (buffer.capacity() < byteCount) {
            int capacity = Math.min(2 * byteCount, MAX_TRANSFER_BYTES);
            buffer = ByteBuffer.allocateDirect(capacity + BLOCK_SIZE).alignedSlice(BLOCK_SIZE);
            ALIGNED_BUFFER.set(buffer);
        }
        return buffer.clear().limit(byteCount);
    }
}
