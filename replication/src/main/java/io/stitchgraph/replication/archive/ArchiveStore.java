package io.stitchgraph.replication.archive;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.log.LogStore;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The archive files of a server's groups. Each group's files are written, read and deleted on one serial worker, in the
 * order of the calls. Owned by the event loop.
 */
public final class ArchiveStore {
    public static final String DIRECTORY_NAME = "archive";

    private static final int MAX_TRANSFER_COUNT = 8;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    final Platform platform;
    final Directory directory;
    final TransferLimiter fetchLimiter = new TransferLimiter(MAX_TRANSFER_COUNT);
    final TransferLimiter sendLimiter = new TransferLimiter(MAX_TRANSFER_COUNT);

    long fetchedEntryCount;

    private final Scrubber scrubber;
    private final Map<Integer, NavigableMap<Long, ArchiveFile>> filesByGroup = new TreeMap<>();
    private final Map<Integer, Executor> workers = new TreeMap<>();

    /** Keeps only the complete files that a log's checkpoint covers, because later entries are in that log. Blocks. */
    public ArchiveStore(Platform platform, Directory directory, LogStore logs, Scrubber scrubber) {
        this.platform = platform;
        this.directory = directory;
        this.scrubber = scrubber;
        boolean hasDeleted = false;
        for (String name : directory.listNames()) {
            ArchiveFile file = ArchiveFile.openFile(directory, name);
            GroupLog log = file == null ? null : logs.findStoredLog(file.groupId());
            if (file != null
                    && log != null
                    && log.getDiskState() != DiskState.LOST
                    && file.lastIndex() <= log.getCheckpoint().getIndex()) {
                getFiles(file.groupId()).put(file.lastIndex(), file);
            } else {
                directory.deleteEntry(name);
                hasDeleted = true;
            }
        }
        if (hasDeleted) {
            directory.sync();
        }
    }

    public long getFetchedEntryCount() {
        return fetchedEntryCount;
    }

    public long getDiskBytes() {
        return filesByGroup.keySet().stream().mapToLong(this::getDiskBytes).sum();
    }

    /** Durably deletes a group's files, including an unfinished one, and then runs onDone. */
    public void deleteGroup(int groupId, Runnable onDone) {
        getFiles(groupId).clear();
        runTask(
                groupId,
                () -> {
                    List<String> names = directory.listNames().stream()
                            .filter(name -> name.startsWith(ArchiveFile.getNamePrefix(groupId)))
                            .toList();
                    names.forEach(directory::deleteEntry);
                    directory.sync();
                    return names;
                },
                _ -> onDone.run());
    }

    /** Returns the group's modifiable files by their last index. */
    NavigableMap<Long, ArchiveFile> getFiles(int groupId) {
        return filesByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
    }

    long getDiskBytes(int groupId) {
        return getFiles(groupId).values().stream().mapToLong(ArchiveFile::size).sum();
    }

    /** Returns the uncompressed size at which a response ends, so that one for each permit fits the heap's budget. */
    long getMaxResponseBytes() {
        long shareBytes = platform.memory().getBudget().getTransferBytes() / MAX_TRANSFER_COUNT;
        return Math.clamp(shareBytes, EntryRange.MAX_BYTES, MAX_RESPONSE_BYTES);
    }

    long computeBinding(ArchiveFile file) {
        return FileBinding.computeBinding(platform, DIRECTORY_NAME + "/" + file.getName());
    }

    /** Returns false if file has been deleted before. */
    boolean deleteFile(ArchiveFile file) {
        boolean isPresent = getFiles(file.groupId()).remove(file.lastIndex(), file);
        if (isPresent) {
            getWorker(file.groupId()).execute(() -> directory.deleteEntry(file.getName()));
        }
        return isPresent;
    }

    /** Deletion is the repair: a checkpoint can stand in for any archived entry. */
    void deleteDamagedFile(ArchiveFile file, String reason) {
        if (deleteFile(file)) {
            String path = LogStore.DIRECTORY_NAME + "/" + DIRECTORY_NAME + "/" + file.getName();
            scrubber.reportDamage(path, "file %s is damaged or misplaced: %s; deleting it".formatted(path, reason));
            scrubber.reportRepair(path);
        }
    }

    /** Runs task on the group's worker, and then onDone on the loop. */
    <T> void runTask(int groupId, Supplier<T> task, Consumer<T> onDone) {
        getWorker(groupId).execute(() -> {
            T result = task.get();
            platform.loop().execute(() -> onDone.accept(result));
        });
    }

    private Executor getWorker(int groupId) {
        return workers.computeIfAbsent(groupId, _ -> platform.loop().createWorker(EventLoop.WorkerKind.BACKGROUND));
    }
}
