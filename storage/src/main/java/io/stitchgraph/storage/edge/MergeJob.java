package io.stitchgraph.storage.edge;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.DiskFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges chunks or runs into a new run, one worker task per step. Each complete output file replaces the input files
 * that end before it does, so the job needs extra space for about one file of each input, whatever their size. {@link
 * #listRuns} and the chunks hold every edge at all times, so the job can stop anywhere. Called on the event loop.
 */
final class MergeJob {
    private static final int INPUT_BUFFER_BYTES = 128 << 10;

    /** On a slow machine a task waits longer than a step takes. Nothing else waits for the worker of a purge. */
    private static final int MAX_EXTRA_PURGE_STEP_COUNT = 7;

    /** Is told of each change of {@link #listRuns}. */
    interface Listener {
        void handleProgress(MergeJob job, List<RunFile> replacedFiles, boolean isDone);
    }

    private final StoreContext context;
    private final TaskScope scope;
    private final StoreContent content;
    private final Executor worker;
    private final JobPacer pacer;
    private final long addedBytes;
    private final Listener listener;
    private final String fileNameSuffix;
    private final int maxExtraStepCount;
    private List<FileRun> remainingInputs;
    private FileRun output;
    private boolean isCancelled;

    // These belong to the worker while a step is pending.
    private final BitSet omittedIndexes;
    private final Predicate<EdgeView> filter;
    private int edgeIndex;
    private List<Chunk> chunks;
    private List<FileRun> inputs;
    private String fileName = "";
    private long maxFileBytes;
    private @Nullable DiskFile file;
    private @Nullable RunWriter writer;
    private @Nullable MergeIterator edges;
    private @Nullable EdgeView nextEdge;

    /**
     * @param omittedIndexes indexes of distinct edges that are not written
     * @param purge null unless this is one of its merges
     */
    MergeJob(
            StoreContext context,
            TaskScope scope,
            StoreContent content,
            JobPacer pacer,
            List<Chunk> chunks,
            BitSet omittedIndexes,
            List<FileRun> inputs,
            @Nullable Purge purge,
            Listener listener) {
        filter = purge == null ? _ -> true : purge.getFilter();
        maxExtraStepCount = purge == null ? 0 : MAX_EXTRA_PURGE_STEP_COUNT;
        fileNameSuffix = purge == null ? "" : purge.fileNameSuffix;
        this.context = context;
        this.scope = scope;
        this.content = content;
        this.pacer = pacer;
        this.chunks = chunks;
        this.omittedIndexes = omittedIndexes;
        this.inputs = inputs;
        addedBytes = chunks.stream().mapToLong(Chunk::getInputBytes).sum();
        this.listener = listener;
        worker = purge != null ? context.purgeWorker : chunks.isEmpty() ? context.mergeWorker : context.flushWorker;
        remainingInputs = inputs;
        output = new FileRun(List.of(), 0, context.partitioner);
    }

    /** Returns about the heap that a merge of inputs holds from its first step to its end. */
    static long estimateHeapBytes(List<FileRun> inputs, StoreLimits limits) {
        return 2L * limits.stepBytes()
                + inputs.stream()
                        .mapToLong(run -> Math.min(run.fileBytes, INPUT_BUFFER_BYTES) + 4L * limits.blockBytes())
                        .sum();
    }

    /** Returns the output so far, and what remains of the input runs. */
    List<FileRun> listRuns() {
        return Stream.concat(Stream.of(output), remainingInputs.stream())
                .filter(run -> !run.files.isEmpty())
                .toList();
    }

    /** Starts the first or the next output file. Stops without a call of the listener if an input is damaged. */
    void writeNextFile() {
        fileName = context.createFileName() + fileNameSuffix;
        maxFileBytes = content.getMaxFileBytes(addedBytes);
        scheduleStep();
    }

    /** Deletes the incomplete output file. The caller takes over {@link #listRuns}. */
    void cancelJob() {
        isCancelled = true;
        pacer.cancelStep();
        context.runAfterPendingTasks(() -> {
            if (file != null) {
                file.close();
                scope.deleteFile(context.workDirectory, fileName);
            }
        });
    }

    private void scheduleStep() {
        pacer.runWhenDue(() -> {
            // A job that is behind its schedule saves syncs, which are what a slow disk lacks.
            boolean shouldSync = pacer.isAheadOfSchedule();
            int extraStepCount = pacer.takeOverdueSteps(maxExtraStepCount);
            scope.submitTask(worker, () -> writeSteps(shouldSync, extraStepCount), this::handleStep);
        });
    }

    private @Nullable RunFile writeSteps(boolean shouldSync, int extraStepCount) {
        RunFile completeFile = writeStep(shouldSync);
        for (int count = 0; count < extraStepCount && completeFile == null && writer != null; count++) {
            completeFile = writeStep(shouldSync);
        }
        return completeFile;
    }

    private void handleStep(@Nullable RunFile completeFile) {
        if (isCancelled) {
            return;
        }
        if (completeFile == null && nextEdge == null && writer == null) {
            // The filter has left no edge.
            List<RunFile> replacedFiles = FileRun.listFiles(remainingInputs);
            remainingInputs = List.of();
            listener.handleProgress(this, replacedFiles, /* isDone= */ true);
            return;
        }
        if (completeFile == null) {
            scheduleStep();
            return;
        }
        boolean isDone = nextEdge == null;
        file = null;
        writer = null;
        output = output.appendFile(completeFile);
        List<RunFile> replacedFiles = new ArrayList<>();
        List<FileRun> remainders = new ArrayList<>();
        for (FileRun run : remainingInputs) {
            int count = isDone ? run.files.size() : run.findFileIndex(completeFile.index.lastKey());
            replacedFiles.addAll(run.files.subList(0, count));
            remainders.add(run.dropFirstFiles(count));
        }
        remainingInputs = remainders;
        listener.handleProgress(this, replacedFiles, isDone);
    }

    private @Nullable RunFile writeStep(boolean shouldSync) {
        if (edges == null) {
            List<Run> runs = new ArrayList<>(inputs);
            chunks.forEach(chunk -> runs.add(chunk.sortEdges(context.partitioner)));
            chunks = List.of();
            inputs = List.of();
            edges = MergeIterator.openRuns(runs, INPUT_BUFFER_BYTES);
            nextEdge = readNextEdge();
        }
        if (writer == null && nextEdge == null) {
            return null;
        }
        if (writer == null) {
            file = context.workDirectory.openFile(fileName);
            writer = new RunWriter(
                    this::readNextEdge,
                    requireNonNull(nextEdge),
                    fileName,
                    file,
                    maxFileBytes,
                    context.limits,
                    context.memory);
        }
        RunFile completeFile = writer.writeStep(shouldSync);
        nextEdge = writer.getNextEdge();
        return completeFile;
    }

    private @Nullable EdgeView readNextEdge() {
        EdgeView edge = requireNonNull(edges).readNextEdge();
        while (edgeIndex < omittedIndexes.length() && omittedIndexes.get(edgeIndex++)) {
            edge = edges.readNextEdge();
        }
        while (edge != null && !filter.test(edge)) {
            edge = edges.readNextEdge();
        }
        if (edge != null) {
            content.compactVersions(edge);
        }
        return edge;
    }
}
