package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the {@link KeyColumn} of one field for each block of a file, and collects the shapes that they share. */
final class KeyColumnWriter {
    /** Beyond this many shapes, a new prefix is stored as a part of the suffix. Frequent prefixes occur before that. */
    private static final int MAX_PREFIXED_SHAPE_COUNT = 240;

    private static final int TABLE_BITS = 10;

    private final boolean hasFewValues;
    private final List<KeyShape> shapes = new ArrayList<>();
    /** A hash table with linear probing of shape indexes plus 1. */
    private final short[] table = new short[1 << TABLE_BITS];

    private final IntColumn.Writer shapeIndexes = new IntColumn.Writer();
    private final IntColumn.Writer lengthDeltas = new IntColumn.Writer();
    private final BitWriter suffixes = new BitWriter();

    /** @param hasFewValues whether a whole key is a prefix, as opposed to its leading letters and the next separator */
    KeyColumnWriter(boolean hasFewValues) {
        this.hasFewValues = hasFewValues;
    }

    KeyShapes createShapes() {
        return new KeyShapes(shapes);
    }

    KeyShape getShape(int shapeIndex) {
        return shapes.get(shapeIndex);
    }

    /** Returns the index of the key's shape. */
    int addKey(byte[] array, int offset, int length) {
        int end = offset + length;
        int shapeIndex = findShape(array, offset, hasFewValues ? end : findPrefixEnd(array, offset, end), end);
        KeyShape shape = shapes.get(shapeIndex);
        addRow(shapeIndex, length - shape.prefix.length - shape.usualSuffixLength);
        shape.alphabet.packSymbols(array, offset + shape.prefix.length, end, suffixes);
        return shapeIndex;
    }

    /** Adds a key whose suffix is packed in the alphabet of its shape already. */
    void addPackedKey(int shapeIndex, int suffixLength, byte[] packed, long startBit) {
        KeyShape shape = shapes.get(shapeIndex);
        addRow(shapeIndex, suffixLength - shape.usualSuffixLength);
        suffixes.copyBits(packed, startBit, suffixLength * shape.alphabet.width);
    }

    void finishColumn(ByteWriter output) {
        shapeIndexes.finishColumn(output);
        lengthDeltas.finishColumn(output);
        suffixes.finishSequence(output);
    }

    private void addRow(int shapeIndex, int lengthDelta) {
        shapeIndexes.addValue(shapeIndex);
        lengthDeltas.addValue((lengthDelta << 1) ^ (lengthDelta >> (Integer.SIZE - 1)));
    }

    private static int findPrefixEnd(byte[] array, int start, int end) {
        int offset = start;
        if (end - start >= Long.BYTES) {
            long lowercaseWord = (long) BitWriter.LONG.get(array, start) | 0x20 * AsciiWords.LOW_BITS;
            long nonLetters = AsciiWords.matchRange(lowercaseWord, 'a', 'z') ^ AsciiWords.HIGH_BITS;
            offset += Long.numberOfTrailingZeros(nonLetters) / Byte.SIZE;
        }
        while (offset < end && (char) ((array[offset] | 0x20) - 'a') < 26) {
            offset++;
        }
        boolean isSeparator = offset < end && array[offset] >= 0 && (char) (array[offset] - '0') >= 10;
        return isSeparator && offset > start ? offset + 1 : start;
    }

    /** Adds the shape if it is new. */
    private int findShape(byte[] array, int start, int prefixEnd, int end) {
        int alphabetIndex = Alphabet.findIndex(array, prefixEnd, end);
        int length = prefixEnd - start;
        int hash = alphabetIndex
                + (length == 0
                        ? 0
                        : (length << 4)
                                + (array[start] << 8)
                                + (array[start + length / 2] << 16)
                                + (array[prefixEnd - 1] << 24));
        int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - TABLE_BITS);
        for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
            KeyShape shape = shapes.get(table[slot] - 1);
            if (shape.alphabetIndex == alphabetIndex && shape.hasPrefix(array, start, prefixEnd)) {
                return table[slot] - 1;
            }
        }
        if (prefixEnd > start && shapes.size() >= MAX_PREFIXED_SHAPE_COUNT) {
            return findShape(array, start, start, end);
        }
        shapes.add(new KeyShape(Arrays.copyOfRange(array, start, prefixEnd), alphabetIndex, end - prefixEnd));
        table[slot] = (short) shapes.size();
        return shapes.size() - 1;
    }
}
