package io.stitchgraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link BanProgress} of each source partition in a compacted topic. Owned by the task's thread.
 *
 * <p>Each source partition has a transactional id. A task fences that id's earlier producer before it reads the progress,
 * so a task that was paused and has lost the partition cannot write, and therefore cannot send a change with a new version.
 */
final class BanProgressTopic implements AutoCloseable {
    /** A reader waits this long for the open transaction of a killed task. */
    private static final int TRANSACTION_TIMEOUT_MILLIS = 10_000;

    static final String DETAILS_HEADER = "details";

    /** The key of a page has that of its progress, which ends with a partition, and its first offset. */
    private static final Pattern PAGE_KEY = Pattern.compile("(?s)(.*)@([0-9]+)");

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    /** A reader reads the newest segment in full, because it is never compacted. */
    private static final int SEGMENT_BYTES = 16 << 20;

    private final Map<String, Object> clientProperties;
    private final String connectorName;
    private final TopicPartition partition;
    private final Admin admin;
    private final KafkaConsumer<String, String> consumer;
    private final Map<String, ConsumerRecord<String, String>> recordsByKey = new HashMap<>();

    /** For each progress, the offset in this topic of each full page, by the page's first offset in the source. */
    private final Map<String, NavigableMap<Long, Long>> pageOffsetsByKey = new HashMap<>();

    private @Nullable Uuid checkedTopicId;

    BanProgressTopic(SinkConfig config) {
        clientProperties = config.originalsWithPrefix(SinkConfig.KAFKA_PREFIX);
        connectorName = config.getConnectorName();
        partition = new TopicPartition(config.getString(SinkConfig.PROGRESS_TOPIC), 0);
        Map<String, Object> properties = new HashMap<>(clientProperties);
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        consumer.assign(List.of(partition));
        admin = Admin.create(clientProperties);
    }

