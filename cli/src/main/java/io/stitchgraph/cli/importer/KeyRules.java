package io.stitchgraph.cli.importer;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The server's rules for keys and types. Checking them here keeps one bad row from failing a whole request. */
final class KeyRules {
    private static final int MAX_KEY_BYTES = 256;
    private static final int MAX_TYPE_BYTES = 64;

    private final List<String> placeholderIds;

    KeyRules(List<String> placeholderIds) {
        this.placeholderIds = List.copyOf(placeholderIds);
    }

    /** Returns the reason why key is invalid, or null. */
    @Nullable
    String findKeyError(String key) {
        String error = findTextError(key, MAX_KEY_BYTES);
        if (error != null) {
            return error;
        }
        int idStart = key.indexOf(':') + 1;
        int index = idStart;
        while (index < key.length() && Character.isSpaceChar(key.charAt(index))) {
            index++;
        }
        if (index == key.length()) {
            return "has a blank id";
        }
        for (String id : placeholderIds) {
            if (id.length() == key.length() - idStart && key.regionMatches(true, idStart, id, 0, id.length())) {
                return "has the placeholder id '" + id + "'";
            }
        }
        return null;
    }

    /** Returns the reason why type is invalid, or null. */
    static @Nullable String findTypeError(String type) {
        return findTextError(type, MAX_TYPE_BYTES);
    }

    private static @Nullable String findTextError(String text, int maxBytes) {
        boolean isAscii = true;
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            if (codePoint < ' ' || codePoint > '~') {
                if (Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.SURROGATE) {
                    return "has the invalid character U+%04X".formatted(codePoint);
                }
                isAscii = false;
            }
        }
        int byteCount = isAscii ? text.length() : text.getBytes(StandardCharsets.UTF_8).length;
        return byteCount == 0 || byteCount > maxBytes ? "must have 1 to " + maxBytes + " bytes of UTF-8" : null;
    }
}
