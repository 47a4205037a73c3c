package io.stitchgraph.tools.merge;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.FileDirectory;
import io.stitchgraph.server.platform.NativeMemory;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.server.platform.SharedMemoryMarker;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * A server with a root replica and no other role. It prints its usage for each byte on its standard input, and ends
 * with that input. Owned by the event loop.
 */
public final class RootServer implements Network.Listener {
    private final ShapedNetwork network;
    private final ServerContext context;
    private final ReplicationHost host;
    private final RootReplica root;

    private RootServer(MergeOptions options, int serverId, NettyEventLoop loop, TcpNetwork tcpNetwork, Path path) {
        ClusterSettings settings = options.createSettings();
        Placement placement = options.createPlacement();
        network = new ShapedNetwork(loop, tcpNetwork, options);
        var platform = new Platform(
                loop,
                network,
                FileDirectory.open(path),
                SharedMemoryMarker.createUnshared(),
                new NativeMemory(path),
                new Random(),
                System::currentTimeMillis,
                "benchmark");
        var messenger = new Messenger(serverId, loop, network, this::handleMessage);
        context = new ServerContext(
                serverId,
                platform,
                settings,
                new Partitioner(settings.hashSeed(), settings.shardCount()),
                messenger,
                new ClusterView(serverId, settings, placement),
                new long[Counter.values().length]);
        host = ReplicationHost.open(
                platform, messenger::sendReplication, serverId, /* isFounding= */ true, settings.checkpointBytes());
        List<Integer> voters = placement.root().target();
        root = new RootReplica(
                context,
                placement,
                platform.dataDirectory().openDirectory("scratch"),
                machine -> host.startReplica(Placement.ROOT, voters, machine));
        root.getReplica().setTargetVoters(voters, _ -> true);
        tcpNetwork.listen(options.getBindAddress(serverId), this);
    }

    public static void main(String[] arguments) throws Exception {
        MergeOptions options = MergeOptions.parseArguments(arguments);
        int serverId = Integer.getInteger("serverId");
        var loop = new NettyEventLoop(MergeBenchmark::haltProcess);
        TcpNetwork network = options.createNetwork(loop, serverId);
        Path path = Files.createDirectory(options.directory.resolve("server-" + serverId));
        RootServer server = CompletableFuture.supplyAsync(
                        () -> new RootServer(options, serverId, loop, network, path), loop)
                .join();
        while (System.in.read() >= 0) {
            System.out.println(new ObjectMapper()
                    .writeValueAsString(CompletableFuture.supplyAsync(server::getUsage, loop)
                            .join()));
        }
        System.exit(0);
    }

    @Override
    public void handleFrame(int senderId, byte[] frame) {
        context.messenger().handleFrame(senderId, frame);
    }

    @Override
    public void handleDisconnect(int serverId) {
        host.handleDisconnect(serverId);
    }

    private void handleMessage(int senderId, Message message) {
        switch (message) {
            case Message.Replication replication ->
                host.handleMessage(senderId, replication.payload().openReader());
            case RootCommand command -> root.handleCommand(command);
            case StreamMessage.Subscribe request -> root.handleSubscribe(senderId, request);
            case StreamMessage.Metadata _ -> {}
            default -> throw new IllegalStateException("unexpected message of " + message.getClass());
        }
    }

    private ReplicaProcess.Usage getUsage() {
        return new ReplicaProcess.Usage(
                ProcessHandle.current().pid(),
                root.getReplica().isLeader(),
                root.getVersion(),
                network.getSentBytes(),
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
                context.counters()[Counter.CHECKPOINTS_RESTORED.ordinal()]);
    }
}
