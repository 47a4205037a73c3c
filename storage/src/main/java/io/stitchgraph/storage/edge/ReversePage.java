package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import java.util.Map;
import java.util.TreeMap;

/**
 * The reverse entries of the edges in one range of a store's order. A position is a number from 0 to {@link #END} that
 * has the same meaning on every replica.
 *
 * @param batchesByShard an {@link EdgeBatch} without markers for each shard that has a target
 * @param endPosition the first position after the range
 */
public record ReversePage(Map<Integer, byte[]> batchesByShard, long endPosition) {
    public static final long END = 1L << 62;

    private static final int READ_AHEAD_BYTES = 64 << 10;

    /** Examines entries of about maxBytes. Blocks. */
    static ReversePage readPage(EdgeSource source, long startPosition, int maxBytes) {
        var start = new EdgeView();
        start.sortKey = (startPosition << 2) + Long.MIN_VALUE;
        MergeIterator entries = source.openForwardEntries(start, READ_AHEAD_BYTES);
        Map<Integer, EdgeBatch.Writer> writersByShard = new TreeMap<>();
        long position = startPosition;
        long byteCount = 0;
        EdgeView entry = entries.readNextEdge();
        for (;
                entry != null && (byteCount < maxBytes || getPosition(entry) == position);
                entry = entries.readNextEdge()) {
            position = getPosition(entry);
            byteCount += Long.BYTES + entry.sourceLength + entry.targetLength + entry.typeLength;
            long version =
                    entry.isReverse() || entry.isSelfLoop() ? EdgeHistory.ABSENT : source.findFirstVersion(entry);
            if (version != EdgeHistory.ABSENT) {
                Partitioner partitioner = source.partitioner();
                int shardId =
                        partitioner.getShard(partitioner.hashKey(entry.array, entry.targetOffset, entry.targetLength));
                entry.writeReverseRecord(writersByShard
                        .computeIfAbsent(shardId, _ -> new EdgeBatch.Writer())
                        .openGroup(version));
            }
        }
        Map<Integer, byte[]> batchesByShard = new TreeMap<>();
        writersByShard.forEach((shardId, writer) -> batchesByShard.put(shardId, writer.toByteArray()));
        return new ReversePage(batchesByShard, entry == null ? END : getPosition(entry));
    }

    private static long getPosition(EdgeView entry) {
        return (entry.sortKey - Long.MIN_VALUE) >>> 2;
    }
}
