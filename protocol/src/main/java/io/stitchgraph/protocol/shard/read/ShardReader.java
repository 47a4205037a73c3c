package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.storage.edge.EdgeStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups on any replica, once it has applied their version. An unverified replica, or one without a
 * majority, refuses. Owned by the event loop.
 */
public final class ShardReader {
    private static final long NO_SUMMARY = -1;

    private final Replica replica;
    private final DeltaFollower follower;
    private final ShardLog log;
    private final IntFunction<@Nullable ShardReader> localReaders;
    private final NodeBatch nodeBatch = new NodeBatch();
    /** For each item of the current lookup, the version at which its summary is requested, or NO_SUMMARY. */
    private final LongArrayList summaryVersions = new LongArrayList();

    private final LongArrayList summaryLabels = new LongArrayList();

    /** The result of findReadyIndex for each home shard that the current lookup has needed. */
    private final Int2ObjectOpenHashMap<@Nullable LabelIndex> homeIndexes = new Int2ObjectOpenHashMap<>(4);

    public ShardReader(
            Replica replica, DeltaFollower follower, ShardLog log, IntFunction<@Nullable ShardReader> localReaders) {

        this.localReaders = localReaders;
        this.replica = replica;
        this.follower = follower;
        this.log = log;
    }

    public void handleLookup(Caller caller, GroupRequest.Lookup lookup) {
        boolean hasVersion = follower.hasApplied(lookup.minVersion());
        if (!isServing()
                || (follower.isBehind() && (lookup.isLatest() || !hasVersion))
                || (lookup.isLatest() && !follower.getGuard().isInRootHistory())) {
            if (isServing() && follower.isApplyingActivation()) {
                // The gateway tries the other replicas, but does not count the shard as unavailable.
                caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
            }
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

    public void handleBanSearch(Caller caller, GroupRequest.FindBanDecisions search) {
        long version = search.version();
        boolean hasVersion = follower.hasApplied(version);
        if (!isServing() || (follower.isBehind() && !hasVersion)) {
            refuse(caller);
        } else if (!hasVersion) {
            follower.waitForVersion(version, () -> handleBanSearch(caller, search));
        } else {
            // The labels have every change up to version. Only the store has the requests that changed nothing.
            LabelIndex labels = follower.getLabels().getIndex(version);
            Map<ByteBuffer, BanDecision> changes = new HashMap<>();
            search.keys().forEach(key -> changes.put(ByteBuffer.wrap(key), labels.findLastBanChanges(key, version)));
            log.getBanDecisions()
                    .readDecisions(
                            changes.keySet().stream().map(ByteBuffer::array).toList(), stored -> {
                                if (stored == null) {
                                    refuse(caller);
                                    return;
                                }
                                stored.forEach((key, decision) -> changes.merge(key, decision, BanDecision::mergeWith));
                                var writer = new ByteWriter();
                                for (byte[] key : search.keys()) {
                                    BanDecision decision = changes.getOrDefault(ByteBuffer.wrap(key), BanDecision.NONE);
                                    writer.writeVarint(decision.banVersion()).writeVarint(decision.unbanVersion());
                                }
                                caller.sendResult(version, Bytes.wrap(writer));
                            });
        }
    }

    boolean isServing() {
        return replica.isVerified() && replica.hasMajorityContact() && log.isRestored();
    }

    /** Returns null unless this replica may answer, and has no history that the root lacks. */
    public @Nullable EdgeStore findEdgeStore() {
        return isServing() && follower.getGuard().isInRootHistory() ? log.getEdgeStore() : null;
    }

    /** Returns null unless this replica can answer at once for every version up to version. */
    private @Nullable LabelIndex findReadyIndex(long version) {
        return follower.hasApplied(version)
                        && isServing()
                        && follower.getGuard().isInRootHistory()
                ? follower.getLabels().getIndex(version)
                : null;
    }

    /** Fills homeIndexes for the summaries that nodeBatch requests, and prefetches those. */
    private void prepareSummaries(long maxVersion) {
        summaryLabels.clear();
        for (int index = 0; index < nodeBatch.getCount(); index++) {
            long label = nodeBatch.getLabel(index);
            if (summaryVersions.getLong(index) != NO_SUMMARY && label != Labels.NONE) {
                summaryLabels.add(label);
                int homeId = Labels.getHomeShard(label);
                if (!homeIndexes.containsKey(homeId)) {
                    ShardReader home = localReaders.apply(homeId);
                    homeIndexes.put(homeId, home == null ? null : home.findReadyIndex(maxVersion));
                }
            }
        }
        if (summaryLabels.size() > 1) {
            for (LabelIndex index : homeIndexes.values()) {
                if (index != null) {
                    index.prefetchSummaries(summaryLabels.elements(), summaryLabels.size());
                }
            }
        }
    }

    public static void refuse(Caller caller) {
        caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
    }

    private Bytes findNodes(GroupRequest.Lookup lookup, LabelIndex labels, long latestVersion) {
        ByteReader items = lookup.items().openReader();
        nodeBatch.clear();
        summaryVersions.clear();
        while (items.hasRemaining()) {
            long version = lookup.isLatest() ? latestVersion : items.readVarint();
            summaryVersions.add(items.readBoolean() ? version : NO_SUMMARY);
            int length = items.readLength();
            nodeBatch.addKey(items.getArray(), items.skipBytes(length), length, version);
        }
        labels.findNodes(nodeBatch);
        prepareSummaries(lookup.isLatest() ? latestVersion : lookup.minVersion());
        var writer = new ByteWriter(16 + 10 * nodeBatch.getCount());
        for (int index = 0; index < nodeBatch.getCount(); index++) {
            long label = nodeBatch.getLabel(index);
            long version = summaryVersions.getLong(index);
            LabelIndex home =
                    version == NO_SUMMARY || label == Labels.NONE ? null : homeIndexes.get(Labels.getHomeShard(label));
            Summary summary = home != null && home.findSummary(label, version) instanceof Summary found ? found : null;
            writer.writeVarint(label << 2 | (summary != null ? 2 : 0) | (nodeBatch.isBanned(index) ? 1 : 0));
            if (summary != null) {
                summary.encode(writer);
            }
        }
        homeIndexes.clear();
        return Bytes.wrap(writer);
    }

    private Bytes findSummaries(GroupRequest.Lookup lookup, LabelIndex labels, long latestVersion) {
        summaryVersions.clear();
        summaryLabels.clear();
        for (ByteReader items = lookup.items().openReader(); items.hasRemaining(); ) {
            summaryVersions.add(lookup.isLatest() ? latestVersion : items.readVarint());
            summaryLabels.add(items.readVarint());
        }
        labels.prefetchSummaries(summaryLabels.elements(), summaryLabels.size());
        var writer = new ByteWriter(16 + 2 * lookup.items().length());
        for (int index = 0; index < summaryLabels.size(); index++) {
            StoredSummary stored = labels.findSummary(summaryLabels.getLong(index), summaryVersions.getLong(index));
            switch (stored) {
                case Summary summary -> summary.encode(writer.writeBoolean(true));
                case SummaryReference reference ->
                    reference.encode(writer.writeBoolean(false).writeBoolean(true));
                case null -> writer.writeBoolean(false).writeBoolean(false);
            }
        }
        return Bytes.wrap(writer);
    }
}
