package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.stitchgraph.protocol.api.ReadMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;

/** The path and the query parameters of a request. Every method refuses a bad value with a 400 that names it. */
final class Query {
    private static final long MAX_VERSION = (1L << 53) - 1;
    private static final long MAX_LAG_MILLIS = 60_000;
    private static final long DEFAULT_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_DIGIT_COUNT = 18;
    private static final int MAX_PARAMETER_COUNT = 1024;

    private final QueryStringDecoder target;
    private final Map<String, List<String>> parameters;
    private final long timeoutMillis;

    Query(QueryStringDecoder target, Route route) {
        this.target = target;
        if (route == Route.CONSOLE) {
            // The page's script interprets the query string.
            parameters = Map.of();
            timeoutMillis = DEFAULT_TIMEOUT_MILLIS;
            return;
        }
        if (target.uri().indexOf('#') >= 0) {
            throw ApiException.createInvalidArgument("the query string must encode '#' as %23");
        }
        try {
            parameters = target.parameters();
        } catch (IllegalArgumentException _) {
            throw ApiException.createInvalidArgument("the query string has a malformed percent escape");
        }
        parameters.forEach((name, values) -> {
            if (!route.parameterNames.contains(name)) {
                throw ApiException.createInvalidArgument(ApiException.abbreviateText(name)
                        + " is not a known parameter; expected one of " + route.parameterNames);
            }
            if (values.size() > 1) {
                throw ApiException.createInvalidArgument(name + " is given twice");
            }
        });
        timeoutMillis = getLong("timeoutMillis", 1, Integer.MAX_VALUE, DEFAULT_TIMEOUT_MILLIS);
    }

    /** Decodes to one char per byte, because Netty's UTF-8 decoding would replace malformed bytes in a key. */
    static QueryStringDecoder createDecoder(String uri) {
        return new QueryStringDecoder(uri, ISO_8859_1, true, MAX_PARAMETER_COUNT, true);
    }

    String getPath() {
        return target.rawPath();
    }

    String getRawQueryString() {
        return target.rawQuery();
    }

    long getTimeoutMillis() {
        return timeoutMillis;
    }

    boolean hasParameter(String name) {
        return parameters.containsKey(name);
    }

    String getString(String name) {
        List<String> values = parameters.get(name);
        if (values == null) {
            throw ApiException.createInvalidArgument(name + " is required");
        }
        return values.getFirst();
    }

    byte[] getKey(String name, KeyValidator validator) {
        try {
            CharBuffer text =
                    UTF_8.newDecoder().decode(ByteBuffer.wrap(getString(name).getBytes(ISO_8859_1)));
            return validator.encodeKey(text.array(), text.arrayOffset(), text.limit());
        } catch (CharacterCodingException _) {
            throw ApiException.createInvalidArgument(name + " is not valid UTF-8");
        } catch (KeyValidator.InvalidTextException e) {
            throw ApiException.createInvalidArgument(name + " " + e.getReason());
        }
    }

    long getLong(String name, long min, long max, long defaultValue) {
        return hasParameter(name) ? parseLong(name, getString(name), min, max) : defaultValue;
    }

    /** Parses unsigned decimal digits. min must not be negative. */
    static long parseLong(String name, String text, long min, long max) {
        boolean isNumber = !text.isEmpty() && text.length() <= MAX_DIGIT_COUNT;
        for (int index = 0; isNumber && index < text.length(); index++) {
            isNumber = text.charAt(index) >= '0' && text.charAt(index) <= '9';
        }
        long value = isNumber ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw ApiException.createInvalidArgument(name + " must be an integer from " + min + " to " + max);
        }
        return value;
    }

    /** Returns false if the parameter is absent. */
    boolean getBoolean(String name) {
        return hasParameter(name)
                && switch (getString(name)) {
                    case "true" -> true;
                    case "false" -> false;
                    default -> throw ApiException.createInvalidArgument(name + " must be true or false");
                };
    }

    ReadMode getReadMode() {
        if (hasParameter("version")) {
            refuseCombination("version", "maxLagMillis");
            return new ReadMode.Pinned(parseLong("version", getString("version"), 0, MAX_VERSION));
        }
        if (hasParameter("maxLagMillis")) {
            return new ReadMode.Stale(parseLong("maxLagMillis", getString("maxLagMillis"), 1, MAX_LAG_MILLIS));
        }
        return ReadMode.FRESH;
    }

    void refuseCombination(String givenName, String... excludedNames) {
        for (String excludedName : excludedNames) {
            if (hasParameter(excludedName)) {
                throw ApiException.createInvalidArgument(givenName + " cannot be combined with " + excludedName);
            }
        }
    }
}
