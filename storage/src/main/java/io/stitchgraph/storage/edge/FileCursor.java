package io.stitchgraph.storage.edge;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.storage.file.ReadBuffer;
import org.jspecify.annotations.Nullable;

/** Iterates over a {@link FileRun}. It reads no block whose versions or sort keys are all beyond their limits. */
final class FileCursor extends RunCursor {
    /** A read bounds its work by the entries that it sees, so it must see some of a hub's. */
    private static final int MAX_SKIPPED_COUNT = 15;

    private record OpenFile(int fileIndex, ReadBuffer buffer, BlockReader reader) {}

    private final FileRun run;
    private final int readAheadBytes;
    private final long maxStoredVersion;
    private final Partitioner partitioner;
    private @Nullable OpenFile openFile;
    private long minStoredVersion;
    private long maxSortKey = Long.MAX_VALUE;
    private int maxSkippedCount;
    private int loadedBlockIndex;
    private int edgeCount;
    private int nextFileIndex;
    private int nextBlockIndex;
    private int nextEdgeIndex;

    FileCursor(FileRun run, int readAheadBytes, long maxVersion, Partitioner partitioner) {
        this.run = run;
        this.readAheadBytes = readAheadBytes;
        this.partitioner = partitioner;
        maxStoredVersion = maxVersion - run.versionOffset;
    }

    @Override
    boolean advanceEdge() {
        if (nextEdgeIndex == edgeCount && !loadNextBlock()) {
            return false;
        }
        BlockReader reader = requireNonNull(openFile).reader();
        int lastIndex = Math.min(edgeCount - 1, nextEdgeIndex + maxSkippedCount);
        while (nextEdgeIndex < lastIndex && reader.isKnownReverse(nextEdgeIndex)) {
            nextEdgeIndex++;
        }
        readEdge(nextEdgeIndex++);
        return true;
    }

    @Override
    boolean seekEdge(EdgeView bound, long newMaxSortKey) {
        maxSortKey = newMaxSortKey;
        nextEdgeIndex = edgeCount;
        nextFileIndex = run.findFileIndex(bound.sortKey);
        if (nextFileIndex < run.files.size()) {
            nextBlockIndex = run.files.get(nextFileIndex).index.findBlockIndex(bound.sortKey);
        }
        while (loadNextBlock()) {
            nextEdgeIndex = requireNonNull(openFile).reader().findSource(EdgeView.getSourceHash(bound.sortKey));
            // The steps double until one passes bound, which is at or near the first edge of its source unless that is
            // a hub.
            for (int high = edgeCount, step = 0; nextEdgeIndex < high; step = Math.min(2 * step + 1, edgeCount)) {
                int middle = Math.min(nextEdgeIndex + step, (nextEdgeIndex + high) >>> 1);
                readEdge(middle);
                if (compareEdge(bound) < 0) {
                    nextEdgeIndex = middle + 1;
                } else {
                    high = middle;
                }
            }
            if (nextEdgeIndex < edgeCount) {
                return advanceEdge();
            }
        }
        return false;
    }

    @Override
    void setMinVersion(long minVersion) {
        minStoredVersion = minVersion - run.versionOffset;
    }

    @Override
    void skipReverseEntries() {
        maxSkippedCount = MAX_SKIPPED_COUNT;
    }

    private void readEdge(int index) {
        requireNonNull(openFile).reader().readEdge(index, this);
        if (run.versionOffset != 0) {
            shiftVersions(run.versionOffset);
        }
    }

    private boolean loadNextBlock() {
        for (; nextFileIndex < run.files.size(); nextFileIndex++, nextBlockIndex = 0) {
            RunFile file = run.files.get(nextFileIndex);
            RunIndex index = file.index;
            boolean hasVersions = file.minVersion <= maxStoredVersion && file.maxVersion >= minStoredVersion;
            for (; hasVersions && nextBlockIndex < index.getBlockCount(); nextBlockIndex++) {
                if (index.getFirstKey(nextBlockIndex) > maxSortKey) {
                    return false;
                }
                if (index.getMinVersion(nextBlockIndex) <= maxStoredVersion
                        && index.getMaxVersion(nextBlockIndex) >= minStoredVersion
                        && !isSkipped(index, nextBlockIndex)) {
                    loadBlock(file, nextBlockIndex++);
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isSkipped(RunIndex index, int blockIndex) {
        if (skipFilter == null) {
            return false;
        }
        long maxVersion = index.getMaxVersion(blockIndex);
        long resumeKey = skipFilter.findResumeKey(
                index.getFirstKey(blockIndex),
                index.getMinVersion(blockIndex) + run.versionOffset,
                maxVersion == SkipFilter.UNKNOWN_VERSION ? maxVersion : maxVersion + run.versionOffset);
        return resumeKey
                > (blockIndex + 1 < index.getBlockCount() ? index.getFirstKey(blockIndex + 1) : index.lastKey());
    }

    private void loadBlock(RunFile file, int blockIndex) {
        if (openFile == null || openFile.fileIndex() != nextFileIndex) {
            openFile = new OpenFile(
                    nextFileIndex, file.createBuffer(readAheadBytes), file.index.createBlockReader(partitioner));
            loadedBlockIndex = -1;
        }
        if (blockIndex != loadedBlockIndex) {
            edgeCount = openFile.reader().loadBlock(file.readBlock(openFile.buffer(), blockIndex));
            loadedBlockIndex = blockIndex;
        }
        nextEdgeIndex = 0;
    }
}
