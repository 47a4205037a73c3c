package io.stitchgraph.kafka;

import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes its partitions' records, retries through outages, and lets the worker commit only acknowledged offsets. */
public final class StitchgraphSinkTask extends SinkTask {
    private static final Logger LOG = LoggerFactory.getLogger(StitchgraphSinkTask.class);

    /** The delay of a retry, and the period at which an idle task checks its unacknowledged requests. */
    private static final long RETRY_DELAY_MILLIS = 500;

    /** A crash makes Kafka deliver the uncommitted records again, which brings back an edge that was removed meanwhile. */
    private static final long EDGE_COMMIT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** Kafka's errors that last until someone changes a setting. */
    private static final List<Class<? extends KafkaException>> PERMANENT_ERRORS = List.of(
            ConnectException.class,
            ConfigException.class,
            AuthenticationException.class,
            AuthorizationException.class,
            InvalidTopicException.class,
            InvalidTxnTimeoutException.class,
            PolicyViolationException.class,
            UnsupportedVersionException.class);

    /**
     * The partitions whose offsets in the worker may be past records that this task has not accepted. A rebalance makes
     * the worker drop a refused batch but not its offsets, which it adopts after the next put, even an empty one.
     */
    private final Set<TopicPartition> uncommittablePartitions = new HashSet<>();

    private @Nullable StitchgraphClient client;
    private @Nullable RecordWriter writer;
    private boolean isConnected;

    /** When the first edges after the last request for a commit were accepted. */
    private @Nullable Long uncommittedSinceNanos;

    @Override
    public String version() {
        return StitchgraphSinkConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> properties) {
        var config = new SinkConfig(properties);
        Collection<String> errors = config.findErrors().values();
        if (!errors.isEmpty()) {
            throw new ConfigException(String.join("; ", errors));
        }
        if (!properties.containsKey(SinkConfig.ISOLATION_LEVEL)) {
            ConsumerIsolation.requireReadCommitted(context);
        }
        ClusterBinding binding = config.createClusterBinding();
        var mapper = new RecordMapper(config);
        client = new StitchgraphClient(config.createClientOptions().setClusterBinding(binding));
        writer = config.getBoolean(SinkConfig.BANS)
                ? new BanRecordWriter(
                        client, binding, mapper, new BanProgressTopic(config), context.errantRecordReporter())
                : new EdgeRecordWriter(client.async(), mapper, context.errantRecordReporter());
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(writer).openPartitions(partitions);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        RecordWriter startedWriter = Objects.requireNonNull(writer);
        Set<TopicPartition> partitions =
                records.stream().map(RecordWriter::getPartition).collect(Collectors.toSet());
        uncommittablePartitions.addAll(partitions);
        try {
            if (!isConnected) {
                // The client learns its cluster's id and the other servers.
                Objects.requireNonNull(client).warmUp();
                isConnected = true;
            }
            startedWriter.writeRecords(records);
        } catch (StitchgraphException | KafkaException e) {
            if (!isRetriable(e)) {
                throw e;
            }
            context.timeout(RETRY_DELAY_MILLIS);
            throw new RetriableException(e.getMessage(), e);
        }
        uncommittablePartitions.removeAll(partitions);
        for (TopicPartition partition : startedWriter.takePartitionsToRewind()) {
            uncommittablePartitions.add(partition);
            if (context.assignment().contains(partition)) {
                context.offset(partition, 0);
            }
        }
        if (uncommittedSinceNanos == null && !records.isEmpty() && startedWriter instanceof EdgeRecordWriter) {
            uncommittedSinceNanos = System.nanoTime();
        } else if (uncommittedSinceNanos != null
                && System.nanoTime() - uncommittedSinceNanos >= EDGE_COMMIT_INTERVAL_NANOS) {
            context.requestCommit();
            uncommittedSinceNanos = null;
        }
        if (startedWriter.hasUnacknowledgedRecords() || uncommittedSinceNanos != null) {
            context.timeout(RETRY_DELAY_MILLIS);
        }
    }

    /** After a failure, the next put retries or throws. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
        try {
            Objects.requireNonNull(writer).flushRecords();
            Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(currentOffsets);
            offsets.keySet().removeAll(uncommittablePartitions);
            return offsets;
        } catch (StitchgraphException | ConnectException e) {
            LOG.warn("No offset is committed, because records are unacknowledged: {}", e.getMessage());
            return Map.of();
        }
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(writer).releasePartitions(partitions);
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
        if (writer != null) {
            writer.close();
        }
    }

    /** Only a bad record, a refused credential or a wrong setting stops the task. */
    private static boolean isRetriable(RuntimeException error) {
        if (error instanceof StitchgraphException clusterError) {
            return !clusterError.getCode().isRejection();
        }
        return ExceptionUtils.getThrowableList(error).stream()
                .noneMatch(cause -> PERMANENT_ERRORS.stream().anyMatch(type -> type.isInstance(cause)));
    }
}
