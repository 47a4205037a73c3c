package io.stitchgraph.kafka;

import static io.stitchgraph.kafka.RecordWriter.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Stitchgraph;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.kafka.BanProgressTopic.Lease;
import io.stitchgraph.kafka.RecordMapper.BanChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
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
 * with the recorded version and the same idempotency key, so the cluster keeps any later decision.
 */
final class BanRecordWriter implements RecordWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BanRecordWriter.class);
    private static final int MAX_BATCH_RECORD_COUNT = 500;

    private record Item(SinkRecord record, BanChange change) {
        long getOffset() {
            return record.originalKafkaOffset();
        }
    }

    private final Stitchgraph client;
    private final ClusterBinding binding;
    private final RecordMapper mapper;
    private final BanProgressTopic progressTopic;
    private final @Nullable ErrantRecordReporter reporter;
    private final Map<TopicPartition, Lease> leases = new HashMap<>();

    /** The invalid records of the last call if it failed, so that its repeats do not report them again. */
    private final Set<SinkRecord> reportedRecords = Collections.newSetFromMap(new IdentityHashMap<>());

    /** binding is that of client, which must have had a response before the first record. */
    BanRecordWriter(
            Stitchgraph client,
            ClusterBinding binding,
            RecordMapper mapper,
            BanProgressTopic progressTopic,
            @Nullable ErrantRecordReporter reporter) {
        this.client = client;
        this.binding = binding;
        this.mapper = mapper;
        this.progressTopic = progressTopic;
        this.reporter = reporter;
    }

    @Override
    public void writeRecords(Collection<SinkRecord> records) {
        Map<TopicPartition, List<Item>> itemsByPartition = new LinkedHashMap<>();
        var badRecords = new BadRecords();
        for (SinkRecord record : records) {
            try {
                BanChange change = mapper.mapBanChange(record.value());
                if (change != null) {
                    var partition = new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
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
                releasePartitions(List.of(partition));
                throw e;
            }
        });
        reportedRecords.clear();
    }

    @Override
    public void releasePartitions(Collection<TopicPartition> partitions) {
        partitions.stream().map(leases::remove).filter(Objects::nonNull).forEach(Lease::close);
    }

    @Override
    public void close() {
        releasePartitions(List.copyOf(leases.keySet()));
        progressTopic.close();
    }

    private void writePartition(TopicPartition partition, List<Item> allItems) {
        Lease lease = getLease(partition, allItems.get(0).getOffset());
        long appliedEndOffset = lease.getProgress().appliedEndOffset();
        List<Item> items = allItems.stream()
                .filter(item -> item.getOffset() >= appliedEndOffset)
                .toList();
        if (items.size() < allItems.size()) {
            LOG.info(
                    "Skipped {} redelivered ban changes of {} below offset={}",
                    allItems.size() - items.size(),
                    partition,
                    appliedEndOffset);
        }
        if (items.isEmpty()) {
            return;
        }
        for (int index = 0; index < items.size(); ) {
            BanProgress progress = lease.getProgress();
            long startOffset = items.get(index).getOffset();
            boolean isRepeated = startOffset < progress.sentEndOffset();
            List<Item> batch = selectBatch(
                    items.subList(index, items.size()), isRepeated ? progress.sentEndOffset() : Long.MAX_VALUE);
            if (!isRepeated) {
                progress = new BanProgress(startOffset, computeEndOffset(batch), client.readVersion());
                lease.writeProgress(progress);
            }
            String idempotencyKey = UUID.nameUUIDFromBytes(
                            (lease.getKey() + "@" + progress.sentEndOffset()).getBytes(UTF_8))
                    .toString();
            sendBatch(
                    batch,
                    isRepeated ? selectUsableVersion(progress.basedOnVersion()) : progress.basedOnVersion(),
                    idempotencyKey);
            index += batch.size();
        }
        BanProgress progress = lease.getProgress();
        lease.writeProgress(
                new BanProgress(computeEndOffset(items), progress.sentEndOffset(), progress.basedOnVersion()));
    }

    /** Offsets also go back when a topic is deleted and created again, which a new lease detects. */
    private Lease getLease(TopicPartition partition, long firstOffset) {
        Lease lease = leases.get(partition);
        if (lease != null && firstOffset < lease.getProgress().appliedEndOffset()) {
            releasePartitions(List.of(partition));
        }
        return leases.computeIfAbsent(
                partition,
                ignored -> progressTopic.acquireLease(partition, Objects.requireNonNull(binding.getClusterId())));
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

    /** If the cluster has lost or expired version, returns 0, which yields to every opposite decision. */
    private long selectUsableVersion(long version) {
        try {
            client.readComponents(List.of(), ReadMode.pinned(version));
            return version;
        } catch (StitchgraphException e) {
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT && e.getCode() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return 0;
        }
    }

    private void sendBatch(List<Item> batch, long basedOnVersion, String idempotencyKey) {
        var badRecords = new BadRecords();
        Collection<List<Item>> groups = batch.stream()
                .collect(Collectors.groupingBy(
                        item -> List.of(item.change().banned(), item.change().options())))
                .values();
        sendGroups(List.copyOf(groups), basedOnVersion, idempotencyKey, badRecords);
        badRecords.reportRecords(reporter);
    }

    /** Sends one request for each group. The cluster refuses a whole request for one node, so those are then sent alone. */
    private void sendGroups(
            List<List<Item>> groups, long basedOnVersion, String idempotencyKey, BadRecords badRecords) {
        List<CompletableFuture<BanResult>> results = groups.stream()
                .map(group -> client.async()
                        .changeBans(
                                group.stream().map(item -> item.change().node()).toList(),
                                group.get(0).change().banned(),
                                basedOnVersion,
                                group.get(0).change().options().withIdempotencyKey(idempotencyKey)))
                .toList();
        for (int index = 0; index < groups.size(); index++) {
            List<Item> group = groups.get(index);
            try {
                handleSkippedNodes(group, awaitResult(results.get(index)), badRecords);
            } catch (StitchgraphException e) {
                if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw e;
                } else if (group.size() == 1) {
                    badRecords.addRecord(group.get(0).record(), e);
                } else {
                    sendGroups(group.stream().map(List::of).toList(), basedOnVersion, idempotencyKey, badRecords);
                }
            }
        }
    }

    private static void handleSkippedNodes(List<Item> group, BanResult result, BadRecords badRecords) {
        Set<String> skippedNodes = Set.copyOf(result.skippedNodes());
        Set<String> blockedNodes = Set.copyOf(result.blockedNodes());
        for (Item item : group) {
            if (blockedNodes.contains(item.change().node())) {
                badRecords.addRecord(item.record(), new DataException("the node is blocked"));
            } else if (skippedNodes.contains(item.change().node())) {
                LOG.warn(
                        "Skipped the ban change at {}: its node has a later opposite decision",
                        BadRecords.describeRecord(item.record()));
            }
        }
    }
}
