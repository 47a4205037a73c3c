package io.stitchgraph.protocol.cluster;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.protocol.shard.label.LabelResources;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The context of one server whose messages reach nobody, but are recorded for the test. */
public final class RecordingServer {
    /** A message and its receiver. */
    public record Sent<T>(int receiverId, T message) {}

    public final ServerContext context;
    public final LabelResources labelResources;

    private final SimulatedCluster machines = new SimulatedCluster(1);
    private final List<Sent<Message>> sentMessages = new ArrayList<>();

    /** The cluster has 4 shards. */
    public RecordingServer(int serverId, int serverCount, int relayThreshold, int dedicatedThreshold) {
        List<ServerAddress> servers = IntStream.range(0, serverCount)
                .mapToObj(id -> new ServerAddress(id, "host" + id + ":1", "http://host" + id, "host" + id, "zone"))
                .toList();
        var settings = new ClusterSettings(1, 4, servers, 16, 8, 4096, relayThreshold, dedicatedThreshold);
        Platform platform = machines.getServer(serverId).start();
        context = new ServerContext(
                serverId,
                platform,
                settings,
                new Partitioner(1, 4),
                new Messenger(
                        serverId,
                        platform.loop(),
                        platform.network(),
                        (_, message) -> sentMessages.add(new Sent<>(serverId, message))),
                new ClusterView(serverId, settings, PlacementPlanner.createFoundingPlacement(settings)),
                new long[Counter.values().length]);
        labelResources = new LabelResources(context, () -> Long.MAX_VALUE);
        machines.getNetwork().setFilter((_, receiverId, frame) -> {
            var reader = new ByteReader(frame);
            reader.readByte(); // The wire version.
            while (reader.hasRemaining()) {
                sentMessages.add(new Sent<>(receiverId, MessageCodec.decode(reader, Message.class)));
            }
            return false;
        });
    }

    /** Runs task on the event loop, and then half a millisecond more. */
    public void runTask(Runnable task) {
        context.platform().loop().execute(task);
        machines.getScheduler().runFor(Duration.ofNanos(500_000));
    }

    public void runForMillis(long millis) {
        machines.getScheduler().runFor(Duration.ofMillis(millis));
    }

    public void avoidServers(Integer... serverIds) {
        runTask(() -> context.view().setExcludedServers(new ExcludedServers(1, List.of(serverIds), List.of(), false)));
    }

    /** Returns the messages of this type since the last call, and forgets all others. */
    public <T> List<Sent<T>> takeMessages(Class<T> type) {
        List<Sent<T>> matches = sentMessages.stream()
                .filter(sent -> type.isInstance(sent.message()))
                .map(sent -> new Sent<>(sent.receiverId(), type.cast(sent.message())))
                .toList();
        sentMessages.clear();
        return matches;
    }

    public List<Integer> takeReceiverIds(Class<?> type) {
        return takeMessages(type).stream().map(Sent::receiverId).toList();
    }
}
