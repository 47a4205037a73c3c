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
 * frame is harmless. Owned by the event loop.
 */
final class Relay {
    private final ServerContext context;
    private final Publisher members;
    private final Int2ObjectOpenHashMap<ShardUpdate> lastUpdates = new Int2ObjectOpenHashMap<>();
    private StreamMessage.@Nullable Frame lastFrame;

    Relay(ServerContext context) {
        this.context = context;
        members = new Publisher(context);
    }

    boolean hasReceivedFrame() {
        return lastFrame != null;
    }

    /** Answers with a heartbeat only if isUpstreamLive, so that the member leaves a relay that is cut off. */
    void addMember(int serverId, StreamMessage.Subscribe request, boolean isUpstreamLive) {
        members.addSubscriber(serverId, request, isUpstreamLive);
        if (isUpstreamLive && lastFrame != null) {
            long version = lastFrame.version();
            var heartbeat = new StreamMessage.Frame(
                    lastFrame.rootLeaderId(),
                    lastFrame.rootTerm(),
                    version,
                    version,
                    List.of(),
                    Bytes.EMPTY,
                    List.of());
            members.sendFrame(serverId, heartbeat, shardId -> {
                ShardUpdate update = lastUpdates.get(shardId);
                return update == null ? null : update.toPosition();
            });
        }
    }

    void relayFrame(StreamMessage.Frame frame) {
        lastFrame = frame;
        if (members.hasSubscribers()) {
            lastUpdates.clear();
            frame.shardUpdates().forEach(update -> lastUpdates.put(update.shardId(), update));
            members.publishFrame(frame, lastUpdates::get);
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
