package io.stitchgraph.server.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a server outlive a full disk. A call that fails for lack of space waits and repeats, so the protocol sees a slow
 * disk. Reads depend on some writes, such as a vote in the log or the files of a start. Those take their space from the
 * file {@code reserve}, which has no other use, and their inodes from an {@link InodeReserve}. Thread-safe.
 * journal/capacity-limits.md has the design.
 */
public final class DiskReserve {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskReserve.class);
    private static final String FILE_NAME = "reserve";
    private static final int STEP_BYTES = 128 << 10;
    private static final long MIN_BYTES = 1 << 20;
    private static final long MAX_BYTES = 32 << 20;
    private static final int DISK_DIVISOR = 16;
    private static final int START_DIVISOR = 4;
    private static final Duration REFILL_PERIOD = Duration.ofSeconds(5);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The reserve of this process. Without one, as in a command, a full disk is an error. */
    private static volatile @Nullable DiskReserve installed;

    private static volatile @Nullable Path excludedDirectory;

    private final Path path;
    private final File directory;
    private final FileChannel channel;
    private final InodeReserve inodeReserve;
    private final long fullBytes;
    private volatile long sizeBytes;

    /** The part that only the next process may use, so that its start finds space. */
    private long startBytes;

    private final AtomicInteger waitingCallCount = new AtomicInteger();

    private DiskReserve(Path dataPath, int serverCountOnMachine) throws IOException {
        path = dataPath.resolve(FILE_NAME);
        directory = dataPath.toFile();
        channel = FileChannel.open(path, CREATE, WRITE);
        inodeReserve = new InodeReserve(dataPath, serverCountOnMachine);
        long shareBytes = Math.min(directory.getTotalSpace() / DISK_DIVISOR, MAX_BYTES) / serverCountOnMachine;
        fullBytes = Math.max(shareBytes, MIN_BYTES);
        sizeBytes = channel.size();
        updateStartBytes();
    }

    /** Opens the reserve of a locked data directory for all file calls of this process, and fills it if space allows. */
    public static DiskReserve install(Path dataPath, int serverCountOnMachine) throws IOException {
        var reserve = new DiskReserve(dataPath, serverCountOnMachine);
        reserve.refillFile();
        reserve.inodeReserve.refillFiles();
        installed = reserve;
        return reserve;
    }

    /** Reverses {@link #install}, for a process that outlives its data directory. */
    void uninstall() throws IOException {
        installed = null;
        channel.close();
    }

    /** Makes calls below directory fail on a full disk, instead of waiting or using the reserve. null ends the exclusion. */
    public static void setExcludedDirectory(@Nullable Path directory) {
        excludedDirectory =
                directory == null ? null : directory.toAbsolutePath().normalize();
    }

    /** Returns the size of this process's reserve, which lies beside the protocol's directory, or 0 without one. */
    static long getInstalledBytes() {
        DiskReserve reserve = installed;
        return reserve == null ? 0 : reserve.sizeBytes;
    }

    /** Allocates the released space again whenever the disk has it free. Returns only by throwing. */
    public void keepFilled() {
        while (true) {
            LockSupport.parkNanos(REFILL_PERIOD.toNanos());
            refillFile();
            inodeReserve.refillFiles();
        }
    }

    private synchronized void refillFile() {
        if (sizeBytes >= fullBytes || directory.getUsableSpace() < 2 * fullBytes) {
            return;
        }
        byte[] bytes = new byte[STEP_BYTES];
        var random = new Random();
        try {
            while (sizeBytes < fullBytes) {
                random.nextBytes(bytes); // A file system that compresses would give zeros no space.
                sizeBytes += channel.write(ByteBuffer.wrap(bytes), sizeBytes);
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot fill {}: {}", path, exception.getMessage());
        }
        updateStartBytes();
    }

    /** A smaller reserve suffices for only one start, which is this one. */
    private synchronized void updateStartBytes() {
        startBytes = sizeBytes < MIN_BYTES ? 0 : sizeBytes / START_DIVISOR;
    }

    /** Returns the part of the reserve that bans may use up. The other half is for elections and starts. */
    static long getSpendableBytes() {
        DiskReserve reserve = installed;
        return reserve == null ? 0 : Math.max(0, reserve.sizeBytes - reserve.fullBytes / 2);
    }

    /**
     * Runs call, which must be repeatable, until it does not fail for lack of space. A sync is not repeatable.
     *
     * @param isUrgent whether call may use the reserve
     */
    static <T> T callWithSpace(Path target, boolean isUrgent, Supplier<T> call) {
        DiskReserve reserve = installed;
        if (reserve == null) {
            return call.get();
        }
        boolean isWaiting = false;
        try {
            while (true) {
                try {
                    return call.get();
                } catch (UncheckedIOException failure) {
                    Path excluded = excludedDirectory;
                    if (!reserve.isOutOfSpace(failure) || (excluded != null && target.startsWith(excluded))) {
                        throw failure;
                    }
                    if (!isUrgent || !reserve.releaseSpace()) {
                        if (!isWaiting && reserve.waitingCallCount.getAndIncrement() == 0) {
                            LOGGER.error("Waiting for free disk space: {}", failure.getMessage());
                        }
                        isWaiting = true;
                        reserve.waitForSpace();
                    }
                }
            }
        } finally {
            if (isWaiting) {
                reserve.waitingCallCount.decrementAndGet();
            }
        }
    }

    /** Returns true while a call waits for space or inodes are short. The disk may have free blocks meanwhile. */
    static boolean isDiskExhausted() {
        DiskReserve reserve = installed;
        return reserve != null && (reserve.waitingCallCount.get() > 0 || reserve.inodeReserve.hasShortage());
    }

    /** A file system may report another error once it is full. */
    private boolean isOutOfSpace(UncheckedIOException failure) {
        return FileErrors.isOutOfSpace(Objects.requireNonNull(failure.getCause()))
                || (directory.getTotalSpace() > 0 && directory.getUsableSpace() < STEP_BYTES);
    }

    /**
     * With free blocks, the disk lacks inodes or quota. The shared threads leave half of the inodes for the log and a start.
     */
    private boolean releaseSpace() {
        return (directory.getUsableSpace() >= MIN_BYTES && inodeReserve.releaseInode(!WorkerPool.isSharedThread()))
                || releaseStep();
    }

    private synchronized boolean releaseStep() {
        if (sizeBytes <= startBytes) {
            return false;
        }
        long newSizeBytes = Math.max(startBytes, sizeBytes - STEP_BYTES);
        try {
            channel.truncate(newSizeBytes);
        } catch (IOException exception) {
            // A copy-on-write file system needs free space for this too.
            LOGGER.warn("Cannot truncate {}: {}", path, exception.getMessage());
            return false;
        }
        sizeBytes = newSizeBytes;
        return true;
    }

    /** Returns once ample space is free, so that a waiting job does not take what was released for an urgent call. */
    private void waitForSpace() {
        WorkerPool.runBlocking(() -> {
            do {
                LockSupport.parkNanos(RETRY_NANOS);
            } while (directory.getUsableSpace() < MIN_BYTES);
        });
    }
}
