package io.stitchgraph.replication.checkpoint;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.log.LogStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint directories of a server. A directory is deleted when its last reference is released. Creation,
 * downloads and deletion share one serial worker, so they happen in the order of the calls. Owned by the event loop.
 */
public final class CheckpointStore {
    public static final String DIRECTORY_NAME = "checkpoints";

    /** A discarded checkpoint stays as an empty directory with this suffix while the log names it. */
    private static final String TOMBSTONE_SUFFIX = ".discarded";

    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

    /** A permit stands for one chunk of a download, from its request until it is written. */
    final TransferLimiter chunkLimiter;

    private final Platform platform;
    private final Scrubber scrubber;
    private final EventLoop loop;
    private final Random random;
    private final Directory root;
    private final Executor writeWorker;
    private final Executor readWorker;
    private final Executor scrubWorker;
    private final Map<String, Integer> referenceCounts = new HashMap<>();
    private final List<String> orphanNames = new ArrayList<>();
    private final Set<String> discardedNames = new HashSet<>();
    private long discardCount;

    /** Takes one reference for each log's checkpoint, and deletes the directories of unfinished work. Blocks. */
    public CheckpointStore(Platform platform, Directory root, List<GroupLog> logs, Scrubber scrubber) {
        this.platform = platform;
        this.scrubber = scrubber;
        loop = platform.loop();
        random = platform.random();
        this.root = root;
        long chunkCount = platform.memory().getBudget().getTransferBytes() / FileChecksums.CHUNK_BYTES;
        int maxChunkCount = Math.clamp(chunkCount, CheckpointDownload.MAX_PENDING_CHUNKS, Integer.MAX_VALUE);
        // The link's bandwidth is unknown, so the initial permits cover two downloads.
        chunkLimiter =
                new TransferLimiter(Math.min(2 * CheckpointDownload.MAX_PENDING_CHUNKS, maxChunkCount), maxChunkCount);
        writeWorker = loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
        readWorker = loop.createWorker(EventLoop.WorkerKind.FOREGROUND);
        scrubWorker = loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
        logs.forEach(log -> retainDirectory(log.getCheckpoint().name()));
        // If a record was lost, a directory without a reference may be the newest copy of its group's state.
        List<String> keptPrefixes = logs.stream()
                .filter(log -> log.getDiskState() == DiskState.LOST)
                .map(log -> getNamePrefix(log.getGroupId()))
                .toList();
        for (String name : root.listNames()) {
            if (referenceCounts.containsKey(name)) {
                continue;
            }
            String checkpointName = name.replace(TOMBSTONE_SUFFIX, "");
            if (referenceCounts.containsKey(checkpointName)) {
                discardedNames.add(checkpointName);
                clearTombstone(checkpointName);
            } else if (keptPrefixes.stream().anyMatch(name::startsWith)) {
                orphanNames.add(name);
            } else {
                root.deleteEntry(name);
            }
        }
    }

    /** Returns the directories that exist or are about to be created. */
    public Set<String> listNames() {
        Set<String> names = new HashSet<>(referenceCounts.keySet());
        names.addAll(orphanNames);
        return names;
    }

    /** Runs onDone once the deletions so far are durable. */
    public void syncDeletions(Runnable onDone) {
        runWrite(
                directory -> {
                    directory.sync();
                    return onDone;
                },
                Runnable::run);
    }

    boolean hasOrphans() {
        return !orphanNames.isEmpty();
    }

    /** Deletes the directories of groupId that the start has kept without a reference. */
    public void deleteOrphans(int groupId) {
        for (String name : List.copyOf(orphanNames)) {
            if (name.startsWith(getNamePrefix(groupId))) {
                orphanNames.remove(name);
                writeWorker.execute(() -> root.deleteEntry(name));
            }
        }
    }

