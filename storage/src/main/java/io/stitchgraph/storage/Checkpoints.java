package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The edge store's files in a checkpoint directory: hard links to run files, and a manifest of them. Calls block. */
final class Checkpoints {
    /** That of a shard's edges. Stores that share a checkpoint directory differ in this name. */
    static final String MANIFEST_NAME = "edges";
    /** Covers the manifest and the run files that it lists. */
    private static final int FORMAT_VERSION = 1;

    private Checkpoints() {}

    static void writeCheckpoint(StoreContext context, List<FileRun> runs, Directory checkpoint) {
        List<FileRun.Descriptor> descriptors =
                runs.stream().map(FileRun::getDescriptor).toList();
        descriptors.forEach(descriptor -> context.workDirectory.linkFile(descriptor.name(), checkpoint));
        byte[] manifest = new ByteWriter()
                .writeList(descriptors, FileRun.Descriptor::encode)
                .toByteArray();
        CheckedFiles.writeFile(checkpoint, context.manifestName, FORMAT_VERSION, manifest);
    }

    /**
     * Links the runs of checkpoint into the work directory and opens them. Verifies every index, and the blocks of the
     * smallest runs up to restoreVerifyBytes, and all blocks of the files whose name isReceived accepts.
     *
     * @throws CorruptDataException if a file is missing or damaged
     */
    static List<FileRun> openCheckpoint(StoreContext context, Directory checkpoint, Predicate<String> isReceived) {
        List<FileRun.Descriptor> descriptors =
                new ArrayList<>(CheckedFiles.readFile(checkpoint, context.manifestName, FORMAT_VERSION)
                        .readList(FileRun.Descriptor::decode));
        descriptors.sort(Comparator.comparingLong(FileRun.Descriptor::fileBytes));
        List<String> names = checkpoint.listNames();
        List<FileRun> runs = new ArrayList<>();
        long remainingVerifyBytes = context.limits.restoreVerifyBytes();
        try {
            for (FileRun.Descriptor descriptor : descriptors) {
                String name = descriptor.name();
                if (!names.contains(name)) {
                    throw new CorruptDataException("file " + name + " is missing");
                }
                checkpoint.linkFile(name, context.workDirectory);
                runs.add(FileRun.openRun(descriptor, context.workDirectory.openFile(name), context.partitioner));
                runs.getLast().verifyBlocks(0, isReceived.test(name) ? Long.MAX_VALUE : remainingVerifyBytes);
                remainingVerifyBytes -= descriptor.fileBytes();
            }
        } catch (RuntimeException failure) {
            runs.forEach(FileRun::closeFile);
            throw failure;
        }
        return runs;
    }
}
