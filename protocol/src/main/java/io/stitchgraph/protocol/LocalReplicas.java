package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.replication.ElectionHints;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.host.ReplicationHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and removes this server's replicas as the placement says. A placement is durable before it takes effect, so a
 * restart never deletes a replica on the word of a placement older than the one that added it. Owned by the event loop.
 *
 * <p>The data directory has {@code placement}, {@code raft/} (the log and checkpoints), {@code history/SHARD/} (the
 * delta histories) and {@code scratch/}, which is emptied at each start.
 */
final class LocalReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);
    static final String HISTORY_DIRECTORY = "history";
    private static final String SCRATCH_DIRECTORY = "scratch";
    /** The time for a closed replica's background work to end. */
    private static final long SCRATCH_DELETION_DELAY_NANOS = 60_000 * MILLISECOND;

    private final ServerContext context;
    private final Placement foundingPlacement;
    private final ReplicationHost host;
    private final RootLink rootLink;
    private final Directory historyDirectory;
    private final Directory scratchDirectory;
    private final PlacementFile placementFile;
    private final Executor worker;
    private final Map<Integer, Executor> historyWorkers = new HashMap<>();
    private final Map<Integer, String> scratchNames = new HashMap<>();
    private final Map<Integer, ShardReplica> shards = new TreeMap<>();
    private @Nullable RootReplica root;
    /** The placement that was last passed to the worker. */
    private Placement newestPlacement;

    private int startCount;

    LocalReplicas(ServerContext context, Placement foundingPlacement, ReplicationHost host, RootLink rootLink) {
        this.context = context;
        this.foundingPlacement = foundingPlacement;
        this.host = host;
        this.rootLink = rootLink;
        Directory dataDirectory = context.platform().dataDirectory();
        dataDirectory.deleteEntry(SCRATCH_DIRECTORY);
        scratchDirectory = dataDirectory.openDirectory(SCRATCH_DIRECTORY);
        historyDirectory = dataDirectory.openDirectory(HISTORY_DIRECTORY);
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.FOREGROUND);
        placementFile = new PlacementFile(context.platform(), context.serverId());
        newestPlacement = context.view().getPlacement();
        host.getScrubber().addTarget(() -> this::scrubPlacement);
    }

    ReplicationHost getHost() {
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
        adoptPlacement(placement, placement.epoch() > 0);
    }

    @Nullable
    RootReplica getRoot() {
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

    Map<Integer, ShardReplica> getShards() {
        return shards;
    }

    void handlePlacement(Placement placement) {
        if (placement.epoch() <= newestPlacement.epoch()
                || placement.shards().size() != context.settings().shardCount()) {
            return;
        }
        newestPlacement = placement;
        context.runOnWorker(
                worker,
                () -> {
                    placementFile.writePlacement(placement);
                    return placement;
                },
                stored -> adoptPlacement(stored, true));
    }

    private void scrubPlacement(Scrubber.StepListener listener) {
        Placement expected = newestPlacement;
        context.runOnWorker(worker, () -> placementFile.repairFile(expected), wasDamaged -> {
            if (wasDamaged) {
                getScrubber().reportDamage(PlacementFile.NAME, "file placement is damaged or misplaced");
                getScrubber().reportRepair(PlacementFile.NAME);
            }
            listener.finishStep(0, true);
        });
    }

    private void adoptPlacement(Placement placement, boolean removesReplicas) {
        context.view().setPlacement(placement);
        host.setTimeouts(context.view().getTimeouts());
        context.platform()
                .network()
                .setAddresses(placement.servers().stream()
                        .collect(Collectors.toMap(ServerAddress::id, ServerAddress::peerAddress)));
        context.platform()
                .network()
                .setMembership(
                        placement.getMembership(() -> Messenger.encodeFrame(new RootCommand.SetPlacement(placement))));
        Set<Integer> storedGroupIds = Set.copyOf(host.getStoredGroupIds());
        placement.streamGroupIds().forEach(groupId -> {
            boolean isRunning = scratchNames.containsKey(groupId);
            if (placement.getGroup(groupId).hosts().contains(context.serverId())) {
                if (!isRunning) {
                    startReplica(groupId);
                }
            } else if (removesReplicas && (isRunning || storedGroupIds.contains(groupId))) {
                LOGGER.info("Removing the replica of group {}, which has moved to another server", groupId);
                removeReplica(groupId);
            }
        });
        MemoryBudget budget = context.platform().memory().getBudget();
        shards.forEach((shardId, shard) -> {
            shard.setTargetVoters(placement.getGroup(shardId).target());
            shard.getReplica().limitBacklog(budget.getShardLogBytes() / shards.size());
        });
        if (root != null) {
            root.getReplica().limitBacklog(budget.getRootLogBytes());
            root.getReplica().setTargetVoters(placement.root().target(), _ -> true);
        }
        rootLink.setLocalShards(List.copyOf(shards.keySet()));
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
                            groupId,
                            rootLink,
                            scratch,
                            history,
                            getHistoryWorker(groupId),
                            getScrubber(),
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
            public boolean prefersToFollow() {
                return context.view().getAvoidedIds().contains(context.serverId());
            }
        };
    }

    private void restartEmpty(int groupId) {
        removeReplica(groupId);
        adoptPlacement(context.view().getPlacement(), false);
    }

    private void removeReplica(int groupId) {
        ShardReplica shard = shards.remove(groupId);
        if (shard != null) {
            shard.close();
        }
        if (groupId == Placement.ROOT && root != null) {
            root.close();
            root.deleteScratchFiles();
            root = null;
        }
        host.removeReplica(groupId);
        getHistoryWorker(groupId).execute(() -> historyDirectory.deleteEntry(Integer.toString(groupId)));
        String scratchName = scratchNames.remove(groupId);
        // The root's disk work has no cancellation, so its directory stays, empty, until the next start.
        if (scratchName != null && groupId != Placement.ROOT) {
            context.platform()
                    .loop()
                    .schedule(
                            SCRATCH_DELETION_DELAY_NANOS,
                            () -> worker.execute(() -> scratchDirectory.deleteEntry(scratchName)));
        }
    }

    /** One worker serves all incarnations of a shard's history, which orders a deletion before the next opening. */
    private Executor getHistoryWorker(int shardId) {
        return historyWorkers.computeIfAbsent(
                shardId, _ -> context.platform().loop().createWorker(EventLoop.WorkerKind.FOREGROUND));
    }
}
