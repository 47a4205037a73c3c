package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawMillis;
import static io.stitchgraph.simulation.Draws.drawWeighted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.SimulatedDisk;
import io.stitchgraph.testkit.SimulatedNetwork;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects the enabled faults at random times, undoes each after a random time, and restarts stopped servers.
 *
 * <p>Faults overlap freely, except where the design promises neither safety nor progress:
 *
 * <ul>
 *   <li>A disk is damaged or destroyed only if every server has been ready since the last damage, and only with three
 *       or more replicas. Until a disk with latent damage has been scrubbed, later damage hits that same disk.
 *   <li>While a destroyed server is still in the placement, no other loses power unless the root has five voters
 *       and five servers remain: a root group of three with one replica gone and one unverified waits for the operator.
 * </ul>
 */
final class FaultInjector {
    /** The longest delay of a frame, reordering included, on a link that is not delayed. */
    static final Duration MAX_FRAME_DELAY = Duration.ofMillis(105);

    static final int MAX_FAULT_MILLIS = 5_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
    private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(50);
    private static final Duration REPLACEMENT_DELAY = Duration.ofMillis(3_500);
    private static final int MAX_REORDER_MILLIS = 100;
    private static final int MAX_DISK_LATENCY_FACTOR = 500;
    private static final int REPLICA_COUNT = 3;
    private static final int ROOT_REPLICA_COUNT = 5;
    private static final List<Fault> REBOOT_FAULTS =
            List.of(Fault.POWER_LOSS, Fault.CLUSTER_POWER_LOSS, Fault.EMPTY_DISK, Fault.ROLLED_BACK_DISK);
    private static final List<Fault> SHARED_SERVER_FAULTS =
            List.of(Fault.CRASH, Fault.POWER_LOSS, Fault.EMPTY_DISK, Fault.ROLLED_BACK_DISK, Fault.MOVED_SERVER);

    private final GraphCluster cluster;
    private final SimulatedNetwork network;
    private final SimulationConfig config;
    private final SplittableRandom random;
    private final MajorityMonitor majorityMonitor;
    private final PlacementOperator operator;
    private final NetworkFaults networkFaults;
    private final LatentDamage latentDamage;
    private final ProcessFaults processFaults;
    private final Map<Integer, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();
    private final Map<String, Long> faultCounts = new TreeMap<>();
    private final RecoveryCauses recoveryCauses = new RecoveryCauses();
    private boolean isRedundancyReduced = true;
    private int redundancyRestorationCount;
    private boolean canRootOutlastPowerLoss;
    private long observedEpoch = -1;
    private boolean isStopped;

    FaultInjector(GraphCluster cluster, RecordingClient client, SimulationConfig config, SplittableRandom random) {
        this.cluster = cluster;
        this.config = config;
        this.random = random;
        network = cluster.getNetwork();
        majorityMonitor = client.getMajorityMonitor();
        latentDamage = new LatentDamage(cluster, random);
        processFaults = new ProcessFaults(cluster, config, random, majorityMonitor, latentDamage);
        operator = new PlacementOperator(cluster, client, random.split(), processFaults::prepareServer);
        networkFaults = new NetworkFaults(cluster, config.maxLatency(), random, processFaults::scheduleRecovery);
        cluster.getServerIds().forEach(processFaults::prepareServer);
        processFaults.addRestartListener(serverId -> {
            if (cluster.getIncarnation(serverId).hasUnfinishedRootVerification()) {
                recoveryCauses.recordInterruptedVerification(
                        cluster.getScheduler().getNanoTime());
            }
        });
        if (config.faults().contains(Fault.LONG_OUTAGE)) {
            cluster.setReplacementDelay(REPLACEMENT_DELAY);
        }
    }

    void startFaults() {
        superviseServers();
        if (!config.faults().isEmpty()) {
            scheduleNextFault();
        }
    }

    /** Undoes every fault that can be undone. Stopped servers are still restarted, and replicas keep moving. */
    void stopFaults() {
        LOGGER.info("stopping faults");
        isStopped = true;
        processFaults.stopFaults();
        networkFaults.stopFaults();
        for (int serverId : cluster.getServerIds()) {
            cluster.getServer(serverId).getDisk().clearFaults();
            processFaults.resumeServer(serverId);
        }
        majorityMonitor.updateOutages();
    }

