package io.stitchgraph.protocol.shard.stage;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.replication.Scrubber;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The label chunks in a shard's replicated state. A stage's newest chunks are in memory, and the others in {@link
 * ChunkFile}s, which checkpoints link. Those of a committed stage stay, because a new replica needs them to follow the
 * deltas. Owned by the event loop; files are used on one serial worker.
 */
public final class ChunkStore implements Scrubber.Target {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChunkStore.class);
    private static final int FILE_BYTES = 4 << 20;

    private static final class Stage {
        final List<ChunkFile> files = new ArrayList<>();

        /** The chunks after those of files. */
        final List<byte[]> tail = new ArrayList<>();

        int tailBytes;
        int chunkCount;
    }

    private final ServerContext context;
    private final Directory directory;
    private final long binding;
    private final Executor worker;
    private final Consumer<String> onDamage;
    private final Map<Long, Stage> stages = new TreeMap<>();

    /** The files that the worker has yet to write. */
    private final Map<ChunkFile, List<byte[]>> unwrittenFiles = new HashMap<>();

    /** A checkpoint in progress may still link these, so the next one deletes them. */
    private final List<ChunkFile> droppedFiles = new ArrayList<>();

    /** Those of the files that have been written since the last restore, by name. */
    private final Map<String, FileChecksums> writtenChecksums = new HashMap<>();

    /** The restored files that the scrubber has not read yet. */
    private final ArrayDeque<ChunkFile> unverifiedFiles = new ArrayDeque<>();

    /** Whether an activated stage has files that no checkpoint links, so that they are not scrubbed. */
    private boolean hasUnlinkedStage;

    /** Used on the worker only. */
    private boolean hasLinkedFiles;

    private Map<ChunkFile, List<byte[]>> lastRead = Map.of();
    private long unwrittenBytes;
    private boolean isReading;
    private boolean isDamaged;
    private boolean isClosed;

    /** Counts the restores, so that a result of the worker from before one is ignored. */
    private int generation;

    public ChunkStore(
            ServerContext context, int shardId, Directory directory, Executor worker, Consumer<String> onDamage) {
        this.context = context;
        this.directory = directory;
        this.worker = worker;
        this.onDamage = onDamage;
        binding = FileBinding.computeForShard(context.platform(), shardId);
    }

    public Set<Long> getStageIds() {
        return stages.keySet();
    }

    public int getChunkCount(long stageId) {
        Stage stage = stages.get(stageId);
        return stage == null ? 0 : stage.chunkCount;
    }

    /** Returns whether a damaged file has emptied the store since its last restore. */
    public boolean isDamaged() {
        return isDamaged;
    }

    public long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    public boolean needsCheckpoint() {
        return !droppedFiles.isEmpty() || hasUnlinkedStage;
    }

    public Map<String, FileChecksums> getWrittenChecksums() {
        return writtenChecksums;
    }

    /** Ignores the chunks that the stage has, and all of them if they would leave a gap. */
    public void addChunks(long stageId, int firstIndex, List<byte[]> chunks) {
        for (int index = getChunkCount(stageId) - firstIndex; index >= 0 && index < chunks.size(); index++) {
            Stage stage = stages.computeIfAbsent(stageId, _ -> new Stage());
            stage.tail.add(chunks.get(index));
            stage.tailBytes += chunks.get(index).length;
            stage.chunkCount++;
            if (stage.tailBytes >= context.getKnob("chunkFileBytes", 256, FILE_BYTES)) {
                flushTail(stageId, stage);
            }
        }
    }

    void dropStage(long stageId) {
        Stage stage = stages.remove(stageId);
        if (stage != null) {
            droppedFiles.addAll(stage.files);
            unverifiedFiles.removeIf(file -> file.stageId() == stageId);
            lastRead = Map.of();
        }
    }

    /** Returns null if the stage lacks the chunk, or if it must be read first. In that case onRead runs afterwards. */
    public byte @Nullable [] findChunk(long stageId, int index, Runnable onRead) {
        Stage stage = stages.get(stageId);
        if (stage == null || index >= stage.chunkCount) {
            return null;
        }
        int tailIndex = index - (stage.chunkCount - stage.tail.size());
        if (tailIndex >= 0) {
            return stage.tail.get(tailIndex);
        }
        ChunkFile file = stage.files.stream()
                .filter(candidate -> index < candidate.endIndex())
                .findFirst()
                .orElseThrow();
        List<byte[]> chunks = unwrittenFiles.getOrDefault(file, lastRead.get(file));
        if (chunks == null) {
            readFile(file, onRead);
            return null;
        }
        if (index + 1 == file.endIndex()) {
            lastRead = Map.of();
        }
        return chunks.get(index - file.firstIndex());
    }

    /**
     * Returns a task for another worker, which gives a directory on the same disk its own names for the stage's chunks.
     * Chunks that a restore has removed meanwhile are left out.
     */
    public Consumer<Directory> captureStage(long stageId) {
        Stage stage = stages.getOrDefault(stageId, new Stage());
        flushTail(stageId, stage);
        List<ChunkFile> files = List.copyOf(stage.files);
        hasUnlinkedStage |= !files.isEmpty();
        Map<ChunkFile, List<byte[]>> unwritten = Map.copyOf(unwrittenFiles);
        return target -> {
            target.listNames().stream()
                    .filter(name -> name.startsWith(ChunkFile.getNamePrefix(stageId)))
                    .forEach(target::deleteEntry);
            for (ChunkFile file : files) {
                List<byte[]> chunks = unwritten.get(file);
                if (chunks != null) {
                    file.writeChunks(target, binding, chunks);
                } else {
                    linkIfPresent(file, target);
                }
            }
            target.sync();
        };
    }

    /** Lists the files in writer, and returns the task for the worker that links them into the checkpoint. */
    Consumer<Directory> captureCheckpoint(ByteWriter writer) {
        stages.forEach(this::flushTail);
        List<ChunkFile> files =
                stages.values().stream().flatMap(stage -> stage.files.stream()).toList();
        writer.writeList(files, ChunkFile::encode);
        // A late duplicate of a call can have brought a dropped file back.
        droppedFiles.stream().filter(file -> !files.contains(file)).forEach(file -> {
            writtenChecksums.remove(file.getName());
            worker.execute(() -> directory.deleteEntry(file.getName()));
        });
        droppedFiles.clear();
        hasUnlinkedStage = false;
        return target -> {
            try {
                directory.linkFiles(listNames(files), target);
            } catch (CorruptDataException damage) {
                // This precedes the end of the checkpoint on the loop, so the replica discards it.
                context.platform().loop().execute(() -> {
                    if (!isClosed) {
                        onDamage.accept(damage.toString());
                    }
                });
            }
        };
    }

    /**
     * Runs on the worker, before {@link #restoreFiles}. The first call is a restart, and leaves the content to reads and
     * the scrubber. A later one takes a peer's files and verifies them, because release 0.4.0 computed their checksums
     * in the manifest from the disk, with any damage that they had by then.
     *
     * @throws CorruptDataException if a file is missing or damaged
     */
    public void linkFiles(@Nullable Directory checkpoint, List<ChunkFile> files) {
        directory.listNames().forEach(directory::deleteEntry);
        boolean isReceived = hasLinkedFiles;
        hasLinkedFiles = true;
        if (checkpoint != null) {
            checkpoint.linkFiles(listNames(files), directory);
            if (isReceived) {
                files.forEach(file -> file.readChunks(directory, binding));
            }
        }
    }

    /** Replaces the state. */
    void restoreFiles(List<ChunkFile> files) {
        generation++;
        isDamaged = false;
        stages.clear();
        unwrittenFiles.clear();
        writtenChecksums.clear();
        hasUnlinkedStage = false;
        unwrittenBytes = 0;
        droppedFiles.clear();
        lastRead = Map.of();
        unverifiedFiles.clear();
        unverifiedFiles.addAll(files);
        for (ChunkFile file : files) {
            Stage stage = stages.computeIfAbsent(file.stageId(), _ -> new Stage());
            stage.files.add(file);
            stage.chunkCount = file.endIndex();
        }
    }

    /** Reads each restored file once, because a manifest that release 0.4.0 began may vouch for damage in it. */
    @Override
    public Scrubber.Pass startPass() {
        return this::verifyNextFile;
    }

    private void verifyNextFile(Scrubber.StepListener listener) {
        ChunkFile file = unverifiedFiles.poll();
        if (file == null) {
            listener.finishStep(0, true);
            return;
        }
        int startGeneration = generation;
        context.<Runnable>runOnWorker(
                worker,
                () -> {
                    try {
                        long byteCount = file.readChunks(directory, binding).stream()
                                .mapToLong(chunk -> chunk.length)
                                .sum();
                        return () -> listener.finishStep(byteCount, false);
                    } catch (CorruptDataException damage) {
                        return () -> {
                            if (generation == startGeneration && stages.containsKey(file.stageId())) {
                                discardDamagedState(damage);
                            }
                            listener.finishStep(0, false);
                        };
                    }
                },
                Runnable::run);
    }

    public void close() {
        isClosed = true;
        restoreFiles(List.of());
    }

    private void discardDamagedState(CorruptDataException damage) {
        restoreFiles(List.of());
        isDamaged = true;
        onDamage.accept(damage.toString());
    }

    private static List<String> listNames(List<ChunkFile> files) {
        return files.stream().map(ChunkFile::getName).toList();
    }

    private void linkIfPresent(ChunkFile file, Directory target) {
        try {
            if (directory.listNames().contains(file.getName())) {
                directory.linkFile(file.getName(), target);
            }
        } catch (UncheckedIOException exception) {
            LOGGER.warn("file {} was removed by a restore: {}", file.getName(), exception.getMessage());
        }
    }

    private void flushTail(long stageId, Stage stage) {
        if (stage.tail.isEmpty()) {
            return;
        }
        List<byte[]> chunks = List.copyOf(stage.tail);
        var file = new ChunkFile(stageId, stage.chunkCount - chunks.size(), stage.chunkCount);
        int byteCount = stage.tailBytes;
        int startGeneration = generation;
        stage.files.add(file);
        stage.tail.clear();
        stage.tailBytes = 0;
        unwrittenFiles.put(file, chunks);
        unwrittenBytes += byteCount;
        worker.execute(() -> {
            FileChecksums checksums = file.writeChunks(directory, binding, chunks);
            context.platform().loop().execute(() -> {
                if (generation == startGeneration) {
                    writtenChecksums.put(file.getName(), checksums);
                    unwrittenFiles.remove(file);
                    unwrittenBytes -= byteCount;
                }
            });
        });
    }

    private void readFile(ChunkFile file, Runnable onRead) {
        if (isReading) {
            return;
        }
        isReading = true;
        int startGeneration = generation;
        context.<Runnable>runOnWorker(
                worker,
                () -> {
                    try {
                        List<byte[]> chunks = file.readChunks(directory, binding);
                        return () -> lastRead = Map.of(file, chunks);
                    } catch (CorruptDataException exception) {
                        return () -> discardDamagedState(exception);
                    }
                },
                result -> {
                    isReading = false;
                    if (generation == startGeneration && stages.containsKey(file.stageId())) {
                        result.run();
                    }
                    if (!isClosed) {
                        onRead.run();
                    }
                });
    }
}
