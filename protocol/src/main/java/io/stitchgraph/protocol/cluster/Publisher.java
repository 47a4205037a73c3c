package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The subscribers of a root replica or a relay. A subscription lapses unless it is renewed. Owned by the event loop. */
public final class Publisher {
    static final long SUBSCRIPTION_NANOS = 1200 * MILLISECOND;

    private record Subscription(List<Integer> shardIds, long renewedNanos) {}

    private final ServerContext context;
    private final Map<Integer, Subscription> subscriptions = new LinkedHashMap<>();

    public Publisher(ServerContext context) {
        this.context = context;
    }

    /** Records the subscription, and sends the subscriber the placement, metadata and overview that it lacks. */
    public void addSubscriber(int serverId, StreamMessage.Subscribe request, boolean isLive) {
        putSubscription(serverId, request.shardIds());
        ClusterView view = context.view();
        if (request.placementEpoch() < view.getPlacement().epoch()) {
            context.send(serverId, new RootCommand.SetPlacement(view.getPlacement()));
        }
        if (request.metadataVersion() < view.getMetadata().version()) {
            context.send(serverId, view.getMetadata());
        }
        if (isLive && request.overviewId() != view.getOverview().overviewId()) {
            context.send(serverId, view.getOverview());
        }
    }

    public StreamMessage.Subscribers exportSubscribers() {
        return new StreamMessage.Subscribers(subscriptions.entrySet().stream()
                .map(entry -> new StreamMessage.Subscriber(
                        entry.getKey(), entry.getValue().shardIds()))
                .toList());
    }

    public void importSubscribers(StreamMessage.Subscribers message) {
        message.subscribers().forEach(subscriber -> putSubscription(subscriber.serverId(), subscriber.shardIds()));
    }

    /** Sends versionUpdate to each subscriber, with the updates of its shards. updates returns null for an unknown shard. */
    public void publishVersionUpdate(
            StreamMessage.VersionUpdate versionUpdate, IntFunction<@Nullable ShardUpdate> updates) {
        for (int serverId : subscriptions.keySet()) {
            sendVersionUpdate(serverId, versionUpdate, updates);
        }
    }

    public void sendVersionUpdate(
            int serverId, StreamMessage.VersionUpdate versionUpdate, IntFunction<@Nullable ShardUpdate> updates) {
        List<ShardUpdate> shardUpdates = new ArrayList<>();
        for (int shardId : Objects.requireNonNull(subscriptions.get(serverId)).shardIds()) {
            ShardUpdate update = updates.apply(shardId);
            if (update != null) {
                shardUpdates.add(update);
            }
        }
        context.send(serverId, versionUpdate.withShardUpdates(shardUpdates));
    }

    /** Sends heartbeat to each server that talks to the root directly and is not subscribed, so that it subscribes. */
    public void announceLeader(StreamMessage.VersionUpdate heartbeat) {
        context.view().getPlacement().servers().stream()
                .map(ServerAddress::id)
                .filter(serverId ->
                        context.view().getFirstRelay(serverId) == serverId && !subscriptions.containsKey(serverId))
                .forEach(serverId -> context.send(serverId, heartbeat));
    }

    public void publishMessage(Message message) {
        subscriptions.keySet().forEach(serverId -> context.send(serverId, message));
    }

    public void removeLapsedSubscribers() {
        long nowNanos = context.getNanoTime();
        subscriptions.values().removeIf(subscription -> nowNanos - subscription.renewedNanos() > SUBSCRIPTION_NANOS);
    }

    private void putSubscription(int serverId, List<Integer> shardIds) {
        List<Integer> validIds = shardIds.stream()
                .filter(shardId -> shardId < context.settings().shardCount())
                .toList();
        subscriptions.put(serverId, new Subscription(validIds, context.getNanoTime()));
    }

    boolean hasSubscribers() {
        return !subscriptions.isEmpty();
    }

    Stream<Integer> streamShardIds() {
        return subscriptions.values().stream().flatMap(subscription -> subscription.shardIds().stream());
    }
}
