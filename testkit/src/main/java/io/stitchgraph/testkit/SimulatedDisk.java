package io.stitchgraph.testkit;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop.WorkerKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A server's disk, in memory, with its faults. Wiping or restoring it invalidates every open handle. */
public final class SimulatedDisk {
    public static final long TOTAL_BYTES = 24L << 30;

    private static final long MIN_TASK_NANOS = 50_000;

    /** A task consists of calls with this latency, which latencyFactor multiplies too. */
    private static final long CALL_NANOS = 10_000;

    private record SlowTask(long startNanos, long endNanos, long callNanos) {}

    private final List<SlowTask> slowTasks = new ArrayList<>();
    private final SplittableRandom random;
    private final LongSupplier nanoTime;
    private DirectoryInode root = new DirectoryInode();
    private int generation;
    private double latencyFactor = 1;
    private long freeBytes = TOTAL_BYTES;
    private boolean isFull;
    private Predicate<String> isBlockedPath = _ -> false;
    private long readCount;
    private Predicate<String> isBlockedReadPath = _ -> false;
    private @Nullable Long blockedCallStartNanos;
    private boolean isSyncBlocked;
    private boolean isForegroundTaskRunning;
    private boolean isNextSyncFailing;
    private int operationsBeforeInterruption;
    private @Nullable Runnable interruption;

    SimulatedDisk(SplittableRandom random, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.random = random;
    }

    /** An immutable copy of a disk. */
    public static final class Snapshot {
        private final DirectoryInode root;

        private Snapshot(DirectoryInode root) {
            this.root = root;
        }
    }

    /** Returns the data directory. The handle is valid until the server next stops. */
    public Directory openRoot() {
        return new SimulatedDirectory(this, generation, List.of());
    }

    /** Deletes everything. */
    public void wipe() {
        closeHandles();
        root = new DirectoryInode();
    }

    /** Copies the disk as a process crash would leave it now. */
    public Snapshot takeSnapshot() {
        return new Snapshot(root.copyInode(new IdentityHashMap<>()));
    }

    public void restoreSnapshot(Snapshot snapshot) {
        closeHandles();
        root = snapshot.root.copyInode(new IdentityHashMap<>());
    }

    /** Inverts one bit of data in a random file whose path matches. Returns that path, or nothing if none has data. */
    public Optional<String> flipRandomBit(Predicate<String> pathFilter) {
        List<Map.Entry<String, FileInode>> files =
                new ArrayList<>(collectFiles().entrySet());
        Collections.shuffle(files, random);
        for (Map.Entry<String, FileInode> file : files) {
            if (pathFilter.test(file.getKey()) && file.getValue().flipRandomBit(random)) {
                return Optional.of(file.getKey());
            }
        }
        return Optional.empty();
    }

    /** Makes reads and partial writes of the block at position fail, until it is overwritten or cut off. */
    public void markBlockUnreadable(String path, long position) {
        Objects.requireNonNull(collectFiles().get(path), path).markUnreadable(position);
    }

    /** Ends the faults of {@link #markBlockUnreadable}, as if they had been transient. */
    public void clearUnreadableBlocks() {
        collectFiles().values().forEach(FileInode::clearUnreadablePages);
    }

    /** Returns the size of each file by its path, such as "shard-0/log". */
    public Map<String, Long> getFileSizes() {
        Map<String, Long> sizes = new TreeMap<>();
        collectFiles().forEach((path, file) -> sizes.put(path, file.getSize()));
        return sizes;
    }

    /** While the disk is full, creating an entry or extending a file throws. */
    public void setFull(boolean full) {
        isFull = full;
    }

    /** A worker that extends a file whose path matches then hangs until its process stops, as if it waited for space. */
    public void blockWrites(Predicate<String> pathFilter) {
        isBlockedPath = pathFilter;
    }

    /** A worker that reads a file whose path matches then hangs until its process stops. */
    public void blockReads(Predicate<String> pathFilter) {
        isBlockedReadPath = pathFilter;
    }

    /** Returns the number of read calls of all files. */
    public long getReadCount() {
        return readCount;
    }

    void checkReadable(String path) {
        readCount++;
        if (isBlockedReadPath.test(path)) {
            blockCall(path);
        }
    }

    /** A worker that syncs a file then hangs until its process stops. */
    public void blockSyncs() {
        isSyncBlocked = true;
    }

