package io.stitchgraph.server.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.platform.FileDescriptors;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes files without stalling the disk. A file system that discards freed blocks does so for a whole file at once,
 * and every sync of the log waits for that. A large file therefore loses its last name at once and its blocks gradually,
 * on a thread of the process. Thread-safe. journal/background-io.md has the measurements.
 */
final class SpaceReclaimer {
    static final int STEP_BYTES = 1 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** Each queued file holds a descriptor. */
    private static final int MAX_QUEUED_FILE_COUNT = Math.clamp(FileDescriptors.getLimit() / 64, 1, 256);

    private static final Executor WORKER = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MAX_QUEUED_FILE_COUNT),
            new DefaultThreadFactory("reclaim", true),
            new ThreadPoolExecutor.CallerRunsPolicy());

    private static final int LINK_COUNTER_COUNT = 1024;

    // The calls of createLink, by the hash of the file's name.
    private static final AtomicLongArray STARTED_LINK_COUNTS = new AtomicLongArray(LINK_COUNTER_COUNT);
    private static final AtomicLongArray FINISHED_LINK_COUNTS = new AtomicLongArray(LINK_COUNTER_COUNT);

    private SpaceReclaimer() {}

    /** Creates a hard link to the file at path. A concurrent {@link #removeName} then does not truncate that file. */
    static void createLink(Path link, Path path) throws IOException {
        int counterIndex = computeCounterIndex(path);
        STARTED_LINK_COUNTS.incrementAndGet(counterIndex);
        try {
            Files.createLink(link, path);
        } finally {
            FINISHED_LINK_COUNTS.incrementAndGet(counterIndex);
        }
    }

    /** Deletes a file, a symbolic link or an empty directory, if it exists. */
    static void deletePath(Path path) throws IOException {
        removeName(path, () -> unlinkPath(path));
    }

    /** Runs removal, which takes the name path from its file, if there is one. */
    static void removeName(Path path, Runnable removal) throws IOException {
        int counterIndex = computeCounterIndex(path);
        long finishedLinkCount = FINISHED_LINK_COUNTS.get(counterIndex);
        if (FileCalls.call(
                "delete",
                path,
                () -> !Files.isRegularFile(path, NOFOLLOW_LINKS)
                        || Files.size(path) < STEP_BYTES
                        || !Files.getAttribute(path, "unix:nlink").equals(1))) {
            removal.run();
            return;
        }
        long size = FileCalls.call("delete", path, () -> Files.size(path));
        FileChannel channel = FileCalls.call("delete", path, () -> FileChannel.open(path, StandardOpenOption.WRITE));
        try {
            removal.run();
            // Otherwise a power loss could restore the name of a truncated file.
            FileDirectory.open(path.resolveSibling(".")).sync();
        } catch (RuntimeException failure) {
            channel.close();
            throw failure;
        }
        if (STARTED_LINK_COUNTS.get(counterIndex) != finishedLinkCount) {
            // The file may have gained a link since its links were counted.
            channel.close();
            return;
        }
        UnlinkedFiles.addBytes(size);
        WORKER.execute(() -> releaseBlocks(path, channel, size));
    }

    private static int computeCounterIndex(Path path) {
        return Math.floorMod(path.getFileName().hashCode(), LINK_COUNTER_COUNT);
    }

    /** A copy-on-write file system needs free space to delete. */
    private static void unlinkPath(Path path) {
        FileCalls.callWithReserve("delete", path, () -> Files.deleteIfExists(path));
    }

    private static void releaseBlocks(Path path, FileChannel channel, long size) {
        long remainingBytes = size;
        try (channel) {
            while (remainingBytes > 0) {
                long stepBytes = Math.min(remainingBytes, STEP_BYTES);
                channel.truncate(remainingBytes - stepBytes);
                remainingBytes -= stepBytes;
                UnlinkedFiles.addBytes(-stepBytes);
                LockSupport.parkNanos(STEP_DELAY_NANOS);
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot truncate the deleted file {}", path, exception);
            UnlinkedFiles.addBytes(-remainingBytes);
        }
    }
}
