package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Identifies the edges of a load that were acknowledged. Immutable.
 *
 * <p>Each leader of a shard draws a receipt id, and counts its appends to the load. A log loses only a suffix, and no
 * later leader continues that count. So a shard that has reached a receipt's count has every append up to it.
 *
 * @param counts the number of appends, by receipt id
 */
public record LoadReceipts(Map<Long, Long> counts) {
    public static final LoadReceipts EMPTY = new LoadReceipts(Map.of());
    public static final int MAX_COUNT = 50_000;

    /** Ids are JSON numbers. */
    private static final long ID_LIMIT = 1L << 53;

    public LoadReceipts {
        counts = Collections.unmodifiableMap(new TreeMap<>(counts));
    }

    public static long drawId(RandomGenerator random, int shardId, int shardCount) {
        return random.nextLong(ID_LIMIT / shardCount) * shardCount + shardId;
    }

    public static LoadReceipts decode(ByteReader reader) {
        Map<Long, Long> counts = new TreeMap<>();
        for (int count = reader.readLength(); count > 0; count--) {
            counts.put(reader.readVarint(), reader.readVarint());
        }
        return new LoadReceipts(counts);
    }

    public void encode(ByteWriter writer) {
        writer.writeList(
                List.copyOf(counts.entrySet()),
                (entry, out) -> out.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    }

    public long getCount(long receiptId) {
        return counts.getOrDefault(receiptId, 0L);
    }

    public LoadReceipts withCount(long receiptId, long count) {
        return mergeWith(new LoadReceipts(Map.of(receiptId, count)));
    }

    /** Returns the highest count of each id. */
    public LoadReceipts mergeWith(LoadReceipts other) {
        Map<Long, Long> merged = new TreeMap<>(counts);
        other.counts.forEach((id, count) -> merged.merge(id, count, Math::max));
        return new LoadReceipts(merged);
    }

    public LoadReceipts selectShard(int shardId, int shardCount) {
        Map<Long, Long> selected = new TreeMap<>(counts);
        selected.keySet().removeIf(id -> id % shardCount != shardId);
        return new LoadReceipts(selected);
    }

    public boolean containsAll(LoadReceipts other) {
        return other.counts.entrySet().stream().allMatch(entry -> getCount(entry.getKey()) >= entry.getValue());
    }
}
