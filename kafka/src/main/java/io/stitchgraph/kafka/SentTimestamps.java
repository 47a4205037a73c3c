package io.stitchgraph.kafka;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The timestamps of a partition's sent records, which tell a redelivered record from a new one with the same offset.
 * Immutable.
 *
 * @param startOffset maxTimestamp covers the records from this offset on
 * @param recentTimestamps those of the last records, by their offset
 */
record SentTimestamps(long startOffset, long maxTimestamp, NavigableMap<Long, Long> recentTimestamps) {
    static final SentTimestamps NONE = new SentTimestamps(Long.MAX_VALUE, -1, new TreeMap<>());

    private static final int RECENT_RECORD_COUNT = 100;

    static SentTimestamps decode(long[] numbers) {
        NavigableMap<Long, Long> recentTimestamps = new TreeMap<>();
        for (int index = 2; index < numbers.length; index += 2) {
            recentTimestamps.put(numbers[index], numbers[index + 1]);
        }
        return new SentTimestamps(numbers[0], numbers[1], recentTimestamps);
    }

    LongStream encode() {
        return LongStream.concat(
                LongStream.of(startOffset, maxTimestamp),
                recentTimestamps.entrySet().stream()
                        .flatMapToLong(entry -> LongStream.of(entry.getKey(), entry.getValue())));
    }

    SentTimestamps withRecords(List<SinkRecord> records) {
        NavigableMap<Long, Long> timestamps = new TreeMap<>(recentTimestamps);
        records.stream()
                .filter(record -> record.timestamp() != null)
                .forEach(record -> timestamps.put(record.originalKafkaOffset(), record.timestamp()));
        long newMaxTimestamp = timestamps.values().stream().reduce(maxTimestamp, Math::max);
        while (timestamps.size() > RECENT_RECORD_COUNT) {
            timestamps.pollFirstEntry();
        }
        return new SentTimestamps(
                Math.min(startOffset, records.get(0).originalKafkaOffset()), newMaxTimestamp, timestamps);
    }

    SentTimestamps truncateAt(long offset) {
        return new SentTimestamps(startOffset, maxTimestamp, new TreeMap<>(recentTimestamps.headMap(offset)));
    }

    /** Returns true if record is not among the recent records, although it follows the first of them. */
    boolean hasGapAt(SinkRecord record) {
        Long previousOffset = recentTimestamps.floorKey(record.originalKafkaOffset());
        return record.timestamp() != null && previousOffset != null && previousOffset < record.originalKafkaOffset();
    }

    /** Returns true if the timestamp of record shows that it is none of the sent records. */
    boolean excludesRecord(SinkRecord record) {
        Long timestamp = record.timestamp();
        Long sentTimestamp = recentTimestamps.get(record.originalKafkaOffset());
        return timestamp != null
                && record.originalKafkaOffset() >= startOffset
                && (sentTimestamp != null ? !sentTimestamp.equals(timestamp) : timestamp > maxTimestamp);
    }
}
