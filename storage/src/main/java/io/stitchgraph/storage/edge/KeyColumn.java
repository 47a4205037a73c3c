package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/**
 * Reads the sources, the targets or the types of one block, in any order. Not thread-safe.
 *
 * <pre>
 * column = shapeIndexes:IntColumn lengthDeltas:IntColumn suffixes:bytes
 * </pre>
 *
 * A key is the prefix of its {@link KeyShape} and a suffix that is packed in the shape's alphabet. A length delta is
 * the zigzag code of the suffix's length minus the shape's usual one.
 */
final class KeyColumn {
    /** {@link #readKey} may overwrite this many bytes after the key. */
    static final int PADDING_BYTES = Long.BYTES;

    private final KeyShape[] shapes;
    private final int maxUsualLength;
    private final IntColumn shapeIndexes = new IntColumn();
    private final IntColumn lengthDeltas = new IntColumn();
    private byte[] array = EdgeView.EMPTY;
    private int[] bitOffsets = IntArrays.EMPTY_ARRAY;
    private long startBit;
    private boolean hasSuffixes;

    KeyColumn(List<KeyShape> shapes) {
        this.shapes = shapes.toArray(KeyShape[]::new);
        int maxLength = 0;
        for (KeyShape shape : this.shapes) {
            maxLength = Math.max(maxLength, shape.prefix.length + shape.usualSuffixLength);
        }
        maxUsualLength = maxLength;
    }

    /** See {@link IntColumn#loadColumn}. */
    void loadColumn(ByteReader reader, int keyCount) {
        shapeIndexes.loadColumn(reader);
        lengthDeltas.loadColumn(reader);
        array = reader.getArray();
        int suffixBytes = reader.readLength();
        startBit = (long) Byte.SIZE * reader.skipBytes(suffixBytes);
        hasSuffixes = suffixBytes > 0;
        if (hasSuffixes) {
            bitOffsets = IntArrays.grow(bitOffsets, keyCount, 0);
            int bitOffset = 0;
            for (int index = 0; index < keyCount; index++) {
                KeyShape shape = shapes[shapeIndexes.getValue(index)];
                bitOffsets[index] = bitOffset;
                bitOffset += getSuffixLength(shape, index) * shape.alphabet.width;
            }
        }
    }

    /** Returns an upper bound of the lengths of the block's keys. */
    int getMaxKeyLength() {
        return maxUsualLength + lengthDeltas.getMaxValue() / 2;
    }

    /** Returns the start of a key, which may be empty. It must not be modified. */
    byte[] getPrefix(int index) {
        return shapes[shapeIndexes.getValue(index)].prefix;
    }

    /** Copies a key to target at offset, and returns its length. */
    int readKey(int index, byte[] target, int offset) {
        KeyShape shape = shapes[shapeIndexes.getValue(index)];
        shape.copyPrefix(target, offset);
        if (!hasSuffixes) {
            return shape.prefix.length;
        }
        int suffixOffset = offset + shape.prefix.length;
        int end = suffixOffset + getSuffixLength(shape, index);
        shape.alphabet.unpackSymbols(array, startBit + bitOffsets[index], target, suffixOffset, end);
        return end - offset;
    }

    private int getSuffixLength(KeyShape shape, int index) {
        int code = lengthDeltas.getValue(index);
        return shape.usualSuffixLength + ((code >>> 1) ^ -(code & 1));
    }
}
