package io.stitchgraph.kafka;

import io.stitchgraph.client.BanEvent;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.kafka.BanSender.Item;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides about a record that the connector has sent to another cluster, of which this one may be a copy. The versions between which
 * the record took effect there, and the version that this cluster has copied, show whether the copy is later than the record.
 *
 * @param copy must have been read after the histories that it is compared with, because a restore may end meanwhile
 * @param startVersion this cluster's version before the partition's first record
 */
record ReplayFilter(ReplicationStatus copy, long startVersion) {
    /** A ban history rounds its times up by this much. */
    private static final long TIME_RESOLUTION_MILLIS = 100;

    /**
     * Returns why the state of the node of item must stay as it is, or null if item must be sent.
     *
     * @param lastEvent the end of the node's ban history in this cluster
     * @param entries the record's entries in the logs of the other clusters, by their id
     */
    @Nullable
    String findReasonToYield(Item item, @Nullable BanEvent lastEvent, Map<String, SentRecords.Entry> entries) {
        SentRecords.Entry entry = entries.get(copy.clusterId());
        if (entry != null && entry.appliedVersion() != 0 && entry.appliedVersion() <= copy.sourceVersion()) {
            // This needs no history, which a restore and an increment keep only in part.
            return "this cluster is a copy of a version after the record, so a later decision has changed its node";
        }
        if (lastEvent == null || lastEvent.version() > startVersion) {
            return null;
        }
        long eventMillis = lastEvent.time().toEpochMilli();
        // The time excludes a change that a later merge has brought.
        boolean isCopiedBeforeSend = entry != null
                && entry.basedOnVersion() >= Math.max(copy.sourceVersion(), copy.pendingVersion())
                && lastEvent.importedBy() != null
                && eventMillis <= entry.sendMillis() + TIME_RESOLUTION_MILLIS;
        long firstSendMillis = entries.values().stream()
                .mapToLong(SentRecords.Entry::sendMillis)
                .min()
                .orElse(SentRecords.getTimestamp(item.record()));
        return isCopiedBeforeSend || eventMillis < firstSendMillis
                ? null
                : "this cluster began with an opposite decision on its node, which may be later than the record; send it again if it still holds";
    }
}
