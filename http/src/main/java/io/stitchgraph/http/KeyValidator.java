package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Validates node keys and edge types, and encodes them as UTF-8. Thread-safe. */
public final class KeyValidator {
    static final int MAX_KEY_BYTES = 256;
    static final int MAX_TYPE_BYTES = 64;

    private final String[] placeholderIds;
    private final boolean[] canStartRefusedId = new boolean[128];

    public KeyValidator(Collection<String> placeholderIds) {
        this.placeholderIds = placeholderIds.toArray(String[]::new);
        for (char first = 0; first < canStartRefusedId.length; first++) {
            String prefix = String.valueOf(first);
            canStartRefusedId[first] =
                    first == ' ' || placeholderIds.stream().anyMatch(id -> id.regionMatches(true, 0, prefix, 0, 1));
        }
    }

    /** Returns why key is refused, such as "has a blank id", or null if it is valid. */
    public @Nullable String findKeyError(String key) {
        try {
            encodeKey(key.toCharArray(), 0, key.length());
            return null;
        } catch (InvalidTextException e) {
            return e.getReason();
        }
    }

    /** Returns why an edge type is refused, or null if it is valid. */
    public static @Nullable String findTypeError(String type) {
        try {
            encodeText(type.toCharArray(), 0, type.length(), MAX_TYPE_BYTES);
            return null;
        } catch (InvalidTextException e) {
            return e.getReason();
        }
    }

    byte[] encodeKey(char[] text, int offset, int length) throws InvalidTextException {
        byte[] key = encodeText(text, offset, length, MAX_KEY_BYTES);
        int end = offset + length;
        int idStart = findIdStart(text, offset, end);
        if (isBlank(text, idStart, end)) {
            throw new InvalidTextException("has a blank id");
        }
        for (String placeholderId : placeholderIds) {
            if (equalsIgnoreCase(placeholderId, text, idStart, end)) {
                throw new InvalidTextException("has the placeholder id '" + placeholderId + "'");
            }
        }
        return key;
    }

    /** A key for which this returns false may still be valid, if it is not ASCII. */
    boolean isValidAsciiKey(byte[] key) {
        for (byte value : key) {
            if (value < ' ' || value > '~') {
                return false;
            }
        }
        return key.length >= 1 && key.length <= MAX_KEY_BYTES && hasValidId(key);
    }

    /** key has 1 to {@link #MAX_KEY_BYTES} printable ASCII characters. Most ids pass on their first character. */
    boolean hasValidId(byte[] key) {
        int separatorIndex = 0;
        while (separatorIndex < key.length && key[separatorIndex] != ':') {
            separatorIndex++;
        }
        int idStart = separatorIndex == key.length ? 0 : separatorIndex + 1;
        if (idStart < key.length && !canStartRefusedId[key[idStart]]) {
            return true;
        }
        return findKeyError(new String(key, UTF_8)) == null;
    }

    /** Encodes text that must have 1 to maxBytes bytes, no control character and no unpaired surrogate. */
    static byte[] encodeText(char[] text, int offset, int length, int maxBytes) throws InvalidTextException {
        checkLength(length, maxBytes);
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            char character = text[offset + index];
            if (character < ' ' || character > '~') {
                return encodeUnicode(new String(text, offset, length), maxBytes);
            }
            bytes[index] = (byte) character;
        }
        return bytes;
    }

    private static byte[] encodeUnicode(String text, int maxBytes) throws InvalidTextException {
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (Character.isISOControl(codePoint)) {
                throw new InvalidTextException("has the control character U+%04X".formatted(codePoint));
            }
            if (Character.getType(codePoint) == Character.SURROGATE) {
                throw new InvalidTextException("has the unpaired surrogate U+%04X".formatted(codePoint));
            }
            index += Character.charCount(codePoint);
        }
        byte[] bytes = text.getBytes(UTF_8);
        checkLength(bytes.length, maxBytes);
        return bytes;
    }

    private static void checkLength(int length, int maxBytes) throws InvalidTextException {
        if (length == 0 || length > maxBytes) {
            throw new InvalidTextException("must have 1 to " + maxBytes + " bytes of UTF-8");
        }
    }

    private static int findIdStart(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text[index] == ':') {
                return index + 1;
            }
        }
        return start;
    }

    private static boolean isBlank(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (!Character.isSpaceChar(text[index])) {
                return false;
            }
        }
        return true;
    }

    private static boolean equalsIgnoreCase(String expected, char[] text, int start, int end) {
        return expected.length() == end - start && expected.equalsIgnoreCase(new String(text, start, end - start));
    }

    /** The reason completes a sentence whose subject is the name of the field. */
    static final class InvalidTextException extends Exception {
        private final String reason;

        InvalidTextException(String reason) {
            super(reason, null, false, false);
            this.reason = reason;
        }

        String getReason() {
            return reason;
        }
    }
}
