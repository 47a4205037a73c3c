package io.stitchgraph.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates node keys and edge types, and encodes them as UTF-8. Thread-safe. */
public final class KeyValidator {
    public static final int MAX_KEY_BYTES = 256;
    public static final int MAX_TYPE_BYTES = 64;
    public static final List<String> DEFAULT_PLACEHOLDER_IDS = List.of("null", "undefined", "nan");

    /** Accepts every id. It is for keys that a cluster has already stored, such as those of an export. */
    public static final KeyValidator ALLOWING_PLACEHOLDERS = new KeyValidator();

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private final @Nullable Placeholders placeholders;

    /** placeholderIds is the cluster setting of that name, which {@link Placeholders} interprets. */
    public KeyValidator(Collection<String> placeholderIds) {
        placeholders = new Placeholders(placeholderIds);
    }

    private KeyValidator() {
        placeholders = null;
    }

    /** Returns why key is refused, such as "has a blank id", or null if it is valid. */
    public @Nullable String findKeyError(String key) {
        try {
            return findIdError(encodeText(key.toCharArray(), 0, key.length(), MAX_KEY_BYTES));
        } catch (InvalidTextException e) {
            return e.getReason();
        }
    }

    /** Returns true if id, a key without its type, is blank or marks a missing value. */
    public boolean isPlaceholderId(String id) {
        return placeholders != null && placeholders.matchesId(id);
    }

    /** Returns true if the id of key, the part after its first colon, is blank or marks a missing value. */
    public boolean hasPlaceholderId(String key) {
        return isPlaceholderId(key.substring(key.indexOf(':') + 1));
    }

    /** Removes surrounding spaces of any script, and invisible characters such as a byte order mark. */
    public static String stripPadding(String text) {
        return Placeholders.stripPadding(text);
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

    /** Returns why the id of key is refused, or null. key must have passed {@link #encodeText}. */
    @Nullable
    public String findIdError(byte[] key) {
        return isPrintableAscii(key, 0, key.length)
                ? findAsciiIdError(key, 0, key.length)
                : describeIdError(key, findIdStart(key, 0, key.length), key.length);
    }

    /** The same as {@link #findIdError}, for a key of printable ASCII that is a range of array. */
    public @Nullable String findAsciiIdError(byte[] array, int offset, int length) {
        int idStart = findIdStart(array, offset, offset + length);
        return placeholders != null && placeholders.mayMatchAsciiId(array, idStart, offset + length)
                ? describeIdError(array, idStart, offset + length)
                : null;
    }

    private @Nullable String describeIdError(byte[] array, int idStart, int end) {
        String id = Placeholders.stripPadding(new String(array, idStart, end - idStart, UTF_8));
        if (!isPlaceholderId(id)) {
            return null;
        }
        return id.isEmpty() ? "has a blank id" : "has the placeholder id '" + id + "'";
    }

    /** Tests eight bytes at a time. A carry or a borrow between bytes starts only at one that is itself flagged. */
    public static boolean isPrintableAscii(byte[] array, int offset, int length) {
        if (length < Long.BYTES) {
            for (int index = offset; index < offset + length; index++) {
                if (array[index] < ' ' || array[index] > '~') {
                    return false;
                }
            }
            return true;
        }
        int lastOffset = offset + length - Long.BYTES;
        long flags = flagUnprintableBytes(array, lastOffset);
        for (int index = offset; index < lastOffset; index += Long.BYTES) {
            flags |= flagUnprintableBytes(array, index);
        }
        return flags == 0;
    }

    private static long flagUnprintableBytes(byte[] array, int offset) {
        long word = (long) LONGS.get(array, offset);
        return (word | (word + LOW_BITS) | (word - LOW_BITS * ' ')) & HIGH_BITS;
    }

    /** Returns text if it is UTF-8 that {@link #encodeText} accepts. */
    public static byte[] checkText(byte[] text, int maxBytes) throws InvalidTextException {
        checkLength(text.length, maxBytes);
        if (isPrintableAscii(text, 0, text.length)) {
            return text;
        }
        try {
            CharBuffer characters = UTF_8.newDecoder().decode(ByteBuffer.wrap(text));
            return encodeText(characters.array(), characters.arrayOffset(), characters.limit(), maxBytes);
        } catch (CharacterCodingException e) {
            throw new InvalidTextException("is not valid UTF-8");
        }
    }

    /** Encodes text that must have 1 to maxBytes bytes, no control character and no unpaired surrogate. */
    public static byte[] encodeText(char[] text, int offset, int length, int maxBytes) throws InvalidTextException {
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

    private static int findIdStart(byte[] array, int start, int end) {
        for (int index = start; index < end; index++) {
            if (array[index] == ':') {
                return index + 1;
            }
        }
        return start;
    }

    /** The reason completes a sentence whose subject is the name of the field. */
    public static final class InvalidTextException extends Exception {
        private final String reason;

        InvalidTextException(String reason) {
            super(reason, null, false, false);
            this.reason = reason;
        }

        public String getReason() {
            return reason;
        }
    }
}
