package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster in which servers run out of disk or memory. With 30 servers, the reports pass through relays. */
class CapacityTest {
    private static final Duration REPORT_TIME = Duration.ofMillis(2500);
    private static final long TIMEOUT_MILLIS = 5000;

    private ScriptedCluster script;

    @Test
    void refusesEdgesThenLargeBansThenAllBansAsDiskFills() {
        script = new ScriptedCluster(1, 30, 10);
        script.writeEdge(9, "account:1", "card:1");

        setFreeBytes(900 << 20);
        assertRefusal(script.sendEdge(9, "account:2", "card:1"), "edges are refused because the disk of server");
        assertThat(sendBans(101).isSuccessful()).isTrue();

        setFreeBytes(100 << 20);
        assertRefusal(sendBans(101), "bans of over 100 nodes");
        assertThat(sendBans(100).isSuccessful()).isTrue();

        setFreeBytes(0);
        script.runFor(REPORT_TIME);
        assertRefusal(sendBans(1), "Free or add disk space");
        assertThat(script.readNode(9, "card:1").size()).isEqualTo(2);
        assertThat(script.cluster.getStatuses()).allSatisfy(status -> {
            assertThat(status.writeRefusal()).startsWith("edges and bans are refused");
            assertThat(status.ready()).isTrue();
            assertThat(status.gauges()).containsEntry("writes_refused", 1L);
        });

        setFreeBytes(2L << 30);
        assertThat(script.client
                        .waitForCall(script.sendEdge(9, "account:2", "card:1"))
                        .isSuccessful())
                .isTrue();
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void goesOnWithoutOneFullServerUntilItIsNeeded(int fullId) {
        script = new ScriptedCluster(2, 3, 3);
        script.getServer(fullId).getDisk().setFreeBytes(0);
        script.runFor(Duration.ofSeconds(5));
        Map<String, Long> fileSizes = script.getServer(fullId).getDisk().getFileSizes();
        for (int index = 0; index < 200; index++) {
            Call<?> call = script.sendEdge(index % 3, "account:" + index, "card:1");
            assertThat(script.client.waitForCall(call).isSuccessful()).isTrue();
        }
        script.runFor(REPORT_TIME);
        assertThat(script.getServer(fullId).getDisk().getFileSizes()).isEqualTo(fileSizes);
        assertThat(script.cluster.findStatus(fullId).orElseThrow().replicas())
                .allSatisfy(replica -> assertThat(replica.waitReason()).contains("the disk of server " + fullId));

        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(10));
        assertRefusal(script.sendEdge(fullId, "account:1", "card:2"), "the disk of server " + fullId);
        assertThat(script.readNode(fullId, "card:1").size()).isEqualTo(201);
        script.recoverAndAudit();
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "the root's new leader commits nothing until the full server has stored what it missed")
    void servesFreshReadBesideDeadServerAndFullOneThatNeedsCheckpoint() {
        assertThat(readBesideDeadServerAndLaggingOne(true).isSuccessful()).isTrue();
    }

    @Test
    void servesFreshReadBesideDeadServerOnceFullOneHasStoredCheckpoint() {
        assertThat(readBesideDeadServerAndLaggingOne(false).isSuccessful()).isTrue();
    }

    @Test
    void blocksRestartThatWouldMakeFullServerNecessary() {
        script = new ScriptedCluster(2, 3, 3);
        script.getServer(2).getDisk().setFreeBytes(900 << 20);
        script.runFor(REPORT_TIME);
        assertThat(script.cluster.getStatuses())
                .extracting(status -> status.restartBlocker() == null)
                .containsExactly(false, false, true);

        // Writes are refused either way, and a restart may be the remedy.
        setFreeBytes(900 << 20);
        assertThat(script.cluster.getStatuses()).allMatch(status -> status.restartBlocker() == null);
    }

    @Test
    void refusesEdgesBeforeLabelIndexesFillMemory() {
        script = new ScriptedCluster(3, 3, 1, 25, 4096);
        long maxBytes = 4 << 20;
        List.of(0, 1, 2).forEach(id -> script.getServer(id).getMemory().setMaxIndexBytes(maxBytes));
        Call<?> call;
        int nodeCount = 0;
        do {
            List<TextEdge> edges = IntStream.range(nodeCount, nodeCount += 200)
                    .mapToObj(index -> new TextEdge("account:" + "x".repeat(200) + index, "card:" + index, "link"))
                    .toList();
            call = script.client.waitForCall(script.client.writeEdges(0, edges, List.of(), TIMEOUT_MILLIS));
            script.runFor(Duration.ofMillis(500));
        } while (call.isSuccessful() && nodeCount < 50_000);

        assertRefusal(call, "is full: its indexes use");
        assertThat(script.cluster.findStatus(1).orElseThrow().gauges().get("memory_limit_percent"))
                .isGreaterThanOrEqualTo(100);
        assertThat(script.readNode(1, "card:0").size()).isEqualTo(2);

        List.of(0, 1, 2).forEach(id -> script.getServer(id).getMemory().setMaxIndexBytes(4 * maxBytes));
        script.writeEdge(0, "account:1", "card:0");
    }

