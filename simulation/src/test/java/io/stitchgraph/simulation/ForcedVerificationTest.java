package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced group continues if its surviving copy is complete, and otherwise names the version to export. */
class ForcedVerificationTest {
    private static final int EDGE_COUNT = 40;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesWhenSurvivorHasEveryEntry(boolean isThirdServerStarted) {
        var script = new ScriptedCluster(1, 3, 2);
        writeEdges(script, "old", EDGE_COUNT, 0);
        script.runFor(Duration.ofSeconds(1));
        wipeServers(script, List.of(0, 1));
        startAndForce(script, isThirdServerStarted ? List.of(0, 1) : List.of(0), 0);
        writeEdges(script, "new", EDGE_COUNT, 2);
        script.recoverAndAudit();
    }

    /** The empty replicas know only the three founding voters, of which they are a majority. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void continuesFromOnlySurvivorOfGrownCluster(int survivorId) {
        var script = new ScriptedCluster(1, 3, 1);
        List.of(3, 4).forEach(script::addServer);
        writeEdges(script, "old", EDGE_COUNT, 0, 0);
        script.runFor(Duration.ofSeconds(1));
        List<Integer> shardIds = script.getReplicaIds(0);
        List<Integer> lostIds = script.cluster.getServerIds().stream()
                .filter(id -> id != survivorId && (shardIds.contains(survivorId) || !id.equals(shardIds.getLast())))
                .toList();
        wipeServers(script, lostIds);
        script.runFor(Duration.ofSeconds(2));
        startAndForce(
                script, lostIds, lostIds.stream().mapToInt(Integer::intValue).toArray());
        script.recoverAndAudit();
    }

    /** The forced replicas have seen the survivor's log, and must not continue without it after their restart. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 10"})
    void waitsForSurvivorThatStopsDuringForcing(boolean areForcedServersRestarted, int silenceSeconds) {
        var script = new ScriptedCluster(1, 3, 2);
        writeEdges(script, "old", EDGE_COUNT, 0);
        script.runFor(Duration.ofSeconds(1));
        List<Integer> lostIds = List.of(0, 1);
        wipeServers(script, lostIds);
        script.runFor(Duration.ofSeconds(2)); // A survivor that leads steps down, and so passes on no entries.
        startAndForce(script, lostIds);
        script.getServer(2).crash();
        script.runFor(Duration.ofSeconds(silenceSeconds));
        lostIds.forEach(id -> forceServer(script, id));
        script.runFor(Duration.ofSeconds(10));
        if (areForcedServersRestarted) {
            restartServers(script, lostIds);
        }
        assertThat(script.cluster.findLeaderId(ROOT)).isEmpty();
        startAndForce(script, List.of(2), 0);
        script.recoverAndAudit();
    }

    @Test
    void advisesVersionWithEveryEdgeOfSurvivor() {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> replicaIds = script.getReplicaIds(0);
        int gatewayId = script.findServerOutside(0);
        List<Integer> lostIds =
                List.of(script.getLeaderId(0), script.getFollowerIds(0).getLast());
        long storedVersion = writeEdges(script, "old", EDGE_COUNT, gatewayId);
        script.runFor(Duration.ofSeconds(2));
        script.getServer(script.getFollowerIds(0).getFirst()).crash();
        writeEdges(script, "lost", 3, gatewayId);
        wipeServers(script, lostIds);
        startAndForce(script, replicaIds, lostIds.getFirst());

        Call<?> write = script.sendEdge(gatewayId, script.findKey("refused", 0), script.findKey("other", 0));
        assertThat(script.client.waitForCall(write).describeFailure())
                .endsWith("export it at version=" + storedVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void suspendsShardThatLacksVersionedWrites(boolean hasRootDroppedOutcomes) {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> replicaIds = script.getReplicaIds(0);
        assertThat(replicaIds).doesNotContainAnyElementsOf(script.getReplicaIds(1));
        int gatewayId = script.findServerOutside(0);
        int survivorId = script.getFollowerIds(0).getFirst();
        List<Integer> lostIds =
                replicaIds.stream().filter(id -> id != survivorId).toList();
        long completeVersion = writeEdges(script, "old", EDGE_COUNT, gatewayId);
        script.runFor(Duration.ofSeconds(2));
        script.getServer(survivorId).crash();
        writeEdges(script, "lost", 3, gatewayId);
        script.runFor(hasRootDroppedOutcomes ? Duration.ofSeconds(3) : Duration.ZERO);
        wipeServers(script, lostIds);
        startAndForce(script, replicaIds, lostIds.getFirst());

        String expected =
                "shard 0 lost acknowledged writes in a forced verification and is read-only; export all of its"
                        + " remaining writes with --content salvage. For one exact version, which may have fewer, export"
                        + " it at version="
                        + completeVersion;
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            Call<?> write = script.sendEdge(gatewayId, script.findKey("refused", 0), script.findKey("other", 0));
            assertThat(script.client.waitForCall(write).describeFailure()).contains(expected);
            var freshExport = new ChunkedExport(script.client, gatewayId, 0, ReadMode.FRESH);
            assertThat(freshExport.waitForLastCall().describeFailure()).contains(expected);
            assertThat(script.cluster.describeServers()).contains("waitReason=suspended: " + expected);
            assertThat(countExportedEdges(script, gatewayId, 0, completeVersion))
                    .isEqualTo(EDGE_COUNT);
            script.writeEdge(gatewayId, script.findKey("healthy", 1), script.findKey("other", 1));
            restartServers(script, replicaIds);
        }
    }

    /** The merge exhausts the root's ranking, so each of its leaders must scan the suspended shard. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void listsLargestComponentsBesideSuspendedShard(boolean hasRootDroppedOutcomes, boolean restartsRootLeader) {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> replicaIds = script.getReplicaIds(0);
        int gatewayId = script.findServerOutside(0);
        int survivorId = script.getFollowerIds(0).getFirst();
        List<Integer> lostIds =
                replicaIds.stream().filter(id -> id != survivorId).toList();
        IntStream.range(0, 150).forEach(index -> script.writeEdge(gatewayId, "left:" + index, "right:" + index));
        IntStream.range(1, 130).forEach(index -> script.writeEdge(gatewayId, "left:0", "left:" + index));
        script.runFor(Duration.ofSeconds(2));
        script.getServer(survivorId).crash();
        writeEdges(script, "lost", 3, gatewayId);
        // The root keeps the deltas of a silent replica for 3 s, and then until the next statement of its leader.
        script.runFor(Duration.ofSeconds(hasRootDroppedOutcomes ? 4 : 0));
        wipeServers(script, lostIds);
        startAndForce(script, replicaIds, lostIds.getFirst());
        if (restartsRootLeader) {
            restartServers(script, List.of(script.getLeaderId(ROOT)));
        } else {
            script.getServer(script.getLeaderId(ROOT)).crash();
        }
        script.runFor(Duration.ofSeconds(10));

        assertThat(script.cluster.describeServers()).contains("waitReason=suspended: shard 0");
        List<Long> sizes = script.cluster.findStatus(gatewayId).orElseThrow().graph().largestComponents().stream()
                .map(component -> component.size())
                .toList();
        boolean hasCurrentLabels = script.client
                .waitForCall(script.sendFreshRead(gatewayId, script.findKey("lost0", 0)))
                .isSuccessful();
        // A restarted root replica may serve the dropped deltas while it replays its log.
        if (!hasRootDroppedOutcomes || !restartsRootLeader) {
            assertThat(hasCurrentLabels).isEqualTo(!hasRootDroppedOutcomes);
        }
        // Without the current labels, no further rank can be proven.
        assertThat(sizes)
                .isEqualTo(List.of(260L, 4L, 2L, 2L, 2L, 2L, 2L, 2L, 2L, 2L).subList(0, hasCurrentLabels ? 10 : 2));
    }

    @Test
    void suspendsRootThatLacksVersions() {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        int gatewayId = script.findServerOutside(ROOT);
        long rootVersion = writeEdges(script, "old", EDGE_COUNT, gatewayId);
        script.runFor(Duration.ofSeconds(2));
        int survivorId = script.getFollowerIds(ROOT).getFirst();
        script.getServer(survivorId).crash();
        writeEdges(script, "lost", 1, gatewayId);
        script.runFor(Duration.ofSeconds(2));
        List<Integer> lostIds = rootIds.stream().filter(id -> id != survivorId).toList();
        wipeServers(script, lostIds);
        startAndForce(script, rootIds, lostIds.get(0), lostIds.get(1));
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            long exportVersion = checkRootIsSuspended(script, gatewayId);
            assertThat(exportVersion).isBetween(script.firstVersion + 1, rootVersion);
            assertThat(countExportedEdges(script, gatewayId, null, exportVersion))
                    .isEqualTo(exportVersion - script.firstVersion);
            assertThat(SalvageTest.readSalvage(script, gatewayId, 0, new ReadMode.Pinned(exportVersion))
                            .sources())
                    .hasSizeGreaterThan(EDGE_COUNT)
                    .contains(script.findKey("lost0", 0));
            restartServers(script, script.cluster.getServerIds());
        }
    }

    @Test
    void advisesSalvageIfRootHasNoVersion() {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        int gatewayId = script.findServerOutside(ROOT);
        writeEdges(script, "old", EDGE_COUNT, gatewayId);
        script.runFor(Duration.ofSeconds(2));
        wipeServers(script, rootIds);
        startAndForce(script, rootIds, rootIds.get(0), rootIds.get(1), rootIds.get(2));

        assertThat(checkRootIsSuspended(script, gatewayId)).isZero();
        assertThat(script.cluster.describeServers()).contains("export each shard with content=salvage");
        assertThat(SalvageTest.readSalvage(script, gatewayId, 0, new ReadMode.Pinned(0))
                        .sources())
                .hasSize(EDGE_COUNT);
    }

    /** The survivor's last entry makes a version with the same number as the lost one, and other content. */
    @Test
    void suspendsRootWhoseLastEntryWasReplaced() {
        var script = new ScriptedCluster(1, 12, 2);
        List<Integer> rootIds = script.getReplicaIds(ROOT);
        int survivorId = script.getLeaderId(ROOT);
        List<Integer> lostIds = script.getFollowerIds(ROOT);
        int firstLeaderId = script.getLeaderId(0);
        int gatewayId = script.getLeaderId(1);
        long rootVersion = writeEdges(script, "old", 1, gatewayId) + 1;
        script.runFor(Duration.ofSeconds(2));
        script.cluster.getNetwork().partitionServers(List.of(survivorId), lostIds);
        script.sendEdge(firstLeaderId, script.findKey("replaced", 0), script.findKey("remote", 1));
        script.runFor(Duration.ofMillis(30));
        List<Integer> stoppedIds = script.getReplicaIds(0);
        stoppedIds.forEach(id -> script.getServer(id).crash());
        script.getServer(survivorId).crash();
        script.cluster.getNetwork().healPartitions();
        assertThat(script.writeEdge(gatewayId, script.findKey("lost", 1), script.findKey("other", 1)))
                .isEqualTo(rootVersion);
        script.runFor(Duration.ofSeconds(2));
        wipeServers(script, lostIds);
        stoppedIds.forEach(script.cluster::startServer);
        startAndForce(script, rootIds, lostIds.get(0), lostIds.get(1));
        assertThat(checkRootIsSuspended(script, gatewayId)).isLessThan(rootVersion);
        Call<Components> read = script.client.readComponents(
                firstLeaderId, List.of(script.findKey("replaced", 0)), new ReadMode.Pinned(rootVersion), 5000);
        script.client.waitForCall(read);
        assertThat(!read.isSuccessful() || read.getResult().nodes().getFirst().componentId() == null)
                .as("the replaced entry is not visible")
                .isTrue();
    }

