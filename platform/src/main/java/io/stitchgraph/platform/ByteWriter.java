package io.stitchgraph.platform;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Encodes every file and wire format: little-endian fixed-width integers and unsigned LEB128 varints. */
public final class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_RETAINED_BYTES = 64 << 10;
    private static final byte[] NO_BYTES = {};

    private byte[] array;
    private int length;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Returns the backing array with capacity for count more bytes, which {@link #truncate} then adds to the length. */
    public byte[] reserveBytes(int count) {
        reserve(count);
        return array;
    }

    public void truncate(int newLength) {
        length = newLength;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    /**
     * Returns the content, and leaves this writer empty. An array that the content fills is returned without a copy. Any
     * other serves the next content, unless it is larger than 64 KiB.
     */
    public byte[] takeBytes() {
        byte[] content = length == array.length ? array : toByteArray();
        if (length == array.length || array.length > MAX_RETAINED_BYTES) {
            array = NO_BYTES;
        }
        length = 0;
        return content;
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        array[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        reserve(Integer.BYTES);
        INT.set(array, length, value);
        length += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        LONG.set(array, length, value);
        length += Long.BYTES;
        return this;
    }

    public ByteWriter writeVarint(long value) {
        if (MAX_VARINT_BYTES > array.length - length) {
            reserve(countVarintBytes(value));
        }
        length = putVarint(array, length, value);
        return this;
    }

    private static int countVarintBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** Writes a varint of up to 10 bytes at offset, and returns the offset after it. */
    public static int putVarint(byte[] target, int offset, long value) {
        int position = offset;
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            target[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        target[position] = (byte) remaining;
        return position + 1;
    }

    /** Writes bytes without a length prefix. */
    public ByteWriter writeRaw(byte[] source, int offset, int count) {
        reserve(count);
        System.arraycopy(source, offset, array, length, count);
        length += count;
        return this;
    }

    /** Writes a varint length and the bytes. */
    public ByteWriter writeBytes(byte[] source, int offset, int count) {
        return writeVarint(count).writeRaw(source, offset, count);
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    public ByteWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes a varint count and the elements. */
    public <T> ByteWriter writeList(List<T> elements, BiConsumer<T, ByteWriter> encoder) {
        writeVarint(elements.size());
        for (T element : elements) {
            encoder.accept(element, this);
        }
        return this;
    }

    private void reserve(int count) {
        if (count > array.length - length) {
            growArray(count);
        }
    }

    private void growArray(int count) {
        array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }
}
