package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/** What many keys of one file have in common: a prefix, the alphabet of the bytes after it, and often their number. */
final class KeyShape {
    final byte[] prefix;
    final int alphabetIndex;
    final Alphabet alphabet;
    final int usualSuffixLength;

    /** The prefix with zeros up to whole words, which are faster to copy than a short range. */
    private final byte[] paddedPrefix;

    KeyShape(byte[] prefix, int alphabetIndex, int usualSuffixLength) {
        this.prefix = prefix;
        this.alphabetIndex = alphabetIndex;
        this.usualSuffixLength = usualSuffixLength;
        alphabet = Alphabet.ALL.get(alphabetIndex);
        paddedPrefix = Arrays.copyOf(prefix, Math.ceilDiv(prefix.length, Long.BYTES) * Long.BYTES);
    }

    static KeyShape decode(ByteReader reader) {
        return new KeyShape(reader.readBytes(), reader.readVarintBelow(Alphabet.ALL.size()), reader.readVarint32());
    }

    void encode(ByteWriter writer) {
        writer.writeBytes(prefix).writeVarint(alphabetIndex).writeVarint(usualSuffixLength);
    }

    /** May overwrite up to 7 bytes after the prefix. */
    void copyPrefix(byte[] target, int offset) {
        for (int index = 0; index < paddedPrefix.length; index += Long.BYTES) {
            BitWriter.LONG.set(target, offset + index, (long) BitWriter.LONG.get(paddedPrefix, index));
        }
    }

    boolean hasPrefix(byte[] array, int start, int end) {
        return Arrays.equals(prefix, 0, prefix.length, array, start, end);
    }
}
