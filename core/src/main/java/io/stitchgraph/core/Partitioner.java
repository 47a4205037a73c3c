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

    /**
     * Returns 32 bits of hash that nearly identify a key within its shard. They are the first 18 and those that {@code HashIndex} takes for
     * the tag and the bucket, so that it can find the key.
     */
    public static int getFingerprint(long hash) {
        return (int) (hash >>> 46 << 14 | (hash >>> 24 & 0xFF) << 6 | (hash & 0x3F));
    }

    /** Returns the hash with fingerprint whose other bits are those of otherBits. */
    public static long expandFingerprint(int fingerprint, long otherBits) {
        long mask = -1L << 46 | 0xFFL << 24 | 0x3F;
        return (otherBits & ~mask)
                | (long) (fingerprint >>> 14) << 46
                | (fingerprint >>> 6 & 0xFFL) << 24
                | (fingerprint & 0x3F);
    }

    public int getShard(byte[] key) {
        return getShard(hashKey(key));
    }

    /** Returns the keys of each shard that has any, in ascending order of shard id. */
    public Map<Integer, List<byte[]>> groupByShard(List<byte[]> keys) {
        return keys.stream().collect(Collectors.groupingBy(this::getShard, TreeMap::new, Collectors.toList()));
    }
}
