package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies an {@link EdgeBatch} without its repeats, for one call of {@link EdgeStore#dropRepeats}. It looks the entries up
 * in the table of fingerprints, and the remaining ones in the files. Runs on the repeat worker.
 */
final class RepeatFilter {
    /** With files beyond the page cache, writing a repeat is faster than finding it. This bounds a batch's delay. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int ENTRIES_PER_CLOCK_READ = 32;

    private final StoreContext context;
    private final List<FileRun> runs;
    private final EdgeHistory history;
    private final @Nullable FingerprintTable table;
    private final long startNanos;
    private final EdgeView entry = new EdgeView();
    private final BitSet repeatIndexes = new BitSet();

    /** Called on the event loop. */
    RepeatFilter(StoreContext context, List<FileRun> runs, EdgeHistory history, @Nullable FingerprintTable table) {
        this.context = context;
        this.runs = runs;
        this.history = history;
        this.table = table;
        startNanos = context.loop.getNanoTime();
    }

    byte[] filterBatch(byte[] array, int offset, int length) {
        var entries = new BatchIndex(array, offset, length);
        long[] fingerprints = table == null ? LongArrays.EMPTY_ARRAY : table.computeFingerprints(entries);
        var searchedIndexes = new IntArrayList();
        for (int index = 0; index < entries.getCount(); index++) {
            if (table != null) {
                table.prefetchBuckets(fingerprints, index);
            }
            if (table != null && isRepeatOf(table.findVersion(fingerprints, index), entries, index)) {
                repeatIndexes.set(index);
            } else if (context.repeatRate.selectEntry()) {
                searchedIndexes.add(index);
            }
        }
        searchFiles(entries, searchedIndexes, fingerprints);
        if (repeatIndexes.isEmpty()) {
            return Arrays.copyOfRange(array, offset, offset + length);
        }
        var copy = new Copy(entries, length);
        EdgeBatch.readBatch(array, offset, length, copy);
        return copy.output.takeBytes();
    }

    private boolean isRepeatOf(long storedVersion, BatchIndex entries, int index) {
        if (storedVersion == EdgeHistory.ABSENT) {
            return false;
        }
        // Only the rules of a later removal need the keys.
        if (storedVersion < history.marks().lastRemovalVersion()) {
            entries.readEntry(index, entry);
            entry.updateSortKey(context.partitioner);
        }
        entry.version = storedVersion;
        return history.isRepeat(entry, entries.getVersion(index));
    }

    /** Searches in sorted order, so that it passes through each file and its index once. */
    private void searchFiles(BatchIndex entries, IntArrayList searchedIndexes, long[] fingerprints) {
        int[] indexes = searchedIndexes.toIntArray();
        var keysByIndex = new long[entries.getCount()];
        for (int index : indexes) {
            entries.readEntry(index, entry);
            entry.updateSortKey(context.partitioner);
            keysByIndex[index] = entry.sortKey;
        }
        LongArrays.radixSortIndirect(indexes, keysByIndex, /* stable= */ false);
        var keys = new long[indexes.length];
        Arrays.setAll(keys, rank -> keysByIndex[indexes[rank]]);
        var lookup = new RepeatLookup(runs, history);
        long[] candidateRuns = lookup.findCandidateRuns(keys);
        int repeatCount = 0;
        int rank = 0;
        for (; rank < indexes.length && (rank % ENTRIES_PER_CLOCK_READ != 0 || !hasTimedOut()); rank++) {
            if (candidateRuns[rank] != 0) {
                entries.readEntry(indexes[rank], entry);
                entry.sortKey = keys[rank];
                if (lookup.isRepeat(entry, candidateRuns[rank])) {
                    repeatIndexes.set(indexes[rank]);
                    repeatCount++;
                    // The store reads as if it had this version, because adding it would change nothing.
                    if (table != null) {
                        table.putVersion(fingerprints, indexes[rank], entry.version);
                    }
                }
            }
        }
        context.repeatRate.recordSearch(rank, repeatCount);
    }

    private boolean hasTimedOut() {
        return context.loop.getNanoTime() - startNanos > TIMEOUT_NANOS;
    }

    private final class Copy implements EdgeBatch.Visitor {
        final ByteWriter output = context.repeatOutput;
        private final BatchIndex entries;
        private int index;

        Copy(BatchIndex entries, int batchLength) {
            this.entries = entries;
            output.truncate(0);
            output.reserveBytes(batchLength - countRepeatBytes(0, entries.getCount()));
        }

        @Override
        public void addEdges(long version, byte[] array, int offset, int length) {
            int firstIndex = index;
            while (index < entries.getCount() && entries.getOffset(index) < offset + length) {
                index++;
            }
            int newLength = length - countRepeatBytes(firstIndex, index);
            if (newLength > 0) {
                EdgeBatch.writeGroupHeader(output, version, newLength);
                for (int entryIndex = firstIndex; entryIndex < index; entryIndex++) {
                    if (!repeatIndexes.get(entryIndex)) {
                        output.writeRaw(array, entries.getOffset(entryIndex), entries.getLength(entryIndex));
                    }
                }
            }
        }

        @Override
        public void markRemoval(long version) {
            EdgeBatch.writeMarker(output, version, EdgeBatch.REMOVAL_MARKER);
        }

        @Override
        public void markPeriod(long version) {
            EdgeBatch.writeMarker(output, version, EdgeBatch.PERIOD_MARKER);
        }

        @Override
        public void markExpiry(long periodVersion) {
            EdgeBatch.writeMarker(output, periodVersion, EdgeBatch.EXPIRY_MARKER);
        }

        private int countRepeatBytes(int fromIndex, int toIndex) {
            int byteCount = 0;
            for (int entryIndex = fromIndex; entryIndex < toIndex; entryIndex++) {
                byteCount += repeatIndexes.get(entryIndex) ? entries.getLength(entryIndex) : 0;
            }
            return byteCount;
        }
    }
}