    /** Returns true once every placement change has been carried out. */
    boolean isPlacementSettled() {
        return operator.isIdle();
    }

    boolean isDamageRepaired() {
        return latentDamage.isRepaired();
    }

    /** Returns how often each fault was injected. */
    Map<String, Long> getFaultCounts() {
        return faultCounts;
    }

    private void superviseServers() {
        cluster.getServerIds().forEach(processFaults::scheduleRestart);
        operator.advanceChange();
        observePlacement();
        latentDamage.observeRepair();
        if (isRedundancyReduced && operator.isIdle() && cluster.isReady()) {
            isRedundancyReduced = false;
            redundancyRestorationCount++;
        }
        if (config.faults().contains(Fault.ROLLED_BACK_DISK) && !isStopped && drawChance(random, 0.3)) {
            takeSnapshot(drawElement(random, cluster.getServerIds()));
        }
        majorityMonitor.updateOutages();
        cluster.getScheduler().schedule(SUPERVISION_INTERVAL.toNanos(), this::superviseServers);
    }

    /** The root may move replicas by itself. */
    private void observePlacement() {
        for (ServerStatus status : cluster.getStatuses()) {
            if (status.placementEpoch() > observedEpoch) {
                observedEpoch = status.placementEpoch();
                majorityMonitor.setGroups(GraphCluster.getGroups(status));
                if (observedEpoch > 0 && config.faults().contains(Fault.LONG_OUTAGE)) {
                    changePlacement(() -> {});
                }
            }
        }
    }

    private void scheduleNextFault() {
        cluster.getScheduler()
                .schedule(random.nextLong(2 * config.meanFaultInterval().toNanos()), () -> {
                    if (isStopped) {
                        return;
                    }
                    Fault fault = drawWeighted(random, config.faults(), Fault::getWeight);
                    injectIfAllowed(fault, drawVictimId(fault));
                    scheduleNextFault();
                });
    }

    /** Returns whether fault was injected. */
    @CanIgnoreReturnValue
    boolean injectIfAllowed(Fault fault, int serverId) {
        if (!isAllowed(fault, serverId)) {
            return false;
        }
        LOGGER.info("injecting {} on serverId={}", fault, serverId);
        countFault(fault.name());
        recoveryCauses.recordFault(fault, cluster.getScheduler().getNanoTime());
        if (isDamaging(fault)) {
            cluster.countDamage(serverId);
        }
        injectFault(fault, cluster.getServer(serverId));
        cluster.getServerIds().forEach(processFaults::scheduleRestart);
        majorityMonitor.updateOutages();
        return true;
    }

    /** Rewrites the checkpoints of some intact servers in the format of release 0.3.0 before they restart. */
    void convertRunsAtRestarts(SplittableRandom conversionRandom) {
        var legacyRuns = new LegacyRuns(config.settings(), conversionRandom);
        processFaults.addRestartListener(serverId -> {
            if (!isStopped && latentDamage.isRepaired() && drawChance(conversionRandom, 0.5)) {
                legacyRuns.convertCheckpoints(cluster.getServer(serverId).getDisk());
            }
        });
    }

    void startRelayFaults(RecordingClient client, SplittableRandom relayRandom) {
        new RelayFaults(cluster, this, processFaults, client, relayRandom).scheduleNextFault();
    }

    void countFault(String name) {
        faultCounts.merge(name, 1L, Long::sum);
    }

    boolean isStopped() {
        return isStopped;
    }

    RecoveryCauses getRecoveryCauses() {
        return recoveryCauses;
    }

    /** Prefers leaders, whose failure is the harder case. */
    int drawVictimId(Fault fault) {
        if (isDamaging(fault) && !latentDamage.isRepaired()) {
            return latentDamage.getDamagedServerId();
        }
        int anyServerId = drawElement(random, cluster.getServerIds());
        return switch (random.nextInt(4)) {
            case 0 -> cluster.findLeaderId(ServerStatus.ROOT_GROUP_ID).orElse(anyServerId);
            case 1 ->
                cluster.findLeaderId(random.nextInt(config.settings().shardCount()))
                        .orElse(anyServerId);
            default -> anyServerId;
        };
    }

