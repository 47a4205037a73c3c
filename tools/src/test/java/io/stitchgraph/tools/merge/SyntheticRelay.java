package io.stitchgraph.tools.merge;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Network;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.server.network.TcpNetwork;
import io.stitchgraph.server.platform.NettyEventLoop;
import io.stitchgraph.storage.history.DeltaBlock;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Stands in for one relay and the shard leaders of its group. It subscribes to every shard that has a replica in the
 * group, and sends the reports and checks the deltas of those that the group leads. It repeats no report and fetches
 * no delta, so a lost frame or a change of the root's leader fails the run. Owned by its event loop.
 */
final class SyntheticRelay implements Network.Listener {
    /** The pace of a real relay in a cluster of this size. */
    private static final long TICK_NANOS = MergeOptions.RELAY_COUNT * 125_000L;

    private static final long SUBSCRIBE_NANOS = 100 * MILLISECOND;
    private static final long PROGRESS_NANOS = 500 * MILLISECOND;

    /** The oldest components of all pools together were last changed before the root's window. */
    private static final int POOL_SIZE = 3_000_000 / MergeOptions.RELAY_COUNT;

    /** The latency of each report that got a version, from its scheduled time. */
    record Measurement(Histogram latencyMicros, long expiredCount) {}

    private record PendingReport(long scheduledNanos, long keyHashSum, long componentSum) {}

    private static final class Shard {
        final int id;
        final ArrayDeque<PendingReport> pendingReports = new ArrayDeque<>();
        long cutIndex;
        long lastBlockVersion;

        Shard(int id) {
            this.id = id;
        }
    }

    private final MergeOptions options;
    private final int relayId;
    private final NettyEventLoop loop;
    private final TcpNetwork network;
    private final Messenger messenger;
    private final PairGenerator generator;
    private final DeltaChecker checker;
    private final List<Integer> rootIds;
    private final List<Integer> subscribedShardIds;
    private final List<Shard> shards = new ArrayList<>();
    private final Shard[] shardsById = new Shard[MergeOptions.SERVER_COUNT];

    private Histogram latencyMicros = new Histogram(3);
    private long expiredCount;
    private int rootLeaderId;
    private long overviewId;
    private long version = -1;
    private boolean isLoading;
    private long startNanos;
    private long reportCount;
    private long pendingCount;

