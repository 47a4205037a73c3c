package io.stitchgraph.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRecord.State;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.PartEnd;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Bulk loads that end before their labeling. */
@Tag("slow")
class UploadTest {
    private static final long TIMEOUT_MILLIS = 5000;

    private final ScriptedCluster script = new ScriptedCluster(1, 3, 3);

    @Test
    void outlivesEveryProcessAndFailsAfterTenSilentMinutes() {
        String id = startLoad(0, 0).formatPublicId();
        stageEdges(id, 0, 100);
        for (int index = 0; index < 100; index++) {
            script.writeEdge(0, "account:" + index, "card:1"); // Makes the root take a checkpoint.
        }
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).crash());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        script.runFor(Duration.ofMinutes(2));
        stageEdges(id, 0, 0);
        script.getServer(script.getLeaderId(ScriptedCluster.ROOT)).advanceClock(Duration.ofHours(1));
        script.runFor(Duration.ofMinutes(9));
        assertThat(getRecord(id).state()).isEqualTo(State.UPLOADING);

        script.runFor(Duration.ofSeconds(70));
        assertThat(getRecord(id).error()).contains("silent for 10 minutes");
        assertThat(script.readNode(1, "bulk:1").componentId()).isNull();
        script.recoverAndAudit();
    }

    /** One batch takes a fraction of its timeout, and all of them together several times the timeout. */
    @Test
    void finishesConcurrentBatchesThatTogetherExceedTheirTimeout() {
        String id = startLoad(0, 0).formatPublicId();
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).getDisk().setLatencyFactor(20));
        stageEdges(id, 0, 1000);
        // The disk's latency is random, and all batches fit into three times a slow sample.
        long minBatchNanos = Long.MAX_VALUE;
        for (int sample = 0; sample < 5; sample++) {
            long startNanos = script.cluster.getScheduler().getNanoTime();
            stageEdges(id, 0, 1000);
            minBatchNanos =
                    Math.min(minBatchNanos, script.cluster.getScheduler().getNanoTime() - startNanos);
        }
        long timeoutMillis = 3 * minBatchNanos / 1_000_000;

        int timeoutCount = 0;
        List<Call<LoadReceipts>> calls = List.of();
        for (int round = 0; round < 3; round++) {
            calls = IntStream.range(0, 64)
                    .mapToObj(_ -> script.client.<LoadReceipts>sendCall(
                            "operation",
                            1,
                            timeoutMillis,
                            (service, callback) -> service.getOperations()
                                    .stageEdges(
                                            id,
                                            createBatch(service.getOperations(), 0, 1000),
                                            timeoutMillis,
                                            callback)))
                    .toList();
            script.client.waitForAllCalls();
            timeoutCount += (int) calls.stream().filter(UploadTest::hasTimedOut).count();
            script.runFor(Duration.ofSeconds(5));
        }
        assertThat(timeoutCount).isPositive();
        assertThat(calls).anyMatch(Call::isSuccessful).noneMatch(UploadTest::hasTimedOut);
    }

    private static boolean hasTimedOut(Call<?> call) {
        return !call.isSuccessful() && call.getErrorCode() == ErrorCode.DEADLINE_EXCEEDED;
    }

    @Test
    void refusesADeclaredSizeThatDoesNotFit() {
        script.getServer(1).getDisk().setFreeBytes(3L << 30);
        script.getServer(2).getMemory().setMaxIndexBytes(100 << 20);
        script.runFor(Duration.ofSeconds(3));
        assertThat(startLoad(20L << 30, 0).error()).contains("does not fit the disk of server 1");
        assertThat(startLoad(0, 10_000_000).error()).contains("does not fit the memory of server 2");
        assertThat(startLoad(1L << 30, 100_000).state()).isEqualTo(State.UPLOADING);
    }

    @Test
    void failsALoadWhoseKeysOutgrowTheMemoryWhileWritesContinue() {
        script.getServer(2).getMemory().setMaxIndexBytes(8 << 20);
        script.runFor(Duration.ofSeconds(3));
        String id = startLoad(0, 0).formatPublicId();
        int edgeCount = 0;
        for (; getRecord(id).state() == State.UPLOADING && edgeCount < 100_000; edgeCount += 2000) {
            stageEdges(id, edgeCount, 2000);
            script.runFor(Duration.ofSeconds(2));
        }
        assertThat(getRecord(id).error()).contains("does not fit the memory of server 2");
        assertThat(edgeCount).isGreaterThan(2000);
        script.writeEdge(0, "account:1", "card:1");
    }

    @Test
    void continuesAnUploadAfterEveryServerHasLostPower() {
        String id = startLoad(0, 0).formatPublicId();
        LoadReceipts receipts = stageEdges(id, 0, 100);
        restartAfterPowerLoss(List.of());

        assertThat(finishLoad(id, receipts.mergeWith(stageEdges(id, 100, 100))).state())
                .isEqualTo(State.DONE);
        assertThat(script.readNode(1, "bulk:0").size()).isEqualTo(2);
        assertThat(script.readNode(1, "bulk:199").size()).isEqualTo(2);
    }

    /** The repeated batches bring each shard's count of edges above that of the whole part. */
    @Test
    void failsALoadWhoseAcknowledgedEdgesAreMissingFromRestoredDisks() {
        String id = startLoad(0, 0).formatPublicId();
        LoadReceipts receipts = stageEdges(id, 0, 100);
        script.runFor(Duration.ofSeconds(1));
        List<SimulatedDisk.Snapshot> snapshots = script.cluster.getServerIds().stream()
                .map(serverId -> script.getServer(serverId).getDisk().takeSnapshot())
                .toList();
        receipts = receipts.mergeWith(stageEdges(id, 100, 1));
        restartAfterPowerLoss(snapshots);
        receipts = receipts.mergeWith(stageEdges(id, 0, 100)).mergeWith(stageEdges(id, 0, 100));

        assertThat(finishLoad(id, receipts).error()).contains("lacks acknowledged edges");
        assertThat(script.readNode(1, "bulk:0").componentId()).isNull();
    }

    @Test
    void showsNoEdgeOfALoadWhoseLoaderDiesWithPendingBans() {
        String id = startLoad(0, 0).formatPublicId();
        var end = new PartEnd(1, 100, stageEdges(id, 0, 100), 7, true);
        this.<Optional<OperationStatus>>retryCall(
                (service, callback) -> service.finishPart(id, end, TIMEOUT_MILLIS, callback));
        restartAfterPowerLoss(List.of());
        script.runFor(Duration.ofMinutes(2));
        stageEdges(id, 0, 0);
        script.runFor(Duration.ofMinutes(9));
        assertThat(getRecord(id).state()).isEqualTo(State.UPLOADING);

        script.runFor(Duration.ofSeconds(70));
        assertThat(getRecord(id).error()).contains("bans pending");
        assertThat(script.readNode(1, "bulk:1").componentId()).isNull();
    }

    @Test
    void reportsAnUnknownOutcomeForABatchThatOnlySomeShardsHaveAccepted() {
        OperationRecord load = startLoad(0, 0);
        stageEdges(load.formatPublicId(), 0, 100);
        SwitchTest.<Boolean>sendCall(
                script,
                1,
                (service, callback) -> ((Gateway) service).getStageCalls().sealEdges(load, 0, () -> false, callback));
        var call = SwitchTest.<LoadReceipts>sendCall(
                script,
                1,
                (service, callback) -> service.getOperations()
                        .stageEdges(
                                load.formatPublicId(),
                                createBatch(service.getOperations(), 100, 100),
                                TIMEOUT_MILLIS,
                                callback));
        assertThat(call.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    /** @param snapshots replace the disks, by server id, unless this is empty */
    private void restartAfterPowerLoss(List<SimulatedDisk.Snapshot> snapshots) {
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).losePower());
        for (int serverId = 0; serverId < snapshots.size(); serverId++) {
            script.getServer(serverId).getDisk().restoreSnapshot(snapshots.get(serverId));
        }
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
    }

    private OperationRecord finishLoad(String id, LoadReceipts receipts) {
        this.<Optional<OperationStatus>>retryCall(
                (service, callback) -> service.finishPart(id, new PartEnd(1, 200, receipts), TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofSeconds(10));
        return getRecord(id);
    }

    private OperationRecord startLoad(long byteCount, long nodeCount) {
        LoadPart part = LoadPart.createUnfinished(1, 0, byteCount, nodeCount);
        return this.<OperationStatus>retryCall(
                        (service, callback) -> service.startLoad("load", 1, part, TIMEOUT_MILLIS, callback))
                .record();
    }

    private LoadReceipts stageEdges(String id, int firstIndex, int edgeCount) {
        return retryCall((service, callback) ->
                service.stageEdges(id, createBatch(service, firstIndex, edgeCount), TIMEOUT_MILLIS, callback));
    }

    private static LoadBatch createBatch(OperationService service, int firstIndex, int edgeCount) {
        List<Edge> edges = IntStream.range(firstIndex, firstIndex + edgeCount)
                .mapToObj(index -> new Edge(
                        ("bulk:" + index).getBytes(UTF_8),
                        ("long:" + "x".repeat(240) + index).getBytes(UTF_8),
                        "link".getBytes(UTF_8)))
                .toList();
        return LoadBatch.createFromEdges(service.getPartitioner(), edges);
    }

    private OperationRecord getRecord(String id) {
        return this.<Optional<OperationStatus>>retryCall(
                        (service, callback) -> service.getOperation(id, TIMEOUT_MILLIS, callback))
                .orElseThrow()
                .record();
    }

    private <T> T retryCall(BiConsumer<OperationService, Callback<T>> request) {
        return script.client.retryCall(() -> script.client.<T>sendCall(
                "operation",
                1,
                TIMEOUT_MILLIS,
                (service, callback) -> request.accept(service.getOperations(), callback)));
    }
}
