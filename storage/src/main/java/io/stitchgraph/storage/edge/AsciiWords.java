package io.stitchgraph.storage.edge;

/** Tests the eight bytes of a little-endian word at once. */
final class AsciiWords {
    static final long LOW_BITS = 0x0101010101010101L;
    static final long HIGH_BITS = LOW_BITS << 7;

    private AsciiWords() {}

    /** Returns the high bit of each byte of word that is from first to last, which are ASCII characters. */
    static long matchRange(long word, char first, char last) {
        long lowBits = word & ~HIGH_BITS;
        return (lowBits + (0x80 - first) * LOW_BITS) & ~(lowBits + (0x7F - last) * LOW_BITS) & ~word & HIGH_BITS;
    }
}
