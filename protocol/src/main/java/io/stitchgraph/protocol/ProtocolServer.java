package io.stitchgraph.protocol;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.HandoverState;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.audit.AuditJob;
import io.stitchgraph.protocol.audit.AuditSource;
import io.stitchgraph.protocol.backfill.Backfill;
import io.stitchgraph.protocol.ball.BallFilter;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.PlacementGossip;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.JobRunner;
import io.stitchgraph.protocol.coordinator.OperationFollower;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.search.BanFilter;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.link.FrameRouter;
import io.stitchgraph.protocol.load.BulkLoads;
import io.stitchgraph.protocol.loop.GatewayLoops;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.ReadVersionMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.monitor.ServerMonitor;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.protocol.removal.Removals;
import io.stitchgraph.protocol.root.RootRoutes;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.shard.ShardRoutes;
import io.stitchgraph.protocol.upgrade.Migration;
import io.stitchgraph.protocol.upgrade.RollingUpgrade;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Timeouts;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One server's whole protocol: a gateway, a link to the root and some replicas. This class builds them, and
 * each registers its handlers with the {@link MessageRouter}. It takes time, disk, network and randomness from a {@link Platform}, so the server process
 * and the simulator run the same code. Owned by the event loop.
 */
public final class ProtocolServer implements Network.Listener, Gateway.Administration {
    private final FrameRouter router;
    private final MessageRouter messageRouter = new MessageRouter();
    private final Messenger messenger;
    private final ServerContext context;
    private final ReplicationHost host;
    private final RootLink rootLink;
    private final PlacementGossip gossip;
    private final ReadVersions readVersions;
    private final Gateway gateway;
    private final GatewayLoops gatewayLoops;
    private final BanFilter banFilter;
    private final BallFilter ballFilter;
    private final LocalReplicas replicas;
    private final RecoveryEpochsFilter recoveryEpochsFilter;
    private final Migration migration;
    private final RollingUpgrade upgrade;
    private final ServerMonitor monitor;
    private final CatchUpBarrier catchUpBarrier;
    private final JobRunner jobs;
    private final JobHost jobHost;

    private ProtocolServer(Platform basePlatform, ClusterSettings settings, int serverId, boolean isFounding) {
        router = new FrameRouter(serverId, basePlatform.loop(), basePlatform.network(), this::getTimeouts);
        Platform platform = basePlatform.withNetwork(router);
        Placement foundingPlacement = PlacementPlanner.createFoundingPlacement(settings);
        DataUpgrade.prepareDirectory(platform, settings, serverId, foundingPlacement);
        messenger = new Messenger(serverId, platform.loop(), platform.network(), messageRouter::handleMessage);
        Announcement stored = new PlacementFile(platform, serverId).readContent(foundingPlacement);
        context = new ServerContext(
                serverId,
                platform,
                settings,
                new Partitioner(settings.hashSeed(), settings.shardCount()),
                messenger,
                new ClusterView(serverId, settings, stored.placement()),
                new long[Counter.values().length]);
        context.view().setRecoveryEpochs(stored.recoveryEpochs());
        host = ReplicationHost.open(platform, this::sendReplication, serverId, isFounding, settings.checkpointBytes());
        router.setRouteChangeListener(host::handleRouteChange);
        rootLink = new RootLink(context, this::handleVersionUpdate, this::handleRootRouteChange);
        gossip = new PlacementGossip(context);
        readVersions = new ReadVersions(context, rootLink);
        gateway = new Gateway(context, readVersions, this);
        gatewayLoops =
                new GatewayLoops(context, gateway, readVersions, this::acceptsWrites, this::findServingShard, this);
        jobs = new JobRunner(context, gateway.getOperations());
        OperationFollower.start(context, gateway.getOperations());
        replicas = new LocalReplicas(
                context, foundingPlacement, host, rootLink, gateway.getGroupCaller(), this::getMaxRebuildBytes);
        banFilter = new BanFilter(context, gateway.getGroupCaller());
        ballFilter = new BallFilter(
                context,
                gateway.getGroupCaller(),
                () -> replicas.getShards().values().forEach(ShardReplica::recordChanges),
                gatewayLoops::publishBall);
        migration = new Migration(context, replicas, gateway.getOperations());
        upgrade = new RollingUpgrade(context, rootLink, host);
        recoveryEpochsFilter = new RecoveryEpochsFilter(context, replicas);
        messenger.setFilter(recoveryEpochsFilter);
        catchUpBarrier = new CatchUpBarrier(context, replicas.getShards().values());
        monitor = new ServerMonitor(
                context,
                rootLink,
                replicas::getRoot,
                replicas.getShards().values(),
                gateway::getKnownBlocks,
                gatewayLoops::countGateways);
        jobHost = new JobHost(
                serverId,
                platform,
                messenger,
                context.view()::hasChecks,
                monitor::getFreeMemoryBytes,
                assignment -> WorkerPlanner.needsReassignment(context.view(), assignment));
        Backfill.start(context, gateway.getStageCalls(), replicas.getShards().values());
        jobs.registerJob(
                OperationKind.LOAD,
                new BulkLoads(context, gateway, jobHost, replicas::getShard, monitor::getFreeMemoryBytes));
        jobs.registerJob(OperationKind.REMOVAL, new Removals(context, gateway, jobHost, replicas::getShard));
        jobs.registerJob(
                OperationKind.AUDIT,
                AuditJob.registerPrograms(
                        jobHost, new AuditSource(context, this::findServingShard, gateway::readSummary)));
        context.view()
                .addExclusionListener(() -> replicas.getShards().values().forEach(ShardReplica::handleExclusionChange));
        registerHandlers();
    }

