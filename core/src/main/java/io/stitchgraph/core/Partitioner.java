package io.stitchgraph.core;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Assigns keys to shards with a seeded hash. The hash function is part of the storage format. Thread-safe. */
public final class Partitioner {
    public static final int MAX_SHARD_COUNT = 4096;

    private final Hasher64 hasher;
    private final int shardCount;
    private final long hashMask;

    public Partitioner(long seed, int shardCount) {
        this(seed, shardCount, -1L);
    }

    /** Keeps only the bits of hashMask in each hash, so that tests can force collisions. */
    public Partitioner(long seed, int shardCount, long hashMask) {
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("shardCount=" + shardCount + " must be from 1 to " + MAX_SHARD_COUNT);
        }
        this.hasher = Hashing.komihash5_0(seed);
        this.shardCount = shardCount;
        this.hashMask = hashMask;
    }

    public int getShardCount() {
        return shardCount;
    }

    public long hashKey(byte[] bytes, int offset, int length) {
        return hasher.hashBytesToLong(bytes, offset, length) & hashMask;
    }

    public long hashKey(byte[] key) {
        return hashKey(key, 0, key.length);
    }

    /** Uses the low 24 bits of hash, so that the high 40 bits stay uniform within a shard. */
    public int getShard(long hash) {
        return (int) (((hash & 0xFFFFFF) * shardCount) >>> 24);
    }

    public int getShard(byte[] key) {
        return getShard(hashKey(key));
    }

    /** Returns the keys of each shard that has any, in ascending order of shard id. */
    public Map<Integer, List<byte[]>> groupByShard(List<byte[]> keys) {
        return keys.stream().collect(Collectors.groupingBy(this::getShard, TreeMap::new, Collectors.toList()));
    }
}
