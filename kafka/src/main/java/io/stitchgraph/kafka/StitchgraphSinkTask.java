package io.stitchgraph.kafka;

import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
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

    private @Nullable StitchgraphClient client;
    private @Nullable RecordWriter writer;
    private boolean isConnected;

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
        ClusterBinding binding = config.createClusterBinding();
        var mapper = new RecordMapper(config);
        client = new StitchgraphClient(config.createClientOptions().setClusterBinding(binding));
        writer = config.getBoolean(SinkConfig.BANS)
                ? new BanRecordWriter(
                        client, binding, mapper, new BanProgressTopic(config), context.errantRecordReporter())
                : new EdgeRecordWriter(client.async(), mapper, context.errantRecordReporter());
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        RecordWriter startedWriter = Objects.requireNonNull(writer);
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
        if (startedWriter.hasUnacknowledgedRecords()) {
            context.timeout(RETRY_DELAY_MILLIS);
        }
    }

    /** currentOffsets covers the records of each put that has returned. After a failure, the next put retries or throws. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> currentOffsets) {
        try {
            Objects.requireNonNull(writer).flushRecords();
            return currentOffsets;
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
                .noneMatch(cause -> cause instanceof ConnectException
                        || cause instanceof ConfigException
                        || cause instanceof AuthenticationException
                        || cause instanceof AuthorizationException);
    }
}