    private static boolean isDamaging(Fault fault) {
        return switch (fault) {
            case EMPTY_DISK,
                    ROLLED_BACK_DISK,
                    MOVED_SERVER,
                    CLEAN_STOP,
                    FLIPPED_BIT,
                    LATENT_FLIPPED_BIT,
                    MISPLACED_FILE,
                    POWER_LOSS_BESIDE_DESTROYED_SERVER,
                    DESTROYED_SERVER -> true;
            default -> false;
        };
    }

    private boolean isAllowed(Fault fault, int serverId) {
        List<Integer> serverIds = cluster.getServerIds();
        boolean canBeDamaged = !isRedundancyReduced
                && serverIds.size() >= REPLICA_COUNT
                && (serverId == latentDamage.getDamagedServerId() || latentDamage.isRepaired());
        if (isStopped || !serverIds.contains(serverId) || (isDamaging(fault) && !canBeDamaged)) {
            return false;
        }
        return switch (fault) {
            case POWER_LOSS, CLUSTER_POWER_LOSS -> !operator.isReplacingServer() || canRootOutlastPowerLoss;
            case POWER_LOSS_BESIDE_DESTROYED_SERVER -> operator.isIdle() && cluster.isReady() && hasRootRedundancy();
            case LONG_OUTAGE -> !processFaults.isRestarting(serverId);
            case REBOOT_BESIDE_DEAD_SERVER ->
                serverIds.size() >= REPLICA_COUNT && !processFaults.isRestarting(serverId);
            case PAUSE, DRAINING_SERVER, CLEAN_STOP ->
                cluster.getServer(serverId).isRunning();
            case ROLLED_BACK_DISK -> snapshots.containsKey(serverId);
            case SHIFTED_MAJORITY ->
                serverIds.size() >= REPLICA_COUNT
                        && cluster.findStatus(serverId).isPresent();
            case ADDED_SERVER -> operator.isIdle() && serverIds.size() > 1;
            case REMOVED_SERVER -> operator.isIdle() && serverIds.size() > REPLICA_COUNT;
            case DESTROYED_SERVER -> operator.isIdle() && cluster.isReady();
            default -> true;
        };
    }

    /**
     * Returns whether the root of a ready cluster has five voters, and keeps them without one server. It gets them some
     * time after the servers have been added.
     */
    private boolean hasRootRedundancy() {
        return cluster.getServerIds().size() > ROOT_REPLICA_COUNT
                && cluster.getStatuses().getFirst().root().replicas().size() >= ROOT_REPLICA_COUNT;
    }

