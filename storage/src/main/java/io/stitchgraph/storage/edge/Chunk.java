package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A part of a list of batches that is replaced by its sorted run on first use. Thread-safe without waiting: workers that
 * race each sort the batches, with equivalent results.
 */
final class Chunk {
    /** An edge's record has three lengths and three keys that are not empty. */
    private static final int MIN_RECORD_BYTES = 6;

    private final int inputBytes;
    private final Consumer<EdgeView> compactVersions;
    /** Becomes null only after run is set. */
    private volatile @Nullable Batch batches;

    private volatile @Nullable MemoryRun run;

    /** Smaller chunks that together have the same batches, and that readers use until this one is sorted. */
    private volatile List<Chunk> substitutes;

    /** A chunk as readers see it, with versionOffset added to its versions. */
    record View(Chunk chunk, long versionOffset) {
        void addRuns(Partitioner partitioner, List<Run> runs) {
            List<Chunk> parts = chunk.substitutes;
            if (parts.isEmpty()) {
                runs.add(chunk.sortEdges(partitioner).shiftVersions(versionOffset));
            } else {
                parts.forEach(part -> new View(part, versionOffset).addRuns(partitioner, runs));
            }
        }
    }

    /** @param inputBytes the size of the newest of batches, which form the chunk */
    Chunk(Batch batches, int inputBytes, List<Chunk> substitutes, Consumer<EdgeView> compactVersions) {
        this.substitutes = substitutes;
        this.batches = batches;
        this.inputBytes = inputBytes;
        this.compactVersions = compactVersions;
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
            run = BatchSorter.sortBatches(unsorted, inputBytes, partitioner, compactVersions);
            batches = null;
            substitutes = List.of();
        }
        return Objects.requireNonNull(run);
    }
}
