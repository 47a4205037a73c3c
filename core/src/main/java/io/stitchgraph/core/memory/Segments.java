package io.stitchgraph.core.memory;

import io.stitchgraph.platform.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian fields in memory segments. */
public final class Segments {
    public static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
    public static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final int UINT40_BYTES = 5;
    public static final int CACHE_LINE_BYTES = 64;

    /** The bytes that {@link #writeShortBytes} reads and writes, whatever the length of the value. */
    public static final int SHORT_COPY_BYTES = 32;

    public static final VarHandle ARRAY_LONG =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LENGTH_BITS = 3;
    private static final byte[] PADDING = new byte[SHORT_COPY_BYTES];

    private Segments() {}

    public static long getUint40(MemorySegment segment, long offset) {
        return Integer.toUnsignedLong(segment.get(INT, offset))
                | Byte.toUnsignedLong(segment.get(BYTE, offset + Integer.BYTES)) << Integer.SIZE;
    }

    public static void setUint40(MemorySegment segment, long offset, long value) {
        segment.set(INT, offset, (int) value);
        segment.set(BYTE, offset + Integer.BYTES, (byte) (value >>> Integer.SIZE));
    }

    /**
     * Writes a value below 2^61 in 1 to 8 bytes, of which the low 3 bits hold the length, so that decoding needs no
     * branch. Overwrites 8 bytes, and returns the offset after the value.
     */
    public static long appendCompact(MemorySegment segment, long offset, long value) {
        int extraBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value << LENGTH_BITS | 1)) >>> 3;
        segment.set(LONG, offset, value << LENGTH_BITS | extraBytes);
        return offset + extraBytes + 1;
    }

    /** Reads a value from {@link #appendCompact}. The segment must have 8 bytes at offset. */
    public static long getCompact(MemorySegment segment, long offset) {
        long word = segment.get(LONG, offset);
        return (word & -1L >>> ((~(int) word & 7) * Byte.SIZE)) >>> LENGTH_BITS;
    }

    /** Returns the offset after a value from {@link #appendCompact}. */
    public static long skipCompact(MemorySegment segment, long offset) {
        return offset + (segment.get(BYTE, offset) & 7) + 1;
    }

    public static boolean equalsBytes(MemorySegment segment, long offset, byte[] array, int arrayOffset, int length) {
        if (length < Long.BYTES) {
            for (int index = 0; index < length; index++) {
                if (segment.get(BYTE, offset + index) != array[arrayOffset + index]) {
                    return false;
                }
            }
            return true;
        }
        int lastWord = length - Long.BYTES;
        for (int index = 0; index < lastWord; index += Long.BYTES) {
            if (segment.get(LONG, offset + index) != (long) ARRAY_LONG.get(array, arrayOffset + index)) {
                return false;
            }
        }
        return segment.get(LONG, offset + lastWord) == (long) ARRAY_LONG.get(array, arrayOffset + lastWord);
    }

    public static void writeBytes(MemorySegment segment, long offset, byte[] array, int arrayOffset, int length) {
        MemorySegment.copy(array, arrayOffset, segment, BYTE, offset, length);
    }

    /** Copies {@link #SHORT_COPY_BYTES}. Unlike {@link #writeBytes} it makes no call, so a loop keeps its registers. */
    public static void writeShortBytes(MemorySegment segment, long offset, byte[] array, int arrayOffset) {
        segment.set(LONG, offset, (long) ARRAY_LONG.get(array, arrayOffset));
        segment.set(LONG, offset + 8, (long) ARRAY_LONG.get(array, arrayOffset + 8));
        segment.set(LONG, offset + 16, (long) ARRAY_LONG.get(array, arrayOffset + 16));
        segment.set(LONG, offset + 24, (long) ARRAY_LONG.get(array, arrayOffset + 24));
    }

    /** Lets a copy of {@link #SHORT_COPY_BYTES} start at any byte that writer has so far. */
    public static void appendPadding(ByteWriter writer) {
        writer.writeRaw(PADDING, 0, PADDING.length);
    }

    public static void readBytes(MemorySegment segment, long offset, byte[] array, int length) {
        MemorySegment.copy(segment, BYTE, offset, array, 0, length);
    }
}