    private void injectFault(Fault fault, SimulatedServer server) {
        int serverId = server.getServerId();
        SimulatedDisk disk = server.getDisk();
        switch (fault) {
            case CRASH -> processFaults.stopServer(server, /* losesPower= */ false);
            case POWER_LOSS -> processFaults.stopServer(server, /* losesPower= */ true);
            case ROLLING_RESTART -> processFaults.drainServers(cluster.getServerIds());
            case CLEAN_STOP -> stopCleanly(server);
            case CLUSTER_CRASH ->
                cluster.getServerIds().forEach(id -> cluster.getServer(id).crash());
            case CLUSTER_POWER_LOSS ->
                cluster.getServerIds().forEach(id -> cluster.getServer(id).losePower());
            case PAUSE -> {
                server.pause();
                processFaults.scheduleRecovery(() -> processFaults.resumeServer(serverId));
            }
            case PARTITION, ONE_WAY_PARTITION ->
                networkFaults.partitionNetwork(serverId, fault == Fault.ONE_WAY_PARTITION);
            case FRAME_LOSS ->
                networkFaults.degradeNetwork(current -> current.withLoss(drawLogUniform(random, 1, 40) / 100.0));
            case FRAME_DUPLICATION ->
                networkFaults.degradeNetwork(current -> current.withDuplication(random.nextDouble(0.5)));
            case FRAME_REORDERING ->
                networkFaults.degradeNetwork(current ->
                        current.withReordering(random.nextDouble(0.5), drawMillis(random, 1, MAX_REORDER_MILLIS)));
            case DELAYED_LINKS -> networkFaults.delayLinks(serverId);
            case SLOW_SERVER -> networkFaults.slowServer(serverId);
            case DRAINING_SERVER -> {
                GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
                incarnation.setDraining(true);
                processFaults.scheduleRecovery(() -> incarnation.setDraining(false));
            }
            case CLOCK_JUMP -> server.advanceClock(drawMillis(random, 10, 3_600_000));
            case SLOW_DISK -> {
                disk.setLatencyFactor(drawLogUniform(random, 5, MAX_DISK_LATENCY_FACTOR));
                processFaults.scheduleRecovery(() -> disk.setLatencyFactor(1));
            }
            case FULL_DISK -> {
                processFaults.expectDiskFailure(serverId);
                disk.setFull(true);
                processFaults.scheduleRecovery(() -> disk.setFull(false));
            }
            case FAILED_SYNC -> {
                processFaults.expectDiskFailure(serverId);
                disk.failNextSync();
            }
            case EMPTY_DISK -> replaceDisk(server, disk::wipe);
            case ROLLED_BACK_DISK -> {
                latentDamage.handleOldDisk(serverId);
                List<SimulatedDisk.Snapshot> copies = snapshots.getOrDefault(serverId, List.of());
                int age = drawLogUniform(random, 1, copies.size());
                replaceDisk(server, () -> disk.restoreSnapshot(copies.get(copies.size() - age)));
            }
            case MOVED_SERVER -> {
                isRedundancyReduced = true;
                latentDamage.handleOldDisk(serverId);
                server.moveToOtherMachine();
            }
            case FLIPPED_BIT -> {
                latentDamage.markDamaged(serverId);
                replaceDisk(server, () -> LOGGER.info("flipped a bit in {}", disk.flipRandomBit(path -> true)));
            }
            case LATENT_FLIPPED_BIT -> latentDamage.flipBit(serverId);
            case MISPLACED_FILE -> {
                // A checkpoint is verified when its restore begins, so no file is replaced during one.
                if (cluster.findStatus(serverId).filter(ServerStatus::ready).isPresent() && random.nextBoolean()) {
                    latentDamage.misplaceFile(serverId);
                } else {
                    replaceDisk(server, () -> latentDamage.misplaceFile(serverId));
                }
            }
            case SHIFTED_MAJORITY ->
                shiftMajority(drawElement(
                        random,
                        GraphCluster.getGroups(cluster.findStatus(serverId).orElseThrow())));
            case ADDED_SERVER -> changePlacement(operator::addServer);
            case REMOVED_SERVER -> changePlacement(() -> operator.removeServer(serverId));
            case LONG_OUTAGE -> processFaults.keepServerDown(serverId);
            case LOW_DISK_SPACE -> {
                long freeBytes = random.nextBoolean() ? 0 : random.nextLong(1L << 30);
                for (int id : random.nextBoolean() ? List.of(serverId) : cluster.getServerIds()) {
                    SimulatedDisk lowDisk = cluster.getServer(id).getDisk();
                    lowDisk.setFreeBytes(freeBytes);
                    processFaults.scheduleRecovery(() ->
                            processFaults.scheduleRecovery(() -> lowDisk.setFreeBytes(SimulatedDisk.TOTAL_BYTES)));
                }
            }
            case REBOOT_BESIDE_DEAD_SERVER -> rebootBesideDeadServer(serverId);
            case POWER_LOSS_BESIDE_DESTROYED_SERVER -> {
                injectFault(Fault.DESTROYED_SERVER, server);
                injectIfAllowed(
                        random.nextBoolean() ? Fault.POWER_LOSS : Fault.CLUSTER_POWER_LOSS,
                        drawElement(random, cluster.getServerIds()));
            }
            case DESTROYED_SERVER -> {
                canRootOutlastPowerLoss = hasRootRedundancy();
                // Cancels any power loss that is still waiting for a disk operation.
                cluster.getServerIds()
                        .forEach(id -> cluster.getServer(id).getDisk().clearFaults());
                changePlacement(() ->
                        operator.replaceServer(serverId, cluster.getServerIds().size() <= REPLICA_COUNT));
            }
        }
    }

    private void rebootBesideDeadServer(int deadId) {
        processFaults.keepServerDown(deadId);
        List<Integer> otherIds =
                cluster.getServerIds().stream().filter(id -> id != deadId).toList();
        injectIfAllowed(drawElement(random, REBOOT_FAULTS), drawElement(random, otherIds));
    }

