package io.stitchgraph.protocol;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Attestation;
import io.stitchgraph.protocol.message.ReleaseMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.protocol.shard.label.LabelResources;
import io.stitchgraph.protocol.upgrade.LocalData;
import io.stitchgraph.protocol.upgrade.MinVersionStore;
import io.stitchgraph.replication.ElectionHints;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.host.ReplicationHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and stops this server's replicas as the placement says. A placement is durable before it takes effect. A stopped
 * replica keeps its files until the {@link ReplicaReleaser} has proof that its group has them. Owned by the event loop.
 *
 * <p>The data directory has {@code placement}, {@code raft/} (the log and checkpoints), {@code history/SHARD/} (the
 * delta histories) and {@code scratch/}, which is emptied at each start.
 */
final class LocalReplicas implements LocalData {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);
    static final String HISTORY_DIRECTORY = "history";
    private static final String SCRATCH_DIRECTORY = "scratch";

    private final ServerContext context;
    private final Placement foundingPlacement;
    private final ReplicationHost host;
    private final LabelResources labelResources;
    private final RootLink rootLink;
    private final GroupCaller groupCaller;
    private final Directory historyDirectory;
    private final Directory scratchDirectory;
    private final PlacementFile placementFile;
    private final ReplicaReleaser releaser;
    private final Executor worker;
    private final Map<Integer, Executor> historyWorkers = new HashMap<>();
    private final Map<Integer, String> scratchNames = new HashMap<>();
    private final Map<Integer, ShardReplica> shards = new TreeMap<>();
    /** The names in the history directory at the start. A power loss can leave a history whose log is deleted. */
    private final Set<String> initialHistoryNames;

    /** The directory's version, unlike the cluster's, is known at the start. No release that lacks it can connect. */
    private final boolean comparesHistories;

    private @Nullable RootReplica root;
    /** The placement that was last passed to the worker. */
    private Placement newestPlacement;

    private Set<Integer> newestServerIds;

    /** Whether a placement of this process has had this server, which one that lacks it has then removed. */
    private boolean wasMember;

    private int startCount;
    private long stoppedElectionCount;

    LocalReplicas(
            ServerContext context,
            Placement foundingPlacement,
            ReplicationHost host,
            RootLink rootLink,
            GroupCaller groupCaller,
            LongSupplier maxRebuildBytes) {
        this.context = context;
        this.foundingPlacement = foundingPlacement;
        this.host = host;
        labelResources = new LabelResources(context, maxRebuildBytes);
        this.rootLink = rootLink;
        this.groupCaller = groupCaller;
        Directory dataDirectory = context.platform().dataDirectory();
        comparesHistories = new MinVersionStore(dataDirectory)
                        .openRange(ClusterVersionRange.SUPPORTED)
                        .min()
                >= ClusterVersionRange.RELEASE_070;
        dataDirectory.deleteEntry(SCRATCH_DIRECTORY);
        scratchDirectory = dataDirectory.openDirectory(SCRATCH_DIRECTORY);
        historyDirectory = dataDirectory.openDirectory(HISTORY_DIRECTORY);
        initialHistoryNames = new HashSet<>(historyDirectory.listNames());
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.SYNC);
        placementFile = new PlacementFile(context.platform(), context.serverId());
        releaser = new ReplicaReleaser(context, host, this::deleteReleasedReplica);
        newestPlacement = context.view().getPlacement();
        newestServerIds = newestPlacement.getServerIds();
        host.getScrubber().addTarget(() -> this::scrubPlacement);
    }

    void registerHandlers(MessageRouter router) {
        router.addHandler(ReleaseMessage.class, releaser::handleMessage);
        router.addObserver(MonitorMessage.Probe.class, labelResources.fetchLimiter()::handleProbe);
        router.addHandler(RecoveryCheckMessage.FetchPositions.class, (senderId, fetch) -> {
            context.view().observeVersion(fetch.rootVersion());
            context.send(senderId, getRecoveryPositions());
        });
    }

    boolean isWritingSnapshot() {
        return labelResources.snapshotLimiter().isJobRunning();
    }

    @Override
    public ReplicationHost getHost() {
        return host;
    }

    Scrubber getScrubber() {
        return host.getScrubber();
    }

    void start() {
        Placement placement = context.view().getPlacement();
        // Without a stored placement, nothing shows that a stored replica has moved away.
        if (placement.epoch() == 0) {
            new TreeSet<>(host.getStoredGroupIds()).forEach(this::startReplica);
        }
        adoptPlacement(placement);
    }

    private RecoveryCheckMessage.Positions getRecoveryPositions() {
        return new RecoveryCheckMessage.Positions(
                Math.max(
                        context.view().getLatestVersion(),
                        context.view().getRecoveryEpochs().getId()),
                root == null ? 0 : root.getVersion(),
                shards.values().stream().map(ShardReplica::getRecoveryPosition).toList());
    }

    @Override
    public @Nullable RootReplica getRoot() {
        return root;
    }

    @Nullable
    ShardReplica getShard(int shardId) {
        return shards.get(shardId);
    }

    @Nullable
    Replica findReplica(int groupId) {
        if (groupId == Placement.ROOT) {
            return root == null ? null : root.getReplica();
        }
        ShardReplica shard = shards.get(groupId);
        return shard == null ? null : shard.getReplica();
    }

    @Override
    public Map<Integer, ShardReplica> getShards() {
        return shards;
    }

    /** Returns the elections that the replicas which this process has stopped had seen. */
    long getStoppedElectionCount() {
        return stoppedElectionCount;
    }

    boolean isMember(int serverId) {
        return newestServerIds.contains(serverId);
    }

    @Override
    public Announcement createAnnouncement() {
        return new Announcement(context.view().getRecoveryEpochs(), newestPlacement);
    }

    Attestation createAttestation() {
        return new Attestation(
                createAnnouncement(), hasRootQuorum(), host.hasEntries(), host.summarizeLog(Placement.ROOT));
    }

    /** Returns true while this server is in contact with a root that has a leader and a verified majority. */
    boolean hasRootQuorum() {
        return (root != null
                        && root.getReplica().hasMajorityContact()
                        && root.getReplica().getLeaderId() != Replica.NO_LEADER)
                || receivesVersionUpdates();
    }

    /** Returns true if the root serves this server, and then sends it each placement on a path without peerId. */
    boolean hasOtherPlacementSource(int peerId) {
        return receivesVersionUpdates()
                && peerId != context.view().getLeader(Placement.ROOT)
                && !Objects.equals(rootLink.getRelayId(), peerId);
    }

    boolean receivesVersionUpdates() {
        return rootLink.hasHeardFromRoot() && !rootLink.isRootUnavailable();
    }

    /** Returns true once {@link #streamKnownVersions} covers what this server's disk holds. */
    @Override
    public boolean hasLoadedVersions() {
        return !host.isReplaying(Placement.ROOT)
                && (root == null || !root.isStitching())
                && shards.values().stream().allMatch(ShardReplica::hasLoadedLabels);
    }

    @Override
    public boolean hasNoData() {
        return newestPlacement.epoch() == 0
                && context.view().getRecoveryEpochs().getId() == 0
                && !host.hasEntries()
                && hasLoadedVersions()
                && streamKnownVersions().allMatch(version -> version == 0);
    }

    /** Returns the newest version that this process has heard of, and those of which its replicas have a trace. */
    LongStream streamKnownVersions() {
        return LongStream.concat(
                LongStream.of(context.view().getLatestVersion(), root == null ? 0 : root.getVersion()),
                shards.values().stream().flatMapToLong(ShardReplica::streamKnownVersions));
    }

    /** The history takes effect at once, and is durable no later than any placement that belongs to it. */
    void adoptRecoveryEpochs(Announcement announcement) {
        context.view().setRecoveryEpochs(announcement.recoveryEpochs());
        Announcement content = createAnnouncement();
        worker.execute(() -> placementFile.writeContent(content));
        handlePlacement(announcement.placement());
    }

    void handlePlacement(Placement placement) {
        if (placement.epoch() <= newestPlacement.epoch()
                || placement.shards().size() != context.settings().shardCount()) {
            return;
        }
        newestPlacement = placement;
        newestServerIds = placement.getServerIds();
        Announcement content = createAnnouncement();
        context.runOnWorker(
                worker,
                () -> {
                    placementFile.writeContent(content);
                    return placement;
                },
                this::adoptPlacement);
    }

    private void scrubPlacement(Scrubber.StepListener listener) {
        Announcement expected = createAnnouncement();
        context.runOnWorker(worker, () -> placementFile.repairFile(expected), wasDamaged -> {
            if (wasDamaged) {
                getScrubber().reportDamage(PlacementFile.NAME, "file placement is damaged or misplaced");
                getScrubber().reportRepair(PlacementFile.NAME);
            }
            listener.finishStep(0, true);
        });
    }

    private void adoptPlacement(Placement placement) {
        context.view().setPlacement(placement);
        host.setTimeouts(context.view().getTimeouts());
        context.platform()
                .network()
                .setAddresses(placement.servers().stream()
                        .collect(Collectors.toMap(ServerAddress::id, ServerAddress::peerAddress)));
        Set<Integer> storedGroupIds = host.getStoredGroupIds();
        List<Integer> retainedGroupIds = new ArrayList<>();
        placement.streamGroupIds().forEach(groupId -> {
            if (placement.getGroup(groupId).hosts().contains(context.serverId())) {
                if (!scratchNames.containsKey(groupId)) {
                    startReplica(groupId);
                }
            } else if (placement.epoch() > 0
                    && (storedGroupIds.contains(groupId) || initialHistoryNames.contains(Integer.toString(groupId)))) {
                stopReplica(groupId);
                retainedGroupIds.add(groupId);
            }
        });
        releaser.setRetainedGroups(retainedGroupIds);
        updateMembership();
        MemoryBudget budget = context.platform().memory().getBudget();
        BiPredicate<Integer, Integer> sharesZone = placement.createZoneComparison();
        shards.forEach((shardId, shard) -> {
            shard.getReplica().setZones(sharesZone);
            shard.setTargetVoters(placement.getGroup(shardId).target());
            shard.getReplica().limitBacklog(budget.getShardLogBytes() / shards.size());
        });
        if (root != null) {
            root.getReplica().limitBacklog(budget.getRootLogBytes());
            root.getReplica().setZones(sharesZone);
            root.getReplica().setTargetVoters(placement.root().target(), _ -> true);
        }
        rootLink.setLocalShards(List.copyOf(shards.keySet()));
    }

    /** A removed server stops connecting, so it counts as a member until the refusals have released its replicas. */
    private void updateMembership() {
        Placement placement = context.view().getPlacement();
        Set<Integer> memberIds = new HashSet<>(placement.getServerIds());
        Set<Integer> removedIds = new HashSet<>(placement.getRemovedIds(context.settings()));
        wasMember |= memberIds.contains(context.serverId());
        if (releaser.hasRetainedGroups()) {
            memberIds.add(context.serverId());
            removedIds.remove(context.serverId());
        } else if (wasMember && !memberIds.contains(context.serverId())) {
            removedIds.add(context.serverId());
        }
        context.platform()
                .network()
                .setMembership(new Membership(placement.epoch(), memberIds, removedIds, this::encodeRefusal));
    }

    /** A diverged server gives no frame, so that nobody joins its history. */
    private byte[] encodeRefusal(int peerId) {
        return context.view().getDivergence() != null
                ? new byte[0]
                : context.messenger()
                        .encodeFrame(Stream.concat(Stream.of(createAttestation()), releaser.streamGrants(peerId))
                                .toList());
    }

    private void startReplica(int groupId) {
        String scratchName = groupId + "-" + startCount++;
        scratchNames.put(groupId, scratchName);
        Directory scratch = scratchDirectory.openScratchDirectory(scratchName);
        Function<StateMachine, Replica> start = machine -> {
            Replica replica = host.startReplica(
                    groupId, foundingPlacement.getGroup(groupId).target(), machine);
            replica.setElectionHints(createElectionHints(groupId));
            return replica;
        };
        if (groupId == Placement.ROOT) {
            root = new RootReplica(context, foundingPlacement, scratch, start);
        } else {
            Supplier<Directory> history = () -> historyDirectory.openDirectory(Integer.toString(groupId));
            shards.put(
                    groupId,
                    new ShardReplica(
                            context,
                            labelResources,
                            groupId,
                            rootLink,
                            groupCaller,
                            scratch,
                            history,
                            getHistoryWorker(groupId),
                            getScrubber(),
                            comparesHistories,
                            () -> restartReplica(groupId),
                            () -> restartEmpty(groupId),
                            shards::get,
                            start));
        }
    }

    /** Every fresh read and every write waits for the root's leader, and only a share of the writes for a shard's. */
    private ElectionHints createElectionHints(int groupId) {
        return new ElectionHints() {
            @Override
            public boolean needsFastFailover() {
                return groupId == Placement.ROOT && !rootLink.isIdle();
            }

            @Override
            public boolean mayCampaign() {
                return !context.view().isMigrating();
            }

            @Override
            public boolean prefersToFollow() {
                return context.view().getAvoidedIds().contains(context.serverId());
            }
        };
    }

    private void restartReplica(int groupId) {
        stopReplica(groupId);
        adoptPlacement(context.view().getPlacement());
    }

    private void restartEmpty(int groupId) {
        deleteReplica(groupId);
        adoptPlacement(context.view().getPlacement());
    }

    private void deleteReleasedReplica(int groupId) {
        LOGGER.info("Removing the replica of group {}, which has moved to another server", groupId);
        deleteReplica(groupId);
        updateMembership();
    }

    private void deleteReplica(int groupId) {
        stopReplica(groupId);
        host.removeReplica(groupId);
        initialHistoryNames.remove(Integer.toString(groupId));
        getHistoryWorker(groupId).execute(() -> historyDirectory.deleteEntry(Integer.toString(groupId)));
    }

    private void stopReplica(int groupId) {
        Replica replica = findReplica(groupId);
        stoppedElectionCount += replica == null ? 0 : replica.getStatus().electionCount();
        String scratchName = scratchNames.remove(groupId);
        ShardReplica shard = shards.remove(groupId);
        if (shard != null && scratchName != null) {
            // The history's worker links a load's chunks from the scratch directory.
            shard.close(() -> getHistoryWorker(groupId).execute(() -> scratchDirectory.deleteEntry(scratchName)));
        }
        if (groupId == Placement.ROOT && root != null) {
            // The root's disk work has no cancellation, so its directory stays, empty, until the next start.
            root.close();
            root.deleteScratchFiles();
            root = null;
        }
        host.stopReplica(groupId);
    }

    /** One worker serves all incarnations of a shard's history, which orders a deletion before the next opening. */
    private Executor getHistoryWorker(int shardId) {
        return historyWorkers.computeIfAbsent(
                shardId, _ -> context.platform().loop().createWorker(EventLoop.WorkerKind.SYNC));
    }
}
