package io.stitchgraph.replication;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.testkit.NetworkConditions;
import io.stitchgraph.testkit.ProcessStoppedError;
import io.stitchgraph.testkit.SimulatedDisk;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seeded run: random faults under load, then progress without faults. At most one server at a time has a disk that
 * lost data, and only while every group has at least three voters, which is what the design tolerates.
 */
final class FaultSchedule {
    private static final int FAULT_COUNT = 40;
    private static final int NO_SERVER = -1;

    private final Random random;
    private final TestCluster cluster;
    private final boolean hasSmallGroups;
    private final boolean hasCleanStops;
    private final Map<Integer, SimulatedDisk.Snapshot> diskCopies = new HashMap<>();
    private int damagedServerId = NO_SERVER;

    FaultSchedule(long seed, boolean hasCleanStops) {
        this.hasCleanStops = hasCleanStops;
        random = new Random(new SplittableRandom(seed).nextLong());
        int serverCount = 3 + random.nextInt(4);
        hasSmallGroups = random.nextInt(5) == 0;
        List<List<Integer>> voters = Stream.generate(() -> drawVoters(serverCount))
                .limit(1 + random.nextInt(3))
                .toList();
        cluster = new TestCluster(seed, serverCount, voters);
        cluster.checkpointBytes = 2048 << random.nextInt(7);
        cluster.sharedFileBytes = random.nextInt(20) == 0 ? 300_000 : 64;
        // Zeros fit in any archive. Random entries fill it, so that it is striped and overflows.
        cluster.hasRandomEntries = seed % 2 == 1;
    }

