package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edges of a flush that are repeats, so that they take no disk
 * space and cause no merge. An edge that it does not reach is written, which is harmless. Used by one serial worker.
 */
final class RepeatScan {
    private static final int STEP_EDGE_COUNT = 4096;

    private final List<Chunk> chunks;
    private final Partitioner partitioner;
    private final BitSet repeatIndexes = new BitSet();
    private @Nullable MergeIterator edges;
    private int edgeCount;
    private int repeatCount;
    private boolean hasReachedEnd;

    RepeatScan(List<Chunk> chunks, Partitioner partitioner) {
        this.chunks = chunks;
        this.partitioner = partitioner;
    }

    /** Returns the indexes of the repeats among the distinct edges of the chunks, in their order. */
    BitSet getRepeatIndexes() {
        return repeatIndexes;
    }

    boolean hasOnlyRepeats() {
        return hasReachedEnd && repeatCount == edgeCount;
    }

    /** Looks up the next edges in the runs, and returns whether another step is worthwhile. */
    boolean scanStep(RepeatLookup lookup) {
        if (edges == null) {
            edges = MergeIterator.openRuns(
                    chunks.stream().map(chunk -> chunk.sortEdges(partitioner)).toList(), 0);
        }
        for (int count = 0; count < STEP_EDGE_COUNT; count++, edgeCount++) {
            EdgeView edge = edges.readNextEdge();
            if (edge == null) {
                hasReachedEnd = true;
                return false;
            }
            if (lookup.isRepeat(edge, lookup.findCandidateRuns(new long[] {edge.sortKey})[0])) {
                repeatIndexes.set(edgeCount);
                repeatCount++;
            }
        }
        return (long) repeatCount * RepeatRate.MAX_ENTRIES_PER_REPEAT >= edgeCount;
    }
}
