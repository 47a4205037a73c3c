package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.storage.edge.RunManifest.RunEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The edge store's files in a checkpoint directory: hard links to run files, and a {@link RunManifest}. Calls block. */
final class Checkpoints {
    /** That of a shard's edges. Stores that share a checkpoint directory differ in this name. */
    static final String MANIFEST_NAME = "edges";

    record Content(List<FileRun> runs, SortedMap<Long, List<FileRun>> runsByStageId, EdgeHistory history) {
        static Content createEmpty(Partitioner partitioner) {
            return new Content(
                    List.of(), new TreeMap<>(), new EdgeHistory(VersionMarks.EMPTY, new RemovalIndex(partitioner)));
        }

        List<RunFile> listFiles() {
            List<RunFile> files = new ArrayList<>(FileRun.listFiles(runs));
            runsByStageId.values().forEach(stageRuns -> files.addAll(FileRun.listFiles(stageRuns)));
            return files;
        }
    }

    private final StoreContext context;
    private final Directory checkpoint;
    private final Set<String> names;
    private final List<RunFile> openFiles = new ArrayList<>();

    private Checkpoints(StoreContext context, Directory checkpoint) {
        this.context = context;
        this.checkpoint = checkpoint;
        names = Set.copyOf(checkpoint.listNames());
    }

    /** @throws CorruptDataException if a run file has been deleted from the work directory */
    static void writeCheckpoint(StoreContext context, Content content, Directory checkpoint) {
        context.workDirectory.linkFiles(
                content.listFiles().stream().map(file -> file.descriptor.name()).toList(), checkpoint);
        SortedMap<Long, List<RunEntry>> stages = new TreeMap<>();
        content.runsByStageId().forEach((stageId, runs) -> stages.put(stageId, describeRuns(runs)));
        EdgeHistory history = content.history();
        new RunManifest(
                        describeRuns(content.runs()),
                        stages,
                        history.marks(),
                        history.removals().listRemovals(),
                        history.retention(),
                        false)
                .writeFile(checkpoint, context.manifestName);
    }

    /**
     * Links the files of checkpoint into the work directory and opens them. Verifies every index, and the blocks of the
     * smallest files up to restoreVerifyBytes, and all blocks of the files whose name isReceived accepts.
     *
     * @throws CorruptDataException if a file is missing or damaged
     */
    static Content openCheckpoint(StoreContext context, Directory checkpoint, Predicate<String> isReceived) {
        var opener = new Checkpoints(context, checkpoint);
        try {
            Content content = opener.openManifest();
            opener.openFiles.sort(Comparator.comparingLong(RunFile::getFileBytes));
            long remainingBytes = context.limits.restoreVerifyBytes();
            for (RunFile file : opener.openFiles) {
                file.verifyBlocks(0, isReceived.test(file.descriptor.name()) ? Long.MAX_VALUE : remainingBytes);
                remainingBytes -= file.getFileBytes();
            }
            return content;
        } catch (RuntimeException failure) {
            opener.openFiles.forEach(RunFile::closeFile);
            throw failure;
        }
    }

    private static List<RunEntry> describeRuns(List<FileRun> runs) {
        return runs.stream()
                .map(run -> new RunEntry(
                        run.versionOffset,
                        run.files.stream().map(file -> file.descriptor).toList()))
                .toList();
    }

    private Content openManifest() {
        RunManifest manifest = RunManifest.readFile(checkpoint, context.manifestName);
        var history = new EdgeHistory(
                manifest.marks(),
                new RemovalIndex(context.partitioner).withRemovals(manifest.removals()),
                manifest.retention());
        var content = new Content(openRuns(manifest.runs()), new TreeMap<>(), history);
        manifest.runsByStageId()
                .forEach((stageId, runs) -> content.runsByStageId().put(stageId, openRuns(runs)));
        return content;
    }

    private List<FileRun> openRuns(List<RunEntry> runs) {
        return runs.stream()
                .map(run -> new FileRun(
                        run.files().stream().map(this::openFile).toList(), run.versionOffset(), context.partitioner))
                .toList();
    }

    private RunFile openFile(RunFile.Descriptor descriptor) {
        String name = descriptor.name();
        if (!names.contains(name)) {
            throw new CorruptDataException("file " + name + " is missing");
        }
        checkpoint.linkFile(name, context.workDirectory);
        openFiles.add(RunFile.openFile(descriptor, context.workDirectory.openFile(name), context.memory));
        return openFiles.getLast();
    }
}