    /** Returns the number of committed entries. */
    long runSchedule() {
        IntStream.range(0, cluster.serverCount).forEach(cluster::startServer);
        cluster.startLoad(Duration.ofMillis(2 + random.nextInt(20)), () -> {
            // The last group is mostly idle.
            int groupId = random.nextInt(
                    random.nextInt(50) == 0 ? cluster.getGroupCount() : Math.min(2, cluster.getGroupCount()));
            cluster.appendEntry(groupId, 8 + random.nextInt(random.nextInt(100) == 0 ? 20_000 : 200));
            checkReadVersions(groupId);
        });
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            cluster.runForMillis(random.nextInt(random.nextBoolean() ? 20 : 700));
            if (hasCleanStops && random.nextInt(4) == 0) {
                injectCleanStop(random.nextInt(cluster.serverCount));
            } else {
                injectFault(random.nextInt(cluster.serverCount));
            }
        }
        stopFaults();
        cluster.runForMillis(500);
        cluster.stopLoad();
        long entryCount = 0;
        for (int groupId = 0; groupId < cluster.getGroupCount(); groupId++) {
            awaitCommit(groupId);
            entryCount += cluster.getHistory(groupId).getEntryCount();
        }
        cluster.awaitConvergence();
        return entryCount;
    }

    private void awaitCommit(int groupId) {
        GroupHistory history = cluster.getHistory(groupId);
        int previousCount = history.getEntryCount();
        cluster.startLoad(Duration.ofMillis(50), () -> cluster.appendEntry(groupId, 8));
        cluster.waitUntil("a commit in groupId=" + groupId, () -> history.getEntryCount() > previousCount);
        cluster.stopLoad();
    }

    /** A leader whose term a majority of its voters has not passed must not have been overtaken by a commit. */
    private void checkReadVersions(int groupId) {
        for (int serverId = 0; serverId < cluster.serverCount; serverId++) {
            Replica leader = cluster.getServer(serverId).isRunning() ? cluster.getReplica(serverId, groupId) : null;
            if (leader != null
                    && leader.isLeader()
                    && leader.getTerm() < cluster.getHistory(groupId).getLastTerm()) {
                long confirmationCount = leader.getVoters().stream()
                        .filter(id -> cluster.getServer(id).isRunning())
                        .map(id -> cluster.getReplica(id, groupId))
                        .filter(voter -> voter.isVerified() && voter.getTerm() <= leader.getTerm())
                        .count();
                assertThat(confirmationCount)
                        .as("confirmations of the stale leader serverId=%d in groupId=%d", serverId, groupId)
                        .isLessThanOrEqualTo(leader.getVoters().size() / 2);
            }
        }
    }

    private void injectFault(int serverId) {
        SimulatedServer server = cluster.getServer(serverId);
        int groupId = random.nextInt(cluster.getGroupCount());
        int otherId = random.nextInt(cluster.serverCount);
        switch (random.nextInt(24)) {
            case 0 -> server.crash();
            case 1 -> server.losePower();
            case 2 -> server.crashAfterOperations(1 + random.nextInt(20));
            case 3 -> server.losePowerAfterOperations(1 + random.nextInt(20));
            case 4 -> pauseServer(serverId);
            case 5 -> cluster.simulation.getNetwork().isolateServer(serverId);
            case 6 -> cluster.simulation.getNetwork().blockLink(serverId, otherId);
            case 7, 8 -> cluster.simulation.getNetwork().healPartitions();
            case 9 -> cluster.simulation.getNetwork().setConditions(drawConditions());
            case 10 -> server.getDisk().setLatencyFactor(random.nextBoolean() ? 1 : 1 + random.nextInt(200));
            case 11 -> cluster.setTargetVoters(groupId, drawVoters(cluster.serverCount));
            case 12 -> transferLeadership(groupId, otherId);
            case 13 -> diskCopies.put(serverId, server.getDisk().takeSnapshot());
            case 14, 15, 16 -> damageDisk(serverId);
            case 17 -> removeReplica(serverId, groupId);
            case 18 -> restartCluster();
            case 19 -> server.advanceClock(Duration.ofMillis(random.nextInt(3000)));
            default -> resumeServers();
        }
    }

    /**
     * Stops a server cleanly beside a crashed one, and starts it again. Its disk may then return to the copy from that
     * stop, after other servers have failed and recovered.
     */
    private void injectCleanStop(int serverId) {
        resumeServers();
        cluster.runForMillis(random.nextInt(500));
        crashOtherServers(serverId);
        if (!cluster.isActive(serverId)) {
            return;
        }
        SimulatedServer server = cluster.getServer(serverId);
        cluster.stopCleanly(serverId);
        SimulatedDisk.Snapshot stoppedDisk = server.getDisk().takeSnapshot();
        diskCopies.put(serverId, stoppedDisk);
        if (random.nextBoolean()) {
            server.losePower();
        }
        if (random.nextBoolean()) {
            resumeServers();
            crashOtherServers(serverId);
        } else {
            startServer(serverId);
        }
        cluster.runForMillis(random.nextInt(random.nextBoolean() ? 10 : 1000));
        if (random.nextBoolean() && mayDamageDisk(serverId)) {
            damagedServerId = serverId;
            server.losePower();
            server.getDisk().restoreSnapshot(stoppedDisk);
            List<Integer> runningIds = IntStream.range(0, cluster.serverCount)
                    .filter(cluster::isActive)
                    .boxed()
                    .toList();
            runningIds.stream()
                    .filter(_ -> random.nextInt(4) > 0)
                    .forEach(id -> cluster.getServer(id).crash());
            IntStream.range(0, cluster.serverCount)
                    .filter(id ->
                            !runningIds.contains(id) && !cluster.getServer(id).isRunning())
                    .forEach(this::startServer);
            cluster.runForMillis(random.nextInt(1000));
        }
    }

    private void crashOtherServers(int serverId) {
        for (int count = 0; count < (cluster.serverCount - 1) / 2; count++) {
            cluster.getServer((serverId + 1 + random.nextInt(cluster.serverCount - 1)) % cluster.serverCount)
                    .crash();
        }
    }

    private boolean mayDamageDisk(int serverId) {
        return !hasSmallGroups && (damagedServerId == NO_SERVER || damagedServerId == serverId || hasRecovered());
    }

    private void pauseServer(int serverId) {
        if (cluster.isActive(serverId)) {
            cluster.getServer(serverId).pause();
        }
    }

    private void transferLeadership(int groupId, int successorId) {
        int leaderId = cluster.findLeader(groupId);
        if (leaderId != NO_LEADER) {
            cluster.getReplica(leaderId, groupId).transferLeadership(successorId);
        }
    }

    private void removeReplica(int serverId, int groupId) {
        if (cluster.isActive(serverId) && isOutsideGroup(serverId, groupId)) {
            cluster.recreateReplica(serverId, groupId);
        }
    }

    private boolean isOutsideGroup(int serverId, int groupId) {
        return !cluster.getTargetVoters(groupId).contains(serverId)
                && cluster.hasReachedTarget(groupId)
                && cluster.getReplica(cluster.findLeader(groupId), groupId).getTerm()
                        >= IntStream.range(0, cluster.serverCount)
                                .mapToLong(id -> cluster.getReplica(id, groupId).getTerm())
                                .max()
                                .orElseThrow();
    }

    private void restartCluster() {
        boolean isPowerLoss = random.nextBoolean();
        for (int serverId = 0; serverId < cluster.serverCount; serverId++) {
            if (isPowerLoss) {
                cluster.getServer(serverId).losePower();
            } else {
                cluster.getServer(serverId).crash();
            }
        }
        resumeServers();
    }

    private void damageDisk(int serverId) {
        if (!mayDamageDisk(serverId)) {
            return;
        }
        damagedServerId = serverId;
        SimulatedServer server = cluster.getServer(serverId);
        if (cluster.isActive(serverId) && random.nextInt(6) == 0) {
            cluster.getReplica(serverId, 0).rebuildFromPeers("injected damage");
            return;
        }
        if (random.nextInt(3) == 0) {
            server.moveToOtherMachine();
            return;
        }
        if (random.nextBoolean()) {
            server.crash();
        } else {
            server.losePower();
        }
        switch (random.nextInt(4)) {
            case 0 -> server.getDisk().wipe();
            case 1 ->
                server.getDisk()
                        .restoreSnapshot(diskCopies.getOrDefault(
                                serverId, server.getDisk().takeSnapshot()));
            case 2 -> server.getDisk().flipRandomBit(path -> path.contains("checkpoints") || path.contains("archive"));
            default ->
                IntStream.range(0, 1 << random.nextInt(9))
                        .forEach(_ -> server.getDisk().flipRandomBit(path -> path.contains("log-")));
        }
        if (random.nextBoolean()) {
            startServer(serverId);
        }
    }

    private boolean hasRecovered() {
        return IntStream.range(0, cluster.getGroupCount())
                .allMatch(groupId ->
                        cluster.isHealthy(damagedServerId, groupId) || isOutsideGroup(damagedServerId, groupId));
    }

    private void resumeServers() {
        for (int serverId = 0; serverId < cluster.serverCount; serverId++) {
            if (!cluster.getServer(serverId).isRunning()) {
                startServer(serverId);
            } else if (cluster.getServer(serverId).isPaused()) {
                cluster.getServer(serverId).resume();
            }
        }
    }

    private void startServer(int serverId) {
        try {
            cluster.startServer(serverId);
        } catch (ProcessStoppedError expected) {
            // A pending interruption has struck during recovery, and the server stays stopped.
        }
    }

    private void stopFaults() {
        cluster.simulation.getNetwork().healPartitions();
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        IntStream.range(0, cluster.serverCount)
                .forEach(id -> cluster.getServer(id).getDisk().clearFaults());
        resumeServers();
    }

    private NetworkConditions drawConditions() {
        return NetworkConditions.RELIABLE
                .withLatency(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(6)))
                .withLoss(random.nextInt(4) * 0.06)
                .withDuplication(random.nextInt(3) * 0.1)
                .withReordering(random.nextInt(3) * 0.1, Duration.ofMillis(1L << random.nextInt(12)));
    }

    private List<Integer> drawVoters(int serverCount) {
        List<Integer> serverIds =
                new ArrayList<>(IntStream.range(0, serverCount).boxed().toList());
        Collections.shuffle(serverIds, random);
        int voterCount = hasSmallGroups ? 1 + random.nextInt(3) : serverCount >= 5 && random.nextBoolean() ? 5 : 3;
        return List.copyOf(serverIds.subList(0, voterCount));
    }
}
