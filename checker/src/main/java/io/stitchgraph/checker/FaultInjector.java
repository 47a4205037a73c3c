package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.FaultRunner.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects faults into a local cluster, one after the other. Single-threaded. */
final class FaultInjector {
    enum FaultType {
        KILL_ROOT_LEADER,
        KILL_OTHER,
        PAUSE_ROOT_LEADER,
        PAUSE_OTHER,
        KILL_SHARD_MAJORITY,
        PAUSE_SHARD_MAJORITY,
        KILL_ROOT_MAJORITY,
        KILL_ALL,
        REBOOT_ONE,
        REBOOT_ALL,
        REBOOT_BESIDE_DEAD_SERVER,
        REBOOT_ALL_BESIDE_DEAD_SERVER,
        EMPTY_DISK,
        OLDER_DISK,
        OLDER_DISK_AND_REBOOT,
        FLIPPED_BITS,
        ROLLING_RESTART,
        REPLACE_DEAD_SERVER,
        ROLLING_UPGRADE,
        ROLLING_ROLLBACK,
        FINALIZE_UPGRADE
    }

    /** These need a next release, and make sense only in a given order. */
    static final List<FaultType> UPGRADE_STEPS =
            List.of(FaultType.ROLLING_UPGRADE, FaultType.ROLLING_ROLLBACK, FaultType.FINALIZE_UPGRADE);

    static final List<FaultType> SHORT_SCHEDULE = List.of(
            FaultType.PAUSE_ROOT_LEADER, FaultType.KILL_SHARD_MAJORITY, FaultType.EMPTY_DISK, FaultType.REBOOT_ALL);

    private static final int MIN_ROOT_REPLICAS_FOR_WITNESS = 5;

    private final LocalCluster cluster;
    private final Path snapshotDirectory;
    private final FaultRunner runner;
    private final RecordingClient client;
    private final RandomGenerator random;
    private final UpgradeInjector upgrades;

    FaultInjector(
            LocalCluster cluster,
            Path snapshotDirectory,
            FaultRunner runner,
            long seed,
            Path launcher,
            Path nextLauncher) {
        this.cluster = cluster;
        this.snapshotDirectory = snapshotDirectory;
        this.runner = runner;
        client = runner.client();
        random = new SplittableRandom(seed);
        upgrades = new UpgradeInjector(cluster, client, this::restartGracefully, launcher, nextLauncher);
    }

    void injectFault(FaultType type) throws IOException, InterruptedException {
        Thread.sleep(Duration.ofSeconds(1));
        List<Integer> allIds = client.getServerIds();
        JsonNode status = fetchStatusWithRootLeader();
        int rootLeaderId = status.path("root").path("leader").asInt();
        int anyId = client.chooseServerId(random);
        List<Integer> otherIds =
                chooseServers(allIds.stream().filter(id -> id != rootLeaderId).toList(), 1);
        List<Integer> shardReplicas = Json.getIntegers(status.path("shards")
                .path(random.nextInt(client.getShardCount()))
                .path("replicas"));
        List<Integer> rootReplicas = Json.getIntegers(status.path("root").path("replicas"));
        String name = type.name();
        switch (type) {
            case KILL_ROOT_LEADER -> killAndRestart(name, List.of(rootLeaderId), () -> {});
            case KILL_OTHER -> killAndRestart(name, otherIds, () -> {});
            case PAUSE_ROOT_LEADER -> pauseAndResume(name, List.of(rootLeaderId));
            case PAUSE_OTHER -> pauseAndResume(name, otherIds);
            case KILL_SHARD_MAJORITY -> killAndRestart(name, chooseServers(shardReplicas, 2), () -> {});
            case PAUSE_SHARD_MAJORITY -> pauseAndResume(name, chooseServers(shardReplicas, 2));
            case KILL_ROOT_MAJORITY ->
                killAndRestart(name, chooseServers(rootReplicas, rootReplicas.size() / 2 + 1), () -> {});
            case KILL_ALL -> killAndRestart(name, allIds, () -> {});
            case REBOOT_ONE -> killAndRestart(name, List.of(anyId), () -> cluster.deleteMarker(anyId));
            case REBOOT_ALL ->
                killAndRestart(name, allIds, () -> {
                    for (int serverId : allIds) {
                        cluster.deleteMarker(serverId);
                    }
                });
            case REBOOT_BESIDE_DEAD_SERVER -> {
                List<Integer> pair = chooseServers(shardReplicas, 2);
                rebootBesideDeadServer(name, pair.getFirst(), List.of(pair.getLast()), rootReplicas);
            }
            case REBOOT_ALL_BESIDE_DEAD_SERVER ->
                rebootBesideDeadServer(
                        name, anyId, allIds.stream().filter(id -> id != anyId).toList(), rootReplicas);
            case ROLLING_RESTART -> {
                // Among them are the root's leader and a whole shard, and their number does not grow with the cluster.
                for (int serverId : Stream.of(List.of(rootLeaderId), shardReplicas, rootReplicas)
                        .flatMap(List::stream)
                        .distinct()
                        .toList()) {
                    restartGracefully(name, serverId, () -> {});
                }
            }
            case ROLLING_UPGRADE -> upgrades.upgradeServers(name);
            case ROLLING_ROLLBACK -> upgrades.rollBackServers(name);
            case FINALIZE_UPGRADE -> upgrades.finalizeUpgrade(name);
            case EMPTY_DISK -> emptyDisk(anyId);
            case OLDER_DISK, OLDER_DISK_AND_REBOOT ->
                restoreOlderDisk(name, anyId, type == FaultType.OLDER_DISK_AND_REBOOT);
            case FLIPPED_BITS -> {
                for (int fileCount : new int[] {1, 4}) {
                    killAndRestart(
                            name,
                            List.of(anyId),
                            () -> System.out.println("  flipped " + cluster.flipBits(anyId, fileCount, random)));
                }
                // Damage can stay unnoticed, and only one disk may be damaged at a time.
                emptyDisk(anyId);
            }
            case REPLACE_DEAD_SERVER ->
                runFault(name, List.of(anyId), () -> cluster.killServers(List.of(anyId)), () -> {
                    int liveId = allIds.stream()
                            .filter(id -> id != anyId)
                            .findFirst()
                            .orElseThrow();
                    cluster.runCommand("add-server");
                    cluster.runCommand(
                            "remove-server", "--id", anyId, "--url", cluster.getUrl(liveId), "--timeout-seconds", 120);
                    Recorder.waitUntil(
                            () -> "serverId=" + anyId + " is still in the placement",
                            () -> !client.getServerIds().contains(anyId));
                });
        }
    }

