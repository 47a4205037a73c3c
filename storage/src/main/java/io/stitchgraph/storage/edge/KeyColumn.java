package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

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
    static final int PADDING_BYTES = KeyShape.WORD_BYTES;

    private final KeyShapes shapes;
    private final IntColumn shapeIndexes = new IntColumn();
    private final IntColumn lengthDeltas = new IntColumn();
    private byte[] array = EdgeView.EMPTY;
    private long startBit;

    /** The offsets of the first offsetCount suffixes. A read of one node needs only those up to its own. */
    private int[] bitOffsets = IntArrays.EMPTY_ARRAY;

    private int offsetCount;

    // The key that was read last.
    private int shapeIndex;
    private int suffixLength;
    private int suffixBitOffset;

    /** For each shape, 1 plus the index of the equal one in mappedWriter, or 0. */
    private int[] mappedIndexes = IntArrays.EMPTY_ARRAY;

    private @Nullable KeyColumnWriter mappedWriter;

    KeyColumn(KeyShapes shapes) {
        this.shapes = shapes;
    }

    /** See {@link IntColumn#loadColumn}. */
    void loadColumn(ByteReader reader, int keyCount) {
        shapeIndexes.loadColumn(reader);
        lengthDeltas.loadColumn(reader);
        array = reader.getArray();
        int suffixBytes = reader.readLength();
        startBit = (long) Byte.SIZE * reader.skipBytes(suffixBytes);
        offsetCount = suffixBytes == 0 ? 0 : 1;
        if (suffixBytes > 0) {
            bitOffsets = IntArrays.grow(bitOffsets, keyCount + 1, 0);
        }
    }

    /** Returns an upper bound of the lengths of the block's keys. */
    int getMaxKeyLength() {
        return shapes.maxUsualLength + lengthDeltas.getMaxValue() / 2;
    }

    /** Returns the start of a key, which may be empty. It must not be modified. */
    byte[] getPrefix(int index) {
        return shapes.getShape(shapeIndexes.getValue(index)).prefix;
    }

    /** Copies a key to target at offset, and returns its length. */
    int readKey(int index, byte[] target, int offset) {
        shapeIndex = shapeIndexes.getValue(index);
        KeyShape shape = shapes.getShape(shapeIndex);
        shape.copyPrefix(target, offset);
        if (offsetCount == 0) {
            suffixLength = 0;
            return shape.prefix.length;
        }
        if (index >= offsetCount) {
            computeOffsets(index);
        }
        suffixLength = shape.usualSuffixLength + getLengthDelta(index);
        suffixBitOffset = bitOffsets[index];
        bitOffsets[index + 1] = suffixBitOffset + suffixLength * shape.alphabet.width;
        offsetCount = Math.max(offsetCount, index + 2);
        int suffixOffset = offset + shape.prefix.length;
        shape.alphabet.unpackSymbols(
                array, startBit + suffixBitOffset, target, suffixOffset, suffixOffset + suffixLength);
        return shape.prefix.length + suffixLength;
    }

    /** Returns the hash of the key that was read last, which a range of key has. */
    long hashLastKey(byte[] key, int offset, int length, Partitioner partitioner) {
        return suffixLength == 0
                ? shapes.getShape(shapeIndex).hashPrefix(partitioner)
                : partitioner.hashKey(key, offset, length);
    }

    /** Adds the key that was read last, which a range of key has, to writer. It copies the packed suffix if it can. */
    void copyLastKey(byte[] key, int offset, int length, KeyColumnWriter writer) {
        if (writer != mappedWriter) {
            mappedWriter = writer;
            mappedIndexes = new int[shapes.getCount()];
        }
        int mappedIndex = mappedIndexes[shapeIndex] - 1;
        if (mappedIndex >= 0) {
            writer.addPackedKey(mappedIndex, suffixLength, array, startBit + suffixBitOffset);
        } else {
            mappedIndex = writer.addKey(key, offset, length);
            if (writer.getShape(mappedIndex).hasEncodingOf(shapes.getShape(shapeIndex))) {
                mappedIndexes[shapeIndex] = mappedIndex + 1;
            }
        }
    }

    private void computeOffsets(int lastIndex) {
        int bitOffset = bitOffsets[offsetCount - 1];
        boolean hasUsualLengths = lengthDeltas.getMaxValue() == 0;
        for (int index = offsetCount - 1; index < lastIndex; index++) {
            int keyShapeIndex = shapeIndexes.getValue(index);
            bitOffset += shapes.usualSuffixBits[keyShapeIndex];
            if (!hasUsualLengths) {
                bitOffset += getLengthDelta(index) * shapes.getShape(keyShapeIndex).alphabet.width;
            }
            bitOffsets[index + 1] = bitOffset;
        }
    }

    private int getLengthDelta(int index) {
        int code = lengthDeltas.getValue(index);
        return (code >>> 1) ^ -(code & 1);
    }
}
