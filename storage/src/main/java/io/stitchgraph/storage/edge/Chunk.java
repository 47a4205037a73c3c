package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A list of batches that is replaced by its sorted run on first use. Thread-safe without waiting: workers that race
 * each sort the batches, with equal results.
 */
final class Chunk {
    /** An edge's record has three lengths and three keys that are not empty. */
    private static final int MIN_RECORD_BYTES = 6;

    private final int inputBytes;
    /** Becomes null only after run is set. */
    private volatile @Nullable Batch batches;

    private volatile @Nullable MemoryRun run;

    /** A chunk as readers see it, with versionOffset added to its versions. */
    record View(Chunk chunk, long versionOffset) {
        Run sortEdges(Partitioner partitioner) {
            return chunk.sortEdges(partitioner).shiftVersions(versionOffset);
        }

        Run selectEdges(Partitioner partitioner, IntPredicate isSelected) {
            return chunk.selectEdges(partitioner, isSelected).shiftVersions(versionOffset);
        }
    }

    Chunk(Batch batches) {
        this.batches = batches;
        this.inputBytes = batches.totalBytes;
    }

    int getInputBytes() {
        return inputBytes;
    }

    int getMaxEdgeCount() {
        MemoryRun sorted = run;
        return sorted == null ? inputBytes / MIN_RECORD_BYTES : sorted.edgeCount();
    }

    Run sortEdges(Partitioner partitioner) {
        Batch unsorted = batches;
        if (unsorted != null) {
            run = BatchSorter.sortBatches(unsorted, partitioner, _ -> true);
            batches = null;
        }
        return Objects.requireNonNull(run);
    }

    /** Returns a run with at least the edges whose source hash passes isSelected, without sorting the others. */
    Run selectEdges(Partitioner partitioner, IntPredicate isSelected) {
        Batch unsorted = batches;
        return unsorted == null
                ? Objects.requireNonNull(run)
                : BatchSorter.sortBatches(unsorted, partitioner, isSelected);
    }
}
