package io.stitchgraph.platform;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Decodes what {@link ByteWriter} encodes. Malformed input throws {@link CorruptDataException}. */
public final class ByteReader {
    private final byte[] array;
    private final int limit;
    private int position;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the offset of the next byte in {@link #getArray}. */
    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Skips count bytes and returns the offset of the first one. */
    public int skipBytes(int count) {
        if (count < 0 || count > limit - position) {
            throw new CorruptDataException("count=" + count + " exceeds the remaining " + getRemaining() + " bytes");
        }
        position += count;
        return position - count;
    }

    /** Returns a value from 0 to 255. */
    public int readByte() {
        return array[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(array, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(array, skipBytes(Long.BYTES));
    }

    public long readVarint() {
        return position < limit && array[position] >= 0 ? array[position++] : readLongVarint();
    }

    private long readLongVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new CorruptDataException("varint is longer than 10 bytes");
    }

    /** Reads a varint that must be at least 0 and less than bound. */
    public int readVarintBelow(int bound) {
        return readVarintAtMost(bound - 1);
    }

    /** Reads any int that is not negative. */
    public int readVarint32() {
        return readVarintAtMost(Integer.MAX_VALUE);
    }

    private int readVarintAtMost(int maxValue) {
        long value = readVarint();
        if (value < 0 || value > maxValue) {
            throw new CorruptDataException("value=" + value + " must be from 0 to " + maxValue);
        }
        return (int) value;
    }

    /** Reads a byte count, or the count of elements that each take at least one of the remaining bytes. */
    public int readLength() {
        return readVarintBelow(getRemaining());
    }

    public byte[] readBytes() {
        int count = readLength();
        int offset = skipBytes(count);
        return Arrays.copyOfRange(array, offset, offset + count);
    }

    /** Like {@link #readBytes}, without a copy. */
    public ByteReader readSlice() {
        int count = readLength();
        return new ByteReader(array, skipBytes(count), count);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public <T> List<T> readList(Function<ByteReader, T> decoder) {
        int count = readLength();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(decoder.apply(this));
        }
        return elements;
    }
}
