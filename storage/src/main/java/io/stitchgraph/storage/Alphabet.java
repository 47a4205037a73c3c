package io.stitchgraph.storage;

import java.util.List;
import java.util.stream.IntStream;

/** A set of bytes whose members are stored as indexes of a fixed width. Immutable. */
final class Alphabet {
    private static final String DIGITS = "0123456789";
    private static final String LOWERCASE = "abcdefghijklmnopqrstuvwxyz";
    private static final String UPPERCASE = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

    /** By ascending width. The indexes and the symbols are part of the file format, so only append to this list. */
    static final List<Alphabet> ALL = List.of(
            new Alphabet(DIGITS + "abcdef"),
            new Alphabet(DIGITS + "ABCDEF"),
            new Alphabet(DIGITS + "+-.:/ "),
            new Alphabet(DIGITS + "abcdefABCDEF+-.:/ _"),
            new Alphabet(LOWERCASE + "@-.:_ "),
            new Alphabet(DIGITS + LOWERCASE + UPPERCASE + "-_"),
            new Alphabet(DIGITS + LOWERCASE + UPPERCASE + "+/"),
            new Alphabet(DIGITS + LOWERCASE + " !#$%&'()*+,-./:;=?@[]_|~"),
            new Alphabet(IntStream.range(0, 128).toArray()),
            new Alphabet(IntStream.range(0, 256).toArray()));

    /** For each byte, a bit for each index of ALL whose alphabet has it. */
    private static final int[] MEMBERSHIPS = computeMemberships();

    private static final int SYMBOLS_PER_FIELD = BitWriter.MAX_WIDTH / Byte.SIZE;

    final int width;

    private final int symbolCount;
    private final byte[] symbols = new byte[256];
    private final byte[] codes = new byte[256];

    private Alphabet(String members) {
        this(members.chars().toArray());
    }

    private Alphabet(int[] members) {
        symbolCount = members.length;
        width = Integer.SIZE - Integer.numberOfLeadingZeros(symbolCount - 1);
        for (int code = 0; code < symbolCount; code++) {
            symbols[code] = (byte) members[code];
            codes[members[code]] = (byte) code;
        }
    }

    /** Returns the index in ALL of the first alphabet that has all bytes of array[start, end). */
    static int findIndex(byte[] array, int start, int end) {
        int candidates = -1;
        for (int offset = start; offset < end; offset++) {
            candidates &= MEMBERSHIPS[array[offset] & 0xFF];
        }
        return Integer.numberOfTrailingZeros(candidates);
    }

    void packSymbols(byte[] array, int start, int end, BitWriter output) {
        for (int offset = start; offset < end; offset += SYMBOLS_PER_FIELD) {
            int count = Math.min(SYMBOLS_PER_FIELD, end - offset);
            long field = 0;
            for (int index = count - 1; index >= 0; index--) {
                field = field << width | (codes[array[offset + index] & 0xFF] & 0xFF);
            }
            output.writeBits(field, count * width);
        }
    }

    /** Fills target[start, end), and may overwrite up to 6 bytes after it. */
    void unpackSymbols(byte[] packed, long startBit, byte[] target, int start, int end) {
        int mask = (1 << width) - 1;
        long bitOffset = startBit;
        for (int offset = start; offset < end; offset += SYMBOLS_PER_FIELD) {
            long field = BitWriter.readBits(packed, bitOffset);
            for (int index = 0; index < SYMBOLS_PER_FIELD; index++) {
                target[offset + index] = symbols[(int) field & mask];
                field >>>= width;
            }
            bitOffset += (long) SYMBOLS_PER_FIELD * width;
        }
    }

    private static int[] computeMemberships() {
        var memberships = new int[256];
        for (int index = 0; index < ALL.size(); index++) {
            Alphabet alphabet = ALL.get(index);
            for (int code = 0; code < alphabet.symbolCount; code++) {
                memberships[alphabet.symbols[code] & 0xFF] |= 1 << index;
            }
        }
        return memberships;
    }
}
