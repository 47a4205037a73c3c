package io.stitchgraph.schema;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes the fields of the frequent messages in one pass. The generated builders copy each key twice, and
 * visit each message three times. Used by one thread at a time.
 */
public final class ProtobufWriter {
    /** The compression flag and the length that precede a message of gRPC. */
    public static final int FRAME_PREFIX_BYTES = 5;

    private static final int MAX_VARINT_BYTES = 10;
    private static final int TAG_TYPE_BITS = 3;

    private byte[] array;
    private int length;

    public ProtobufWriter(int capacity) {
        array = new byte[capacity];
    }

    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    public ProtobufWriter writeNumber(int fieldNumber, long value) {
        writeHead(fieldNumber, WireFormat.WIRETYPE_VARINT, value);
        return this;
    }

    /** Omits a value of 0, which is the default of a field without presence. */
    public ProtobufWriter writeNonZero(int fieldNumber, long value) {
        return value == 0 ? this : writeNumber(fieldNumber, value);
    }

    public ProtobufWriter writeText(int fieldNumber, String text) {
        return writeBytes(fieldNumber, text.getBytes(StandardCharsets.UTF_8));
    }

    public ProtobufWriter writeMessage(int fieldNumber, MessageLite message) {
        return writeBytes(fieldNumber, message.toByteArray());
    }

    private ProtobufWriter writeBytes(int fieldNumber, byte[] bytes) {
        writeHead(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, bytes.length);
        return writeRaw(bytes, bytes.length);
    }

    public ProtobufWriter writeRaw(byte[] bytes, int count) {
        reserveBytes(count);
        System.arraycopy(bytes, 0, array, length, count);
        length += count;
        return this;
    }

    /** Begins a field that is a message. Returns the argument for {@link #finishMessage}. */
    public int startMessage(int fieldNumber) {
        writeHead(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
        return length;
    }

    /** Moves the content if its length needs more than one byte. */
    public void finishMessage(int start) {
        int contentLength = length - start;
        int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(contentLength) - 1;
        if (extraBytes > 0) {
            reserveBytes(extraBytes);
            System.arraycopy(array, start, array, start + extraBytes, contentLength);
            length += extraBytes;
        }
        putVarint(start - 1, contentLength);
    }

    /** Begins a message of gRPC. Returns the argument for {@link #finishFrame}. */
    public int startFrame() {
        reserveBytes(FRAME_PREFIX_BYTES);
        array[length] = 0;
        length += FRAME_PREFIX_BYTES;
        return length;
    }

    public void finishFrame(int start) {
        for (int index = 0; index < Integer.BYTES; index++) {
            array[start - 1 - index] = (byte) ((length - start) >>> (Byte.SIZE * index));
        }
    }

    private void writeHead(int fieldNumber, int wireType, long value) {
        reserveBytes(2 * MAX_VARINT_BYTES);
        length = putVarint(putVarint(length, fieldNumber << TAG_TYPE_BITS | wireType), value);
    }

    private int putVarint(int offset, long value) {
        int position = offset;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            array[position++] = (byte) (rest | 0x80);
        }
        array[position] = (byte) rest;
        return position + 1;
    }

    private void reserveBytes(int count) {
        if (count > array.length - length) {
            array = Arrays.copyOf(array, Math.max(length + count, 2 * array.length));
        }
    }
}
