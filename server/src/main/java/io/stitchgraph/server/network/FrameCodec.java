package io.stitchgraph.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a peer connection: the payload's length and its CRC32C as little-endian 32-bit integers, then the
 * payload. A header with both fields -1 is a keepalive. An instance decodes one stream, and copies each payload once,
 * from the socket's buffers into its final array.
 */
final class FrameCodec {
    static final int HEADER_BYTES = 8;
    private static final int KEEPALIVE = -1;

    private final byte[] header = new byte[HEADER_BYTES];
    private byte @Nullable [] payload;
    private int expectedChecksum;
    private int filledCount;

    static ByteBuf encodeFrame(ByteBufAllocator allocator, byte[] bytes, int length) {
        return allocator
                .directBuffer(HEADER_BYTES + length)
                .writeIntLE(length)
                .writeIntLE(CheckedFiles.computeChecksum(bytes, 0, length))
                .writeBytes(bytes, 0, length);
    }

    static ByteBuf encodeKeepalive(ByteBufAllocator allocator) {
        return allocator.directBuffer(HEADER_BYTES).writeIntLE(KEEPALIVE).writeIntLE(KEEPALIVE);
    }

    /** Returns true if a part of a payload is still missing. */
    boolean isInsidePayload() {
        return payload != null;
    }

    /**
     * Consumes input up to the end of the next frame and returns its payload, or returns null if input ends first.
     *
     * @throws CorruptDataException if the frame is longer than maxLength or fails its checksum
     */
    byte @Nullable [] decodeFrame(ByteBuf input, int maxLength) {
        while (payload == null) {
            if (!fillArray(header, input)) {
                return null;
            }
            var reader = new ByteReader(header);
            int length = reader.readInt();
            expectedChecksum = reader.readInt();
            if (length >= 0 && length <= maxLength) {
                payload = new byte[length];
            } else if (length != KEEPALIVE || expectedChecksum != KEEPALIVE) {
                throw new CorruptDataException("frame length=" + length + " must be from 0 to " + maxLength);
            }
        }
        byte[] frame = payload;
        if (!fillArray(frame, input)) {
            return null;
        }
        payload = null;
        if (CheckedFiles.computeChecksum(frame, 0, frame.length) != expectedChecksum) {
            throw new CorruptDataException("frame of length=" + frame.length + " fails its checksum");
        }
        return frame;
    }

    /** Continues to fill target, and returns true once it is full. */
    private boolean fillArray(byte[] target, ByteBuf input) {
        int byteCount = Math.min(target.length - filledCount, input.readableBytes());
        input.readBytes(target, filledCount, byteCount);
        filledCount += byteCount;
        if (filledCount < target.length) {
            return false;
        }
        filledCount = 0;
        return true;
    }
}