    /** The survivor lags in every group by the same writes, so no audit can notice their loss. */
    @Test
    void neverReusesNumbersOfLostVersions() {
        var script = new ScriptedCluster(1, 3, 2);
        List<Long> keptVersions = new ArrayList<>();
        List<Long> lostVersions = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            keptVersions.add(writeEdges(script, "kept" + round + "-", EDGE_COUNT, 2));
            lostVersions.add(loseWrites(script));
            forceSurvivor(script);
            assertThat(writeEdges(script, "new" + round + "-", 1, 0)).isGreaterThan(lostVersions.getLast());
            // More writes than were lost, and enough for a checkpoint of the root.
            keptVersions.add(writeEdges(script, "later" + round + "-", 5 * EDGE_COUNT, 1));
            checkPinnedReads(script, keptVersions, lostVersions);
            restartServers(script, script.cluster.getServerIds());
            checkPinnedReads(script, keptVersions, lostVersions);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "no surviving disk has a trace of the lost writes")
    void suspendsWhenOnlySurvivorMissedWrites() {
        var script = new ScriptedCluster(1, 3, 2);
        loseWrites(script);
        wipeServers(script, List.of(0, 1));
        startAndForce(script, List.of(0, 1, 2), 0);
        assertThat(script.cluster.describeServers()).contains("lost versions in a forced verification");
    }

