package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link between two servers is cut. No request to any server may fail, and each takes less than a failover. */
@Tag("slow")
class CutLinkTest {
    private static final Duration MAX_GAP = Duration.ofSeconds(1);

    /** Above the time after which a group without contact refuses requests. */
    private static final Duration CUT_DURATION = Duration.ofMillis(2500);

    private static final Duration IDLE_DURATION = Duration.ofSeconds(5);
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(40);
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);
    private static final int NO_RELAYS = 25;
    private static final int WINDOW_ENTRY_COUNT = 1 << 12;

    private record Cut(int senderId, int receiverId, boolean isOneWay) {
        void blockLinks(ScriptedCluster script) {
            script.cluster.getNetwork().blockLink(senderId, receiverId);
            if (!isOneWay) {
                script.cluster.getNetwork().blockLink(receiverId, senderId);
            }
        }
    }

    private int stepCount;

    @ParameterizedTest
    @CsvSource({"3, 25, false", "3, 25, true", "6, 25, false", "4, 25, true", "6, 4, false", "5, 4, true"})
    void servesAllClientsWhicheverLinkIsCut(int serverCount, int relayThreshold, boolean isIdle) {
        // One cluster for each pair of servers.
        for (List<Cut> cuts :
                listCuts(serverCount).stream().gather(Gatherers.windowFixed(3)).toList()) {
            var script = createCluster(stepCount, serverCount, serverCount, relayThreshold);
            for (Cut cut : cuts) {
                script.runFor(isIdle ? IDLE_DURATION : Duration.ZERO);
                cut.blockLinks(script);
                assertThat(measureGap(script, CUT_DURATION)).as("%s", cut).isLessThan(MAX_GAP);
                assertThat(script.cluster.isReady()).as("%s", cut).isTrue();

                script.cluster.getNetwork().healPartitions();
                assertThat(measureGap(script, Duration.ofMillis(500))).isLessThan(MAX_GAP);
            }
            script.recoverAndAudit();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesIntermediaryWhenItFails(boolean isSilent) {
        for (int victimIndex = 0; victimIndex < 3; victimIndex++) {
            var script = createCluster(1, 5, 5, NO_RELAYS);
            List<Integer> otherIds = cutLinkBetweenLeaders(script);
            measureGap(script, CUT_DURATION);
            if (isSilent) {
                script.getServer(otherIds.get(victimIndex)).losePower();
            } else {
                script.getServer(otherIds.get(victimIndex)).crash();
            }
            assertThat(measureGap(script, CUT_DURATION)).isLessThan(MAX_GAP);
            script.recoverAndAudit();
        }
    }

    /** Such a cluster has relays, sparse connections and longer timeouts. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesAllClientsOfManyServersOnOneMachine(boolean isIdle) {
        var script = new ScriptedCluster(new ClusterSettings(
                1, 8, GraphCluster.createLocalAddresses(30), WINDOW_ENTRY_COUNT, 8, 4096, NO_RELAYS, 0));
        script.cluster.setIndirectRoutes(true);
        int rootLeaderId = script.getLeaderId(ROOT);
        int shardLeaderId = script.getLeaderId(7);
        for (Cut cut : List.of(
                new Cut(rootLeaderId, shardLeaderId, false),
                new Cut(shardLeaderId, script.getFollowerIds(7).getFirst(), false),
                new Cut(29, shardLeaderId, true),
                new Cut(25, 29, false),
                new Cut(25, rootLeaderId, true))) {
            script.runFor(isIdle ? IDLE_DURATION : Duration.ZERO);
            cut.blockLinks(script);
            assertThat(measureGap(script, CUT_DURATION)).as("%s", cut).isLessThan(MAX_GAP);
            script.cluster.getNetwork().healPartitions();
        }
        script.recoverAndAudit();
    }

    @Test
    void replacesLeaderThatFailsBehindIntermediary() {
        var script = createCluster(1, 5, 5, NO_RELAYS);
        cutLinkBetweenLeaders(script);
        measureGap(script, CUT_DURATION);
        script.getServer(script.getLeaderId(ROOT)).crash();
        assertThat(measureGap(script, CUT_DURATION)).isLessThan(MAX_GAP);
        script.recoverAndAudit();
    }

    @Test
    void readmitsServerThatRestartsWhileItsLinkIsCut() {
        var script = createCluster(1, 3, 3, NO_RELAYS);
        script.cluster.getNetwork().partitionServers(List.of(0), List.of(1));
        script.getServer(1).losePower();
        measureGap(script, Duration.ofSeconds(10));
        script.cluster.startServer(1);
        script.cluster.waitUntilReady();
        assertThat(measureGap(script, CUT_DURATION)).isLessThan(MAX_GAP);
        script.recoverAndAudit();
    }

    @Test
    void blocksRestartOfOnlyIntermediaryUntilLinkReturns() {
        var script = createCluster(1, 3, 1, NO_RELAYS);
        script.runFor(IDLE_DURATION);
        int leaderId = script.getLeaderId(ROOT);
        List<Integer> followerIds = script.getFollowerIds(ROOT);
        script.cluster.getNetwork().partitionServers(followerIds, followerIds);
        script.runFor(Duration.ofSeconds(3));
        for (int step = 0; step < 100; step++) {
            assertThat(listBlockedIds(script)).containsExactly(leaderId);
            script.runFor(Duration.ofMillis(100));
        }
        assertThat(getStatus(script, leaderId).restartBlocker()).contains("only through this server");
        assertThat(getStatus(script, followerIds.getFirst()).gauges()).containsEntry("indirect_peers", 1L);

        script.cluster.getNetwork().healPartitions();
        script.runFor(Duration.ofMillis(1500));
        assertThat(listBlockedIds(script)).isEmpty();
        assertThat(getStatus(script, followerIds.getFirst()).gauges()).containsEntry("indirect_peers", 0L);
    }

    @Test
    void allowsRestartOfIntermediaryThatHasSpare() {
        var script = createCluster(1, 5, 5, NO_RELAYS);
        cutLinkBetweenLeaders(script);
        script.runFor(Duration.ofSeconds(3));
        assertThat(listBlockedIds(script)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {NO_RELAYS, 4})
    void finishesLoadsAndAuditsWhicheverLinkIsCut(int relayThreshold) {
        var script = createCluster(1, 5, 5, relayThreshold);
        var caller = new OperationCaller(script.cluster, script.client, new SplittableRandom(1));
        for (Cut cut : listCuts(5)) {
            cut.blockLinks(script);
            String name = "load" + stepCount++;
            List<TextEdge> edges = IntStream.range(0, 20)
                    .mapToObj(index -> new TextEdge(name + ":" + index, name + ":" + (index + 1), "link"))
                    .toList();
            var loader = new BulkLoader(script.cluster, script.client, caller, name, edges, 2, 500);
            loader.startLoad(false);
            script.cluster.waitUntil("the load ends with " + cut, OPERATION_TIMEOUT, loader::isEnded);
            assertThat(loader.findStatus().orElseThrow().record().state()).isEqualTo(OperationRecord.State.DONE);

            OperationRecord audit = runAudit(script, caller, "audit-" + name);
            assertThat(audit.state()).as("%s", cut).isEqualTo(OperationRecord.State.DONE);
            assertThat(audit.result().counts()).containsEntry("uncheckedReplicaCount", 0L);
            script.cluster.getNetwork().healPartitions();
            script.runFor(Duration.ofSeconds(1));
        }
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {NO_RELAYS, 4})
    void finishesMovesWhicheverLinkOfNewServerIsCut(int relayThreshold) {
        int newId = 4;
        for (Cut cut : listCuts(newId + 1)) {
            if (cut.senderId() == newId || cut.receiverId() == newId) {
                var script = createCluster(1, newId, 5, relayThreshold);
                measureGap(script, Duration.ofMillis(500));
                cut.blockLinks(script);
                script.cluster.startServer(newId);
                var addition = new PlacementChange.AddServer(GraphCluster.createAddress(newId));
                script.client.retryCall(() -> script.client.changePlacement(0, addition));
                script.cluster.waitUntilReady();
                assertThat(getStatus(script, newId).replicas()).as("%s", cut).isNotEmpty();
                script.recoverAndAudit();
            }
        }
    }

    private static ScriptedCluster createCluster(long seed, int serverCount, int shardCount, int relayThreshold) {
        var script = new ScriptedCluster(seed, serverCount, shardCount, relayThreshold, WINDOW_ENTRY_COUNT);
        script.cluster.setIndirectRoutes(true);
        return script;
    }

    /** Returns each link in one direction, in the other, and in both. */
    private static List<Cut> listCuts(int serverCount) {
        List<Cut> cuts = new ArrayList<>();
        for (int firstId = 0; firstId < serverCount; firstId++) {
            for (int secondId = firstId + 1; secondId < serverCount; secondId++) {
                cuts.add(new Cut(firstId, secondId, true));
                cuts.add(new Cut(secondId, firstId, true));
                cuts.add(new Cut(firstId, secondId, false));
            }
        }
        return cuts;
    }

    private static OperationRecord runAudit(ScriptedCluster script, OperationCaller caller, String requestId) {
        OperationStatus started = script.client.retryCall(() -> SwitchTest.<OperationStatus>sendCall(
                script,
                0,
                (service, callback) -> service.getOperations()
                        .startAudit(requestId, ReadMode.FRESH, RecordingClient.DEFAULT_TIMEOUT_MILLIS, callback)));
        List<OperationRecord> records = new ArrayList<>(List.of(started.record()));
        caller.pollOperation(started.record().formatPublicId(), status -> records.add(status.record()));
        script.cluster.waitUntil(
                "the audit ends", OPERATION_TIMEOUT, () -> records.getLast().isEnded());
        return records.getLast();
    }

    /** Cuts the link between the root's leader and a shard's, and returns the ids of the other servers. */
    private static List<Integer> cutLinkBetweenLeaders(ScriptedCluster script) {
        int rootLeaderId = script.getLeaderId(ROOT);
        int shardLeaderId = IntStream.range(0, script.cluster.getSettings().shardCount())
                .map(script::getLeaderId)
                .filter(id -> id != rootLeaderId)
                .findFirst()
                .orElseThrow();
        script.cluster.getNetwork().partitionServers(List.of(rootLeaderId), List.of(shardLeaderId));
        return script.cluster.getServerIds().stream()
                .filter(id -> id != rootLeaderId && id != shardLeaderId)
                .toList();
    }

    /** Sends writes and fresh reads to every running server, and returns the longest latency. */
    private Duration measureGap(ScriptedCluster script, Duration duration) {
        List<Integer> gatewayIds = script.cluster.getStatuses().stream()
                .map(ServerStatus::serverId)
                .toList();
        List<Call<?>> calls = new ArrayList<>();
        for (long index = 0; index < duration.dividedBy(REQUEST_INTERVAL); index++) {
            int step = stepCount++;
            int gatewayId = gatewayIds.get(step % gatewayIds.size());
            calls.add(script.sendEdge(gatewayId, "node:" + step, "node:" + step / 2));
            calls.add(script.sendFreshRead(gatewayId, "node:" + step / 3));
            script.runFor(REQUEST_INTERVAL);
        }
        script.client.waitForAllCalls();
        return FailoverTest.computeMaxLatency(calls);
    }

    private static List<Integer> listBlockedIds(ScriptedCluster script) {
        return script.cluster.getStatuses().stream()
                .filter(status -> status.restartBlocker() != null)
                .map(ServerStatus::serverId)
                .toList();
    }

    private static ServerStatus getStatus(ScriptedCluster script, int serverId) {
        return script.cluster.findStatus(serverId).orElseThrow();
    }
}
