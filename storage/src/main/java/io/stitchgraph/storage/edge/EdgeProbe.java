package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search for one edge in the run files whose filters accept it. */
public final class EdgeProbe {
    private final Edge edge;
    private final long sortKey;
    private final List<FileRun> runs;
    /** Written on the worker, and read on the loop after the worker's task. */
    private long version;

    private EdgeProbe(Edge edge, long sortKey, List<FileRun> runs) {
        this.edge = edge;
        this.sortKey = sortKey;
        this.runs = runs;
    }

    /** Returns null if no filter accepts edge. The hashes are those of its keys. */
    static @Nullable EdgeProbe create(
            Edge edge, long sourceHash, long targetHash, List<FileRun> runs, Partitioner partitioner) {
        long sortKey = EdgeView.computeSortKey(
                EdgeView.getSourceHash(sourceHash), targetHash, partitioner.hashKey(edge.type()));
        List<FileRun> candidates = null;
        for (int index = 0; index < runs.size(); index++) {
            if (runs.get(index).mayContainEdge(sortKey, /* unfilteredResult= */ false)) {
                candidates = candidates == null ? new ArrayList<>(2) : candidates;
                candidates.add(runs.get(index));
            }
        }
        return candidates == null ? null : new EdgeProbe(edge, sortKey, candidates);
    }

    /** Returns a version that contains the edge, or 0 if it was not found. */
    public long getVersion() {
        return version;
    }

    /** Blocks for one block of each run at most, and stops at the first match. */
    void readRuns() {
        var writer = new ByteWriter();
        edge.encode(writer);
        var expected = new EdgeView();
        expected.parseRecord(new ByteReader(writer.getArray(), 0, writer.getLength()));
        expected.sortKey = sortKey;
        for (FileRun run : runs) {
            RunCursor cursor = run.openCursor(0, Long.MAX_VALUE);
            if (cursor.findEdge(expected)) {
                version = cursor.version;
                return;
            }
        }
    }
}