    @Test
    void neverReusesNumbersOfVersionsAfterLostGap() {
        var script = new ScriptedCluster(1, 3, 2);
        long keptVersion = writeEdges(script, "kept", EDGE_COUNT, 2);
        loseWrites(script);
        SimulatedDisk.Snapshot backup = script.getServer(2).getDisk().takeSnapshot();
        forceSurvivor(script);
        long lostVersion = writeUnrecorded(script);
        wipeServers(script, script.cluster.getServerIds());
        script.getServer(2).getDisk().restoreSnapshot(backup);
        startAndForce(script, List.of(0, 1, 2), 2, 0);
        checkPinnedReads(
                script, List.of(keptVersion, writeEdges(script, "second", EDGE_COUNT, 0)), List.of(lostVersion));
    }

    /** Stops server 2, and returns the version of the last write that it missed. */
    private static long loseWrites(ScriptedCluster script) {
        script.runFor(Duration.ofSeconds(2));
        script.getServer(2).crash();
        return writeUnrecorded(script);
    }

    /** Makes ten versions through a separate client, because the script's client reports a loss as a violation. */
    private static long writeUnrecorded(ScriptedCluster script) {
        var client = new RecordingClient(script.cluster);
        long version = 0;
        for (int index = 0; index < 10; index++) {
            var edges = List.of(new History.TextEdge("lost:" + index, "lost:all", "link"));
            version = client.retryCall(() -> client.writeEdges(0, edges, List.of(), 5000))
                    .stamp()
                    .version();
        }
        return version;
    }

