package io.stitchgraph.server.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of large deleted files in small steps, because freeing them at once stalls the log's syncs (see
 * journal/edge-store.md). Thread-safe, and process-wide like the inodes that it tracks.
 *
 * <p>A file is truncated only when it has no link and no open {@link ChannelFile}. If the process ends first, the
 * kernel frees the rest.
 */
final class SpaceReclaimer {
    static final long STEP_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final Duration STEP_PAUSE = Duration.ofMillis(10);
    private static final Executor WORKER =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("reclaimer", true));

    /** Held for reading while a name gains a link or a channel, and for writing while a large file loses a name. */
    private static final ReadWriteLock NAME_LOCK = new ReentrantReadWriteLock();

    private static final Map<Object, Integer> OPEN_COUNTS = new ConcurrentHashMap<>();
    private static final Map<Object, FileChannel> UNLINKED_FILES = new ConcurrentHashMap<>();

    private SpaceReclaimer() {}

    /** An open channel, counted under the key of its inode. */
    record OpenFile(FileChannel channel, Object fileKey) {}

    /** The result must be passed to {@link #closeFile}. */
    static OpenFile openFile(Path path, OpenOption... options) throws IOException {
        NAME_LOCK.readLock().lock();
        try {
            FileChannel channel = FileChannel.open(path, options);
            Object fileKey = readFileKey(path);
            OPEN_COUNTS.merge(fileKey, 1, Integer::sum);
            return new OpenFile(channel, fileKey);
        } finally {
            NAME_LOCK.readLock().unlock();
        }
    }

    /** Does nothing if file is closed already. */
    static void closeFile(OpenFile file) throws IOException {
        synchronized (file) {
            if (!file.channel().isOpen()) {
                return;
            }
            file.channel().close();
        }
        OPEN_COUNTS.computeIfPresent(file.fileKey(), (_, count) -> count == 1 ? null : count - 1);
        reclaimIfClosed(file.fileKey());
    }

    static void linkFile(Path link, Path existing) throws IOException {
        NAME_LOCK.readLock().lock();
        try {
            Files.createLink(link, existing);
        } finally {
            NAME_LOCK.readLock().unlock();
        }
    }

    /** Removes the name now, if it exists. */
    static void deleteFile(Path path) throws IOException {
        if (path.toFile().length() <= STEP_BYTES) {
            Files.deleteIfExists(path);
            return;
        }
        NAME_LOCK.writeLock().lock();
        try {
            if ((int) Files.getAttribute(path, "unix:nlink", NOFOLLOW_LINKS) > 1 || Files.isSymbolicLink(path)) {
                Files.delete(path);
                return;
            }
            Object fileKey = readFileKey(path);
            FileChannel channel = FileChannel.open(path, WRITE);
            Files.delete(path);
            UNLINKED_FILES.put(fileKey, channel);
            reclaimIfClosed(fileKey);
        } catch (NoSuchFileException _) {
            // Another thread has deleted it.
        } finally {
            NAME_LOCK.writeLock().unlock();
        }
    }

    private static void reclaimIfClosed(Object fileKey) {
        FileChannel channel = OPEN_COUNTS.containsKey(fileKey) ? null : UNLINKED_FILES.remove(fileKey);
        if (channel != null) {
            WORKER.execute(() -> truncateInSteps(channel));
        }
    }

    private static void truncateInSteps(FileChannel channel) {
        try (channel) {
            for (long size = channel.size() - STEP_BYTES; size > 0; size -= STEP_BYTES) {
                channel.truncate(size);
                channel.force(true); // The file system discards freed blocks when it commits its journal.
                LockSupport.parkNanos(STEP_PAUSE.toNanos());
            }
        } catch (IOException exception) {
            LOGGER.warn("cannot truncate a deleted file: {}", exception.toString());
        }
    }

    private static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
