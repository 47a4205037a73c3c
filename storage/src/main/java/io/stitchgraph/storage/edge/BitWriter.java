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
        if (length > array.length - Long.BYTES) {
            array = Arrays.copyOf(array, 2 * array.length);
        }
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
        long bitOffset = startBit;
        for (int remaining = bitCount; remaining > 0; ) {
            int width = Math.min(remaining, MAX_WIDTH);
            writeBits(readBits(source, bitOffset) & ((1L << width) - 1), width);
            bitOffset += width;
            remaining -= width;
        }
    }

    /** Appends the fields to output, padded to whole bytes and with a length prefix, and starts an empty sequence. */
    void finishSequence(ByteWriter output) {
        output.writeBytes(array, 0, length + Math.ceilDiv(pendingWidth, Byte.SIZE));
        length = 0;
        pendingBits = 0;
        pendingWidth = 0;
    }
}