    /**
     * Recovers the data directory and starts to serve. Call it on the event loop, which it blocks.
     *
     * @param isFounding true only for a server's first start at cluster creation; durable on return
     */
    public static ProtocolServer start(Platform platform, ClusterSettings settings, int serverId, boolean isFounding) {
        var server = new ProtocolServer(platform, settings, serverId, isFounding);
        server.replicas.start();
        return server;
    }

    /** Returns the servers of the stored placement. Blocks. Call it before {@link #start}. */
    public static List<ServerAddress> readServers(Platform platform, ClusterSettings settings, int serverId) {
        Placement foundingPlacement = PlacementPlanner.createFoundingPlacement(settings);
        DataUpgrade.prepareDirectory(platform, settings, serverId, foundingPlacement);
        return new PlacementFile(platform, serverId)
                .readContent(foundingPlacement)
                .placement()
                .servers();
    }

    /**
     * While this is true, and then until its replicas have caught up, no shard hands its leadership to this server, and
     * none promotes it to a voter.
     */
    public void setWarmingUp(boolean isWarmingUp) {
        catchUpBarrier.setWarmingUp(isWarmingUp);
    }

    /** While this is true, leadership, relaying and reads leave this server. It still answers what it receives. */
    public void setDraining(boolean isDraining) {
        host.setStopping(isDraining);
        context.view().setDraining(isDraining);
    }

    /** The last step of a clean stop, after which the process must end. A shard needs no stop record: it has a witness. */
    public void recordStop(Runnable onDurable) {
        host.recordStop(Placement.ROOT, onDurable);
    }

    /** accessDigest stands for the tokens and placeholders in use. Servers with different ones are reported. */
    public void setAccessDigest(LongSupplier accessDigest) {
        monitor.setAccessDigest(accessDigest);
    }

    /** Sets how long a server must be down before this one, if it leads the root, replaces it. 0 means never. */
    public void setReplacementDelay(Duration delay) {
        monitor.setReplacementDelay(delay);
    }

    /** Sets the zones that are far from the others by design, and so count as no fault. */
    public void setDistantZones(Set<String> zones) {
        monitor.getSpeedMonitor().setDistantZones(zones);
    }