    /** The server is the one with a damaged disk until the cluster is ready again, so its rollback stays within the limits. */
    private void stopCleanly(SimulatedServer server) {
        int serverId = server.getServerId();
        int absentId = drawElement(random, cluster.getServerIds());
        if (absentId != serverId && !processFaults.isRestarting(absentId)) {
            processFaults.keepServerDown(absentId);
        }
        isRedundancyReduced = true;
        int restorationCount = redundancyRestorationCount;
        GraphCluster.Incarnation incarnation = cluster.getIncarnation(serverId);
        incarnation.setDraining(true);
        incarnation.stopCleanly(() -> {
            SimulatedDisk.Snapshot stoppedDisk = server.getDisk().takeSnapshot();
            if (drawChance(random, 0.7)) {
                server.losePower();
            }
            processFaults.scheduleRestart(serverId);
            majorityMonitor.updateOutages();
            processFaults.scheduleRecovery(() -> processFaults.scheduleRecovery(() -> {
                if (!isStopped
                        && restorationCount == redundancyRestorationCount
                        && cluster.getServerIds().contains(serverId)) {
                    LOGGER.info("serverId={} returns to the disk of its clean stop", serverId);
                    recoveryCauses.recordFault(
                            Fault.ROLLED_BACK_DISK, cluster.getScheduler().getNanoTime());
                    latentDamage.handleOldDisk(serverId);
                    replaceDisk(server, () -> server.getDisk().restoreSnapshot(stoppedDisk));
                    // The servers that have seen the later run give way to the one that has not.
                    int otherId = drawElement(random, cluster.getServerIds());
                    if (otherId != serverId && otherId != absentId && !processFaults.isRestarting(otherId)) {
                        processFaults.keepServerDown(otherId);
                        processFaults.releaseServer(absentId);
                    }
                }
            }));
        });
    }

    private void takeSnapshot(int serverId) {
        SimulatedDisk.Snapshot snapshot = cluster.getServer(serverId).getDisk().takeSnapshot();
        snapshots.computeIfAbsent(serverId, _ -> new ArrayList<>()).add(snapshot);
    }

    /**
     * Cuts off the largest minority, so that the rest commits without it. Then cuts off the rest instead, except for one
     * server, and makes that one fail. Independent faults almost never line up like this.
     */
    private void shiftMajority(ServerStatus.Group group) {
        List<Integer> voterIds = new ArrayList<>(group.replicas());
        Collections.shuffle(voterIds, random);
        int leaderIndex = voterIds.indexOf(cluster.findLeaderId(group.id()).orElse(voterIds.getFirst()));
        Collections.swap(voterIds, 0, Math.max(0, leaderIndex));
        int sharedIndex = voterIds.size() / 2;
        int sharedId = voterIds.get(sharedIndex);
        LOGGER.info("shifting the majority of groupId={} along {}", group.id(), voterIds);
        takeSnapshot(sharedId);
        voterIds.subList(sharedIndex + 1, voterIds.size()).forEach(network::isolateServer);
        Fault failure = drawElement(random, SHARED_SERVER_FAULTS);
        Duration duration = drawMillis(random, 30, 1_000);
        cluster.getScheduler().schedule(duration.toNanos() / 2, () -> {
            // Widens the time in which the server holds entries that it has not synced.
            if (!isStopped && !isDamaging(failure)) {
                cluster.getServer(sharedId).getDisk().setLatencyFactor(MAX_DISK_LATENCY_FACTOR);
            }
        });
        cluster.getScheduler().schedule(duration.toNanos(), () -> {
            if (!isStopped && cluster.getServerIds().contains(sharedId)) {
                network.healPartitions();
                voterIds.subList(0, sharedIndex).forEach(network::isolateServer);
                cluster.getServer(sharedId).getDisk().setLatencyFactor(1);
                cluster.getServer(sharedId).crash();
                injectIfAllowed(failure, sharedId);
                majorityMonitor.updateOutages();
            }
            processFaults.scheduleRecovery(() -> processFaults.scheduleRecovery(network::healPartitions));
        });
    }

    /** Changes the disk of a stopped server, whose volatile marker may or may not survive. */
    private void replaceDisk(SimulatedServer server, Runnable changeDisk) {
        isRedundancyReduced = true;
        if (random.nextBoolean()) {
            server.crash();
        } else {
            LOGGER.info("serverId={} also loses power", server.getServerId());
            server.losePower();
        }
        changeDisk.run();
    }

    private void changePlacement(Runnable startChange) {
        isRedundancyReduced = true;
        startChange.run();
    }
}