    /** New edges between existing nodes add nothing to the label indexes. */
    @Test
    void countsEdgeIndexesAndDropsFiltersBeforeMemoryIsFull() {
        script = new ScriptedCluster(3, 3, 1, 25, 4096);
        writeEdgesOfType("first");
        script.runFor(REPORT_TIME);
        long labelBytes = getGauge("label_index_bytes");
        long maxBytes = (labelBytes + 10_000) * 10 / 9;
        List.of(0, 1, 2).forEach(id -> script.getServer(id).getMemory().setMaxIndexBytes(maxBytes));

        long peakFilterBytes = 0;
        Call<?> call;
        int typeCount = 0;
        do {
            call = writeEdgesOfType("type" + typeCount++);
            script.runFor(Duration.ofSeconds(1));
            peakFilterBytes = Math.max(peakFilterBytes, getGauge("edge_filter_bytes"));
            assertThat(getGauge("edge_filter_bytes")).isLessThanOrEqualTo(5_000);
        } while (call.isSuccessful() && typeCount < 200);

        assertRefusal(call, "is full: its indexes use");
        assertThat(peakFilterBytes).isPositive();
        assertThat(getGauge("label_index_bytes")).isEqualTo(labelBytes);
        assertThat(getGauge("edge_index_bytes")).isBetween(5_000L, 20_000L);
    }

    private Call<?> writeEdgesOfType(String type) {
        List<TextEdge> edges = IntStream.range(0, 400)
                .mapToObj(index -> new TextEdge("account:" + index % 20, "card:" + index / 20, type))
                .toList();
        return script.client.waitForCall(script.client.writeEdges(0, edges, List.of(), TIMEOUT_MILLIS));
    }

    private long getGauge(String name) {
        return script.cluster
                .findStatus(script.getLeaderId(0))
                .orElseThrow()
                .gauges()
                .get(name);
    }

    @Test
    void becomesReadyAfterRestartWhileDeltasWaitForSpace() {
        script = new ScriptedCluster(4, 3, 1);
        List<Integer> serverIds = script.cluster.getServerIds();
        script.writeEdge(0, "account:1", "card:1");
        script.runFor(REPORT_TIME);
        serverIds.forEach(id -> script.getServer(id).getDisk().blockWrites(path -> path.endsWith("/deltas")));
        script.writeEdge(0, "account:2", "card:1");
        setFreeBytes(0);

        serverIds.forEach(id -> script.getServer(id).crash());
        serverIds.forEach(script.cluster::startServer);

        script.cluster.waitUntilReady();
        assertThat(script.readNode(1, "card:1").size()).isEqualTo(3);
        serverIds.forEach(id -> script.getServer(id).crash());
        script.recoverAndAudit();
    }

    @Test
    void refusesEdgesFromRestartOnFullDisks() {
        script = new ScriptedCluster(5, 3, 1);
        script.writeEdge(0, "account:1", "card:1");
        setFreeBytes(900 << 20);

        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.runFor(Duration.ofMillis(1));

        assertRefusal(script.sendEdge(0, "account:2", "card:1"), "edges are refused because the disk of server");
        script.cluster.waitUntilReady();
        assertThat(script.readNode(1, "card:1").size()).isEqualTo(2);
    }

    @Test
    void keepsRefusingEdgesWhileCutOff() {
        script = new ScriptedCluster(6, 30, 10);
        script.writeEdge(9, "account:1", "card:1");
        setFreeBytes(900 << 20);
        assertThat(script.getReplicaIds(0)).doesNotContain(9);

        script.cluster.getServerIds().stream()
                .filter(id -> id != 9)
                .forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofSeconds(5));

        assertRefusal(script.sendEdge(9, "account:2", "card:1"), "edges are refused because the disk of server");
    }

    private Call<?> readBesideDeadServerAndLaggingOne(boolean areCheckpointWritesBlocked) {
        script = new ScriptedCluster(2, 3, 1);
        script.getServer(2).getDisk().setFreeBytes(0);
        script.runFor(Duration.ofSeconds(5));
        if (areCheckpointWritesBlocked) {
            script.getServer(2).getDisk().blockWrites(path -> path.contains("checkpoints/"));
        }
        for (int index = 0; index < 1000; index++) {
            script.writeEdge(0, "account:" + index, "card:1");
        }
        script.getServer(1).crash();
        script.runFor(Duration.ofSeconds(30));
        return script.client.waitForCall(script.sendFreshRead(0, "card:1"));
    }

    /** The gateways learn of full disks only from the root's next summary. */
    @Test
    void logsNoLargeWriteThatWasAdmittedBeforeTheDisksFilled() {
        script = new ScriptedCluster(1, 3, 1);
        List<History.TextEdge> edges = IntStream.range(0, 500)
                .mapToObj(index -> new History.TextEdge("account:" + "0".repeat(200) + index, "card:1", "link"))
                .toList();
        Replica leader = script.getReplica(script.getLeaderId(0), 0).getReplica();
        long lastIndex = leader.getLogTail().last().index();

        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getDisk().setFreeBytes(0));
        script.client.waitForCall(script.client.writeEdges(0, edges, List.of(), 300));
        assertThat(leader.getLogTail().last().index()).isEqualTo(lastIndex);

        setFreeBytes(2L << 30);
        script.client.retryCall(() -> script.client.writeEdges(0, edges, List.of(), TIMEOUT_MILLIS));
        script.recoverAndAudit();
    }

    private void setFreeBytes(long byteCount) {
        script.getReplicaIds(0).forEach(id -> script.getServer(id).getDisk().setFreeBytes(byteCount));
        script.runFor(REPORT_TIME);
    }

    private Call<?> sendBans(int nodeCount) {
        List<String> keys = IntStream.range(0, nodeCount)
                .mapToObj(index -> "device:" + index)
                .toList();
        return script.client.waitForCall(script.client.writeBans(9, keys, true, TIMEOUT_MILLIS));
    }

    private void assertRefusal(Call<?> call, String expectedText) {
        script.client.waitForCall(call);
        assertThat(call.getErrorCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(call.getErrorMessage()).contains(expectedText);
    }
}
