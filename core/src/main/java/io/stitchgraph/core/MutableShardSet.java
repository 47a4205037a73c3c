package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.Arrays;

/**
 * A reusable bitmap of shard ids that reads and writes the encoding of {@link ShardSet} without allocating.
 *
 * <p>The encoding is a varint {@code count << 1} followed by that many varint gaps between ascending members, or a
 * varint {@code byteCount << 1 | 1} followed by a bitmap. The bitmap is used when it has fewer bytes than members.
 */
final class MutableShardSet {
    private static final int MAX_BITMAP_BYTES = Partitioner.MAX_SHARD_COUNT / Byte.SIZE;

    /** A list has at most as many members as the bitmap has bytes, and at most 32 gaps of two bytes. */
    static final int MAX_ENCODED_BYTES = 2 + MAX_BITMAP_BYTES + 32;

    static final int PAIR_LENGTH_SHIFT = 56;

    private long[] words = new long[1];
    private int wordCount;

    void clear() {
        Arrays.fill(words, 0, wordCount, 0);
        wordCount = 0;
    }

    void addShard(int shardId) {
        addBits(shardId >>> 6, 1L << shardId);
    }

    /** Adds the members of the encoded set at the position of reader. */
    void addEncoded(ByteReader reader) {
        int header = readHeader(reader);
        int count = header >>> 1;
        if ((header & 1) != 0) {
            for (int index = 0; index < count; index++) {
                addBits(index >>> 3, (long) reader.readByte() << (index * Byte.SIZE));
            }
            return;
        }
        int lowerBound = 0;
        for (int index = 0; index < count; index++) {
            int shardId = lowerBound + reader.readVarintBelow(Partitioner.MAX_SHARD_COUNT - lowerBound);
            addShard(shardId);
            lowerBound = shardId + 1;
        }
    }

    static void skipEncoded(ByteReader reader) {
        int header = readHeader(reader);
        if ((header & 1) != 0) {
            reader.skipBytes(header >>> 1);
            return;
        }
        for (int index = header >>> 1; index > 0; index--) {
            reader.readVarint();
        }
    }

    void encode(ByteWriter writer) {
        int memberCount = countMembers();
        int byteCount = Math.ceilDiv(getUpperBound(), Byte.SIZE);
        if (byteCount < memberCount) {
            writer.writeVarint((long) byteCount << 1 | 1);
            for (int index = 0; index < byteCount; index++) {
                writer.writeByte((int) (words[index >>> 3] >>> (index * Byte.SIZE)));
            }
            return;
        }
        writer.writeVarint((long) memberCount << 1);
        int lowerBound = 0;
        for (int index = 0; index < memberCount; index++) {
            int shardId = getNextShard(lowerBound);
            writer.writeVarint(shardId - lowerBound);
            lowerBound = shardId + 1;
        }
    }

    /**
     * Returns what {@link #encode} writes for the set of firstShard and secondShard, which may be equal: up to 5 bytes in
     * little-endian order, and their count at {@link #PAIR_LENGTH_SHIFT}.
     */
    static long encodePair(int firstShard, int secondShard) {
        int low = Math.min(firstShard, secondShard);
        int high = Math.max(firstShard, secondShard);
        long lowLength = countVarintBytes(low);
        if (low == high) {
            return 1 << 1 | encodeVarint(low) << Byte.SIZE | (1 + lowLength) << PAIR_LENGTH_SHIFT;
        } else if (high < Byte.SIZE) {
            return 1 << 1 | 1 | (1L << low | 1L << high) << Byte.SIZE | 2L << PAIR_LENGTH_SHIFT;
        }
        int gap = high - low - 1;
        return 2 << 1
                | (encodeVarint(low) | encodeVarint(gap) << (lowLength * Byte.SIZE)) << Byte.SIZE
                | (1 + lowLength + countVarintBytes(gap)) << PAIR_LENGTH_SHIFT;
    }

    /** For a value below 2^14, and without a branch, which would be unpredictable. */
    private static int countVarintBytes(int value) {
        return 1 + ((0x7F - value) >>> (Integer.SIZE - 1));
    }

    private static long encodeVarint(int value) {
        return (value & 0x7F) | (countVarintBytes(value) - 1) << 7 | (value >>> 7) << Byte.SIZE;
    }

    /** Returns the smallest member that is at least fromShard, or -1. */
    int getNextShard(int fromShard) {
        long mask = -1L << fromShard;
        for (int index = fromShard >>> 6; index < wordCount; index++) {
            long word = words[index] & mask;
            if (word != 0) {
                return index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
            mask = -1L;
        }
        return -1;
    }

    int countMembers() {
        int memberCount = 0;
        for (int index = 0; index < wordCount; index++) {
            memberCount += Long.bitCount(words[index]);
        }
        return memberCount;
    }

    /** Throws unless every member is less than shardCount. */
    void checkMembers(int shardCount) {
        if (getUpperBound() > shardCount) {
            throw new CorruptDataException("shardId=" + (getUpperBound() - 1) + " exceeds shardCount=" + shardCount);
        }
    }

    private int getUpperBound() {
        return wordCount == 0 ? 0 : wordCount * Long.SIZE - Long.numberOfLeadingZeros(words[wordCount - 1]);
    }

    private static int readHeader(ByteReader reader) {
        return reader.readVarintBelow(2 * MAX_BITMAP_BYTES + 2);
    }

    private void addBits(int wordIndex, long bits) {
        if (bits == 0) {
            return;
        }
        if (wordIndex >= words.length) {
            words = Arrays.copyOf(words, Math.max(wordIndex + 1, 2 * words.length));
        }
        words[wordIndex] |= bits;
        wordCount = Math.max(wordCount, wordIndex + 1);
    }
}
