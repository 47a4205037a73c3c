package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the root's stream on to the servers that subscribe here. It holds soft state only, and a lost or duplicated
 * version update is harmless. Owned by the event loop.
 */
final class Relay {
    private final ServerContext context;
    private final Publisher members;
    private final Int2ObjectOpenHashMap<ShardUpdate> lastUpdates = new Int2ObjectOpenHashMap<>();
    private StreamMessage.@Nullable VersionUpdate lastVersionUpdate;

    Relay(ServerContext context) {
        this.context = context;
        members = new Publisher(context);
    }

    boolean hasReceivedVersionUpdate() {
        return lastVersionUpdate != null;
    }

    /** Answers with a heartbeat only if isUpstreamLive, so that the member leaves a relay that is cut off. */
    void addMember(int serverId, StreamMessage.Subscribe request, boolean isUpstreamLive) {
        members.addSubscriber(serverId, request, isUpstreamLive);
        if (isUpstreamLive && lastVersionUpdate != null) {
            long version = lastVersionUpdate.version();
            var heartbeat = new StreamMessage.VersionUpdate(
                    lastVersionUpdate.rootLeaderId(),
                    lastVersionUpdate.rootTerm(),
                    version,
                    version,
                    List.of(),
                    Bytes.EMPTY,
                    /* banHashes= */ null,
                    lastVersionUpdate.shipping(),
                    lastVersionUpdate.blockVersion(),
                    List.of());
            members.sendVersionUpdate(serverId, heartbeat, shardId -> {
                ShardUpdate update = lastUpdates.get(shardId);
                return update == null ? null : update.toPosition();
            });
        }
    }

    void relayVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        lastVersionUpdate = versionUpdate;
        if (members.hasSubscribers()) {
            lastUpdates.clear();
            versionUpdate.shardUpdates().forEach(update -> lastUpdates.put(update.shardId(), update));
            members.publishVersionUpdate(versionUpdate, lastUpdates::get);
            context.addCount(Counter.RELAYED_FRAMES, 1);
        }
    }

    void relayMessage(Message message) {
        members.publishMessage(message);
    }

    /** Drops the members whose subscriptions have lapsed, and returns the shards of the others. */
    Stream<Integer> refreshMemberShards() {
        members.removeLapsedSubscribers();
        return members.streamShardIds();
    }
}
