package io.stitchgraph.kafka;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.connect.sink.SinkRecord;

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

    static BanProgress decode(String text) {
        long[] numbers =
                Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
        boolean isRelease060 = numbers.length == 3;
        return new BanProgress(
                numbers[0],
                numbers[1],
                numbers[2],
                isRelease060 ? new Start(0, 0, 0) : new Start(numbers[3], numbers[4], numbers[5]),
                isRelease060
                        ? SentTimestamps.NONE
                        : SentTimestamps.decode(Arrays.copyOfRange(numbers, 6, numbers.length)));
    }

    /** Kafka stores this text, so later releases must be able to read it. Release 0.6.0 ignores all but three numbers. */
    String encode() {
        return LongStream.concat(
                        LongStream.of(
                                appliedEndOffset,
                                sentEndOffset,
                                basedOnVersion,
                                start.offset(),
                                start.version(),
                                start.replayEndOffset()),
                        timestamps.encode())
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
