package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing sequence of bit fields, least significant bit first. Not thread-safe. */
final class BitWriter {
    /** A field of this width fits one 64-bit access at any bit offset. */
    static final int MAX_WIDTH = 56;

    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int FIELD_BYTES = MAX_WIDTH / Byte.SIZE;
    private static final long FIELD_MASK = (1L << MAX_WIDTH) - 1;

    private byte[] array = new byte[256];
    private int length;
    private long pendingBits;
    private int pendingWidth;

    /** Returns at least MAX_WIDTH bits from bitOffset. The array must have 8 bytes from the byte of that bit. */
    static long readBits(byte[] array, long bitOffset) {
        return (long) LONG.get(array, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    /** value must have no bit above width, which is at most MAX_WIDTH. */
    void writeBits(long value, int width) {
        reserveBytes(0);
        long bits = pendingBits | value << pendingWidth;
        int totalWidth = pendingWidth + width;
        LONG.set(array, length, bits);
        length += totalWidth >>> 3;
        pendingBits = bits >>> (totalWidth & ~7);
        pendingWidth = totalWidth & 7;
    }

    /** Writes values[0, count) minus minimum, with width bits each. */
    void writeOffsets(int[] values, int count, int minimum, int width) {
        int fieldValueCount = MAX_WIDTH / width;
        for (int index = 0; index < count; ) {
            int end = Math.min(count, index + fieldValueCount);
            long field = 0;
            int fieldWidth = 0;
            for (; index < end; index++, fieldWidth += width) {
                field |= (long) (values[index] - minimum) << fieldWidth;
            }
            writeBits(field, fieldWidth);
        }
    }

    /** Writes bitCount bits of source from startBit. See {@link #readBits}. */
    void copyBits(byte[] source, long startBit, int bitCount) {
        // A field has whole bytes, so both shifts are the same for all fields.
        int fieldCount = bitCount / MAX_WIDTH;
        reserveBytes(fieldCount * FIELD_BYTES);
        byte[] target = array;
        int sourceOffset = (int) (startBit >>> 3);
        int sourceShift = (int) startBit & 7;
        int targetOffset = length;
        int targetShift = pendingWidth;
        long bits = pendingBits;
        for (int count = 0; count < fieldCount; count++) {
            bits |= ((long) LONG.get(source, sourceOffset) >>> sourceShift & FIELD_MASK) << targetShift;
            LONG.set(target, targetOffset, bits);
            bits >>>= MAX_WIDTH;
            sourceOffset += FIELD_BYTES;
            targetOffset += FIELD_BYTES;
        }
        length = targetOffset;
        pendingBits = bits;
        int lastWidth = bitCount - fieldCount * MAX_WIDTH;
        if (lastWidth > 0) {
            writeBits((long) LONG.get(source, sourceOffset) >>> sourceShift & ((1L << lastWidth) - 1), lastWidth);
        }
    }

    /** Appends the fields to output, padded to whole bytes and with a length prefix, and starts an empty sequence. */
    void finishSequence(ByteWriter output) {
        output.writeBytes(array, 0, length + Math.ceilDiv(pendingWidth, Byte.SIZE));
        length = 0;
        pendingBits = 0;
        pendingWidth = 0;
    }

    /** Makes space for byteCount bytes, and for one long after them. */
    private void reserveBytes(int byteCount) {
        if (length + byteCount > array.length - Long.BYTES) {
            array = Arrays.copyOf(array, 2 * array.length + byteCount);
        }
    }
}
