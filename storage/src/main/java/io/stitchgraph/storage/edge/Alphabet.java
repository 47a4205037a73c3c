package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.AsciiWords.LOW_BITS;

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

    private static final int HEX_WIDTH = 4;

    final int width;

    private final int symbolCount;
    private final int symbolsPerField;
    /** Such symbols are converted by arithmetic, eight at once. */
    private final boolean isLowercaseHex;

    private final byte[] symbols = new byte[256];
    private final byte[] codes = new byte[256];

    private Alphabet(String members) {
        this(members.chars().toArray());
    }

    private Alphabet(int[] members) {
        symbolCount = members.length;
        width = Integer.SIZE - Integer.numberOfLeadingZeros(symbolCount - 1);
        symbolsPerField = Math.min(Long.BYTES, BitWriter.MAX_WIDTH / width);
        isLowercaseHex = members[symbolCount - 1] == 'f';
        for (int code = 0; code < symbolCount; code++) {
            symbols[code] = (byte) members[code];
            codes[members[code]] = (byte) code;
        }
    }

    /** Returns the index in ALL of the first alphabet that has all bytes of array[start, end). */
    static int findIndex(byte[] array, int start, int end) {
        if (end - start >= Long.BYTES && isLowercaseHex(array, start, end)) {
            return 0;
        }
        int candidates = -1;
        for (int offset = start; offset < end; offset++) {
            candidates &= MEMBERSHIPS[array[offset] & 0xFF];
        }
        return Integer.numberOfTrailingZeros(candidates);
    }

    void packSymbols(byte[] array, int start, int end, BitWriter output) {
        if (isLowercaseHex && end - start >= Long.BYTES) {
            packHexDigits(array, start, end, output);
            return;
        }
        for (int offset = start; offset < end; offset += symbolsPerField) {
            int count = Math.min(symbolsPerField, end - offset);
            long field = 0;
            for (int index = count - 1; index >= 0; index--) {
                field = field << width | (codes[array[offset + index] & 0xFF] & 0xFF);
            }
            output.writeBits(field, count * width);
        }
    }

    /** Fills target[start, end), and may overwrite up to 7 bytes after it. */
    void unpackSymbols(byte[] packed, long startBit, byte[] target, int start, int end) {
        if (isLowercaseHex) {
            int shift = (int) startBit & 7;
            int packedOffset = (int) (startBit >>> 3);
            for (int offset = start; offset < end; offset += Long.BYTES, packedOffset += Integer.BYTES) {
                BitWriter.LONG.set(
                        target, offset, unpackHexDigits((long) BitWriter.LONG.get(packed, packedOffset) >>> shift));
            }
            return;
        }
        long bitOffset = startBit;
        for (int offset = start; offset < end; offset += symbolsPerField) {
            BitWriter.LONG.set(target, offset, unpackField(BitWriter.readBits(packed, bitOffset)));
            bitOffset += (long) symbolsPerField * width;
        }
    }

    /** The range has at least 8 bytes. Its last word overlaps the one before. */
    private static boolean isLowercaseHex(byte[] array, int start, int end) {
        for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
            if (!isLowercaseHex((long) BitWriter.LONG.get(array, offset))) {
                return false;
            }
        }
        return isLowercaseHex((long) BitWriter.LONG.get(array, end - Long.BYTES));
    }

    private static boolean isLowercaseHex(long text) {
        return (AsciiWords.matchRange(text, '0', '9') | AsciiWords.matchRange(text, 'a', 'f')) == AsciiWords.HIGH_BITS;
    }

    /** The range has at least 8 bytes. */
    private static void packHexDigits(byte[] array, int start, int end, BitWriter output) {
        int offset = start;
        for (; offset < end - Long.BYTES; offset += Long.BYTES) {
            output.writeBits(packHexDigits((long) BitWriter.LONG.get(array, offset)), Integer.SIZE);
        }
        int lastWidth = (end - offset) * HEX_WIDTH;
        output.writeBits(
                packHexDigits((long) BitWriter.LONG.get(array, end - Long.BYTES)) >>> (Integer.SIZE - lastWidth),
                lastWidth);
    }

    private long unpackField(long field) {
        int mask = (1 << width) - 1;
        long text = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            text |= (symbols[(int) (field >>> (index * width)) & mask] & 0xFFL) << (index * Byte.SIZE);
        }
        return text;
    }

    /** Only a letter has bit 6, and its low 4 bits are its value minus 9. */
    private static long packHexDigits(long text) {
        long values = (text & (0x0F * LOW_BITS)) + 9 * ((text >>> 6) & LOW_BITS);
        values = (values | values >>> 4) & 0x00FF00FF00FF00FFL;
        values = (values | values >>> 8) & 0x0000FFFF0000FFFFL;
        return (values | values >>> 16) & 0xFFFFFFFFL;
    }

    /** Adding 6 to a value carries into bit 4 exactly if it is a letter. */
    private static long unpackHexDigits(long field) {
        long values = field & 0xFFFFFFFFL;
        values = (values | values << 16) & 0x0000FFFF0000FFFFL;
        values = (values | values << 8) & 0x00FF00FF00FF00FFL;
        values = (values | values << 4) & (0x0F * LOW_BITS);
        return values + '0' * LOW_BITS + ('a' - '0' - 10) * (((values + 6 * LOW_BITS) >>> 4) & LOW_BITS);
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
