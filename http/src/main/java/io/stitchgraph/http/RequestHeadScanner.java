package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for request heads (journal/http-hot-path.md). It recognizes a complete GET or POST of HTTP/1.1 in
 * printable ASCII that keeps the connection open, and whose body is absent or has a Content-Length.
 *
 * <p>It never refuses a request. On any other input it consumes nothing, and Netty's decoder decides. So its one
 * obligation is that each result equals {@link RequestHead#fromRequest} of that decoder's. Owned by one HTTP thread.
 */
final class RequestHeadScanner {
    private static final int MAX_HEAD_BYTES = 2048;
    private static final int MAX_LENGTH_DIGIT_COUNT = 9;

    /** The input is followed by a zero, at which every scan stops. */
    private final byte[] bytes = new byte[MAX_HEAD_BYTES + 1];

    private int position;

    /** Consumes the head at the start of input, or returns null. */
    @Nullable
    RequestHead scanHead(ByteBuf input) {
        int length = Math.min(input.readableBytes(), MAX_HEAD_BYTES);
        input.getBytes(input.readerIndex(), bytes, 0, length);
        bytes[length] = 0;
        position = 0;
        String method = scanText("GET ") ? "GET" : scanText("POST ") ? "POST" : null;
        if (method == null || bytes[position] != '/') {
            return null;
        }
        String target = scanString('!');
        RequestHead head = scanText(" HTTP/1.1\r\n") ? scanHeaders(method, target) : null;
        if (head != null) {
            input.skipBytes(position);
        }
        return head;
    }

    private @Nullable RequestHead scanHeaders(String method, String target) {
        String host = null;
        String authorization = null;
        long contentLength = -1;
        boolean isJson = false;
        while (!scanText("\r\n")) {
            boolean isPlain;
            if (scanLowerCase("host: ")) {
                isPlain = host == null;
                host = scanString('!');
            } else if (scanLowerCase("content-length: ")) {
                isPlain = contentLength < 0;
                contentLength = scanNumber();
                isPlain &= contentLength >= 0;
            } else if (scanLowerCase("content-type: application/json")) {
                isPlain = !isJson;
                isJson = true;
                if (bytes[position] == ';') {
                    skipCharacters(' ');
                }
            } else if (scanLowerCase("authorization: ")) {
                isPlain = authorization == null && bytes[position] != ' ';
                authorization = scanString(' ');
                isPlain &= bytes[position - 1] != ' ';
            } else {
                isPlain = scanLowerCase("connection: keep-alive") || skipUnusedHeader();
            }
            if (!isPlain || !scanText("\r\n")) {
                return null;
            }
        }
        return new RequestHead(
                method,
                target,
                HttpVersion.HTTP_1_1,
                true,
                Math.max(0, contentLength),
                false,
                false,
                isJson,
                host,
                authorization,
                null,
                null);
    }

    /** Returns false if the header is malformed, or if the server or Netty's decoder could act on it. */
    private boolean skipUnusedHeader() {
        if (scanLowerCase("host")
                || scanLowerCase("content-")
                || scanLowerCase("authorization")
                || scanLowerCase("connection")
                || scanLowerCase("transfer-encoding")
                || scanLowerCase("expect")
                || scanLowerCase("origin")
                || scanLowerCase("sec-")) {
            return false;
        }
        int start = position;
        while (isNameCharacter(bytes[position])) {
            position++;
        }
        if (position == start || bytes[position] != ':') {
            return false;
        }
        skipCharacters(' ');
        return true;
    }

    private static boolean isNameCharacter(byte value) {
        int lowerCase = toLowerCase(value);
        return (lowerCase >= 'a' && lowerCase <= 'z') || (value >= '0' && value <= '9') || value == '-';
    }

    /** Returns -1 if there is no digit. */
    private int scanNumber() {
        int start = position;
        int value = 0;
        while (position - start < MAX_LENGTH_DIGIT_COUNT && bytes[position] >= '0' && bytes[position] <= '9') {
            value = value * 10 + bytes[position++] - '0';
        }
        return position == start ? -1 : value;
    }

    private String scanString(char minCharacter) {
        int start = position;
        skipCharacters(minCharacter);
        return new String(bytes, start, position - start, ISO_8859_1);
    }

    private void skipCharacters(char minCharacter) {
        int index = position;
        while (bytes[index] >= minCharacter && bytes[index] <= '~') {
            index++;
        }
        position = index;
    }

    /** Consumes expected, or nothing. */
    private boolean scanText(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (bytes[position + index] != expected.charAt(index)) {
                return false;
            }
        }
        position += expected.length();
        return true;
    }

    /** Consumes expected in any letter case, or nothing. */
    private boolean scanLowerCase(String expected) {
        for (int index = 0; index < expected.length(); index++) {
            if (toLowerCase(bytes[position + index]) != expected.charAt(index)) {
                return false;
            }
        }
        position += expected.length();
        return true;
    }

    private static int toLowerCase(byte value) {
        return value >= 'A' && value <= 'Z' ? value + ('a' - 'A') : value;
    }
}
