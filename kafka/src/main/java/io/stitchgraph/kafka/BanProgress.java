package io.stitchgraph.kafka;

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
 * @param logStartOffset the log of sent records is complete from this offset on. Release 0.6.0 has kept none.
 * @param maxTimestamp the highest timestamp that the log has had
 * @param lastPage the end of that log. {@link BanLease} has its other pages.
 */
record BanProgress(
        long appliedEndOffset,
        long sentEndOffset,
        long basedOnVersion,
        Start start,
        long logStartOffset,
        long maxTimestamp,
        SentRecords lastPage) {
    private static final String PAGE_SEPARATOR = ";";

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
        return createWithoutLog(new long[3], replayEndOffset);
    }

    /** value and details are the results of the two encoders. Release 0.6.0 has written no details. */
    static BanProgress decode(String value, @Nullable String details) {
        long[] offsets = SentRecords.parseNumbers(value);
        if (details == null) {
            return createWithoutLog(offsets, 0);
        }
        String[] parts = details.split(PAGE_SEPARATOR, -1);
        long[] numbers = SentRecords.parseNumbers(parts[0]);
        return new BanProgress(
                offsets[0],
                offsets[1],
                offsets[2],
                new Start(numbers[0], numbers[1], numbers[2]),
                numbers[3],
                numbers[4],
                SentRecords.decode(parts[1]));
    }

    private static BanProgress createWithoutLog(long[] offsets, long replayEndOffset) {
        return new BanProgress(
                offsets[0],
                offsets[1],
                offsets[2],
                new Start(0, 0, replayEndOffset),
                Long.MAX_VALUE,
                SentRecords.NO_TIMESTAMP,
                SentRecords.NONE);
    }

    /** Kafka stores this text and the details, so later releases must be able to read them. */
    String encodeValue() {
        return appliedEndOffset + " " + sentEndOffset + " " + basedOnVersion;
    }

    String encodeDetails() {
        return LongStream.of(start.offset(), start.version(), start.replayEndOffset(), logStartOffset, maxTimestamp)
                        .mapToObj(Long::toString)
                        .collect(Collectors.joining(" "))
                + PAGE_SEPARATOR
                + lastPage.encode();
    }

    /** Returns the progress before batch is sent with version, which the cluster had at its time sendMillis. */
    BanProgress withBatch(List<SinkRecord> batch, long version, long sendMillis) {
        long offset = batch.get(0).originalKafkaOffset();
        return new BanProgress(
                offset,
                batch.get(batch.size() - 1).originalKafkaOffset() + 1,
                version,
                sentEndOffset <= start.offset() ? new Start(offset, version, start.replayEndOffset()) : start,
                Math.min(logStartOffset, offset),
                batch.stream().mapToLong(SentRecords::getTimestamp).reduce(maxTimestamp, Math::max),
                lastPage.withBatch(batch, version, sendMillis));
    }

    /** Returns the progress in which version has the outcome of every sent change below endOffset. */
    BanProgress withAcknowledgement(long endOffset, long version) {
        return new BanProgress(
                endOffset,
                sentEndOffset,
                basedOnVersion,
                start,
                logStartOffset,
                maxTimestamp,
                lastPage.withAppliedVersion(endOffset, version));
    }

    BanProgress withLastPage(SentRecords page) {
        return new BanProgress(
                appliedEndOffset, sentEndOffset, basedOnVersion, start, logStartOffset, maxTimestamp, page);
    }

    /** Returns the progress in which no record from offset on has been sent. */
    BanProgress truncateAt(long offset) {
        return new BanProgress(
                Math.min(appliedEndOffset, offset),
                offset,
                basedOnVersion,
                new Start(start.offset(), start.version(), Math.min(start.replayEndOffset(), offset)),
                logStartOffset,
                maxTimestamp,
                lastPage.truncateAt(offset));
    }
}