    SyntheticRelay(MergeOptions options, Placement placement, int relayId, NettyEventLoop loop)
            throws IOException, GeneralSecurityException {
        this.options = options;
        this.relayId = relayId;
        this.loop = loop;
        network = options.createNetwork(loop, relayId);
        messenger = new Messenger(relayId, loop, network, this::handleMessage);
        ClusterSettings settings = options.createSettings();
        var partitioner = new Partitioner(settings.hashSeed(), settings.shardCount());
        generator = new PairGenerator(partitioner, relayId, options.shape, options.maxRandomKeyBytes, POOL_SIZE);
        checker = new DeltaChecker(partitioner, generator);
        rootIds = placement.root().target();
        subscribedShardIds = IntStream.range(0, settings.shardCount())
                .filter(shardId -> placement.getGroup(shardId).target().stream().anyMatch(this::isInGroup))
                .boxed()
                .toList();
        for (int shardId : subscribedShardIds) {
            if (isInGroup(placement.getGroup(shardId).target().getFirst())) {
                shardsById[shardId] = new Shard(shardId);
                shards.add(shardsById[shardId]);
            }
        }
        network.listen(options.getBindAddress(relayId), this).syncUninterruptibly();
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    DeltaChecker getChecker() {
        return checker;
    }

    /** Returns the newest version received, or -1 before the first frame. */
    long getVersion() {
        return version;
    }

    boolean isDrained() {
        return pendingCount == 0;
    }

    void subscribe() {
        for (int rootId : isLoading ? List.of(rootLeaderId) : rootIds) {
            messenger.send(
                    rootId, new StreamMessage.Subscribe(true, subscribedShardIds, 0, overviewId, Long.MAX_VALUE));
        }
        loop.schedule(SUBSCRIBE_NANOS, this::subscribe);
    }

    void startLoad() {
        isLoading = true;
        startNanos = loop.getNanoTime();
        loop.schedule(TICK_NANOS * relayId / MergeOptions.RELAY_COUNT, this::sendReports);
        loop.schedule(PROGRESS_NANOS * relayId / MergeOptions.RELAY_COUNT, () -> sendProgress(0));
    }

    void stopLoad() {
        isLoading = false;
    }

    /** Returns the measurement since the last call. */
    Measurement takeMeasurement() {
        var measurement = new Measurement(latencyMicros, expiredCount);
        latencyMicros = new Histogram(3);
        expiredCount = 0;
        return measurement;
    }

    @Override
    public void handleFrame(int senderId, byte[] frame) {
        messenger.handleFrame(senderId, frame);
    }

    @Override
    public void handleDisconnect(int serverId) {}

    private boolean isInGroup(int serverId) {
        return serverId / MergeOptions.RELAY_GROUP_SIZE == relayId;
    }

    private void sendReports() {
        if (!isLoading) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        double reportShare = shards.size() / (double) MergeOptions.SERVER_COUNT / options.reportPairCount;
        while (pendingCount < options.maxPairsInFlight * reportShare) {
            long scheduledNanos = options.pairsPerSecond == 0
                    ? nowNanos
                    : startNanos + (long) (reportCount * 1e9 / (options.pairsPerSecond * reportShare));
            if (scheduledNanos - nowNanos > 0) {
                break;
            }
            sendReport(shards.get((int) (reportCount % shards.size())), scheduledNanos);
        }
        loop.schedule(TICK_NANOS, this::sendReports);
    }

    private void sendReport(Shard shard, long scheduledNanos) {
        PairGenerator.Report report = generator.generateReport(options.reportPairCount);
        long fromIndex = shard.cutIndex + shard.pendingReports.size();
        messenger.send(
                rootLeaderId,
                new RootCommand.Report(
                        shard.id, relayId, 1, fromIndex, fromIndex + 1, 1, version, Bytes.wrap(report.changes())));
        shard.pendingReports.addLast(new PendingReport(scheduledNanos, report.keyHashSum(), report.componentSum()));
        reportCount++;
        pendingCount++;
    }

    /** Like a real shard, it reports deltas as stored one period after it has received them. */
    private void sendProgress(long retainedVersion) {
        for (Shard shard : shards) {
            messenger.send(
                    rootLeaderId,
                    new RootCommand.ShardProgress(shard.id, relayId, 1, retainedVersion, shard.cutIndex, List.of(), 0));
        }
        long receivedVersion = version;
        loop.schedule(PROGRESS_NANOS, () -> sendProgress(receivedVersion));
    }

    private void handleMessage(int senderId, Message message) {
        if (message instanceof StreamMessage.ClusterOverview summary) {
            overviewId = summary.overviewId();
        } else if (message instanceof StreamMessage.VersionUpdate versionUpdate) {
            if (isLoading) {
                DeltaChecker.requireEqual(rootLeaderId, senderId, "the root's leader");
            }
            rootLeaderId = senderId;
            version = versionUpdate.version();
            for (ShardUpdate update : versionUpdate.shardUpdates()) {
                if (shardsById[update.shardId()] != null) {
                    handleUpdate(shardsById[update.shardId()], update);
                }
            }
        }
    }

    private void handleUpdate(Shard shard, ShardUpdate update) {
        DeltaChecker.requireEqual(shard.lastBlockVersion, update.baseVersion(), "baseVersion");
        for (DeltaBlock block : update.blocks()) {
            checker.checkDeltas(shard.id, block.version(), new ByteReader(block.deltas()));
            shard.lastBlockVersion = block.version();
        }
        for (VersionAssignment assignment : update.assignments()) {
            DeltaChecker.requireEqual(shard.cutIndex++, assignment.fromIndex(), "fromIndex");
            PendingReport report = shard.pendingReports.removeFirst();
            pendingCount--;
            if (assignment.version() == VersionAssignment.EXPIRED) {
                expiredCount++;
            } else {
                checker.expectReport(report.keyHashSum(), report.componentSum(), assignment.version());
                latencyMicros.recordValue((loop.getNanoTime() - report.scheduledNanos()) / 1000);
            }
        }
    }
}