    private static void forceSurvivor(ScriptedCluster script) {
        wipeServers(script, List.of(0, 1));
        startAndForce(script, List.of(0, 1, 2), 0);
        script.cluster.waitUntilReady();
    }

    private static void checkPinnedReads(ScriptedCluster script, List<Long> keptVersions, List<Long> lostVersions) {
        var client = new RecordingClient(script.cluster);
        for (int serverId : script.cluster.getServerIds()) {
            for (long version : lostVersions) {
                Call<?> read = client.readComponents(serverId, List.of("a"), new ReadMode.Pinned(version), 5000);
                assertThat(client.waitForCall(read).describeFailure())
                        .contains("INVALID_ARGUMENT", "version=" + version);
            }
            int previousCount = 0;
            for (long version : keptVersions) {
                int edgeCount = countExportedEdges(script, serverId, null, version);
                assertThat(edgeCount).isGreaterThan(previousCount);
                previousCount = edgeCount;
            }
        }
    }

    /** Returns the version that the refusals name. */
    private static long checkRootIsSuspended(ScriptedCluster script, int gatewayId) {
        String expected = "the root group lost versions in a forced verification and is read-only";
        Call<?> write = script.sendEdge(gatewayId, script.findKey("refused", 1), script.findKey("other", 1));
        assertThat(script.client.waitForCall(write).describeFailure()).contains(expected);
        assertThat(script.client
                        .waitForCall(script.sendFreshRead(gatewayId, "a"))
                        .describeFailure())
                .contains(expected);
        return Long.parseLong(
                write.describeFailure().substring(write.describeFailure().lastIndexOf('=') + 1));
    }

    /** Writes edgeCount edges to shard 0, one at a time, and returns the version of the last. */
    private static long writeEdges(ScriptedCluster script, String prefix, int edgeCount, int gatewayId) {
        return writeEdges(script, prefix, edgeCount, gatewayId, 1);
    }

    private static long writeEdges(
            ScriptedCluster script, String prefix, int edgeCount, int gatewayId, int targetShardId) {
        return IntStream.range(0, edgeCount)
                .mapToLong(index -> script.writeEdge(
                        gatewayId, script.findKey(prefix + index, 0), script.findKey("target", targetShardId)))
                .max()
                .orElseThrow();
    }

    private static int countExportedEdges(
            ScriptedCluster script, int gatewayId, @Nullable Integer shardId, long version) {
        var export = new ChunkedExport(script.client, gatewayId, shardId, new ReadMode.Pinned(version));
        export.waitForLastCall().getResult();
        return export.getAnswer().edges().size();
    }

    static void wipeServers(ScriptedCluster script, List<Integer> serverIds) {
        for (int serverId : serverIds) {
            script.getServer(serverId).losePower();
            script.getServer(serverId).getDisk().wipe();
        }
    }

    static void restartServers(ScriptedCluster script, List<Integer> serverIds) {
        serverIds.forEach(id -> script.getServer(id).crash());
        serverIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(5));
    }

    static void startAndForce(ScriptedCluster script, List<Integer> startedIds, int... forcedIds) {
        startedIds.forEach(script.cluster::startServer);
        script.runFor(Duration.ofSeconds(2));
        for (int serverId : forcedIds) {
            forceServer(script, serverId);
            script.runFor(Duration.ofSeconds(1));
        }
        script.runFor(Duration.ofSeconds(5));
    }

    static void forceServer(ScriptedCluster script, int serverId) {
        GraphCluster.Incarnation incarnation = script.cluster.getIncarnation(serverId);
        incarnation.getLoop().execute(() -> incarnation.getService().forceVerification());
    }
}
