package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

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

    private final Consumer<EdgeView> compactVersions;
    /** For each ordinal that stands for several versions, the encoding of the later ones. */
    private final Int2ObjectOpenHashMap<byte[]> laterVersionsByOrdinal = new Int2ObjectOpenHashMap<>(0);

    private long maxVersion;

    private BatchSorter(int capacity, Consumer<EdgeView> compactVersions) {
        this.compactVersions = compactVersions;
        sortKeys = new LongArrayList(capacity);
        owners = new ArrayList<>(capacity);
        offsets = new IntArrayList(capacity);
        lengths = new IntArrayList(capacity);
    }

    /** Returns the distinct entries of the newest of batches, which have byteCount bytes. */
    static MemoryRun sortBatches(
            Batch batches, int byteCount, Partitioner partitioner, Consumer<EdgeView> compactVersions) {
        var sorter = new BatchSorter(byteCount / TYPICAL_EDGE_BYTES, compactVersions);
        int olderBytes = batches.totalBytes - byteCount;
        for (Batch batch = batches; batch != null && batch.totalBytes > olderBytes; batch = batch.previous) {
            sorter.addBatch(batch, partitioner);
        }
        return sorter.createRun(sorter.sortOrdinals());
    }

    private void addBatch(Batch batch, Partitioner partitioner) {
        maxVersion = Math.max(maxVersion, batch.version);
        var reader = new ByteReader(batch.array, batch.offset, batch.length);
        while (reader.hasRemaining()) {
            int offset = reader.getPosition();
            input.parseRecord(reader);
            input.updateSortKey(partitioner);
            sortKeys.add(input.sortKey);
            owners.add(batch);
            offsets.add(offset);
            lengths.add(reader.getPosition() - offset);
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
            int start = index++;
            while (index < ordinals.length && compareEdges(ordinals[start], ordinals[index]) == 0) {
                offsetsByOrdinal[ordinals[index++]] = DUPLICATE;
            }
            int ordinal = ordinals[start];
            int laterBytes = 1;
            if (index - start > 1) {
                offsetsByOrdinal[ordinal] = DUPLICATE;
                IntArrays.quickSort(ordinals, start, index, this::compareVersions);
                ordinal = ordinals[start];
                laterBytes = encodeLaterVersions(ordinals, start, index);
            }
            distinctKeys[count] = sortKeys.getLong(ordinal);
            int sourceHash = EdgeView.getSourceHash(distinctKeys[count]);
            if (count == 0 || sourceHash != EdgeView.getSourceHash(distinctKeys[count - 1])) {
                filter.addSource(sourceHash);
            }
            offsetsByOrdinal[ordinal] = entryOffsets[count];
            entryOffsets[count + 1] =
                    entryOffsets[count] + MemoryRun.ENTRY_HEADER_BYTES + lengths.getInt(ordinal) + laterBytes;
        }
        byte[] entries = copyEntries(offsetsByOrdinal, entryOffsets[count]);
        return new MemoryRun(count, 0, maxVersion, filter, distinctKeys, entryOffsets, entries);
    }

    /** Takes a range of ordinals of one entry in version order, and returns the size of its later versions. */
    private int encodeLaterVersions(int[] ordinals, int start, int end) {
        EdgeView entry = viewEdge(input, ordinals[start]);
        entry.sortKey = sortKeys.getLong(ordinals[start]);
        entry.version = owners.get(ordinals[start]).version;
        entry.laterCount = 0;
        for (int index = start + 1; index < end; index++) {
            entry.addVersion(owners.get(ordinals[index]).version);
        }
        compactVersions.accept(entry);
        if (entry.laterCount == 0) {
            return 1;
        }
        var writer = new ByteWriter();
        entry.writeLaterVersions(writer);
        laterVersionsByOrdinal.put(ordinals[start], writer.toByteArray());
        return writer.getLength();
    }

    private int compareVersions(int leftOrdinal, int rightOrdinal) {
        return Long.compare(owners.get(leftOrdinal).version, owners.get(rightOrdinal).version);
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
        // The zero after each other record is its number of later versions.
        laterVersionsByOrdinal.forEach((ordinal, versions) -> entries.put(
                offsetsByOrdinal[ordinal] + MemoryRun.ENTRY_HEADER_BYTES + lengths.getInt(ordinal), versions));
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