    private void blockCall(String path) {
        blockedCallStartNanos = Objects.requireNonNullElseGet(blockedCallStartNanos, nanoTime::getAsLong);
        throw new BlockedWriteError(path);
    }

    long measureOldestCallNanos() {
        long nowNanos = nanoTime.getAsLong();
        removeFinishedTasks(nowNanos);
        return slowTasks.stream()
                .mapToLong(task -> (nowNanos - task.startNanos()) % task.callNanos())
                .reduce(blockedCallStartNanos == null ? 0 : nowNanos - blockedCallStartNanos, Math::max);
    }

    private void removeFinishedTasks(long nowNanos) {
        slowTasks.removeIf(task -> nowNanos - task.endNanos() >= 0);
    }

    /** Sets the free space that the disk reports. It does not limit writes, and they do not change it. */
    public void setFreeBytes(long byteCount) {
        freeBytes = byteCount;
    }

    Directory.Space getSpace() {
        return new Directory.Space(freeBytes, TOTAL_BYTES);
    }

    /** Makes the next sync of a file throw and lose a random part of that file's unsynced writes. */
    public void failNextSync() {
        isNextSyncFailing = true;
    }

    /** Multiplies the latency of worker tasks, which is up to 1 ms, or 10 ms in the background. */
    public void setLatencyFactor(double factor) {
        latencyFactor = factor;
    }

    /** Ends a full or slow disk, and cancels a failed sync or an interruption that has not happened yet. */
    public void clearFaults() {
        isFull = false;
        isBlockedPath = _ -> false;
        isBlockedReadPath = _ -> false;
        isSyncBlocked = false;
        freeBytes = TOTAL_BYTES;
        isNextSyncFailing = false;
        latencyFactor = 1;
        interruption = null;
    }

    long drawTaskNanos(WorkerKind kind) {
        long maxNanos = kind == WorkerKind.BACKGROUND ? 10_000_000 : 1_000_000;
        long taskNanos = (long) (random.nextLong(MIN_TASK_NANOS, maxNanos) * latencyFactor);
        if (latencyFactor > 1) {
            long nowNanos = nanoTime.getAsLong();
            removeFinishedTasks(nowNanos);
            slowTasks.add(new SlowTask(nowNanos, nowNanos + taskNanos, (long) (CALL_NANOS * latencyFactor)));
        }
        return taskNanos;
    }

    void loseUnsyncedWrites() {
        root.loseUnsyncedWrites(random);
    }

    void closeHandles() {
        generation++;
        blockedCallStartNanos = null;
        slowTasks.clear();
        interruption = null;
    }

    void setInterruption(int operationCount, Runnable stopProcess) {
        operationsBeforeInterruption = operationCount;
        interruption = stopProcess;
    }

    /** Precedes each change to the disk or the marker, and stops the process if an interruption is due. */
    void countOperation() {
        if (interruption != null && operationsBeforeInterruption-- == 0) {
            interruption.run();
            throw new ProcessStoppedError();
        }
    }

    DirectoryInode getRoot() {
        return root;
    }

    void checkHandle(int handleGeneration) {
        if (handleGeneration != generation) {
            throw new ProcessStoppedError();
        }
    }

    void checkFreeSpace(String name) {
        if (isBlockedPath.test(name)) {
            throw new BlockedWriteError(name);
        }
        if (isFull) {
            throw createFailure(name, "No space left on device");
        }
    }

    void setForegroundTaskRunning(boolean isRunning) {
        isForegroundTaskRunning = isRunning;
    }

    /** Simulated workers share no threads, so this enforces the rule that keeps a real foreground pool available. */
    void checkSyncAllowed() {
        if (isForegroundTaskRunning) {
            throw new AssertionError("a worker of kind FOREGROUND must not sync");
        }
    }

    void syncFile(String name, FileInode file) {
        checkSyncAllowed();
        if (isSyncBlocked) {
            blockCall(name);
        }
        if (isNextSyncFailing) {
            isNextSyncFailing = false;
            file.loseUnsyncedWrites(random);
            throw createFailure(name, "Input/output error");
        }
        file.sync();
    }

    static UncheckedIOException createFailure(String name, String reason) {
        return new UncheckedIOException(new IOException(name + ": " + reason));
    }

    Map<String, FileInode> collectFiles() {
        Map<String, FileInode> files = new TreeMap<>();
        root.collectFiles("", files);
        return files;
    }
}
