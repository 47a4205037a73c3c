package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;

/**
 * A run on the heap. A merge reads only entries, one memory stream per run, so that the hardware prefetcher keeps up.
 *
 * @param versionOffset is added to the versions in entries
 * @param maxVersion an upper bound of the versions in entries
 * @param sortKeys each edge's sort key, for seeking
 * @param offsets each edge's offset in entries, and then the end of the last one
 * @param entries what {@link EdgeView#parseEntry} consumes, for each edge
 */
record MemoryRun(
        int edgeCount,
        long versionOffset,
        long maxVersion,
        SourceFilter filter,
        long[] sortKeys,
        int[] offsets,
        byte[] entries)
        implements Run {
    static final int ENTRY_HEADER_BYTES = 2 * Long.BYTES;

    @Override
    public boolean mayContainSource(int sourceHash) {
        return filter.mayContainSource(sourceHash);
    }

    @Override
    public RunCursor openCursor(int readAheadBytes, long maxReadVersion) {
        return new Cursor();
    }

    @Override
    public Run shiftVersions(long offset) {
        return offset == 0
                ? this
                : new MemoryRun(edgeCount, versionOffset + offset, maxVersion, filter, sortKeys, offsets, entries);
    }

    private final class Cursor extends RunCursor {
        private ByteReader reader = openReader(0);
        private long minVersion;

        @Override
        void setMinVersion(long newMinVersion) {
            minVersion = newMinVersion;
        }

        @Override
        boolean advanceEdge() {
            if (!reader.hasRemaining()) {
                return false;
            }
            parseEntry(reader);
            shiftVersions(versionOffset);
            long resumeKey = skipFilter == null
                    ? sortKey
                    : skipFilter.findResumeKey(sortKey, versionOffset, maxVersion + versionOffset);
            if (resumeKey > sortKey) {
                // This entry is still returned, so that the caller can bound its work.
                reader = openReader(countLowerKeys(sortKeys, edgeCount, resumeKey));
            }
            return true;
        }

        private ByteReader openReader(int index) {
            return new ByteReader(entries, offsets[index], offsets[edgeCount] - offsets[index]);
        }

        @Override
        boolean seekEdge(EdgeView bound, long maxSortKey) {
            boolean isTooOld = maxVersion + versionOffset < minVersion;
            reader = openReader(isTooOld ? edgeCount : countLowerKeys(sortKeys, edgeCount, bound.sortKey));
            while (advanceEdge()) {
                if (compareEdge(bound) >= 0) {
                    return true;
                }
            }
            return false;
        }
    }
}
