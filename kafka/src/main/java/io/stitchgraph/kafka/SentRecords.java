package io.stitchgraph.kafka;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.apache.kafka.connect.sink.SinkRecord;

/** One page of the log of a partition's sent records, by their offset. Immutable. */
record SentRecords(NavigableMap<Long, Entry> entries) {
    static final SentRecords NONE = new SentRecords(new TreeMap<>());
    static final long NO_TIMESTAMP = -1;

    private static final int FIELD_COUNT = 5;

    /**
     * @param timestamp tells a redelivered record from a new one with the same offset
     * @param basedOnVersion the cluster's last version before the record was sent
     * @param sendMillis the cluster's time then
     * @param appliedVersion a version that has the record's outcome, or 0 until that is acknowledged
     */
    record Entry(long timestamp, long basedOnVersion, long sendMillis, long appliedVersion) {}

    static long getTimestamp(SinkRecord record) {
        Long timestamp = record.timestamp();
        return timestamp == null ? NO_TIMESTAMP : timestamp;
    }

    static long[] parseNumbers(String text) {
        return text.isEmpty()
                ? new long[0]
                : Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    }

    static SentRecords decode(String text) {
        long[] numbers = parseNumbers(text);
        for (int index = FIELD_COUNT; index < numbers.length; index++) {
            numbers[index] += numbers[index - FIELD_COUNT];
        }
        NavigableMap<Long, Entry> entries = new TreeMap<>();
        for (int index = 0; index < numbers.length; index += FIELD_COUNT) {
            entries.put(
                    numbers[index],
                    new Entry(numbers[index + 1], numbers[index + 2], numbers[index + 3], numbers[index + 4]));
        }
        return new SentRecords(entries);
    }

    /** Each number is the difference from the same field of the previous entry. */
    String encode() {
        var text = new StringJoiner(" ");
        long[] previous = new long[FIELD_COUNT];
        entries.forEach((offset, entry) -> {
            long[] fields = {offset, entry.timestamp, entry.basedOnVersion, entry.sendMillis, entry.appliedVersion};
            for (int index = 0; index < FIELD_COUNT; index++) {
                text.add(Long.toString(fields[index] - previous[index]));
                previous[index] = fields[index];
            }
        });
        return text.toString();
    }

    /** Returns true if offset is in this page or after it. */
    boolean startsAtOrBefore(long offset) {
        return entries.floorKey(offset) != null;
    }

    SentRecords withBatch(List<SinkRecord> batch, long basedOnVersion, long sendMillis) {
        NavigableMap<Long, Entry> newEntries = new TreeMap<>(entries);
        batch.forEach(record -> newEntries.put(
                record.originalKafkaOffset(), new Entry(getTimestamp(record), basedOnVersion, sendMillis, 0)));
        return new SentRecords(newEntries);
    }

    /** Gives version to each unacknowledged entry below endOffset. */
    SentRecords withAppliedVersion(long endOffset, long version) {
        NavigableMap<Long, Entry> newEntries = new TreeMap<>(entries);
        newEntries
                .headMap(endOffset)
                .replaceAll((offset, entry) -> entry.appliedVersion != 0
                        ? entry
                        : new Entry(entry.timestamp, entry.basedOnVersion, entry.sendMillis, version));
        return new SentRecords(newEntries);
    }

    SentRecords truncateAt(long offset) {
        return new SentRecords(new TreeMap<>(entries.headMap(offset)));
    }
}
