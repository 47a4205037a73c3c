package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.edge.PartialRun.KeyRange;
import io.stitchgraph.storage.file.ReadBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recovers what one damaged run file still has, without a peer. Calls block. */
final class RunFileRepair {
    private static final String TEMPORARY_FILE_NAME = "corrected.tmp";

    private RunFileRepair() {}

    /** Returns whether the file fileName, which is created if it is absent, passes every checksum of the file that descriptor names. */
    static boolean isIntact(Directory directory, String fileName, RunFile.Descriptor descriptor, Memory memory) {
        RunFile file = null;
        try {
            file = RunFile.openFile(descriptor, directory.openFile(fileName), memory);
            file.verifyBlocks(0, Long.MAX_VALUE);
            return true;
        } catch (CorruptDataException _) {
            return false;
        } finally {
            if (file != null) {
                file.closeFile();
            }
        }
    }

    /**
     * Replaces the file with an intact copy and returns true, if at most one bit of each chunk is inverted. The CRC-32 in
     * checksums locates the bit, and the file's own CRC32C confirms the result.
     */
    static boolean correctBits(
            Directory directory, RunFile.Descriptor descriptor, FileChecksums checksums, Memory memory) {
        boolean isCorrected = copyCorrectedChunks(directory, descriptor.name(), checksums)
                && isIntact(directory, TEMPORARY_FILE_NAME, descriptor, memory);
        if (isCorrected) {
            directory.renameEntry(TEMPORARY_FILE_NAME, descriptor.name());
        }
        directory.deleteEntry(TEMPORARY_FILE_NAME);
        return isCorrected;
    }

    /** Supplies the edges of the intact blocks with their stored versions, and passes each other block's range to onLoss. */
    static Supplier<@Nullable EdgeView> readIntactBlocks(
            RunFile file, Partitioner partitioner, Consumer<KeyRange> onLoss) {
        ReadBuffer buffer = file.createBuffer(0);
        BlockReader reader = file.index.createBlockReader(partitioner);
        RunIndex index = file.index;
        return new Supplier<@Nullable EdgeView>() {
            private final EdgeView edge = new EdgeView();
            private int blockIndex;
            private int edgeIndex;
            private int edgeCount;

            @Override
            public @Nullable EdgeView get() {
                for (; edgeIndex == edgeCount; blockIndex++) {
                    if (blockIndex == index.getBlockCount()) {
                        return null;
                    }
                    try {
                        edgeCount = reader.loadBlock(file.readBlock(buffer, blockIndex));
                        edgeIndex = 0;
                    } catch (CorruptDataException _) {
                        boolean isLast = blockIndex + 1 == index.getBlockCount();
                        onLoss.accept(new KeyRange(
                                index.getFirstKey(blockIndex),
                                isLast ? index.lastKey() : index.getFirstKey(blockIndex + 1)));
                    }
                }
                reader.readEdge(edgeIndex++, edge);
                return edge;
            }
        };
    }

    private static boolean copyCorrectedChunks(Directory directory, String name, FileChecksums checksums) {
        try (DiskFile source = directory.openFile(name);
                DiskFile target = directory.openFile(TEMPORARY_FILE_NAME)) {
            return checksums.copyCorrectedChunks(source, target);
        }
    }
}
