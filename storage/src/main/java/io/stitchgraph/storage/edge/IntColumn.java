package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;

/**
 * Reads one block's values of a field that is never negative. They are stored as offsets from their minimum, with the
 * width that the largest needs, so equal values take no bits: {@code column = minimum:varint width:byte [offsets:bytes]}.
 */
final class IntColumn {
    private byte[] array = EdgeView.EMPTY;
    private long startBit;
    private int minimum;
    private int width;
    private int mask;

    /** Consumes a column. The array of reader must have 8 bytes of padding, and must not change while this is in use. */
    void loadColumn(ByteReader reader) {
        array = reader.getArray();
        minimum = reader.readVarint32();
        width = reader.readByte();
        mask = (1 << width) - 1;
        startBit = (long) Byte.SIZE * reader.skipBytes(width == 0 ? 0 : reader.readLength());
    }

    /** Returns an upper bound of the values. */
    int getMaxValue() {
        return minimum + mask;
    }

    int getValue(int index) {
        return width == 0
                ? minimum
                : minimum + ((int) BitWriter.readBits(array, startBit + (long) index * width) & mask);
    }

    /** Collects the values of one block after another. */
    static final class Writer {
        private final BitWriter offsets = new BitWriter();
        private int[] values = new int[256];
        private int count;

        void addValue(int value) {
            if (count == values.length) {
                values = Arrays.copyOf(values, 2 * count);
            }
            values[count++] = value;
        }

        /** Requires at least one value. */
        void finishColumn(ByteWriter output) {
            int minimum = Integer.MAX_VALUE;
            int maximum = 0;
            for (int index = 0; index < count; index++) {
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
            }
            int width = Integer.SIZE - Integer.numberOfLeadingZeros(maximum - minimum);
            output.writeVarint(minimum).writeByte(width);
            if (width > 0) {
                offsets.writeOffsets(values, count, minimum, width);
                offsets.finishSequence(output);
            }
            count = 0;
        }
    }
}