    /** Lets the migration of data from release 0.5.0 or earlier finish without serverIds. It has no effect afterwards. */
    public void excludeFromMigration(List<Integer> serverIds) {
        migration.excludeServers(serverIds);
    }

    /** Returns the progress since {@link #setDraining}. */
    public HandoverState getHandoverState() {
        return new Lifecycle(context, replicas).getHandoverState();
    }

    /** Sets the job that this server runs as the coordinator of an operation of kind. */
    public void registerJob(OperationKind kind, OperationJob.Factory factory) {
        jobs.registerJob(kind, factory);
    }

    /** Returns the names of the background work in progress, such as "full merge" or the phase of a load. */
    public Set<String> listActivities() {
        return new ActivityReporter(context, replicas, jobs).listActivities();
    }

    /** Returns the relay that this server uses, or null if it talks to the root directly. */
    public @Nullable Integer getRelayId() {
        return rootLink.getRelayId();
    }

    public GraphService getService() {
        return gateway;
    }

    /**
     * Starts a further gateway on each of loops, for the calls that {@link GraphService#canUseAnyGateway} accepts. Call it at most once.
     * Each result belongs to its loop.
     */
    public List<Supplier<GraphService>> startCheckGateways(List<? extends EventLoop> loops) {
        return gatewayLoops.startGateways(loops);
    }

    @Override
    public void handleFrame(int senderId, byte[] frame) {
        router.handleFrame(senderId, frame, messenger::handleFrame);
    }

    @Override
    public void handleDisconnect(int serverId) {
        if (router.handleDisconnect(serverId)) {
            host.handleDisconnect(serverId);
            rootLink.handleDisconnect(serverId);
            gateway.handleDisconnect(serverId);
            gatewayLoops.handleDisconnect(serverId);
        }
    }

    @Override
    public ServerStatus getStatus() {
        gatewayLoops.collectCounts();
        Map<String, Long> gauges = gateway.getGauges();
        gauges.merge("in_flight_edges", gatewayLoops.sumWriteCostInFlight(), Long::sum);
        ballFilter.addGauges(gauges);
        gauges.put("min_cluster_version", (long) upgrade.getRange().min());
        return new StatusReporter(context, replicas, rootLink, monitor, router).getStatus(gauges);
    }

    @Override
    public void bootstrapServer(Callback<Integer> callback) {
        host.bootstrapReplicas(callback::handleSuccess);
    }

    @Override
    public void finalizeUpgrade(long timeoutMillis, Callback<Integer> callback) {
        upgrade.finalizeUpgrade(timeoutMillis, callback);
    }

    /** Shows reason in the status and in errors. It does not stop the server, because the peer may be the wrong one. */
    public void handleNewerPeer(String reason) {
        context.view().setVersionRefusal(reason);
    }

    /** Returns the cluster versions at which this server can run. A peer's must overlap them. */
    public ClusterVersionRange getClusterVersions() {
        return upgrade.getRange();
    }

    @Override
    public int forceVerification() {
        List<Replica> unverified = context.view()
                .getPlacement()
                .streamGroupIds()
                .mapToObj(replicas::findReplica)
                .filter(replica -> replica != null
                        && !replica.isVerified()
                        && !context.view().isMigrating())
                .toList();
        unverified.forEach(Replica::forceVerification);
        return unverified.size();
    }

    @Override
    public boolean acceptsWrites(int shardId) {
        ShardReplica shard = findServingShard(shardId);
        return shard != null
                && shard.getReplica().getLeaderId() != Replica.NO_LEADER
                && shard.getReplica().hasMajorityContact();
    }

    @Override
    public @Nullable CachedNeighborhoods findNeighborhoods(int shardId) {
        ShardReplica shard = findServingShard(shardId);
        return shard == null ? null : shard.publishNeighborhoods();
    }

    @Override
    public BanFilter getBanFilter() {
        return banFilter;
    }

    @Override
    public void loadMissingBans() {
        banFilter.loadMissingBans();
    }

    @Override
    public void addBallDemands(List<BallMessage.Demand> demands) {
        ballFilter.addDemands(demands);
    }

