package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A run on disk: files with consecutive ranges of its edges, so that a merge can release them one by one. */
final class FileRun implements Run {
    final List<RunFile> files;
    /** Is added to the stored versions. Staged edges are stored with version 0, so their commit rewrites nothing. */
    final long versionOffset;

    final long fileBytes;

    private final Partitioner partitioner;
    private final long[] lastKeys;
    /** Computed on first use, on the event loop. */
    private @Nullable RunSummary summary;

    FileRun(List<RunFile> files, long versionOffset, Partitioner partitioner) {
        this.files = files;
        this.versionOffset = versionOffset;
        this.partitioner = partitioner;
        fileBytes = files.stream().mapToLong(RunFile::getFileBytes).sum();
        lastKeys = files.stream().mapToLong(file -> file.index.lastKey()).toArray();
    }

    static long sumFileBytes(List<FileRun> runs) {
        return runs.stream().mapToLong(run -> run.fileBytes).sum();
    }

    static List<RunFile> listFiles(List<FileRun> runs) {
        return runs.stream().flatMap(run -> run.files.stream()).toList();
    }

    RunSummary getSummary() {
        if (summary == null) {
            summary = RunSummary.combineSummaries(
                    files.stream().map(file -> file.index.summary()).toList());
        }
        return summary;
    }

    boolean isLegacy() {
        return files.stream().anyMatch(RunFile::isLegacy);
    }

    /** Returns the index of the first file that does not end before sortKey, or the number of files. */
    int findFileIndex(long sortKey) {
        return RunCursor.countLowerKeys(lastKeys, lastKeys.length, sortKey);
    }

    FileRun appendFile(RunFile file) {
        return new FileRun(Stream.concat(files.stream(), Stream.of(file)).toList(), versionOffset, partitioner);
    }

    FileRun dropFirstFiles(int count) {
        return new FileRun(List.copyOf(files.subList(count, files.size())), versionOffset, partitioner);
    }

    /**
     * Sets flag in those of flags whose element of the ascending sortKeys the run may have. Where a filter is not in memory,
     * it does so only if flagsUnfiltered.
     */
    void flagEdges(long[] sortKeys, long[] flags, long flag, boolean flagsUnfiltered) {
        for (int start = 0, end; start < sortKeys.length; start = end) {
            int fileIndex = findFileIndex(sortKeys[start]);
            if (fileIndex == lastKeys.length) {
                return;
            }
            end = start + 1;
            while (end < sortKeys.length && sortKeys[end] <= lastKeys[fileIndex]) {
                end++;
            }
            KeyFilter filter = files.get(fileIndex).getFilter(KeyFilter.Kind.SORT_KEYS);
            if (filter != null) {
                filter.flagKeys(sortKeys, start, end, flags, flag);
            } else if (flagsUnfiltered) {
                for (int index = start; index < end; index++) {
                    flags[index] |= flag;
                }
            }
        }
    }

    /** The first file that reaches a source hash has it, if any has. */
    @Override
    public boolean mayContainSource(int sourceHash) {
        int fileIndex = findFileIndex(EdgeView.getMinSortKey(sourceHash));
        if (fileIndex == lastKeys.length) {
            return false;
        }
        KeyFilter filter = files.get(fileIndex).getFilter(KeyFilter.Kind.SOURCE_HASHES);
        return filter == null || filter.mayContainKey(sourceHash);
    }

    @Override
    public boolean mayContainEdge(long sortKey) {
        int fileIndex = findFileIndex(sortKey);
        KeyFilter filter =
                fileIndex == lastKeys.length ? null : files.get(fileIndex).getFilter(KeyFilter.Kind.SORT_KEYS);
        return filter == null ? Run.super.mayContainEdge(sortKey) : filter.mayContainKey(sortKey);
    }

    @Override
    public RunCursor openCursor(int readAheadBytes, long maxVersion) {
        return new FileCursor(this, readAheadBytes, maxVersion, partitioner);
    }

    @Override
    public FileRun shiftVersions(long offset) {
        return offset == 0 ? this : new FileRun(files, versionOffset + offset, partitioner);
    }
}