    /** The sweep during the fault requires service from every shard while deadId is still down. */
    private void rebootBesideDeadServer(String name, int deadId, List<Integer> rebootedIds, List<Integer> rootReplicas)
            throws IOException, InterruptedException {
        if (rootReplicas.size() < MIN_ROOT_REPLICAS_FOR_WITNESS) {
            System.out.println(name + " is skipped: a root group of " + rootReplicas.size() + " has no witness");
            return;
        }
        runFault(
                name,
                List.of(deadId),
                () -> {
                    cluster.killServers(List.of(deadId));
                    cluster.killServers(rebootedIds);
                    for (int serverId : rebootedIds) {
                        cluster.deleteMarker(serverId);
                        cluster.runCommand("start", "--server", serverId);
                    }
                },
                () -> cluster.runCommand("start", "--server", deadId));
    }

    private void restartGracefully(String name, int serverId, Action whileStopped)
            throws IOException, InterruptedException {
        runFault(
                name,
                List.of(serverId),
                /* isSigterm= */ true,
                () -> cluster.terminateServer(serverId),
                () -> {
                    whileStopped.run();
                    cluster.runCommand("start", "--server", serverId);
                });
    }

    private void emptyDisk(int serverId) throws IOException, InterruptedException {
        killAndRestart(
                FaultType.EMPTY_DISK.name(),
                List.of(serverId),
                () -> LocalCluster.deleteDirectory(cluster.getDataDirectory(serverId)));
    }

    private void restoreOlderDisk(String name, int serverId, boolean isReboot)
            throws IOException, InterruptedException {
        Path dataDirectory = cluster.getDataDirectory(serverId);
        killAndRestart(
                "KILL_AND_COPY_DISK",
                List.of(serverId),
                () -> LocalCluster.copyDirectory(dataDirectory, snapshotDirectory));
        Thread.sleep(FaultRunner.MINORITY_FAULT_DURATION);
        killAndRestart(name, List.of(serverId), () -> {
            LocalCluster.deleteDirectory(dataDirectory);
            Files.move(snapshotDirectory, dataDirectory);
            if (isReboot) {
                cluster.deleteMarker(serverId);
            }
        });
    }

    private void killAndRestart(String name, List<Integer> serverIds, Action beforeRestart)
            throws IOException, InterruptedException {
        runFault(name, serverIds, () -> cluster.killServers(serverIds), () -> {
            beforeRestart.run();
            if (serverIds.size() == 1) {
                cluster.runCommand("start", "--server", serverIds.getFirst());
            } else {
                cluster.runCommand("start", "--timeout-seconds", 120);
            }
        });
    }

    private void pauseAndResume(String name, List<Integer> serverIds) throws IOException, InterruptedException {
        runFault(
                name,
                serverIds,
                () -> cluster.sendSignal("STOP", serverIds),
                () -> cluster.sendSignal("CONT", serverIds));
    }

    private void runFault(String name, List<Integer> serverIds, Action injection, Action repair)
            throws IOException, InterruptedException {
        runFault(name, serverIds, /* isSigterm= */ false, injection, repair);
    }

    private void runFault(String name, List<Integer> serverIds, boolean isSigterm, Action injection, Action repair)
            throws IOException, InterruptedException {
        List<Integer> liveIds = client.getServerIds().stream()
                .filter(id -> !serverIds.contains(id))
                .toList();
        try {
            runner.runFault(name, serverIds, List.of(liveIds), isSigterm, injection, repair);
        } catch (Recorder.StallException stall) {
            // An exit may be the cause of the stall, or the result of a repair that failed.
            runner.history().appendEvent(new Event.Stall(stall.toString()));
            requireRunningServers();
            throw new Recorder.StallException(name + " did not complete");
        }
        requireRunningServers();
    }

    private void requireRunningServers() throws IOException {
        for (int serverId : client.getServerIds()) {
            cluster.getProcess(serverId);
        }
    }

    private JsonNode fetchStatusWithRootLeader() throws InterruptedException {
        var lastStatus = new AtomicReference<JsonNode>();
        Recorder.waitUntil(() -> "the root group has no leader", () -> {
            JsonNode status = client.fetchStatus(client.chooseServerId(random));
            lastStatus.set(status);
            return status.path("root").hasNonNull("leader");
        });
        return Objects.requireNonNull(lastStatus.get());
    }

    private List<Integer> chooseServers(List<Integer> candidates, int count) {
        var shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, count));
    }
}
