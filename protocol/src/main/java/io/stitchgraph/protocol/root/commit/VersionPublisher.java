package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.VersionMarkers;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.storage.history.DeltaBlock;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends the versions and the metadata of the root's leader to its subscribers, for one term. Owned by the event loop. */
final class VersionPublisher {
    /** A version whose deltas, times the servers, exceed this is part of a burst. Its digest would fill the leader's link. */
    private static final int MAX_TOTAL_DIGESTED_BYTES = 2 << 20;

    private static final int MIN_DIGESTED_BYTES = 64 << 10;
    private static final int MAX_DIGESTED_BYTES = 256 << 10;

    /** How long a status that a read waits for may wait for a version update, before it takes frames of its own. */
    private static final long SHIPPING_DELAY_NANOS = MILLISECOND;

    private final ServerContext context;
    private final RootState state;
    private final Publisher publisher;
    private final long term;
    private final CoalescingTask shippingTask;
    private final ShippingRequests shippingRequests;
    private ShippingStatus publishedShipping = ShippingStatus.NONE;
    private StreamMessage.Metadata publishedMetadata = StreamMessage.Metadata.UNKNOWN;

    VersionPublisher(ServerContext context, RootState state, Publisher publisher, long term) {
        this.context = context;
        this.state = state;
        this.publisher = publisher;
        this.term = term;
        shippingTask = new CoalescingTask(context, this::publishShipping);
        shippingRequests = new ShippingRequests(context, state, this::scheduleShipping);
    }

    void close() {
        shippingTask.close();
        shippingRequests.close();
    }

    void announceLeadership() {
        publisher.removeLapsedSubscribers();
        publishMetadata();
        publisher.publishVersionUpdate(createHeartbeat(), this::createPosition);
        publisher.announceLeader(createHeartbeat());
    }

    void sendHeartbeat(int serverId) {
        publisher.sendVersionUpdate(serverId, createHeartbeat(), this::createPosition);
    }

    void publishChanges(RootState.Changes changes) {
        publishMetadata();
        if (state.getVersion() > changes.previousVersion()
                || !changes.shardUpdates().isEmpty()) {
            publishedShipping = computeShipping();
            publisher.publishVersionUpdate(createVersionUpdate(changes), shardId -> {
                ShardUpdate update = changes.shardUpdates().get(shardId);
                return update == null ? createPosition(shardId) : update;
            });
        } else if (isShippingAwaited()) {
            scheduleShipping();
        }
    }

    /** Tells the origins, now or later, that a read waits for the edges of version. */
    void requestShipping(long version) {
        shippingRequests.addRequest(version);
    }

    private boolean isShippingAwaited() {
        return publishedShipping.computeLowestVersion() < shippingRequests.getAwaitedVersion();
    }

    private void scheduleShipping() {
        shippingTask.runWithin(SHIPPING_DELAY_NANOS + context.getTimeouts().batchNanos());
    }

    private void publishShipping() {
        ShippingStatus status = computeShipping();
        if (!status.equals(publishedShipping)) {
            publishedShipping = status;
            publisher.publishVersionUpdate(createHeartbeat(), this::createPosition);
        }
    }

    private ShippingStatus computeShipping() {
        return state.getShipping()
                .computeStatus(
                        new VersionMarkers(
                                state.getVersion(),
                                state.getRemovals().lastVersion(),
                                state.getPeriodVersions(),
                                state.getRemovals().hasUnfinishedExpiry()),
                        shippingRequests.getGrantedVersion());
    }

    /** Sends the metadata after each change, and again long before the copies stop covering the current version. */
    private void publishMetadata() {
        long version = state.getVersion();
        if (!state.getMetadata().idEpochs().isEmpty()
                && (!publishedMetadata.coversVersion(version + VersionGap.MIN_DISTANCE / 2)
                        || publishedMetadata.oldestVersion() != state.getOldestVersion()
                        || !publishedMetadata.imports().equals(state.getImports())
                        || !Objects.equals(
                                publishedMetadata.content().restore(),
                                state.getMetadata().restore()))) {
            publishedMetadata = new StreamMessage.Metadata(
                    version, state.getMetadata(), state.getOldestVersion(), state.getImports());
            context.send(context.serverId(), publishedMetadata);
            publisher.publishMessage(publishedMetadata);
        }
    }

    private StreamMessage.VersionUpdate createHeartbeat() {
        return new StreamMessage.VersionUpdate(
                context.serverId(),
                term,
                state.getVersion(),
                state.getVersion(),
                List.of(),
                Bytes.EMPTY,
                /* banHashes= */ null,
                computeShipping(),
                state.getBlocks().getVersion(),
                List.of());
    }

    private StreamMessage.VersionUpdate createVersionUpdate(RootState.Changes changes) {
        List<byte[]> shardDeltas = new ArrayList<>();
        long deltaBytes = 0;
        boolean isActivation = false;
        for (ShardUpdate update : changes.shardUpdates().values()) {
            for (DeltaBlock block : update.blocks()) {
                shardDeltas.add(block.deltas());
                deltaBytes += block.deltas().length;
                isActivation |=
                        StageDelta.decodeIfPresent(new ByteReader(block.deltas())) instanceof StageDelta.Activate;
            }
        }
        // The root does not know which labels an activation changes. It bans no node, because bans are not staged.
        Bytes digest = isActivation || deltaBytes > computeMaxDigestedBytes()
                ? Bytes.EMPTY
                : Bytes.wrap(ChangeDigest.encode(shardDeltas, context.partitioner()));
        return new StreamMessage.VersionUpdate(
                context.serverId(),
                term,
                changes.previousVersion(),
                state.getVersion(),
                changes.heavyUpdates(),
                digest,
                encodeBanHashes(changes.banHashes()),
                publishedShipping,
                state.getBlocks().getVersion(),
                List.of());
    }

    /** Returns null if hashes are too many for an update. */
    private @Nullable Bytes encodeBanHashes(IntList hashes) {
        if (hashes.size() > computeMaxDigestedBytes() / Integer.BYTES) {
            return null;
        }
        var writer = new ByteWriter(Integer.BYTES * hashes.size());
        hashes.forEach(writer::writeInt);
        return Bytes.wrap(writer);
    }

    private ShardUpdate createPosition(int shardId) {
        return state.getBacklog(shardId).createPosition(state.getVersion());
    }

    private int computeMaxDigestedBytes() {
        return Math.clamp(
                MAX_TOTAL_DIGESTED_BYTES
                        / context.view().getPlacement().servers().size(),
                MIN_DIGESTED_BYTES,
                MAX_DIGESTED_BYTES);
    }
}
