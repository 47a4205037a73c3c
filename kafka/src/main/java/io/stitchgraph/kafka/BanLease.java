package io.stitchgraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive right to write the progress of one source partition, and its log of sent records. A full page of that log is a record
 * of the progress topic until the source has deleted its offsets. It is unusable after an exception.
 */
final class BanLease implements AutoCloseable {
    private static final int FULL_PAGE_RECORD_COUNT = 100;

    /** The progress that key has in the topic, and one page of its log. */
    private final class Log {
        private final String key;
        private BanProgress progress;
        private long cachedPageOffset = -1;
        private SentRecords cachedPage = SentRecords.NONE;

        Log(String key, BanProgress progress) {
            this.key = key;
            this.progress = progress;
        }

        /** Returns the page that has offset, if any page has it. */
        SentRecords readPage(long offset) {
            if (progress.lastPage().startsAtOrBefore(offset)) {
                return progress.lastPage();
            }
            Map.Entry<Long, Long> page = topic.getPageOffsets(key).floorEntry(offset);
            if (page == null || offset < progress.logStartOffset()) {
                return SentRecords.NONE;
            }
            if (page.getValue() != cachedPageOffset) {
                cachedPage = topic.readPage(key, page.getKey());
                cachedPageOffset = page.getValue();
            }
            return cachedPage;
        }

        SentRecords.@Nullable Entry findEntry(SinkRecord record) {
            return readPage(record.originalKafkaOffset()).entries().get(record.originalKafkaOffset());
        }
    }

    private final BanProgressTopic topic;
    private final KafkaProducer<String, String> producer;
    private final TopicPartition source;
    private final Log log;
    private final Map<String, Log> otherLogsByClusterId = new HashMap<>();

    BanLease(
            BanProgressTopic topic,
            KafkaProducer<String, String> producer,
            TopicPartition source,
            String key,
            BanProgress progress) {
        this.topic = topic;
        this.producer = producer;
        this.source = source;
        log = new Log(key, progress);
    }

    /** Adds what the same connector has sent from the same partition to the cluster clusterId. */
    void addOtherCluster(String clusterId, String key, BanProgress progress) {
        otherLogsByClusterId.put(clusterId, new Log(key, progress));
    }

    /** Returns a name that no other connector, cluster, topic or partition has. */
    String getKey() {
        return log.key;
    }

    BanProgress getProgress() {
        return log.progress;
    }

    /** Returns the entry of record in the log of each other cluster that has one, by that cluster's id. */
    Map<String, SentRecords.Entry> findOtherEntries(SinkRecord record) {
        Map<String, SentRecords.Entry> entries = new HashMap<>();
        otherLogsByClusterId.forEach((clusterId, otherLog) -> {
            SentRecords.Entry entry = otherLog.findEntry(record);
            if (entry != null && entry.timestamp() == SentRecords.getTimestamp(record)) {
                entries.put(clusterId, entry);
            }
        });
        return entries;
    }

    /** Returns true if the progress has passed record without sending it, as it does if the consumer's offset is moved. */
    boolean hasOmitted(SinkRecord record) {
        long offset = record.originalKafkaOffset();
        return offset < log.progress.appliedEndOffset()
                && (offset < log.progress.start().offset()
                        || (offset >= log.progress.logStartOffset() && log.findEntry(record) == null));
    }

    /** Returns true if another record was sent with the offset of record, so the partition has been truncated since. */
    boolean isReplacement(SinkRecord record) {
        long offset = record.originalKafkaOffset();
        long timestamp = SentRecords.getTimestamp(record);
        if (offset >= log.progress.sentEndOffset()
                || offset < log.progress.logStartOffset()
                || timestamp == SentRecords.NO_TIMESTAMP) {
            return false;
        }
        SentRecords.Entry entry = log.findEntry(record);
        return entry != null ? entry.timestamp() != timestamp : timestamp > log.progress.maxTimestamp();
    }

    /** Returns once it is durable that batch is sent with version, which the cluster had at its time sendMillis. */
    void writeBatch(List<SinkRecord> batch, long version, long sendMillis) {
        BanProgress progress = log.progress;
        List<ProducerRecord<String, String>> deletions = new ArrayList<>();
        SentRecords fullPage = null;
        if (progress.lastPage().entries().size() >= FULL_PAGE_RECORD_COUNT) {
            fullPage = progress.lastPage();
            progress = progress.withLastPage(SentRecords.NONE);
            long sourceStartOffset = topic.readStartOffset(source);
            deletions.addAll(createDeletionsBefore(log.key, sourceStartOffset));
            otherLogsByClusterId
                    .values()
                    .forEach(other -> deletions.addAll(createDeletionsBefore(other.key, sourceStartOffset)));
        }
        commitProgress(progress.withBatch(batch, version, sendMillis), fullPage, deletions);
    }

    /** Notes that version has the outcome of every sent change below endOffset. The next write makes that durable. */
    void acknowledgeBatch(long endOffset, long version) {
        log.progress = log.progress.withAcknowledgement(endOffset, version);
    }

    /** Returns once it is durable that no record from offset on has been sent. */
    void truncateAt(long offset) {
        SentRecords page = log.readPage(offset);
        long firstOffset = page.entries().isEmpty() ? offset : page.entries().firstKey();
        commitProgress(
                log.progress.withLastPage(page).truncateAt(offset),
                null,
                createDeletions(log.key, topic.getPageOffsets(log.key).tailMap(firstOffset, true)));
    }

    /** Returns once newProgress is durable. */
    void writeProgress(BanProgress newProgress) {
        commitProgress(newProgress, null, List.of());
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private void commitProgress(
            BanProgress progress, @Nullable SentRecords fullPage, List<ProducerRecord<String, String>> deletions) {
        List<ProducerRecord<String, String>> pages = new ArrayList<>(deletions);
        if (fullPage != null) {
            pages.add(topic.createPageRecord(log.key, fullPage.entries().firstKey(), fullPage.encode()));
        }
        ProducerRecord<String, String> record = topic.createRecord(log.key, progress.encodeValue());
        record.headers()
                .add(BanProgressTopic.DETAILS_HEADER, progress.encodeDetails().getBytes(UTF_8));
        producer.beginTransaction();
        List<Future<RecordMetadata>> results =
                pages.stream().map(producer::send).toList();
        producer.send(record);
        producer.commitTransaction();
        for (int index = 0; index < pages.size(); index++) {
            topic.indexPage(
                    pages.get(index).key(),
                    pages.get(index).value() == null
                            ? null
                            : BanProgressTopic.awaitResult(results.get(index)).offset());
        }
        log.progress = progress;
    }

    /** A page ends where the next one starts. */
    private List<ProducerRecord<String, String>> createDeletionsBefore(String key, long sourceStartOffset) {
        NavigableMap<Long, Long> pages = topic.getPageOffsets(key);
        return createDeletions(key, pages.headMap(Objects.requireNonNullElse(pages.floorKey(sourceStartOffset), 0L)));
    }

    private List<ProducerRecord<String, String>> createDeletions(String key, Map<Long, Long> pages) {
        return pages.keySet().stream()
                .map(firstOffset -> topic.createPageRecord(key, firstOffset, null))
                .toList();
    }
}
