package io.stitchgraph.kafka;

import io.stitchgraph.client.StitchgraphException;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** Writes records to the cluster. Owned by the task's thread. After an exception, the same call may be repeated. */
interface RecordWriter extends AutoCloseable {
    /** Accepts records, and may return before the cluster has acknowledged them. */
    void writeRecords(Collection<SinkRecord> records);

    /** Waits until every accepted record is acknowledged, or reported as bad. */
    default void flushRecords() {}

    default boolean hasUnacknowledgedRecords() {
        return false;
    }

    /** Precedes the first fetch from partitions. */
    default void openPartitions(Collection<TopicPartition> partitions) {}

    /** Follows a successful {@link #writeRecords}. Returns the partitions that must be read again from their start. */
    default Set<TopicPartition> takePartitionsToRewind() {
        return Set.of();
    }

    default void releasePartitions(Collection<TopicPartition> partitions) {}

    @Override
    default void close() {}

    /** Returns the partition from which record was fetched, whatever a transformation has made of its topic. */
    static TopicPartition getPartition(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    /** Waits for a call of the client, which ends by its timeout, and throws its own exception. */
    static <T> T awaitResult(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof StitchgraphException cause ? cause : e;
        }
    }
}
