package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.EdgeList;
import io.stitchgraph.keys.KeyValidator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for POST /v1/edges (journal/http-hot-path.md). It recognizes valid bodies whose strings are printable
 * ASCII without escapes, and copies each key straight from the body, testing eight bytes at a time.
 *
 * <p>It never refuses a request. On any other input it gives up, and {@link GraphRequests#parseEdgeWrite} decides. So
 * its one obligation is that each result equals that parser's. Each scan method skips leading whitespace, and returns
 * null or false to give up.
 */
final class EdgeWriteScanner {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private static final FieldName EDGES = FieldName.create("edges");
    private static final FieldName CHECK = FieldName.create("check");
    private static final FieldName SOURCE = FieldName.create("source");
    private static final FieldName TARGET = FieldName.create("target");
    private static final FieldName TYPE = FieldName.create("type");

    private static final byte[] SKIP_PLACEHOLDERS = "\"skipPlaceholders\"".getBytes(UTF_8);
    private static final byte[] SKIP_INVALID = "\"skipInvalid\"".getBytes(UTF_8);
    private static final byte[] TRUE = "true".getBytes(UTF_8);

    /** A name of at most six characters with its quotes, as the masked bits of one word. */
    private record FieldName(long bits, long mask, int length) {
        static FieldName create(String name) {
            byte[] quoted = ('"' + name + '"').getBytes(UTF_8);
            long bits = (long) LONGS.get(Arrays.copyOf(quoted, Long.BYTES), 0);
            return new FieldName(bits, -1L >>> (Long.SIZE - Byte.SIZE * quoted.length), quoted.length);
        }
    }

    private final byte[] body;
    private final KeyValidator validator;
    private int position;
    private boolean hasPlaceholderType;
    private byte[] previousType = GraphRequests.DEFAULT_TYPE;

    private EdgeWriteScanner(byte[] body, KeyValidator validator) {
        this.body = body;
        this.validator = validator;
    }

    static Optional<GraphRequests.EdgeWrite> scanBody(byte[] body, KeyValidator validator) {
        return Optional.ofNullable(new EdgeWriteScanner(body, validator).scanEdgeWrite());
    }

    private GraphRequests.@Nullable EdgeWrite scanEdgeWrite() {
        EdgeList edges = null;
        List<byte[]> checkKeys = null;
        List<Integer> skippedIndexes = null;
        if (!scanSymbol('{')) {
            return null;
        }
        do {
            Object value = null;
            if (edges == null && scanFieldName(EDGES)) {
                value = edges = scanEdges();
            } else if (checkKeys == null && scanFieldName(CHECK)) {
                value = checkKeys = scanCheckKeys();
            } else if (skippedIndexes == null
                    && (scanLiteral(SKIP_PLACEHOLDERS) || scanLiteral(SKIP_INVALID))
                    && scanSymbol(':')
                    && scanLiteral(TRUE)) {
                value = skippedIndexes = List.of(); // scanKey stops at a placeholder.
            }
            if (value == null) {
                return null;
            }
        } while (scanSymbol(','));
        if (edges == null || edges.isEmpty() || (skippedIndexes != null && hasPlaceholderType) || !scanSymbol('}')) {
            return null;
        }
        skipWhitespace();
        return position == body.length ? new GraphRequests.EdgeWrite(edges, checkKeys, skippedIndexes) : null;
    }

    private @Nullable EdgeList scanEdges() {
        var edges = new EdgeList.Builder((body.length - position) * 3 / 4);
        return scanArray(GraphRequests.MAX_ITEM_COUNT, () -> scanEdge(edges)) ? edges.build() : null;
    }

    private @Nullable List<byte[]> scanCheckKeys() {
        List<byte[]> keys = new ArrayList<>(1);
        return scanArray(GraphRequests.MAX_CHECK_COUNT, () -> {
                    int start = scanKey();
                    return start >= 0 && keys.add(Arrays.copyOfRange(body, start, position - 1));
                })
                ? keys
                : null;
    }

    private boolean scanArray(int maxCount, BooleanSupplier elementScanner) {
        if (!scanSymbol('[')) {
            return false;
        }
        if (scanSymbol(']')) {
            return true;
        }
        int count = 0;
        do {
            if (count++ == maxCount || !elementScanner.getAsBoolean()) {
                return false;
            }
        } while (scanSymbol(','));
        return scanSymbol(']');
    }

    private boolean scanEdge(EdgeList.Builder edges) {
        int sourceStart = -1;
        int sourceLength = 0;
        int targetStart = -1;
        int targetLength = 0;
        byte[] type = null;
        if (!scanSymbol('{')) {
            return false;
        }
        do {
            boolean isValid = false;
            if (sourceStart < 0 && scanFieldName(SOURCE)) {
                sourceStart = scanKey();
                sourceLength = position - 1 - sourceStart;
                isValid = sourceStart >= 0;
            } else if (targetStart < 0 && scanFieldName(TARGET)) {
                targetStart = scanKey();
                targetLength = position - 1 - targetStart;
                isValid = targetStart >= 0;
            } else if (type == null && scanFieldName(TYPE)) {
                type = scanType();
                isValid = type != null;
            }
            if (!isValid) {
                return false;
            }
        } while (scanSymbol(','));
        if (sourceStart < 0 || targetStart < 0 || !scanSymbol('}')) {
            return false;
        }
        type = type == null ? GraphRequests.DEFAULT_TYPE : type;
        edges.addKey(body, sourceStart, sourceLength)
                .addKey(body, targetStart, targetLength)
                .addType(type, 0, type.length);
        return true;
    }

    /** Like {@link #scanText}. */
    private int scanKey() {
        int start = scanText(KeyValidator.MAX_KEY_BYTES);
        return start >= 0 && validator.findAsciiIdError(body, start, position - 1 - start) == null ? start : -1;
    }

    /** Consecutive edges of one type share its array. */
    private byte @Nullable [] scanType() {
        int start = scanText(KeyValidator.MAX_TYPE_BYTES);
        if (start < 0) {
            return null;
        }
        if (!Arrays.equals(previousType, 0, previousType.length, body, start, position - 1)) {
            previousType = Arrays.copyOfRange(body, start, position - 1);
            hasPlaceholderType |= validator.findAsciiIdError(previousType, 0, previousType.length) != null;
        }
        return previousType;
    }

    /** Returns the index after the opening quote, or -1 to give up. */
    private int scanText(int maxBytes) {
        if (!scanSymbol('"')) {
            return -1;
        }
        int start = position;
        int end = start;
        int plainCount;
        do {
            plainCount = countPlainBytes(readWord(end));
            end += plainCount;
        } while (plainCount == Long.BYTES);
        if (end == start || end - start > maxBytes || end == body.length || body[end] != '"') {
            return -1;
        }
        position = end + 1;
        return start;
    }

    /**
     * Counts the leading bytes of word that are printable ASCII other than a quote or a backslash. A carry or a borrow
     * starts only at a byte that is itself flagged, so the lowest flag is exact.
     */
    private static int countPlainBytes(long word) {
        long flags = word // 0x80 and above
                | (word + LOW_BITS) // 0x7f
                | (word - LOW_BITS * ' ')
                | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                | ((word ^ (LOW_BITS * '\\')) - LOW_BITS);
        return Long.numberOfTrailingZeros(flags & HIGH_BITS) / Byte.SIZE;
    }

    /** Consumes name and its colon, or neither. */
    private boolean scanFieldName(FieldName name) {
        skipWhitespace();
        if ((readWord(position) & name.mask()) != name.bits()) {
            return false;
        }
        int start = position;
        position += name.length();
        if (scanSymbol(':')) {
            return true;
        }
        position = start;
        return false;
    }

    private boolean scanLiteral(byte[] literal) {
        skipWhitespace();
        int end = position + literal.length;
        if (end > body.length || !Arrays.equals(literal, 0, literal.length, body, position, end)) {
            return false;
        }
        position = end;
        return true;
    }

    private boolean scanSymbol(char symbol) {
        skipWhitespace();
        if (position == body.length || body[position] != symbol) {
            return false;
        }
        position++;
        return true;
    }

    private void skipWhitespace() {
        while (position < body.length && isWhitespace(body[position])) {
            position++;
        }
    }

    private static boolean isWhitespace(byte value) {
        return value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t');
    }

    /** Returns the eight bytes at index, with zeros past the end of the body. */
    private long readWord(int index) {
        if (index <= body.length - Long.BYTES) {
            return (long) LONGS.get(body, index);
        }
        return (long) LONGS.get(Arrays.copyOfRange(body, index, index + Long.BYTES), 0);
    }
}
