package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the root's stream on to the servers that subscribe here. It holds soft state only, and a lost or duplicated
 * version update is harmless. Owned by the event loop.
 */
final class Relay {
    private final ServerContext context;
    private final Publisher members;
    /** The only state of the stream, because a shipping status is valid only with the cuts of its own update. */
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
            StreamMessage.VersionUpdate heartbeat = lastVersionUpdate.toHeartbeat();
            members.sendVersionUpdate(serverId, heartbeat, indexShardUpdates(heartbeat));
        }
    }

    void relayVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        lastVersionUpdate = versionUpdate;
        if (members.hasSubscribers()) {
            members.publishVersionUpdate(versionUpdate, indexShardUpdates(versionUpdate));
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

    private static IntFunction<@Nullable ShardUpdate> indexShardUpdates(StreamMessage.VersionUpdate versionUpdate) {
        var updatesByShard = new Int2ObjectOpenHashMap<ShardUpdate>(
                versionUpdate.shardUpdates().size());
        versionUpdate.shardUpdates().forEach(update -> updatesByShard.put(update.shardId(), update));
        return updatesByShard::get;
    }
}
