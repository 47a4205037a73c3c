package io.stitchgraph.workload.load;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable buffer for one HTTP/1.1 response with a Content-Length, which every timed endpoint sends. It allocates
 * nothing once it has grown; journal/load-generator.md compares it with Netty's decoder. Owned by one connection.
 */
final class Response {
    private static final int MAX_BYTES = 16 << 20;
    private static final int ABSENT = -1;
    private static final String STATUS_PREFIX = "http/1.1 ";
    private static final int STATUS_DIGITS = 3;
    private static final String CONTENT_LENGTH = "content-length:";
    private static final String CONNECTION = "connection:";

    private byte[] bytes = new byte[512];
    private int length;
    private int lineStart;
    private int status;
    private int bodyStart = ABSENT;
    private int bodyLength = ABSENT;
    private boolean isKeepAlive = true;

    /** Adds received bytes, and returns true if they complete the response. */
    boolean appendBytes(ByteBuf input) throws ProtocolException {
        int offset = length;
        length += input.readableBytes();
        if (length > MAX_BYTES) {
            throw new ProtocolException("the response exceeds " + MAX_BYTES + " bytes");
        }
        if (length > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        input.readBytes(bytes, offset, length - offset);
        for (; bodyStart == ABSENT && offset < length; offset++) {
            if (bytes[offset] == '\n') {
                parseLine(offset - 1);
                lineStart = offset + 1;
            }
        }
        if (bodyStart != ABSENT && length - bodyStart > bodyLength) {
            throw new ProtocolException("the Content-Length is absent, or shorter than the body");
        }
        return bodyStart != ABSENT && length - bodyStart == bodyLength;
    }

    /** Prepares for the next response. */
    void clear() {
        length = 0;
        lineStart = 0;
        bodyStart = ABSENT;
        bodyLength = ABSENT;
        isKeepAlive = true;
    }

    int getStatus() {
        return status;
    }

    boolean isKeepAlive() {
        return isKeepAlive;
    }

    /** Returns the buffer, which holds the body from getBodyStart on. */
    byte[] getBytes() {
        return bytes;
    }

    int getBodyStart() {
        return bodyStart;
    }

    int getBodyLength() {
        return bodyLength;
    }

    String getBodyText() {
        return new String(bytes, bodyStart, bodyLength, StandardCharsets.UTF_8);
    }

    /** lineEnd is the index of the line's carriage return. */
    private void parseLine(int lineEnd) throws ProtocolException {
        if (lineStart == 0) {
            int statusEnd = STATUS_PREFIX.length() + STATUS_DIGITS;
            if (lineEnd < statusEnd || !hasText(0, lineEnd, STATUS_PREFIX)) {
                throw new ProtocolException("the status line is not that of HTTP/1.1");
            }
            status = parseNumber(STATUS_PREFIX.length(), statusEnd);
        } else if (lineEnd == lineStart) {
            bodyStart = lineEnd + 2;
        } else if (hasText(lineStart, lineEnd, CONTENT_LENGTH)) {
            bodyLength = parseNumber(skipSpaces(lineStart + CONTENT_LENGTH.length()), lineEnd);
        } else if (hasText(lineStart, lineEnd, CONNECTION)) {
            isKeepAlive = !hasText(skipSpaces(lineStart + CONNECTION.length()), lineEnd, "close");
        }
    }

    private boolean hasText(int start, int end, String lowerCaseText) {
        for (int offset = 0; offset < lowerCaseText.length(); offset++) {
            if (start + offset >= end || Character.toLowerCase(bytes[start + offset]) != lowerCaseText.charAt(offset)) {
                return false;
            }
        }
        return true;
    }

    private int skipSpaces(int start) {
        int offset = start;
        while (bytes[offset] == ' ') {
            offset++;
        }
        return offset;
    }

    private int parseNumber(int start, int end) throws ProtocolException {
        int value = 0;
        for (int offset = start; offset < end; offset++) {
            if (bytes[offset] < '0' || bytes[offset] > '9' || value > MAX_BYTES) {
                throw new ProtocolException("the status or Content-Length is not a number up to " + MAX_BYTES);
            }
            value = 10 * value + bytes[offset] - '0';
        }
        return value;
    }
}
