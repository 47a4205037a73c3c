package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Turns a list of batches into a {@link MemoryRun}. The parallel lists are indexed by an edge's input ordinal. */
final class BatchSorter {
    private static final int TYPICAL_EDGE_BYTES = 48;
    private static final int DUPLICATE = -1;

    private final LongArrayList sortKeys;
    private final List<Batch> owners;
    private final IntArrayList offsets;
    private final IntArrayList lengths;
    private final EdgeView input = new EdgeView();
    private final EdgeView left = new EdgeView();
    private final EdgeView right = new EdgeView();

    private BatchSorter(int capacity) {
        sortKeys = new LongArrayList(capacity);
        owners = new ArrayList<>(capacity);
        offsets = new IntArrayList(capacity);
        lengths = new IntArrayList(capacity);
    }

    /** Returns the distinct edges whose source hash passes isSelected, each with its lowest version. */
    static MemoryRun sortBatches(Batch batches, Partitioner partitioner, IntPredicate isSelected) {
        var sorter = new BatchSorter(batches.totalBytes / TYPICAL_EDGE_BYTES);
        for (Batch batch = batches; batch != null; batch = batch.previous) {
            sorter.addBatch(batch, partitioner, isSelected);
        }
        return sorter.createRun(sorter.sortOrdinals());
    }

    private void addBatch(Batch batch, Partitioner partitioner, IntPredicate isSelected) {
        var reader = new ByteReader(batch.array, batch.offset, batch.length);
        EdgeView edge = input;
        while (reader.hasRemaining()) {
            int offset = reader.getPosition();
            edge.parseRecord(reader);
            int sourceHash =
                    EdgeView.getSourceHash(partitioner.hashKey(edge.array, edge.sourceOffset, edge.sourceLength));
            if (isSelected.test(sourceHash)) {
                edge.updateSortKey(sourceHash, partitioner);
                sortKeys.add(edge.sortKey);
                owners.add(batch);
                offsets.add(offset);
                lengths.add(reader.getPosition() - offset);
            }
        }
    }

    /** A bucket sort: source hashes are uniform, so most buckets hold at most one source. */
    private int[] sortOrdinals() {
        int count = sortKeys.size();
        var bucketOffsets = new int[count + 1];
        for (int ordinal = 0; ordinal < count; ordinal++) {
            bucketOffsets[getBucket(ordinal)]++;
        }
        for (int bucket = 1; bucket <= count; bucket++) {
            bucketOffsets[bucket] += bucketOffsets[bucket - 1];
        }
        var ordinals = new int[count];
        for (int ordinal = 0; ordinal < count; ordinal++) {
            ordinals[--bucketOffsets[getBucket(ordinal)]] = ordinal;
        }
        IntComparator comparator = this::compareEdges;
        for (int bucket = 0; bucket < count; bucket++) {
            if (bucketOffsets[bucket + 1] - bucketOffsets[bucket] > 1) {
                IntArrays.quickSort(ordinals, bucketOffsets[bucket], bucketOffsets[bucket + 1], comparator);
            }
        }
        return ordinals;
    }

    private MemoryRun createRun(int[] ordinals) {
        var distinctKeys = new long[ordinals.length];
        var entryOffsets = new int[ordinals.length + 1];
        var offsetsByOrdinal = new int[ordinals.length];
        var filter = new SourceFilter(ordinals.length);
        int count = 0;
        for (int index = 0; index < ordinals.length; count++) {
            int ordinal = ordinals[index++];
            while (index < ordinals.length && compareEdges(ordinal, ordinals[index]) == 0) {
                int other = ordinals[index++];
                boolean isOtherOlder = owners.get(other).version < owners.get(ordinal).version;
                offsetsByOrdinal[isOtherOlder ? ordinal : other] = DUPLICATE;
                ordinal = isOtherOlder ? other : ordinal;
            }
            distinctKeys[count] = sortKeys.getLong(ordinal);
            int sourceHash = EdgeView.getSourceHash(distinctKeys[count]);
            if (count == 0 || sourceHash != EdgeView.getSourceHash(distinctKeys[count - 1])) {
                filter.addSource(sourceHash);
            }
            offsetsByOrdinal[ordinal] = entryOffsets[count];
            entryOffsets[count + 1] = entryOffsets[count] + MemoryRun.ENTRY_HEADER_BYTES + lengths.getInt(ordinal);
        }
        byte[] entries = copyEntries(offsetsByOrdinal, entryOffsets[count]);
        return new MemoryRun(count, 0, filter, distinctKeys, entryOffsets, entries);
    }

    /** Copies in input order, because a cache miss stalls a load for longer than a store. */
    private byte[] copyEntries(int[] offsetsByOrdinal, int entryBytes) {
        ByteBuffer entries = ByteBuffer.allocate(entryBytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int ordinal = 0; ordinal < offsetsByOrdinal.length; ordinal++) {
            int offset = offsetsByOrdinal[ordinal];
            if (offset != DUPLICATE) {
                Batch batch = owners.get(ordinal);
                entries.putLong(offset, sortKeys.getLong(ordinal))
                        .putLong(offset + Long.BYTES, batch.version)
                        .put(
                                offset + MemoryRun.ENTRY_HEADER_BYTES,
                                batch.array,
                                offsets.getInt(ordinal),
                                lengths.getInt(ordinal));
            }
        }
        return entries.array();
    }

    private int getBucket(int ordinal) {
        return SourceFilter.scaleHash(EdgeView.getSourceHash(sortKeys.getLong(ordinal)), sortKeys.size());
    }

    private int compareEdges(int leftOrdinal, int rightOrdinal) {
        int order = Long.compare(sortKeys.getLong(leftOrdinal), sortKeys.getLong(rightOrdinal));
        return order != 0 ? order : viewEdge(left, leftOrdinal).compareEdge(viewEdge(right, rightOrdinal));
    }

    private EdgeView viewEdge(EdgeView view, int ordinal) {
        view.parseRecord(new ByteReader(owners.get(ordinal).array, offsets.getInt(ordinal), lengths.getInt(ordinal)));
        return view;
    }
}
