package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.LabelStore;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers lookups from the labels of a replica or a mirror, once they have the version. Owned by the event loop. */
public final class LookupServer {
    private final DeltaFollower follower;
    private final BooleanSupplier isServing;
    private final LookupExecutor executor;

    /** localServers returns this server's instance for a shard, or null. */
    public LookupServer(
            DeltaFollower follower, BooleanSupplier isServing, IntFunction<@Nullable LookupServer> localServers) {
        executor = new LookupExecutor((shardId, version) -> {
            LookupServer home = localServers.apply(shardId);
            return home == null ? null : home.findReadyIndex(version);
        });
        this.follower = follower;
        this.isServing = isServing;
    }

    public void handleLookup(Caller caller, GroupRequest.Lookup lookup) {
        boolean hasVersion = follower.hasApplied(lookup.minVersion());
        if (!isServing.getAsBoolean()
                || (follower.isBehind() && (lookup.isLatest() || !hasVersion))
                || (lookup.isLatest() && !follower.getGuard().isInRootHistory())) {
            if (isServing.getAsBoolean() && follower.isApplyingActivation()) {
                // The gateway tries the other replicas, but does not count the shard as unavailable.
                caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
            }
            ShardReader.refuse(caller);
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

    /** Returns null unless this copy would now answer every lookup up to its version. */
    public @Nullable PublishedLabels publishLabels() {
        if (!isServing.getAsBoolean()
                || follower.isBehind()
                || !follower.getGuard().isInRootHistory()) {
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

    /** Returns null unless this copy can answer at once for every version up to version. */
    private @Nullable LabelIndex findReadyIndex(long version) {
        return follower.hasApplied(version)
                        && isServing.getAsBoolean()
                        && follower.getGuard().isInRootHistory()
                ? follower.getLabels().getIndex(version)
                : null;
    }
}
