package io.stitchgraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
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
import org.apache.kafka.common.KafkaFuture;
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

    private static final String DETAILS_HEADER = "details";
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    /** A reader reads the newest segment in full, because it is never compacted. */
    private static final int SEGMENT_BYTES = 16 << 20;

    /** The exclusive right to write the progress of one source partition. It is unusable after an exception. */
    final class Lease implements AutoCloseable {
        private final KafkaProducer<String, String> producer;
        private final String key;
        private BanProgress progress;

        private Lease(KafkaProducer<String, String> producer, String key, BanProgress progress) {
            this.producer = producer;
            this.key = key;
            this.progress = progress;
        }

        /** Returns a name that no other connector, cluster, topic or partition has. */
        String getKey() {
            return key;
        }

        BanProgress getProgress() {
            return progress;
        }

        /** Returns once newProgress is durable. */
        void writeProgress(BanProgress newProgress) {
            producer.beginTransaction();
            var record = new ProducerRecord<>(partition.topic(), partition.partition(), key, newProgress.encodeValue());
            record.headers().add(DETAILS_HEADER, newProgress.encodeDetails().getBytes(UTF_8));
            producer.send(record);
            producer.commitTransaction();
            progress = newProgress;
        }

        @Override
        public void close() {
            producer.close(Duration.ZERO);
        }
    }

    private final Map<String, Object> clientProperties;
    private final String connectorName;
    private final TopicPartition partition;
    private final Admin admin;
    private final KafkaConsumer<String, String> consumer;
    private final Map<String, ConsumerRecord<String, String>> recordsByKey = new HashMap<>();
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
    Lease acquireLease(TopicPartition source, Uuid sourceTopicId, String clusterId) {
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
            ConsumerRecord<String, String> record = recordsByKey.get(key);
            return new Lease(
                    producer,
                    key,
                    record == null ? BanProgress.createInitial(findSentEndOffset(sourceSuffix)) : decodeRecord(record));
        } catch (RuntimeException e) {
            producer.close(Duration.ZERO);
            throw e;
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

    /** Returns how far this connector has sent a source partition to any cluster. */
    private long findSentEndOffset(String sourceSuffix) {
        Pattern keyPattern = Pattern.compile(Pattern.quote(connectorName) + "/[^/]+" + Pattern.quote(sourceSuffix));
        return recordsByKey.values().stream()
                .filter(record ->
                        keyPattern.matcher(String.valueOf(record.key())).matches())
                .mapToLong(record -> decodeRecord(record).sentEndOffset())
                .max()
                .orElse(0);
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
        long endOffset = awaitResult(admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .offset();
        long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
        while (consumer.position(partition) < endOffset) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException(
                        "could not read " + partition + " up to offset=" + endOffset + " in " + READ_TIMEOUT);
            }
            consumer.poll(POLL_TIMEOUT)
                    .forEach(record -> recordsByKey.compute(
                            record.key(), (key, earlier) -> record.value() == null ? null : record));
        }
    }

    private static <T> T awaitResult(KafkaFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
