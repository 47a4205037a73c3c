package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster whose disks were restored from different moments is exact, or refuses and says why. */
@Tag("slow")
class RestoredDisksTest {
    private static final String ROOT_LOSS = "the root group lacks versions that another server has seen";
    private static final Duration AUDIT_DURATION = Duration.ofSeconds(15);

    /** The seed's events change with the protocol. The next test scripts the refusal that it once found. */
    @Test
    void servesOrNamesCauseOfRefusalAfterRestoreFromDifferentMoments() {
        assertThat(Simulation.runSeed(9202598).counters().keySet())
                .containsAnyOf("uneven_restores_served", "uneven_restores_refused");
    }

    /** The two older disks elect a leader. Only the third has the deltas that the root has dropped, and it serves none. */
    @Test
    void suspendsShardWhoseOnlyCompleteHistoryIsOnDivergedReplica() {
        var script = new ScriptedCluster(1, 12, 2);
        int gatewayId = script.findServerOutside(0);
        List<Integer> oldIds = script.getFollowerIds(0);
        int newId = script.getLeaderId(0);
        writeToEveryShard(script, "kept");
        String key = script.findKey("lost", 0);
        Runnable relabelKey = script.prepareRelabeling(key, 1);
        script.runFor(Duration.ofSeconds(2));
        List<Runnable> rollbacks =
                oldIds.stream().map(id -> script.getServer(id).createRollback()).toList();
        relabelKey.run();
        script.runFor(Duration.ofSeconds(3));
        // The election commits an entry that the older disks lack and that the root's cut does not include.
        script.getServer(newId).crash();
        script.cluster.startServer(newId);
        script.runFor(Duration.ofSeconds(3));
        script.getServer(newId).pause();
        rollbacks.forEach(Runnable::run);
        oldIds.forEach(id -> script.getServer(id).losePower());
        oldIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(1));
        oldIds.forEach(id -> ForcedVerificationTest.forceServer(script, id));
        script.runFor(AUDIT_DURATION);
        // The replica would serve its deltas until it learns that it has diverged.
        oldIds.forEach(id -> script.cluster.getNetwork().blockLink(newId, id));
        script.getServer(newId).resume();
        script.runFor(Duration.ofSeconds(3));
        script.cluster.getNetwork().healPartitions();
        script.runFor(AUDIT_DURATION);

