package io.stitchgraph.http.transport;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the Date header, which is formatted once in each second. Thread-safe. */
final class DateHeader {
    private record Entry(long epochSecond, AsciiString value) {}

    private static volatile Entry cachedEntry = new Entry(Long.MIN_VALUE, AsciiString.EMPTY_STRING);

    private DateHeader() {}

    static AsciiString getValue() {
        long epochSecond = System.currentTimeMillis() / 1000;
        Entry entry = cachedEntry;
        if (entry.epochSecond() != epochSecond) {
            entry = new Entry(
                    epochSecond, AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)))));
            cachedEntry = entry;
        }
        return entry.value();
    }
}
