package io.stitchgraph.server.platform;

import io.stitchgraph.platform.FileDescriptors;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors of open data files, whose number grows with the replicas and their edges. Above maxOpenCount
 * the least recently used channels are closed, and their next call opens the path again, and fails unless that names the same file. A channel stays open during a
 * call, and from a write to the next sync, because only an open descriptor is certain to learn of a failed write-back.
 * Thread-safe.
 */
final class ChannelCache {
    /** HTTP connections take at most half of the process's descriptors, and peers and the JVM need some too. */
    static final ChannelCache PROCESS_CACHE = new ChannelCache(FileDescriptors.getLimit() / 4);

    /** What a call does to the data that awaits a sync. */
    enum Access {
        READ,
        WRITE,
        SYNC
    }

    interface ChannelCall<T> {
        T call(FileChannel channel) throws IOException;
    }

    private final long maxOpenCount;

    /** The handles whose channel may be closed, least recently used first. */
    private final SequencedSet<Handle> idleHandles = new LinkedHashSet<>();

    private int openCount;

    ChannelCache(long maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
    }

    /** Opens path now, and after each eviction with the same options except CREATE. */
    Handle openHandle(Path path, Set<OpenOption> options) throws IOException {
        var handle = new Handle(path, options);
        handle.callChannel(Access.READ, _ -> true);
        return handle;
    }

    private void evictChannels() throws IOException {
        for (FileChannel evicted = removeEvictedChannel(); evicted != null; evicted = removeEvictedChannel()) {
            evicted.close();
        }
    }

    private synchronized @Nullable FileChannel removeEvictedChannel() {
        return openCount > maxOpenCount && !idleHandles.isEmpty()
                ? idleHandles.getFirst().detachChannel()
                : null;
    }

    /** One open file. Its own lock guards isClosed, options, fileKey and opening. The cache's lock guards the rest, and covers no I/O. */
    final class Handle {
        private final Path path;
        private final Set<OpenOption> options;
        private @Nullable Object fileKey;
        private @Nullable FileChannel channel;
        private int callCount;
        private long writeCount;
        private long syncedWriteCount;
        private boolean isClosed;

        private Handle(Path path, Set<OpenOption> options) {
            this.path = path;
            this.options = new HashSet<>(options);
        }

        <T> T callChannel(Access access, ChannelCall<T> call) throws IOException {
            long previousWriteCount;
            synchronized (ChannelCache.this) {
                idleHandles.remove(this);
                callCount++;
                previousWriteCount = writeCount;
            }
            boolean isSynced = false;
            try {
                T result = call.call(openChannel());
                isSynced = access == Access.SYNC;
                return result;
            } finally {
                synchronized (ChannelCache.this) {
                    if (access == Access.WRITE) {
                        writeCount++;
                    } else if (isSynced) {
                        syncedWriteCount = Math.max(syncedWriteCount, previousWriteCount);
                    }
                    if (--callCount == 0 && channel != null && writeCount == syncedWriteCount) {
                        idleHandles.add(this);
                    }
                }
            }
        }

        synchronized void close() throws IOException {
            isClosed = true;
            FileChannel detached = detachChannel();
            if (detached != null) {
                detached.close();
            }
        }

        private synchronized FileChannel openChannel() throws IOException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
            synchronized (ChannelCache.this) {
                if (channel != null) {
                    return channel;
                }
            }
            FileChannel opened = openSameFile();
            synchronized (ChannelCache.this) {
                channel = opened;
                openCount++;
            }
            evictChannels();
            return opened;
        }

        private FileChannel openSameFile() throws IOException {
            FileChannel opened = FileChannel.open(path, options);
            try {
                Object openedKey =
                        Files.readAttributes(path, BasicFileAttributes.class).fileKey();
                if (fileKey != null && !fileKey.equals(openedKey)) {
                    throw new NoSuchFileException(
                            path.toString(), null, "another file has replaced the one that was opened");
                }
                fileKey = openedKey;
                options.remove(StandardOpenOption.CREATE);
                return opened;
            } catch (IOException failure) {
                opened.close();
                throw failure;
            }
        }

        private @Nullable FileChannel detachChannel() {
            synchronized (ChannelCache.this) {
                FileChannel detached = channel;
                channel = null;
                idleHandles.remove(this);
                openCount -= detached == null ? 0 : 1;
                return detached;
            }
        }
    }
}
