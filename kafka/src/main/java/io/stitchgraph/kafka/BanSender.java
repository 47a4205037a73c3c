package io.stitchgraph.kafka;

import static io.stitchgraph.kafka.RecordWriter.awaitResult;

import io.stitchgraph.client.BanEvent;
import io.stitchgraph.client.BanResult;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.kafka.RecordMapper.BanChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Sends one batch, which has one change for each node, and collects the records that do not take effect. */
final class BanSender {
    record Item(SinkRecord record, BanChange change) {
        long getOffset() {
            return record.originalKafkaOffset();
        }
    }

    private static final String SUPERSEDED = "its node has a later opposite decision";

    /** The records that the cluster refuses. They may pass after a correction. */
    final BadRecords refusedRecords = new BadRecords();

    /** The records that yield to another decision. No repeat can change that. */
    final BadRecords skippedRecords = new BadRecords();

    private final StitchgraphClient client;
    private final String idempotencyKey;
    private long appliedVersion;

    BanSender(StitchgraphClient client, String idempotencyKey) {
        this.client = client;
        this.idempotencyKey = idempotencyKey;
    }

    void sendBatch(List<Item> batch, long basedOnVersion) {
        appliedVersion = Math.max(appliedVersion, basedOnVersion);
        sendGroups(
                List.copyOf(batch.stream()
                        .collect(Collectors.groupingBy(item ->
                                List.of(item.change().banned(), item.change().options())))
                        .values()),
                basedOnVersion);
    }

    /**
     * Sends a batch that may have been sent with basedOnVersion before. The cluster keeps a later opposite decision, but
     * would replace the reason of a later ban, so a node that has got its state since is left out.
     *
     * <p>If the cluster has lost or expired basedOnVersion, each node's history decides. That lacks a ban of a node that
     * was banned already, so it cannot show that an unban is safe.
     */
    void repeatBatch(List<Item> batch, long basedOnVersion) {
        long freshVersion = client.readVersion();
        boolean isUsable = isReadable(basedOnVersion);
        List<Item> unappliedItems = new ArrayList<>();
        for (Item item : batch) {
            List<BanEvent> events = readHistory(item.change().node());
            BanEvent lastEvent = findLast(events);
            appliedVersion = Math.max(appliedVersion, lastEvent == null ? 0 : lastEvent.version());
            boolean isBanned = lastEvent != null && lastEvent.banned();
            boolean isChangedSince = lastEvent != null && lastEvent.version() > basedOnVersion;
            // With version 0 no copy has been sent, so only the present state counts.
            if (events.stream()
                    .anyMatch(event -> event.banned() == item.change().banned()
                            && (basedOnVersion > 0 ? event.version() > basedOnVersion : event.equals(lastEvent)))) {
                continue;
            }
            if (!isUsable && isChangedSince) {
                skippedRecords.addRecord(item.record(), new DataException(SUPERSEDED));
            } else if (!isUsable && isBanned && !item.change().banned()) {
                skippedRecords.addRecord(
                        item.record(),
                        new DataException("the cluster no longer has version=" + basedOnVersion
                                + " of this unban, which might lift a later ban; send it again if it still holds"));
            } else {
                unappliedItems.add(item);
            }
        }
        sendBatch(unappliedItems, isUsable ? basedOnVersion : freshVersion);
    }

    /** Leaves out each change that another cluster has got before, if this one has a decision on its node that may be later. */
    List<Item> dropOutdatedReplays(List<Item> batch, BanLease lease) {
        BanProgress.Start start = lease.getProgress().start();
        List<List<BanEvent>> histories = batch.stream()
                .takeWhile(item -> item.getOffset() < start.replayEndOffset())
                .map(item -> readHistory(item.change().node()))
                .toList();
        if (histories.isEmpty()) {
            return batch;
        }
        var filter = new ReplayFilter(client.readReplication(), start.version());
        List<Item> items = new ArrayList<>();
        for (int index = 0; index < histories.size(); index++) {
            Item item = batch.get(index);
            BanEvent lastEvent = findLast(histories.get(index));
            String reason = filter.findReasonToYield(item, lastEvent, lease.findOtherEntries(item.record()));
            if (reason == null) {
                items.add(item);
            } else if ((lastEvent != null && lastEvent.banned())
                    != item.change().banned()) {
                skippedRecords.addRecord(item.record(), new DataException(reason));
            }
        }
        items.addAll(batch.subList(histories.size(), batch.size()));
        return items;
    }

    /** Returns a version that has the outcome of every change that this sender has got. */
    long getAppliedVersion() {
        return appliedVersion;
    }

    private boolean isReadable(long version) {
        try {
            client.readComponents(List.of(), ReadMode.pinned(version));
            return true;
        } catch (StitchgraphException e) {
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT && e.getCode() != ErrorCode.VERSION_EXPIRED) {
                throw e;
            }
            return false;
        }
    }

    private static @Nullable BanEvent findLast(List<BanEvent> events) {
        return events.isEmpty() ? null : events.get(events.size() - 1);
    }

    private List<BanEvent> readHistory(String node) {
        List<BanEvent> events = new ArrayList<>();
        try {
            client.listBans(node, ReadMode.FRESH).forEachRemaining(events::add);
        } catch (StitchgraphException e) {
            // The change of a key that the cluster refuses is refused too, and reported then.
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw e;
            }
        }
        return events;
    }

    /** Sends one request for each group. The cluster refuses a whole request for one node, so those are then sent alone. */
    private void sendGroups(List<List<Item>> groups, long basedOnVersion) {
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
                handleSkippedNodes(group, awaitResult(results.get(index)));
            } catch (StitchgraphException e) {
                if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw e;
                } else if (group.size() == 1) {
                    refusedRecords.addRecord(group.get(0).record(), e);
                } else {
                    sendGroups(group.stream().map(List::of).toList(), basedOnVersion);
                }
            }
        }
    }

    private void handleSkippedNodes(List<Item> group, BanResult result) {
        appliedVersion = Math.max(appliedVersion, result.version());
        Set<String> skippedNodes = Set.copyOf(result.skippedNodes());
        Set<String> blockedNodes = Set.copyOf(result.blockedNodes());
        for (Item item : group) {
            if (blockedNodes.contains(item.change().node())) {
                refusedRecords.addRecord(item.record(), new DataException("the node is blocked"));
            } else if (skippedNodes.contains(item.change().node())) {
                skippedRecords.addRecord(item.record(), new DataException(SUPERSEDED));
            }
        }
    }
}
