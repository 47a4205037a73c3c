package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The edge store's files in a checkpoint directory: hard links to run files, and a manifest of them. Calls block.
 *
 * <pre>
 * manifest = runs stageCount:varint (stageId:varint runs)*
 * runs     = list of (versionOffset:varint list of RunFile.Descriptor)
 * </pre>
 */
final class Checkpoints {
    /** That of a shard's edges. Stores that share a checkpoint directory differ in this name. */
    static final String MANIFEST_NAME = "edges";

    /** A manifest of release 0.3.0 is a list of files, each of which is a run. */
    private static final int LEGACY_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 2;

    record Content(List<FileRun> runs, SortedMap<Long, List<FileRun>> runsByStageId) {
        static Content createEmpty() {
            return new Content(List.of(), new TreeMap<>());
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
        ByteWriter manifest = new ByteWriter()
                .writeList(content.runs(), Checkpoints::encodeRun)
                .writeVarint(content.runsByStageId().size());
        content.runsByStageId()
                .forEach((stageId, runs) -> manifest.writeVarint(stageId).writeList(runs, Checkpoints::encodeRun));
        CheckedFiles.writeFile(checkpoint, context.manifestName, FORMAT_VERSION, manifest.toByteArray());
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

    private static void encodeRun(FileRun run, ByteWriter writer) {
        writer.writeVarint(run.versionOffset).writeList(run.files, (file, _) -> file.descriptor.encode(writer));
    }

    private Content openManifest() {
        CheckedFiles.Content manifest =
                CheckedFiles.readFile(checkpoint, context.manifestName, LEGACY_FORMAT_VERSION, FORMAT_VERSION);
        ByteReader reader = manifest.reader();
        if (manifest.formatVersion() == LEGACY_FORMAT_VERSION) {
            return new Content(reader.readList(this::openLegacyRun), new TreeMap<>());
        }
        var content = new Content(reader.readList(this::openRun), new TreeMap<>());
        for (int count = reader.readLength(); count > 0; count--) {
            content.runsByStageId().put(reader.readVarint(), reader.readList(this::openRun));
        }
        return content;
    }

    private FileRun openRun(ByteReader reader) {
        long versionOffset = reader.readVarint();
        List<RunFile> files = reader.readList(_ -> openFile(RunFile.Descriptor.decode(reader)));
        return new FileRun(files, versionOffset, context.partitioner);
    }

    private FileRun openLegacyRun(ByteReader reader) {
        RunFile file = openFile(RunFile.Descriptor.decodeFields(RunFile.LEGACY_FORMAT_VERSION, reader));
        return new FileRun(List.of(file), 0, context.partitioner);
    }

    private RunFile openFile(RunFile.Descriptor descriptor) {
        String name = descriptor.name();
        if (!names.contains(name)) {
            throw new CorruptDataException("file " + name + " is missing");
        }
        checkpoint.linkFile(name, context.workDirectory);
        openFiles.add(RunFile.openFile(descriptor, context.workDirectory.openFile(name)));
        return openFiles.getLast();
    }
}
