package io.stitchgraph.http.request;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** The API's text form of a time. */
public final class Times {
    /** The last time whose year has four digits. */
    static final long MAX_EPOCH_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    private static final DateTimeFormatter FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private Times() {}

    /** Returns the epoch milliseconds of an RFC 3339 time, or throws a 400 that names the parameter. */
    public static long parseTime(String name, String text) {
        try {
            // A query string turns the plus sign of an offset into a space.
            return OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException _) {
            throw ApiException.createInvalidArgument(
                    name + " must be a time with an offset, such as 2027-01-08T12:00:00Z");
        }
    }

    /** Returns the time in UTC, with three digits for the milliseconds. */
    public static String formatTime(long epochMillis) {
        return FORMAT.format(Instant.ofEpochMilli(epochMillis));
    }
}
