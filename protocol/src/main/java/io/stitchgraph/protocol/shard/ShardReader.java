package io.stitchgraph.protocol.shard;

import io.stitchgraph.core.LabelIndex;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.replication.Replica;

/**
 * Answers lookups on any replica, once it has applied their version. An unverified replica, or one without a
 * majority, refuses. Owned by the event loop.
 */
final class ShardReader {
    private final Replica replica;
    private final DeltaFollower follower;
    private final ShardLog log;
    private final NodeBatch nodeBatch = new NodeBatch();

    ShardReader(Replica replica, DeltaFollower follower, ShardLog log) {
        this.replica = replica;
        this.follower = follower;
        this.log = log;
    }

    void handleLookup(Caller caller, Operation.Lookup lookup) {
        boolean hasVersion = follower.hasApplied(lookup.minVersion(), false);
        if (!isServing()
                || (follower.isBehind() && (lookup.isLatest() || !hasVersion))
                || (lookup.isLatest() && !follower.getGuard().isInRootHistory())) {
            refuse(caller);
        } else if (!hasVersion) {
            follower.waitForVersion(lookup.minVersion(), () -> handleLookup(caller, lookup));
        } else {
            // Deltas that are still queued are applied only if the lookup needs them.
            LabelStore labels = follower.getLabels();
            LabelIndex index = labels.getIndex(lookup.minVersion());
            long latestVersion = Math.max(labels.getAppliedVersion(), lookup.minVersion());
            caller.sendResult(
                    latestVersion,
                    lookup.isSummary()
                            ? findSummaries(lookup, index, latestVersion)
                            : findNodes(lookup, index, latestVersion));
        }
    }

    boolean isServing() {
        return replica.isVerified() && replica.hasMajorityContact() && log.isRestored();
    }

    static void refuse(Caller caller) {
        caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
    }

    private Bytes findNodes(Operation.Lookup lookup, LabelIndex labels, long latestVersion) {
        ByteReader items = lookup.items().openReader();
        nodeBatch.clear();
        while (items.hasRemaining()) {
            long version = lookup.isLatest() ? latestVersion : items.readVarint();
            int length = items.readLength();
            nodeBatch.addKey(items.getArray(), items.skipBytes(length), length, version);
        }
        labels.findNodes(nodeBatch);
        var writer = new ByteWriter(10 + 6 * nodeBatch.getCount());
        for (int index = 0; index < nodeBatch.getCount(); index++) {
            writer.writeVarint(nodeBatch.getLabel(index) << 1 | (nodeBatch.isBanned(index) ? 1 : 0));
        }
        return Bytes.wrap(writer);
    }

    private static Bytes findSummaries(Operation.Lookup lookup, LabelIndex labels, long latestVersion) {
        ByteReader items = lookup.items().openReader();
        var writer = new ByteWriter(16 + 2 * lookup.items().length());
        while (items.hasRemaining()) {
            long version = lookup.isLatest() ? latestVersion : items.readVarint();
            Summary summary = labels.findSummary(items.readVarint(), version);
            writer.writeBoolean(summary != null);
            if (summary != null) {
                summary.encode(writer);
            }
        }
        return Bytes.wrap(writer);
    }
}
