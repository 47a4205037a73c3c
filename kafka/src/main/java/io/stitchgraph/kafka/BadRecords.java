package io.stitchgraph.kafka;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Collects records that cannot be stored, each with its first error, for the worker's dead-letter topic. */
final class BadRecords {
    private final List<SinkRecord> records = new ArrayList<>();
    private final IdentityHashMap<SinkRecord, RuntimeException> errorsByRecord = new IdentityHashMap<>();

    void addRecord(SinkRecord record, RuntimeException error) {
        if (errorsByRecord.putIfAbsent(record, error) == null) {
            records.add(record);
        }
    }

    /**
     * Returns once Kafka has acknowledged every report, so that no offset is committed before that.
     *
     * @param reporter null if the connector has neither a dead-letter topic nor an error log
     * @throws ConnectException if the connector does not tolerate errors, or a report fails
     */
    void reportRecords(@Nullable ErrantRecordReporter reporter) {
        List<Future<Void>> reports = new ArrayList<>();
        for (SinkRecord record : records) {
            var error = new DataException(describeRecord(record));
            if (reporter == null) {
                throw new DataException(
                        error.getMessage()
                                + ". To continue after bad records, set errors.tolerance=all and errors.deadletterqueue.topic.name.");
            }
            reports.add(reporter.report(record, error));
        }
        try {
            for (Future<Void> report : reports) {
                report.get();
            }
        } catch (ExecutionException e) {
            throw new ConnectException("a bad record could not be written to the dead-letter topic", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException("interrupted while writing to the dead-letter topic", e);
        }
    }

    String describeRecords() {
        return records.stream().map(this::describeRecord).collect(Collectors.joining("; "));
    }

    private String describeRecord(SinkRecord record) {
        return "topic=" + record.originalTopic() + " partition=" + record.originalKafkaPartition() + " offset="
                + record.originalKafkaOffset() + ": "
                + Objects.requireNonNull(errorsByRecord.get(record)).getMessage();
    }
}
