package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.label.LabelIndex;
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
    private final Replica replica;
    private final DeltaFollower follower;
    private final ShardLog log;
    private final LookupExecutor executor;

    public ShardReader(
            Replica replica, DeltaFollower follower, ShardLog log, IntFunction<@Nullable ShardReader> localReaders) {

        executor = new LookupExecutor((shardId, version) -> {
            ShardReader home = localReaders.apply(shardId);
            return home == null ? null : home.findReadyIndex(version);
        });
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
            caller.sendResult(latestVersion, executor.executeLookup(lookup, index, latestVersion));
        }
    }

    public void handleBanSearch(Caller caller, GroupRequest.FindBanDecisions search) {
        long version = search.version();
        boolean hasVersion = follower.hasApplied(version);
        if (!isServing() || (follower.isBehind() && !hasVersion)) {
            refuse(caller);
        } else if (!hasVersion) {
            follower.waitForVersion(version, () -> handleBanSearch(caller, search));
        } else if (version < follower.getLabels().getBase().version()) {
            caller.sendStatus(CallResponse.Status.VERSION_EXPIRED, 0);
        } else {
            // The labels have every change up to version. Only the store has the requests that changed nothing.
            LabelIndex labels = follower.getLabels().getIndex(version);
            Map<ByteBuffer, BanDecision> changes = new HashMap<>();
            search.keys()
                    .forEach(key -> changes.put(
                            ByteBuffer.wrap(key),
                            labels.findLastBanChanges(key, version)
                                    .mergeWith(labels.findLastBanRemoval(key, version))));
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

    /** Returns null unless this replica would now answer every lookup up to its version. */
    public @Nullable PublishedLabels publishLabels() {
        if (!isServing() || follower.isBehind() || !follower.getGuard().isInRootHistory()) {
            return null;
        }
        LabelStore labels = follower.getLabels();
        long appliedVersion = labels.getAppliedVersion();
        return new PublishedLabels(
                labels.getIndex(appliedVersion),
                appliedVersion,
                labels.getNewestBlock().version(),
                labels.getVersion());
    }

    boolean isServing() {
        return replica.isVerified()
                && replica.hasMajorityContact()
                && log.isRestored()
                && follower.getGuard().getComparisonWait() == null;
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

    public static void refuse(Caller caller) {
        caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
    }
}