    private void registerHandlers() {
        RootRoutes.registerHandlers(messageRouter, replicas::getRoot);
        ShardRoutes.registerHandlers(messageRouter, this::findServingShard);
        gatewayLoops.registerHandlers(messageRouter);
        gateway.registerHandlers(messageRouter);
        messageRouter.addHandler(
                ReadVersionMessage.class,
                (senderId, message) -> gateway.runEvent(() -> readVersions.handleMessage(senderId, message)));
        replicas.registerHandlers(messageRouter);
        ballFilter.registerHandlers(messageRouter);
        migration.registerHandlers(messageRouter);
        upgrade.registerHandlers(messageRouter);
        rootLink.registerHandlers(messageRouter);
        messageRouter.addHandler(CallRequest.class, this::handleCall);
        messageRouter.addHandler(Message.Replication.class, this::handleReplication);
        messageRouter.addHandler(RetentionMessage.Poll.class, new RetentionAgent(context, replicas)::handlePoll);
        messageRouter.addHandler(JobMessage.class, jobHost::handleMessage);
        messageRouter.addHandler(MonitorMessage.class, monitor::handleMessage);
        messageRouter.addHandler(
                RecoveryCheckMessage.Suspension.class,
                (_, suspension) ->
                        context.view().setSuspension(suspension.groupId(), suspension.reason(), context.getNanoTime()));
        messageRouter.addHandler(
                RootCommand.SetPlacement.class,
                (senderId, change) -> recoveryEpochsFilter.handlePlacement(senderId, change.placement()));
        messageRouter.addHandler(Announcement.class, (senderId, applied) -> {
            if (senderId != context.serverId()) {
                throw new CorruptDataException("an announcement of serverId=" + senderId + " must begin its frame");
            }
            recoveryEpochsFilter.handleRootRecoveryEpochs(applied);
        });
        messageRouter.addHandler(StreamMessage.Metadata.class, (_, metadata) -> {
            rootLink.handleMetadata(metadata);
            gateway.handleNewMetadata();
        });
        messageRouter.addHandler(StreamMessage.FetchPlacement.class, (senderId, fetch) -> {
            recoveryEpochsFilter.handlePlacementFetch(senderId, fetch);
            gossip.handleFetch(senderId, fetch);
        });
    }

    private void handleReplication(int senderId, Message.Replication replication) {
        if (!isSuspended()) {
            host.handleMessage(senderId, replication.payload().openReader());
        }
    }

    private void handleCall(int senderId, CallRequest request) {
        messageRouter.handleCall(
                new Caller(messenger, senderId, request.callId()), request.groupId(), request.groupRequest());
    }

    private void handleVersionUpdate(StreamMessage.VersionUpdate versionUpdate) {
        banFilter.handleVersionUpdate(versionUpdate);
        gateway.handleVersionUpdate(versionUpdate);
        gatewayLoops.handleVersionUpdate(versionUpdate);
        ballFilter.handleVersionUpdate(versionUpdate);
        for (ShardUpdate update : versionUpdate.shardUpdates()) {
            ShardReplica shard = findServingShard(update.shardId());
            if (shard != null) {
                shard.handleUpdate(update, versionUpdate.shipping());
            }
        }
    }

    private void handleRootRouteChange() {
        replicas.getShards().values().forEach(ShardReplica::handleRootRouteChange);
    }

    private void sendReplication(int destinationId, ByteWriter payload) {
        if (!isSuspended()) {
            messenger.sendReplication(destinationId, payload);
        }
    }

    private @Nullable ShardReplica findServingShard(int shardId) {
        return isSuspended() || context.view().isMigrating() ? null : replicas.getShard(shardId);
    }

    private Timeouts getTimeouts() {
        return context.getTimeouts();
    }

    private boolean isSuspended() {
        return monitor.getSuspensionReason() != null;
    }

    private long getMaxRebuildBytes() {
        return monitor.getMaxRebuildBytes();
    }
}
