package io.stitchgraph.kafka;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * How far the ban changes of one partition have been applied.
 *
 * @param appliedEndOffset every change below this offset that has been sent is acknowledged
 * @param sentEndOffset no change from this offset on has been sent; those between the two offsets may have taken effect
 * @param basedOnVersion the version with which every copy of the changes between the two offsets is sent
 * @param timestamps those of the records below sentEndOffset
 */
record BanProgress(
        long appliedEndOffset, long sentEndOffset, long basedOnVersion, Start start, SentTimestamps timestamps) {
    /**
     * Where the progress in this cluster began.
     *
     * @param offset no change below this offset has been sent
     * @param version the cluster's version before the first change
     * @param replayEndOffset the changes below this offset have been sent to another cluster, of which this may be a copy
     */
    record Start(long offset, long version, long replayEndOffset) {}

    /** Returns the progress before the first batch. */
    static BanProgress createInitial(long replayEndOffset) {
        return new BanProgress(0, 0, 0, new Start(0, 0, replayEndOffset), SentTimestamps.NONE);
    }

    /** value and details are the results of the two encoders. Release 0.6.0 has written no details. */
    static BanProgress decode(String value, @Nullable String details) {
        long[] offsets = parseNumbers(value);
        if (details == null) {
            return new BanProgress(offsets[0], offsets[1], offsets[2], new Start(0, 0, 0), SentTimestamps.NONE);
        }
        long[] numbers = parseNumbers(details);
        return new BanProgress(
                offsets[0],
                offsets[1],
                offsets[2],
                new Start(numbers[0], numbers[1], numbers[2]),
                SentTimestamps.decode(Arrays.copyOfRange(numbers, 3, numbers.length)));
    }

    private static long[] parseNumbers(String text) {
        return Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    }

    /** Kafka stores this text and the details, so later releases must be able to read them. */
    String encodeValue() {
        return appliedEndOffset + " " + sentEndOffset + " " + basedOnVersion;
    }

    String encodeDetails() {
        return LongStream.concat(
                        LongStream.of(start.offset(), start.version(), start.replayEndOffset()), timestamps.encode())
                .mapToObj(Long::toString)
                .collect(Collectors.joining(" "));
    }

    /** Returns the progress before batch is sent with version. */
    BanProgress withBatch(List<SinkRecord> batch, long version) {
        long offset = batch.get(0).originalKafkaOffset();
        return new BanProgress(
                offset,
                batch.get(batch.size() - 1).originalKafkaOffset() + 1,
                version,
                sentEndOffset <= start.offset() ? new Start(offset, version, start.replayEndOffset()) : start,
                timestamps.withRecords(batch));
    }

    BanProgress withAppliedEndOffset(long offset) {
        return new BanProgress(offset, sentEndOffset, basedOnVersion, start, timestamps);
    }

    /** Returns true if the progress has passed record without sending it, as it does if the consumer's offset is moved. */
    boolean hasOmitted(SinkRecord record) {
        return record.originalKafkaOffset() < appliedEndOffset
                && (record.originalKafkaOffset() < start.offset() || timestamps.hasGapAt(record));
    }

    /** Returns true if another record was sent with the offset of record, so the partition has been truncated since. */
    boolean isReplacement(SinkRecord record) {
        return record.originalKafkaOffset() < sentEndOffset && timestamps.excludesRecord(record);
    }

    /** Returns the progress in which no record from offset on has been sent. */
    BanProgress truncateAt(long offset) {
        return new BanProgress(
                Math.min(appliedEndOffset, offset),
                offset,
                basedOnVersion,
                new Start(start.offset(), start.version(), Math.min(start.replayEndOffset(), offset)),
                timestamps.truncateAt(offset));
    }
}