    /** Gives a durable manifest to each checkpoint that has none. Blocks, and may be repeated after a crash. */
    public static void sealCheckpoints(Platform platform, Directory root) {
        for (String name : root.listNames()) {
            Directory directory = root.openDirectory(name);
            directory.deleteEntry(CheckpointFiles.MANIFEST_NAME + ".tmp");
            if (directory.listNames().contains(CheckpointFiles.MANIFEST_NAME)) {
                // An earlier process may have crashed between the manifest's rename and its sync.
                directory.sync();
            } else {
                try {
                    CheckpointFiles.sealDirectory(
                            name, FileBinding.computeBinding(platform, name), directory, Map.of());
                } catch (CorruptDataException damage) {
                    // Without a manifest, the checkpoint fails its restore and is replaced with a peer's.
                    LOGGER.warn("Cannot write a manifest: {}", damage.getMessage());
                }
            }
        }
    }

    /** Returns the path of a checkpoint in the data directory. */
    static String getPath(String name) {
        return LogStore.DIRECTORY_NAME + "/" + DIRECTORY_NAME + "/" + name;
    }

    long computeBinding(String name) {
        return FileBinding.computeBinding(platform, name);
    }

    /** Returns how often a checkpoint was deleted before its replacement had arrived. */
    public long getDiscardCount() {
        return discardCount;
    }

    long getSpareBytes() {
        return platform.diskBudget().getSpareBytes();
    }

    Scrubber getScrubber() {
        return scrubber;
    }

    /** Returns the name for a new directory, with one reference. */
    String reserveName(int groupId, long index) {
        String name = getNamePrefix(groupId) + index + "-" + Long.toHexString(random.nextLong());
        retainDirectory(name);
        return name;
    }

    /** Adds a reference. The empty name of an initial checkpoint is ignored. */
    void retainDirectory(String name) {
        if (!name.isEmpty()) {
            referenceCounts.merge(name, 1, Integer::sum);
        }
    }

    public void releaseDirectory(String name) {
        if (!name.isEmpty() && referenceCounts.merge(name, -1, Integer::sum) == 0) {
            referenceCounts.remove(name);
            String entryName = discardedNames.remove(name) ? name + TOMBSTONE_SUFFIX : name;
            writeWorker.execute(() -> root.deleteEntry(entryName));
        }
    }

    /** Deletes a directory early if it has one reference, which then stands for its tombstone. */
    boolean deleteIfUnshared(String name) {
        boolean isUnshared = referenceCounts.getOrDefault(name, 0) == 1;
        if (isUnshared && discardedNames.add(name)) {
            discardCount++;
            writeWorker.execute(() -> {
                root.openDirectory(name); // Damage may have removed it.
                root.renameEntry(name, name + TOMBSTONE_SUFFIX);
                root.sync();
                clearTombstone(name);
            });
        }
        return isUnshared;
    }

    /** Returns whether {@link #deleteIfUnshared} has deleted name, in this process or an earlier one. */
    boolean isDiscarded(String name) {
        return discardedNames.contains(name);
    }

    private void clearTombstone(String name) {
        Directory tombstone = root.openDirectory(name + TOMBSTONE_SUFFIX);
        tombstone.listNames().forEach(tombstone::deleteEntry);
    }

    /** Runs task on the worker for changes, with the parent of all checkpoints, and then onDone on the loop. */
    <T> void runWrite(Function<Directory, T> task, Consumer<T> onDone) {
        runTask(writeWorker, task, onDone);
    }

    /** Like {@link #runWrite}, on a worker that does not wait for syncs. */
    <T> void runRead(Function<Directory, T> task, Consumer<T> onDone) {
        runTask(readWorker, task, onDone);
    }

    /** Like {@link #runWrite}, on a worker that nothing waits for. */
    <T> void runScrub(Function<Directory, T> task, Consumer<T> onDone) {
        runTask(scrubWorker, task, onDone);
    }

    /** Like {@link #runWrite}, on the caller's worker. */
    <T> void runTask(Executor worker, Function<Directory, T> task, Consumer<T> onDone) {
        worker.execute(() -> {
            T result = task.apply(root);
            loop.execute(() -> onDone.accept(result));
        });
    }

    static String getNamePrefix(int groupId) {
        return "group-" + groupId + "-";
    }
}
