package io.stitchgraph.storage;

import io.stitchgraph.core.Partitioner;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A list of batches that is replaced by its sorted run on first use. Thread-safe without waiting: workers that race
 * each sort the batches, with equal results.
 */
final class Chunk {
    private final int inputBytes;
    /** Becomes null only after run is set. */
    private volatile @Nullable Batch batches;

    private volatile @Nullable MemoryRun run;

    Chunk(Batch batches) {
        this.batches = batches;
        this.inputBytes = batches.totalBytes;
    }

    int getInputBytes() {
        return inputBytes;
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
