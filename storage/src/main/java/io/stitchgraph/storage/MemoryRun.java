package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;

/** A run on the heap: encoded edge records, and parallel arrays with an element for each edge. */
record MemoryRun(
        RunSummary summary, SourceFilter filter, long[] sortKeys, long[] versions, int[] offsets, byte[] records)
        implements Run {
    @Override
    public RunSummary getSummary() {
        return summary;
    }

    @Override
    public SourceFilter getFilter() {
        return filter;
    }

    @Override
    public RunCursor openCursor(int readAheadBytes) {
        return new Cursor();
    }

    private final class Cursor extends RunCursor {
        private final int edgeCount = (int) summary.edgeCount();
        private int nextIndex;

        @Override
        boolean advanceEdge() {
            if (nextIndex == edgeCount) {
                return false;
            }
            sortKey = sortKeys[nextIndex];
            version = versions[nextIndex];
            int offset = offsets[nextIndex++];
            parseRecord(new ByteReader(records, offset, records.length - offset));
            return true;
        }

        @Override
        boolean seekEdge(EdgeView bound) {
            nextIndex = countLowerKeys(sortKeys, edgeCount, bound.sortKey);
            while (advanceEdge()) {
                if (compareEdge(bound) >= 0) {
                    return true;
                }
            }
            return false;
        }
    }
}
