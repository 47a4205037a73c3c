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
public final class MutableShardSet {
    private static final int MAX_BITMAP_BYTES = Partitioner.MAX_SHARD_COUNT / Byte.SIZE;

    /** A list has at most as many members as the bitmap has bytes, and at most 32 gaps of two bytes. */
    public static final int MAX_ENCODED_BYTES = 2 + MAX_BITMAP_BYTES + 32;

    public static final int PAIR_LENGTH_SHIFT = 56;

    private long[] words = new long[1];

    /** Has a bit for each word that is not 0, so that no loop depends on how the members are spread over the words. */
    private long usedWords;

    private int memberCount;

    public void clear() {
        Arrays.fill(words, 0);
        usedWords = 0;
        memberCount = 0;
    }

    public void addShard(int shardId) {
        addBits(shardId >>> 6, 1L << shardId);
    }

    /** Adds the members of an encoded set that {@link #skipEncoded} accepts. */
    public void addEncoded(byte[] array, int offset) {
        int header = getVarint(array, offset);
        int position = skipVarint(array, offset);
        int count = header >>> 1;
        if ((header & 1) != 0) {
            for (int index = 0; index < count; index++) {
                if (array[position + index] != 0) {
                    addBits(index >>> 3, Byte.toUnsignedLong(array[position + index]) << (index * Byte.SIZE));
                }
            }
            return;
        }
        int shardId = -1;
        for (int index = 0; index < count; index++) {
            shardId += 1 + getVarint(array, position);
            position = skipVarint(array, position);
            addShard(shardId);
        }
    }

    /** Throws if the set at the position of reader is malformed. */
    public static void skipEncoded(ByteReader reader) {
        int header = reader.readVarintBelow(2 * MAX_BITMAP_BYTES + 2);
        if ((header & 1) != 0) {
            reader.skipBytes(header >>> 1);
            return;
        }
        int lowerBound = 0;
        for (int index = header >>> 1; index > 0; index--) {
            lowerBound += 1 + reader.readVarintBelow(Partitioner.MAX_SHARD_COUNT - lowerBound);
        }
    }

    public void encode(ByteWriter writer) {
        int byteCount = Math.ceilDiv(getUpperBound(), Byte.SIZE);
        if (byteCount < memberCount) {
            writer.writeVarint((long) byteCount << 1 | 1);
            for (int index = 0; index < byteCount; index++) {
                writer.writeByte((int) (words[index >>> 3] >>> (index * Byte.SIZE)));
            }
            return;
        }
        byte[] array = writer.reserveBytes(2 + 2 * memberCount);
        int position = ByteWriter.putVarint(array, writer.getLength(), (long) memberCount << 1);
        long laterWords = usedWords;
        long word = 0;
        int wordIndex = 0;
        int lowerBound = 0;
        for (int index = 0; index < memberCount; index++) {
            // All ones if the word has no more members. A branch would be unpredictable.
            long advanceMask = ~(word | -word) >> (Long.SIZE - 1);
            wordIndex += (Long.numberOfTrailingZeros(laterWords) - wordIndex) & (int) advanceMask;
            laterWords &= laterWords + advanceMask;
            word |= words[wordIndex] & advanceMask;
            int shardId = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            word &= word - 1;
            position = ByteWriter.putVarint(array, position, shardId - lowerBound);
            lowerBound = shardId + 1;
        }
        writer.truncate(position);
    }

    /**
     * Returns what {@link #encode} writes for the set of firstShard and secondShard, which may be equal: up to 5 bytes in
     * little-endian order, and their count at {@link #PAIR_LENGTH_SHIFT}.
     */
    public static long encodePair(int firstShard, int secondShard) {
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
    public int getNextShard(int fromShard) {
        long mask = -1L << fromShard;
        for (int index = fromShard >>> 6; index < words.length; index++) {
            long word = words[index] & mask;
            if (word != 0) {
                return index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
            mask = -1L;
        }
        return -1;
    }

    public int countMembers() {
        return memberCount;
    }

    /** Throws unless every member is less than shardCount. */
    public void checkMembers(int shardCount) {
        if (getUpperBound() > shardCount) {
            throw new CorruptDataException("shardId=" + (getUpperBound() - 1) + " exceeds shardCount=" + shardCount);
        }
    }

    private int getUpperBound() {
        int wordCount = Long.SIZE - Long.numberOfLeadingZeros(usedWords);
        return wordCount == 0 ? 0 : wordCount * Long.SIZE - Long.numberOfLeadingZeros(words[wordCount - 1]);
    }

    /** For a value below 2^14. */
    private static int getVarint(byte[] array, int offset) {
        return array[offset] >= 0 ? array[offset] : (array[offset] & 0x7F) | (array[offset + 1] & 0x7F) << 7;
    }

    private static int skipVarint(byte[] array, int offset) {
        int position = offset;
        while (array[position] < 0) {
            position++;
        }
        return position + 1;
    }

    /** bits must not be 0. */
    private void addBits(int wordIndex, long bits) {
        if (wordIndex >= words.length) {
            words = Arrays.copyOf(words, wordIndex + 1);
        }
        memberCount += Long.bitCount(bits & ~words[wordIndex]);
        words[wordIndex] |= bits;
        usedWords |= 1L << wordIndex;
    }
}