    /** The progress is that for sourceTopicId and for clusterId, so it starts anew if either has been replaced. */
    BanLease acquireLease(TopicPartition source, Uuid sourceTopicId, String clusterId) {
        prepareTopic();
        String sourceSuffix = "/" + sourceTopicId + "/" + source;
        String key = connectorName + "/" + clusterId + sourceSuffix;
        Map<String, Object> properties = new HashMap<>(clientProperties);
        properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "stitchgraph-" + key);
        properties.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, TRANSACTION_TIMEOUT_MILLIS);
        var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
        try {
            producer.initTransactions();
            readToEnd();
            Map<String, BanProgress> progressByClusterId = findProgress(sourceSuffix);
            BanProgress progress = progressByClusterId.remove(clusterId);
            if (progress == null) {
                progress = BanProgress.createInitial(progressByClusterId.values().stream()
                        .mapToLong(BanProgress::sentEndOffset)
                        .reduce(0, Math::max));
            }
            var lease = new BanLease(this, producer, source, key, progress);
            progressByClusterId.forEach((otherId, otherProgress) ->
                    lease.addOtherCluster(otherId, connectorName + "/" + otherId + sourceSuffix, otherProgress));
            return lease;
        } catch (RuntimeException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
    }

    ProducerRecord<String, String> createRecord(String key, @Nullable String value) {
        return new ProducerRecord<>(partition.topic(), partition.partition(), key, value);
    }

    /** A null text deletes the page. */
    ProducerRecord<String, String> createPageRecord(String key, long firstOffset, @Nullable String text) {
        return createRecord(formatPageKey(key, firstOffset), text);
    }

    NavigableMap<Long, Long> getPageOffsets(String key) {
        return pageOffsetsByKey.computeIfAbsent(key, ignored -> new TreeMap<>());
    }

    /** Notes where the page with recordKey is, or that it is deleted. Returns false if recordKey is not that of a page. */
    boolean indexPage(String recordKey, @Nullable Long offset) {
        Matcher matcher = PAGE_KEY.matcher(recordKey);
        if (!matcher.matches()) {
            return false;
        }
        getPageOffsets(matcher.group(1)).compute(Long.valueOf(matcher.group(2)), (firstOffset, earlier) -> offset);
        return true;
    }

    /** Returns an empty page if the topic no longer has the one that {@link #getPageOffsets} lists. */
    SentRecords readPage(String key, long firstOffset) {
        long offset = Objects.requireNonNull(getPageOffsets(key).get(firstOffset));
        long position = consumer.position(partition);
        List<SentRecords> pages = new ArrayList<>();
        consumer.seek(partition, offset);
        try {
            readRecords(offset + 1, record -> {
                if (record.offset() == offset && formatPageKey(key, firstOffset).equals(record.key())) {
                    pages.add(SentRecords.decode(record.value()));
                }
            });
        } finally {
            consumer.seek(partition, position);
        }
        return pages.isEmpty() ? SentRecords.NONE : pages.get(0);
    }

    /** Returns the first offset that source still has, or 0 if its topic is deleted. */
    long readStartOffset(TopicPartition source) {
        try {
            return readOffset(source, OffsetSpec.earliest());
        } catch (UnknownTopicOrPartitionException e) {
            return 0;
        }
    }

    @Override
    public void close() {
        try (consumer) {
            admin.close(Duration.ZERO);
        }
    }

    private static BanProgress decodeRecord(ConsumerRecord<String, String> record) {
        Header details = record.headers().lastHeader(DETAILS_HEADER);
        return BanProgress.decode(record.value(), details == null ? null : new String(details.value(), UTF_8));
    }

    private static String formatPageKey(String key, long firstOffset) {
        return key + "@" + firstOffset;
    }

    /** Returns how far this connector has sent a source partition to each cluster, by the cluster's id. */
    private Map<String, BanProgress> findProgress(String sourceSuffix) {
        Pattern keyPattern = Pattern.compile(Pattern.quote(connectorName) + "/([^/]+)" + Pattern.quote(sourceSuffix));
        Map<String, BanProgress> progressByClusterId = new HashMap<>();
        recordsByKey.forEach((key, record) -> {
            Matcher matcher = keyPattern.matcher(key);
            if (matcher.matches()) {
                progressByClusterId.put(matcher.group(1), decodeRecord(record));
            }
        });
        return progressByClusterId;
    }

    /** A topic that was deleted meanwhile is created again, unless the brokers have done that with another policy. */
    private void prepareTopic() {
        Uuid topicId;
        try {
            topicId = readTopicId(partition.topic());
        } catch (UnknownTopicOrPartitionException e) {
            createTopic();
            topicId = readTopicId(partition.topic());
        }
        if (topicId.equals(checkedTopicId)) {
            return;
        }
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
        ConfigEntry policy = Objects.requireNonNull(
                        awaitResult(admin.describeConfigs(List.of(resource)).all())
                                .get(resource))
                .get(TopicConfig.CLEANUP_POLICY_CONFIG);
        if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(policy.value())) {
            throw new ConnectException(SinkConfig.PROGRESS_TOPIC + "=" + partition.topic() + " has cleanup.policy="
                    + policy.value() + ", but needs cleanup.policy=compact");
        }
        consumer.seekToBeginning(List.of(partition));
        pageOffsetsByKey.clear();
        checkedTopicId = topicId;
    }

    private void createTopic() {
        NewTopic topic = new NewTopic(partition.topic(), Optional.of(1), Optional.empty())
                .configs(Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        String.valueOf(SEGMENT_BYTES)));
        try {
            awaitResult(admin.createTopics(List.of(topic)).all());
        } catch (TopicExistsException e) {
            // Another task has created it.
        }
    }

    Uuid readTopicId(String topic) {
        return Objects.requireNonNull(
                        awaitResult(admin.describeTopics(List.of(topic)).allTopicNames())
                                .get(topic))
                .topicId();
    }

    /** The consumer's own end offset would stop at another task's open transaction, before later committed records. */
    private void readToEnd() {
        readRecords(readOffset(partition, OffsetSpec.latest()), record -> {
            String recordKey = String.valueOf(record.key());
            if (!indexPage(recordKey, record.value() == null ? null : record.offset())) {
                recordsByKey.compute(recordKey, (key, earlier) -> record.value() == null ? null : record);
            }
        });
    }

    private long readOffset(TopicPartition topicPartition, OffsetSpec spec) {
        return awaitResult(admin.listOffsets(Map.of(topicPartition, spec)).partitionResult(topicPartition))
                .offset();
    }

    /** It may also pass later records than endOffset. */
    private void readRecords(long endOffset, Consumer<ConsumerRecord<String, String>> recordConsumer) {
        long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
        while (consumer.position(partition) < endOffset) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException(
                        "could not read " + partition + " up to offset=" + endOffset + " in " + READ_TIMEOUT);
            }
            consumer.poll(POLL_TIMEOUT).forEach(recordConsumer);
        }
    }

    static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
