package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Copies an {@link EdgeBatch} without its repeats, for one call of {@link EdgeStore#dropRepeats}. It looks the entries up
 * in sorted order, so that it passes through each file and its index once. Runs on a worker.
 */
final class RepeatFilter {
    /** With files beyond the page cache, writing a repeat is faster than finding it. This bounds a batch's delay. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int ENTRIES_PER_CLOCK_READ = 32;

    private final StoreContext context;
    private final RepeatLookup lookup;
    private final long startNanos;
    private final EdgeView entry = new EdgeView();

    // These are indexed by an entry's ordinal among those that are searched.
    private final LongArrayList sortKeys = new LongArrayList();
    private final LongArrayList versions = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();

    /** The offsets of the repeats, from the start of the batch. */
    private final BitSet repeatOffsets = new BitSet();

    /** Called on the event loop. */
    RepeatFilter(StoreContext context, RepeatLookup lookup) {
        this.context = context;
        this.lookup = lookup;
        startNanos = context.loop.getNanoTime();
    }

    byte[] filterBatch(byte[] array, int offset, int length) {
        EdgeBatch.readBatch(array, offset, length, this::indexEntries);
        int searchedCount = findRepeats(array, offset);
        context.repeatRate.recordSearch(searchedCount, repeatOffsets.cardinality());
        if (repeatOffsets.isEmpty()) {
            return Arrays.copyOfRange(array, offset, offset + length);
        }
        var copy = new Copy(offset);
        EdgeBatch.readBatch(array, offset, length, copy);
        return copy.output.toByteArray();
    }

    private void indexEntries(long version, byte[] array, int offset, int length) {
        for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
            int start = reader.getPosition();
            entry.parseRecord(reader);
            if (context.repeatRate.selectEntry()) {
                entry.updateSortKey(context.partitioner);
                offsets.add(start);
                sortKeys.add(entry.sortKey);
                versions.add(version);
            }
        }
    }

    /** Returns the number of entries that it has searched. */
    private int findRepeats(byte[] array, int batchOffset) {
        long[] keys = sortKeys.toLongArray();
        var ordinals = new int[keys.length];
        Arrays.setAll(ordinals, index -> index);
        LongArrays.radixSortIndirect(ordinals, keys, /* stable= */ false);
        Arrays.setAll(keys, index -> sortKeys.getLong(ordinals[index]));
        long[] candidateRuns = lookup.findCandidateRuns(keys);
        for (int index = 0; index < ordinals.length; index++) {
            if (index % ENTRIES_PER_CLOCK_READ == 0 && context.loop.getNanoTime() - startNanos > TIMEOUT_NANOS) {
                return index;
            }
            if (candidateRuns[index] != 0) {
                int ordinal = ordinals[index];
                int offset = offsets.getInt(ordinal);
                entry.parseRecord(new ByteReader(array, offset, array.length - offset));
                entry.sortKey = keys[index];
                entry.version = versions.getLong(ordinal);
                repeatOffsets.set(offset - batchOffset, lookup.isRepeat(entry, candidateRuns[index]));
            }
        }
        return ordinals.length;
    }

    private final class Copy implements EdgeBatch.Visitor {
        final EdgeBatch.Writer output = new EdgeBatch.Writer();
        private final int batchOffset;

        Copy(int batchOffset) {
            this.batchOffset = batchOffset;
        }

        @Override
        public void addEdges(long version, byte[] array, int offset, int length) {
            for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
                int start = reader.getPosition();
                entry.parseRecord(reader);
                if (!repeatOffsets.get(start - batchOffset)) {
                    output.addEdges(version, array, start, reader.getPosition() - start);
                }
            }
        }

        @Override
        public void markRemoval(long version) {
            output.markRemoval(version);
        }

        @Override
        public void markPeriod(long version) {
            output.markPeriod(version);
        }
    }
}
