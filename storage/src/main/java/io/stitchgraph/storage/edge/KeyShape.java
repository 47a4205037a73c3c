package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/** What many keys of one file have in common: a prefix, the alphabet of the bytes after it, and often their number. */
final class KeyShape {
    static final int WORD_BYTES = 2 * Long.BYTES;

    final byte[] prefix;
    final int alphabetIndex;
    final Alphabet alphabet;
    final int usualSuffixLength;

    // The start of the prefix, padded with zeros. Two words are faster to copy and to compare than a short range.
    private final long firstWord;
    private final long secondWord;

    // The bits of those words that are not padding.
    private final long firstMask;
    private final long secondMask;

    /** The hash of the prefix, or 0 before its first use. */
    private volatile long prefixHash;

    KeyShape(byte[] prefix, int alphabetIndex, int usualSuffixLength) {
        this.prefix = prefix;
        this.alphabetIndex = alphabetIndex;
        this.usualSuffixLength = usualSuffixLength;
        alphabet = Alphabet.ALL.get(alphabetIndex);
        byte[] words = Arrays.copyOf(prefix, WORD_BYTES);
        firstWord = (long) BitWriter.LONG.get(words, 0);
        secondWord = (long) BitWriter.LONG.get(words, Long.BYTES);
        Arrays.fill(words, 0, Math.min(prefix.length, WORD_BYTES), (byte) -1);
        firstMask = (long) BitWriter.LONG.get(words, 0);
        secondMask = (long) BitWriter.LONG.get(words, Long.BYTES);
    }

    static KeyShape decode(ByteReader reader) {
        return new KeyShape(reader.readBytes(), reader.readVarintBelow(Alphabet.ALL.size()), reader.readVarint32());
    }

    void encode(ByteWriter writer) {
        writer.writeBytes(prefix).writeVarint(alphabetIndex).writeVarint(usualSuffixLength);
    }

    /** Overwrites at least WORD_BYTES of target. */
    void copyPrefix(byte[] target, int offset) {
        BitWriter.LONG.set(target, offset, firstWord);
        BitWriter.LONG.set(target, offset + Long.BYTES, secondWord);
        if (prefix.length > WORD_BYTES) {
            System.arraycopy(prefix, 0, target, offset, prefix.length);
        }
    }

    /** All calls must pass the same partitioner. */
    long hashPrefix(Partitioner partitioner) {
        long hash = prefixHash;
        if (hash == 0) {
            hash = partitioner.hashKey(prefix);
            prefixHash = hash;
        }
        return hash;
    }

    /** Returns whether a packed suffix means the same key in both shapes. */
    boolean hasEncodingOf(KeyShape other) {
        return alphabetIndex == other.alphabetIndex && Arrays.equals(prefix, other.prefix);
    }

    boolean hasPrefix(byte[] array, int start, int end) {
        if (end - start > WORD_BYTES || start > array.length - WORD_BYTES) {
            return Arrays.equals(prefix, 0, prefix.length, array, start, end);
        }
        long firstDifference = ((long) BitWriter.LONG.get(array, start) & firstMask) ^ firstWord;
        long secondDifference = ((long) BitWriter.LONG.get(array, start + Long.BYTES) & secondMask) ^ secondWord;
        return end - start == prefix.length && (firstDifference | secondDifference) == 0;
    }
}
