package io.stitchgraph.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.kafka.BanSender.Item;
import io.stitchgraph.kafka.RecordMapper.BanChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the ban changes of each partition in order, and each at most once.
 *
 * <p>A batch is a range of offsets with one change for each node. The writer reads a fresh version, records it durably
 * with the range, and only then sends the batch. A redelivered record below that range is skipped. One inside it is sent
 * with the recorded version and the same idempotency key, so the cluster keeps any later decision. An offset
 * stands for one record only while the topic keeps its id and the partition is not truncated, so the writer checks both.
 */
final class BanRecordWriter implements RecordWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BanRecordWriter.class);
    private static final int MAX_BATCH_RECORD_COUNT = 500;

    private final StitchgraphClient client;
    private final ClusterBinding binding;
    private final RecordMapper mapper;
    private final BanProgressTopic progressTopic;
    private final @Nullable ErrantRecordReporter reporter;
    private final Map<TopicPartition, BanLease> leases = new HashMap<>();
    private final SourceTopics sourceTopics;
    private final Set<TopicPartition> partitionsToRewind = new HashSet<>();

    /** True if the last call has failed after it had established the topics of its records, which the worker now repeats. */
    private boolean isRetry;

    /** The invalid records of the last call if it failed, so that its repeats do not report them again. */
    private final Set<SinkRecord> reportedRecords = Collections.newSetFromMap(new IdentityHashMap<>());

    /** binding is that of client, which must have had a response before the first record. */
    BanRecordWriter(
            StitchgraphClient client,
            ClusterBinding binding,
            RecordMapper mapper,
            BanProgressTopic progressTopic,
            @Nullable ErrantRecordReporter reporter) {
        this.client = client;
        this.binding = binding;
        this.mapper = mapper;
        this.progressTopic = progressTopic;
        this.reporter = reporter;
        sourceTopics = new SourceTopics(progressTopic::readTopicId);
    }

    @Override
    public void openPartitions(Collection<TopicPartition> partitions) {
        sourceTopics.addPartitions(partitions);
        try {
            rewindReplacedPartitions();
        } catch (KafkaException e) {
            // A failure here would stop the task. The next write reads the ids, and retries or stops.
            LOG.warn("Could not read the ids of the topics of {}: {}", partitions, e.getMessage());
        }
    }

    @Override
    public void writeRecords(Collection<SinkRecord> records) {
        if (!isRetry) {
            sourceTopics.addPartitions(
                    records.stream().map(RecordWriter::getPartition).toList());
            rewindReplacedPartitions();
            isRetry = true;
        }
        Map<TopicPartition, List<Item>> itemsByPartition = new LinkedHashMap<>();
        var badRecords = new BadRecords();
        for (SinkRecord record : records) {
            TopicPartition partition = RecordWriter.getPartition(record);
            if (partitionsToRewind.contains(partition)) {
                continue;
            }
            try {
                BanChange change = mapper.mapBanChange(record.value());
                if (change != null) {
                    itemsByPartition
                            .computeIfAbsent(partition, ignored -> new ArrayList<>())
                            .add(new Item(record, change));
                }
            } catch (DataException e) {
                if (reportedRecords.add(record)) {
                    badRecords.addRecord(record, e);
                }
            }
        }
        // A report that stops the task must precede the progress past its record, which would skip it after a
        // correction.
        badRecords.reportRecords(reporter);
        itemsByPartition.forEach((partition, items) -> {
            try {
                writePartition(partition, items);
            } catch (RuntimeException e) {
                closeLeases(List.of(partition));
                throw e;
            }
        });
        reportedRecords.clear();
        isRetry = false;
    }

    @Override
    public Set<TopicPartition> takePartitionsToRewind() {
        Set<TopicPartition> partitions = Set.copyOf(partitionsToRewind);
        partitionsToRewind.clear();
        return partitions;
    }

    @Override
    public void releasePartitions(Collection<TopicPartition> partitions) {
        closeLeases(partitions);
        sourceTopics.removePartitions(partitions);
    }

    @Override
    public void close() {
        closeLeases(List.copyOf(leases.keySet()));
        progressTopic.close();
    }

    private void closeLeases(Collection<TopicPartition> partitions) {
        partitions.stream().map(leases::remove).filter(Objects::nonNull).forEach(BanLease::close);
    }

    /** The records in hand may be from either topic, and the consumer may have passed the new one's first records. */
    private void rewindReplacedPartitions() {
        for (TopicPartition partition : sourceTopics.refreshIds()) {
            LOG.warn("The topic of {} was deleted and created again, so it is read from its start", partition);
            closeLeases(List.of(partition));
            partitionsToRewind.add(partition);
        }
    }

    private void writePartition(TopicPartition partition, List<Item> items) {
        BanLease lease = getLease(partition, items.get(0).getOffset());
        List<Item> earlierItems = items.stream()
                .takeWhile(item -> !lease.isReplacement(item.record()))
                .toList();
        writeItems(partition, lease, earlierItems);
        if (earlierItems.size() < items.size()) {
            long offset = items.get(earlierItems.size()).getOffset();
            LOG.warn("{} was truncated, and has new records from offset={}", partition, offset);
            lease.truncateAt(offset);
            writeItems(partition, lease, items.subList(earlierItems.size(), items.size()));
        }
    }

    private void writeItems(TopicPartition partition, BanLease lease, List<Item> allItems) {
        long appliedEndOffset = lease.getProgress().appliedEndOffset();
        List<Item> items = allItems.stream()
                .filter(item -> item.getOffset() >= appliedEndOffset)
                .toList();
        List<Item> omittedItems = allItems.stream()
                .filter(item -> lease.hasOmitted(item.record()))
                .toList();
        int skippedCount = allItems.size() - items.size() - omittedItems.size();
        if (skippedCount > 0) {
            LOG.info(
                    "Skipped {} redelivered ban changes of {} below offset={}",
                    skippedCount,
                    partition,
                    appliedEndOffset);
        }
        writeOmittedItems(lease, omittedItems);
        if (items.isEmpty()) {
            return;
        }
        for (int index = 0; index < items.size(); ) {
            index += writeBatch(lease, items.subList(index, items.size()));
        }
        lease.writeProgress(lease.getProgress());
    }

    /** Later records have overtaken items, so they are based on version 0, and yield to every opposite decision. */
    private void writeOmittedItems(BanLease lease, List<Item> items) {
        for (int index = 0; index < items.size(); ) {
            List<Item> batch = selectBatch(items.subList(index, items.size()), Long.MAX_VALUE);
            BanSender sender = createSender(lease, computeEndOffset(batch));
            sender.repeatBatch(sender.dropOutdatedReplays(batch, lease), 0);
            sender.refusedRecords.reportRecords(reporter);
            sender.skippedRecords.reportRecords(reporter);
            index += batch.size();
        }
    }

    private BanSender createSender(BanLease lease, long endOffset) {
        return new BanSender(
                client,
                UUID.nameUUIDFromBytes((lease.getKey() + "@" + endOffset).getBytes(UTF_8))
                        .toString());
    }

    /** Writes the first batch of items, and returns its size. */
    private int writeBatch(BanLease lease, List<Item> items) {
        BanProgress progress = lease.getProgress();
        boolean isRepeated = items.get(0).getOffset() < progress.sentEndOffset();
        List<Item> batch = selectBatch(items, isRepeated ? progress.sentEndOffset() : Long.MAX_VALUE);
        if (!isRepeated) {
            // Unlike a read of the time of a version, this call is also answered during a restore.
            ReplicationStatus now = client.readReplication();
            lease.writeBatch(batch.stream().map(Item::record).toList(), now.version(), now.timeMillis());
            progress = lease.getProgress();
        }
        BanSender sender = createSender(lease, progress.sentEndOffset());
        List<Item> currentItems = sender.dropOutdatedReplays(batch, lease);
        if (isRepeated) {
            sender.repeatBatch(currentItems, progress.basedOnVersion());
        } else {
            sender.sendBatch(currentItems, progress.basedOnVersion());
        }
        sender.refusedRecords.reportRecords(reporter);
        lease.acknowledgeBatch(computeEndOffset(batch), sender.getAppliedVersion());
        try {
            sender.skippedRecords.reportRecords(reporter);
        } catch (ConnectException e) {
            // The task's failure is the report. Without this progress, every restart would fail at the same records.
            lease.writeProgress(lease.getProgress());
            throw new ConnectException(
                    "skipped " + sender.skippedRecords.describeRecords()
                            + "; a restart of the task continues after them",
                    e);
        }
        return batch.size();
    }

    /** If the offsets go back, another task may have had the partition, and a new lease reads its progress. */
    private BanLease getLease(TopicPartition partition, long firstOffset) {
        BanLease lease = leases.get(partition);
        if (lease != null && firstOffset < lease.getProgress().appliedEndOffset()) {
            closeLeases(List.of(partition));
        }
        return leases.computeIfAbsent(
                partition,
                ignored -> progressTopic.acquireLease(
                        partition, sourceTopics.getTopicId(partition), Objects.requireNonNull(binding.getClusterId())));
    }

    /** Returns the longest prefix of items below endOffset that has no two different changes of one node. */
    private static List<Item> selectBatch(List<Item> items, long endOffset) {
        Map<String, BanChange> changesByNode = new HashMap<>();
        return items.stream()
                .limit(MAX_BATCH_RECORD_COUNT)
                .takeWhile(item -> item.getOffset() < endOffset
                        && changesByNode
                                .computeIfAbsent(item.change().node(), ignored -> item.change())
                                .equals(item.change()))
                .toList();
    }

    private static long computeEndOffset(List<Item> items) {
        return items.get(items.size() - 1).getOffset() + 1;
    }
}
