package io.stitchgraph.storage;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/** What many keys of one file have in common: a prefix, the alphabet of the bytes after it, and often their number. */
final class KeyShape {
    final byte[] prefix;
    final int alphabetIndex;
    final Alphabet alphabet;
    final int usualSuffixLength;

    KeyShape(byte[] prefix, int alphabetIndex, int usualSuffixLength) {
        this.prefix = prefix;
        this.alphabetIndex = alphabetIndex;
        this.usualSuffixLength = usualSuffixLength;
        alphabet = Alphabet.ALL.get(alphabetIndex);
    }

    static KeyShape decode(ByteReader reader) {
        return new KeyShape(reader.readBytes(), reader.readVarintBelow(Alphabet.ALL.size()), reader.readVarint32());
    }

    void encode(ByteWriter writer) {
        writer.writeBytes(prefix).writeVarint(alphabetIndex).writeVarint(usualSuffixLength);
    }

    boolean hasPrefix(byte[] array, int start, int end) {
        return Arrays.equals(prefix, 0, prefix.length, array, start, end);
    }
}
