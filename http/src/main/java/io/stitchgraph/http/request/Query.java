package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.ReadMode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The path and the query parameters of a request. Every method refuses a bad value with a 400 that names it. */
public final class Query {
    public static final long MAX_VERSION = (1L << 53) - 1;
    public static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
    public static final long MAX_LAG_MILLIS = 60_000;
    private static final int MAX_DIGIT_COUNT = 18;

    private final String target;
    private final List<String> names;

    /** The decoded bytes, at the index of their name. */
    private final byte[] @Nullable [] values;

    private final long timeoutMillis;

    /** target has one char for each byte. */
    public Query(String target, Route route) {
        this.target = target;
        names = route.parameterNames;
        values = new byte[names.size()][];
        if (route != Route.CONSOLE) { // The console's script interprets its query string.
            parseParameters();
        }
        timeoutMillis = getLong("timeoutMillis", 1, Integer.MAX_VALUE, DEFAULT_TIMEOUT_MILLIS);
    }

    static int findPathEnd(String target) {
        return findCharacter(target, '#', 0, findCharacter(target, '?', 0, target.length()));
    }

    /** Returns end if character is absent. */
    private static int findCharacter(String text, char character, int start, int end) {
        int index = text.indexOf(character, start, end);
        return index < 0 ? end : index;
    }

    private void parseParameters() {
        if (target.indexOf('#') >= 0) {
            throw ApiException.createInvalidArgument("the query string must encode '#' as %23");
        }
        for (int start = findPathEnd(target) + 1; start < target.length(); start++) {
            if (target.charAt(start) != '&' && target.charAt(start) != '=') {
                int end = findCharacter(target, '&', start, target.length());
                int nameEnd = findCharacter(target, '=', start, end);
                byte[] value = decodeComponent(Math.min(nameEnd + 1, end), end);
                int nameIndex = findNameIndex(start, nameEnd);
                if (values[nameIndex] != null) {
                    throw ApiException.createInvalidArgument(names.get(nameIndex) + " is given twice");
                }
                values[nameIndex] = value;
                start = end;
            }
        }
    }

    private int findNameIndex(int start, int end) {
        for (int index = 0; index < names.size(); index++) {
            if (names.get(index).length() == end - start && target.startsWith(names.get(index), start)) {
                return index;
            }
        }
        String decodedName = new String(decodeComponent(start, end), ISO_8859_1);
        if (!names.contains(decodedName)) {
            throw ApiException.createInvalidArgument(
                    ApiException.abbreviateText(decodedName) + " is not a known parameter; expected one of " + names);
        }
        return names.indexOf(decodedName);
    }

    /** Netty's QueryStringDecoder would build a map of lists of strings, from which a key's bytes must be recovered. */
    private byte[] decodeComponent(int start, int end) {
        byte[] bytes = new byte[end - start];
        int length = 0;
        for (int index = start; index < end; index++) {
            char character = target.charAt(index);
            if (character != '%') {
                bytes[length++] = (byte) (character == '+' ? ' ' : character);
            } else if (index + 2 < end
                    && HexFormat.isHexDigit(target.charAt(index + 1))
                    && HexFormat.isHexDigit(target.charAt(index + 2))) {
                bytes[length++] = (byte) HexFormat.fromHexDigits(target, index + 1, index + 3);
                index += 2;
            } else {
                throw ApiException.createInvalidArgument("the query string has a malformed percent escape");
            }
        }
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }

    public String getPath() {
        return target.substring(0, findPathEnd(target));
    }

    public String getRawQueryString() {
        return target.substring(Math.min(findPathEnd(target) + 1, target.length()));
    }

    public long getTimeoutMillis() {
        return timeoutMillis;
    }

    public boolean hasParameter(String name) {
        return findValue(name) != null;
    }

    public String getString(String name) {
        return new String(getValue(name), ISO_8859_1);
    }

    private byte @Nullable [] findValue(String name) {
        int index = names.indexOf(name);
        return index < 0 ? null : values[index];
    }

    private byte[] getValue(String name) {
        byte[] value = findValue(name);
        if (value == null) {
            throw ApiException.createInvalidArgument(name + " is required");
        }
        return value;
    }

    /** Does not check whether the id is a placeholder. */
    public byte[] getKey(String name) {
        try {
            return KeyValidator.checkText(getValue(name), KeyValidator.MAX_KEY_BYTES);
        } catch (KeyValidator.InvalidTextException e) {
            throw ApiException.createInvalidArgument(name + " " + e.getReason());
        }
    }

    public long getLong(String name, long min, long max, long defaultValue) {
        return hasParameter(name) ? parseLong(name, getString(name), min, max) : defaultValue;
    }

    /** Parses unsigned decimal digits. min must not be negative. */
    public static long parseLong(String name, String text, long min, long max) {
        boolean isNumber = !text.isEmpty() && text.length() <= MAX_DIGIT_COUNT;
        for (int index = 0; isNumber && index < text.length(); index++) {
            isNumber = text.charAt(index) >= '0' && text.charAt(index) <= '9';
        }
        return checkRange(name, isNumber ? Long.parseLong(text) : -1, min, max);
    }

    public static long checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw ApiException.createInvalidArgument(name + " must be an integer from " + min + " to " + max);
        }
        return value;
    }

    /** Returns false if the parameter is absent. */
    public boolean getBoolean(String name) {
        return hasParameter(name)
                && switch (getString(name)) {
                    case "true" -> true;
                    case "false" -> false;
                    default -> throw ApiException.createInvalidArgument(name + " must be true or false");
                };
    }

    public ReadMode getReadMode() {
        if (hasParameter("version")) {
            refuseCombination("version", "maxLagMillis");
            return new ReadMode.Pinned(parseLong("version", getString("version"), 0, MAX_VERSION));
        }
        if (hasParameter("maxLagMillis")) {
            return new ReadMode.Stale(parseLong("maxLagMillis", getString("maxLagMillis"), 1, MAX_LAG_MILLIS));
        }
        return ReadMode.FRESH;
    }

    public void refuseCombination(String givenName, String... excludedNames) {
        for (String excludedName : excludedNames) {
            if (hasParameter(excludedName)) {
                throw ApiException.createInvalidArgument(givenName + " cannot be combined with " + excludedName);
            }
        }
    }
}