        assertThat(script.cluster.describeServers()).contains("diverged: the group has lost entries");
        checkRefusal(script, script.sendFreshRead(gatewayId, key), "shard 0 lacks the labels after");
        checkRefusal(script, script.sendEdge(gatewayId, key, "b"), "shard 0 lacks the labels after");
    }

    @Test
    void refusesWhenServerWithoutRootReplicaWasCopiedLast() {
        var script = new ScriptedCluster(1, 6, 6);
        int lastId = script.findServerOutside(ROOT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.getReplicaIds(ROOT));
        writeToEveryShard(script, "lost");
        snapshots.putAll(copyDisks(script, List.of(lastId)));
        restoreDisks(script, snapshots);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            script.runFor(AUDIT_DURATION);
            checkRefusal(script, script.sendFreshRead(lastId, "target"), ROOT_LOSS);
            checkRefusal(script, script.sendEdge(0, "a", "b"), ROOT_LOSS);
            assertThat(script.cluster.getStatuses()).noneMatch(ServerStatus::ready);
            script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
            script.cluster.getServerIds().forEach(script.cluster::startServer);
        }
    }

    /** The root needs the old disk's report, and that disk has neither the current history nor a root log to compare. */
    @Test
    void recoversWithOldDiskFromBeforeItsServerJoinedRoot() {
        var script = new ScriptedCluster(1, 4, 4);
        int oldId = script.findServerOutside(ROOT);
        int removedId = script.getFollowerIds(ROOT).getFirst();
        writeToEveryShard(script, "before");
        Map<Integer, SimulatedDisk.Snapshot> oldCopy = copyDisks(script, List.of(oldId));
        restoreDisks(script, copyDisks(script, script.cluster.getServerIds()));
        script.cluster.waitUntilReady();
        script.client.retryCall(
                () -> script.client.changePlacement(oldId, new PlacementChange.RemoveServer(removedId)));
        script.runFor(AUDIT_DURATION);
        script.cluster.retireServer(removedId);
        assertThat(script.getReplicaIds(ROOT)).contains(oldId);
        script.writeEdge(oldId, "after", "target");

        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.cluster.getServerIds());
        snapshots.putAll(oldCopy);
        restoreDisks(script, snapshots);
        script.runFor(AUDIT_DURATION);

        assertThat(script.cluster.isReady()).isTrue();
        script.recoverAndAudit();
    }

    @Test
    void namesExportVersionOfRootWithFewVersions() {
        var script = new ScriptedCluster(1, 6, 6);
        int lastId = script.findServerOutside(ROOT);
        long keptVersion = writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.getReplicaIds(ROOT));
        writeToEveryShard(script, "lost");
        snapshots.putAll(copyDisks(script, List.of(lastId)));
        restoreDisks(script, snapshots);
        script.runFor(AUDIT_DURATION);

        assertThat(script.client.waitForCall(script.sendEdge(0, "a", "b")).describeFailure())
                .endsWith("export the graph at version=" + keptVersion);
        var export = new ChunkedExport(script.client, 0, null, new ReadMode.Pinned(keptVersion));
        export.waitForLastCall().getResult();
        assertThat(export.getAnswer().edges()).hasSize(6);
    }

    /** The witness logs entries during the audit, after which the terms no longer show that one is due. */
    @Test
    void salvagesCopiedEdgesAfterRetentionThatRestoredRootLacks() {
        ScriptedCluster script = restoreRootFromBeforeRetention();

        for (int shardId = 0; shardId < 6; shardId++) {
            assertThat(SalvageTest.readSalvage(script, 0, shardId, new ReadMode.Pinned(0))
                            .sources())
                    .contains(script.findKey("kept", shardId));
        }
    }

    @Test
    void advisesSalvageAfterRetentionThatRestoredRootLacks() {
        ScriptedCluster script = restoreRootFromBeforeRetention();

        assertThat(script.client.waitForCall(script.sendEdge(0, "a", "b")).describeFailure())
                .contains("content=salvage");
    }

    @Test
    void repeatsFailedAuditUnderNextLeaderAfterWitnessRecords() {
        var script = new ScriptedCluster(1, 6, 6);
        int lastId = script.findServerOutside(ROOT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.getReplicaIds(ROOT));
        writeToEveryShard(script, "lost");
        snapshots.putAll(copyDisks(script, List.of(lastId)));
        int deadId = script.getReplicaIds(ROOT).getFirst();
        restoreDisks(script, snapshots);
        script.getServer(deadId).losePower();
        script.runFor(AUDIT_DURATION);
        assertThat(script.cluster.describeServers()).doesNotContain("unverified");
        int leaderId = script.getLeaderId(ROOT);
        script.getServer(leaderId).crash();
        script.cluster.startServer(leaderId);
        script.runFor(AUDIT_DURATION);
        checkRefusal(script, script.sendEdge(lastId, "a", "b"), ROOT_LOSS);
    }

    /** Without writes or shipments, the shard's log is complete, and only its labels are too old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesShardThatIsOlderThanRoot(boolean hasLostWrites) {
        var script = new ScriptedCluster(1, 12, 2);
        int gatewayId = script.findServerOutside(0);
        writeToEveryShard(script, "kept");
        Runnable relabelKey = script.prepareRelabeling(script.findKey("lost", 0), 1);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.getReplicaIds(0));
        if (hasLostWrites) {
            script.writeEdge(gatewayId, script.findKey("source", 0), script.findKey("lost", 0));
        } else {
            relabelKey.run();
        }
        script.runFor(Duration.ofSeconds(3));
        restoreDisks(script, snapshots);
        script.runFor(AUDIT_DURATION);
        String expected = hasLostWrites ? "shard 0 lacks acknowledged writes" : "shard 0 lacks the labels after";
        checkRefusal(script, script.sendEdge(gatewayId, script.findKey("refused", 0), "b"), expected);
        checkRefusal(script, script.sendFreshRead(gatewayId, script.findKey("lost", 0)), expected);
    }

    @Test
    void servesCopiesOfOneMomentWithoutReusingVersions() {
        var script = new ScriptedCluster(1, 6, 6);
        long keptVersion = writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.cluster.getServerIds());
        long lostVersion = writeToEveryShard(script, "lost");
        restoreDisks(script, snapshots);
        script.cluster.waitUntilReady();

        var client = new RecordingClient(script.cluster);
        new FinalAudit(script.cluster, client).checkAnswers();
        List<String> keys = List.of("target");
        assertThat(client.retryCall(() -> client.readComponents(0, keys, new ReadMode.Pinned(keptVersion), 5000))
                        .nodes()
                        .getFirst()
                        .size())
                .isEqualTo(7);
        assertThat(client.waitForCall(client.readComponents(0, keys, new ReadMode.Pinned(lostVersion), 5000))
                        .getErrorCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void keepsLostVersionsOfServerThatMissedAuditOutOfAnswers() {
        var script = new ScriptedCluster(1, 6, 6);
        int lateId = script.findServerOutside(ROOT);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, script.getReplicaIds(ROOT));
        long lostVersion = writeToEveryShard(script, "lost");
        script.runFor(Duration.ofSeconds(2));
        script.getServer(lateId).losePower();
        restoreDisks(script, snapshots);
        script.runFor(AUDIT_DURATION);
        script.cluster.startServer(lateId);
        script.runFor(AUDIT_DURATION);

        List<Call<?>> calls = new ArrayList<>();
        for (int shardId = 0; shardId < script.cluster.getSettings().shardCount(); shardId++) {
            List<String> keys = List.of(script.findKey("lost", shardId));
            for (ReadMode mode :
                    List.of(ReadMode.FRESH, new ReadMode.Stale(60_000), new ReadMode.Pinned(lostVersion))) {
                calls.add(script.client.readComponents(lateId, keys, mode, 5000));
            }
            calls.add(script.sendEdge(lateId, keys.getFirst(), "target"));
            calls.add(script.client.writeBans(lateId, keys, true, 5000));
        }
        script.client.waitForAllCalls();
        assertThat(calls).allSatisfy(call -> assertThat(call.describeFailure()).contains("UNAVAILABLE", "diverged"));
        script.cluster.abandonServer(lateId);
        new FinalAudit(script.cluster, new RecordingClient(script.cluster)).checkAnswers();
        assertThat(script.cluster.findStatus(lateId).orElseThrow().replicas())
                .isNotEmpty()
                .allMatch(replica -> String.valueOf(replica.waitReason()).startsWith("diverged"));
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "the three disks are those of a power loss before the write")
    void refusesWhenTwoOldDisksMeetLaggingOne() {
        var script = new ScriptedCluster(1, 3, 1);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, List.of(0, 1));
        script.getServer(2).losePower();
        script.writeEdge(0, "lost", "target");
        restoreDisks(script, snapshots);
        script.cluster.startServer(2);
        script.runFor(AUDIT_DURATION);

        Call<Components> read = script.client.waitForCall(script.sendFreshRead(0, "lost"));
        assertThat(!read.isSuccessful() || read.getResult().nodes().getFirst().size() == 2)
                .isTrue();
    }

    /** Server 0 runs, but its newer disk no longer has the replica that the older disks wait for. */
    @Test
    void namesOlderCopiesWhenShardReplicaMovedBetweenThem() {
        var script = new ScriptedCluster(1, 3, 4);
        script.cluster.startServer(3);
        restoreAcrossMove(script, List.of(1, 2, 3), new PlacementChange.AddServer(GraphCluster.createAddress(3)));

        checkEveryRefusal(script, "shard 0 waits because its disks are older copies than the root's");
    }

    /** Only the added server's disk has the placement that adds it, and the others fetch it from there. */
    @Test
    void finishesMoveThatRestoredRootLacks() {
        var script = new ScriptedCluster(1, 3, 4);
        script.cluster.startServer(3);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = new TreeMap<>(copyDisks(script, List.of(0, 1, 2)));
        script.cluster
                .getNetwork()
                .setFilter((_, receiverId, _) -> receiverId != 3
                        || script.cluster.findStatus(3).orElseThrow().placementEpoch() == 0);
        script.client.retryCall(
                () -> script.client.changePlacement(1, new PlacementChange.AddServer(GraphCluster.createAddress(3))));
        snapshots.putAll(copyDisks(script, List.of(3)));
        assertThat(script.cluster.findStatus(3).orElseThrow().placementEpoch()).isEqualTo(1);
        script.cluster.getNetwork().setFilter((_, _, _) -> true);
        restoreDisks(script, snapshots);

        script.cluster.waitUntilReady();
        new FinalAudit(script.cluster, new RecordingClient(script.cluster)).checkAnswers();
        assertThat(script.cluster.findStatus(3).orElseThrow().replicas()).isNotEmpty();
    }

    @Test
    void namesOlderCopiesWhenRootReplicaMovedBetweenThem() {
        var script = new ScriptedCluster(1, 5, 4);
        restoreAcrossMove(script, List.of(2, 3, 4), new PlacementChange.RemoveServer(0));

        checkEveryRefusal(script, "the root group waits because its disks are older copies");
    }

    @Test
    void namesOlderCopiesWhenEveryDiskIsPutBackWithoutReboot() {
        var script = new ScriptedCluster(1, 3, 4);
        writeToEveryShard(script, "kept");
        List<Integer> serverIds = script.cluster.getServerIds();
        Map<Integer, SimulatedDisk.Snapshot> snapshots = copyDisks(script, serverIds);
        writeToEveryShard(script, "lost");
        serverIds.forEach(id -> script.getServer(id).crash());
        snapshots.forEach((id, snapshot) -> script.getServer(id).getDisk().restoreSnapshot(snapshot));
        serverIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(10));

        assertThat(script.client.waitForCall(script.sendFreshRead(1, "target")).describeFailure())
                .contains("older copies", "force-verify");
        assertThat(script.cluster.describeServers()).doesNotContain("Start the missing servers", "servers []");
    }

    /** Some replicas cannot serve although their shard has no reason of its own, because the root is read-only. */
    @Test
    void givesReasonOfRootForPinnedReadThatNoReplicaCanServe() {
        var script = new ScriptedCluster(1, 9, 4);
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> oldSnapshots =
                copyDisks(script, script.cluster.getServerIds().subList(1, 9));
        script.runFor(Duration.ofSeconds(8));
        long lostVersion = writeToEveryShard(script, "lost");
        // Server 0 keeps running, so it knows the lost versions and sends their reads to the shards.
        restoreDisks(script, oldSnapshots);
        script.runFor(Duration.ofSeconds(20));

        List<Call<?>> reads = new ArrayList<>();
        for (long version = script.firstVersion + 1; version <= lostVersion; version++) {
            for (int shardId = 0; shardId < 4; shardId++) {
                var client = new RecordingClient(script.cluster);
                List<String> keys = List.of(script.findKey("kept", shardId));
                reads.add(client.waitForCall(client.readComponents(0, keys, new ReadMode.Pinned(version), 5000)));
            }
        }
        assertThat(reads)
                .filteredOn(read -> !read.isSuccessful())
                .isNotEmpty()
                .allSatisfy(read -> assertThat(read.describeFailure()).contains("older copies"));
    }

    /** The other servers have deleted every version that the restored root has. */
    private static ScriptedCluster restoreRootFromBeforeRetention() {
        var script = new ScriptedCluster(1, 6, 6);
        writeToEveryShard(script, "kept");
        var snapshots = new TreeMap<>(copyDisks(script, script.getReplicaIds(ROOT)));
        long lostVersion = writeToEveryShard(script, "lost");
        var retainer = new Retainer(
                script.cluster, script.client, new SplittableRandom(1), "retention", lostVersion, () -> true);
        script.cluster.waitUntil("the retention is done", Duration.ofMinutes(2), retainer::isDone);
        copyDisks(script, script.cluster.getServerIds()).forEach(snapshots::putIfAbsent);
        restoreDisks(script, snapshots);
        script.runFor(Duration.ofSeconds(30));
        return script;
    }

    /** Copies the disks of oldIds before change, and the others after it. */
    private static void restoreAcrossMove(ScriptedCluster script, List<Integer> oldIds, PlacementChange change) {
        writeToEveryShard(script, "kept");
        Map<Integer, SimulatedDisk.Snapshot> oldSnapshots = copyDisks(script, oldIds);
        script.client.retryCall(() -> script.client.changePlacement(1, change));
        writeToEveryShard(script, "lost");
        script.runFor(Duration.ofSeconds(8));
        var snapshots = new TreeMap<>(copyDisks(script, script.cluster.getServerIds()));
        snapshots.putAll(oldSnapshots);
        restoreDisks(script, snapshots);
        script.runFor(Duration.ofSeconds(20));
    }

    /** A pinned read may be served. No refusal may blame the network or a server that runs, and the remedy must work. */
    private static void checkEveryRefusal(ScriptedCluster script, String expectedReason) {
        var client = new RecordingClient(script.cluster);
        List<String> keys = List.of(script.findKey("lost", 0));
        Call<?> freshRead = client.waitForCall(client.readComponents(1, keys, ReadMode.FRESH, 5000));
        assertThat(freshRead.describeFailure()).contains(expectedReason, "estore every disk from one moment");
        for (int shardId = 0; shardId < script.cluster.getSettings().shardCount(); shardId++) {
            Call<?> pinnedRead = client.waitForCall(client.readComponents(
                    1, List.of(script.findKey("kept", shardId)), new ReadMode.Pinned(script.firstVersion + 4), 5000));
            if (!pinnedRead.isSuccessful()) {
                assertThat(pinnedRead.describeFailure()).contains("older copies");
            }
        }
        assertThat(script.cluster.describeServers()).doesNotContain("Start the missing servers");

        for (int serverId : script.cluster.getServerIds()) {
            GraphCluster.Incarnation incarnation = script.cluster.getIncarnation(serverId);
            incarnation.getLoop().execute(() -> incarnation.getService().forceVerification());
            script.runFor(Duration.ofSeconds(1));
        }
        script.runFor(Duration.ofSeconds(20));
        assertThat(script.cluster.describeServers()).contains("in a forced verification and is read-only; export");
    }

    private static void checkRefusal(ScriptedCluster script, Call<?> call, String expectedReason) {
        assertThat(script.client.waitForCall(call).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(call.describeFailure()).contains(expectedReason);
        assertThat(script.cluster.describeServers()).contains("suspended: " + expectedReason);
    }

    static long writeToEveryShard(ScriptedCluster script, String prefix) {
        long version = 0;
        for (int shardId = 0; shardId < script.cluster.getSettings().shardCount(); shardId++) {
            version = script.writeEdge(0, script.findKey(prefix, shardId), "target");
        }
        return version;
    }

    static Map<Integer, SimulatedDisk.Snapshot> copyDisks(ScriptedCluster script, List<Integer> serverIds) {
        script.runFor(Duration.ofSeconds(2));
        return serverIds.stream()
                .collect(Collectors.toMap(
                        id -> id, id -> script.getServer(id).getDisk().takeSnapshot()));
    }

    static void restoreDisks(ScriptedCluster script, Map<Integer, SimulatedDisk.Snapshot> snapshots) {
        snapshots.forEach((serverId, snapshot) -> {
            script.getServer(serverId).losePower();
            script.getServer(serverId).getDisk().restoreSnapshot(snapshot);
        });
        snapshots.keySet().forEach(script.cluster::startServer);
    }
}
