package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import io.stitchgraph.simulation.History.TextEdge;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster answers nothing from a graph that is restored in part. */
class RestoreTest {
    private static final long EXPORT_VERSION = 1L << 51;
    private static final long TIMEOUT_MILLIS = 5000;
    private static final ReadMode STALE = new ReadMode.Stale(60_000);
    private static final RestoreStep BEGIN = new RestoreStep.Begin(0, "original", EXPORT_VERSION, false);

    private ScriptedCluster script = new ScriptedCluster(1, 4, 2);

    @ParameterizedTest
    @ValueSource(ints = {4, 25})
    void refusesOnEveryServerUntilEveryShardIsLoaded(int relayThreshold) {
        script = new ScriptedCluster(1, 6, 2, relayThreshold, ScriptedCluster.WINDOW_ENTRY_COUNT);
        long emptyVersion =
                waitFor(sendRead(0, ReadMode.FRESH)).getResult().stamp().version();
        long restoreId = sendStep(BEGIN).orElseThrow().id();
        long partialVersion = writeEdge("account:1", "card:1");
        assertNoAnswerAfter(emptyVersion, partialVersion);
        assertRefusedEverywhere(partialVersion, "no export is known to be loaded whole");
        assertThat(sendStep(BEGIN).orElseThrow().id()).isEqualTo(restoreId);
        assertThat(finishShard(restoreId + 1, 1)).isPresent();
        assertThat(finishShard(restoreId, 0)).isPresent();
        script.runFor(Duration.ofMillis(50));
        assertRefusedEverywhere(partialVersion, "lacks 1 of 2 shards (1)");

        assertThat(finishShard(restoreId, 1)).isEmpty();

        for (int serverId : script.cluster.getServerIds()) {
            for (ReadMode mode : List.of(STALE, ReadMode.FRESH)) {
                Components result = waitFor(sendRead(serverId, mode)).getResult();
                assertThat(result.nodes().getFirst().size()).isEqualTo(2);
                assertThat(result.stamp().version()).isGreaterThan(EXPORT_VERSION);
            }
            for (long version : List.of(1L, partialVersion, EXPORT_VERSION)) {
                assertThat(waitFor(sendPinnedRead(serverId, version)).describeFailure())
                        .contains("INVALID_ARGUMENT");
            }
            long oldestVersion =
                    script.cluster.findStatus(serverId).orElseThrow().oldestVersion();
            assertThat(waitFor(sendPinnedRead(serverId, oldestVersion)).isSuccessful())
                    .isTrue();
            assertThat(waitFor(sendPinnedRead(serverId, oldestVersion - 1)).describeFailure())
                    .contains("INVALID_ARGUMENT");
        }
        assertThat(sendStep(BEGIN)).isEmpty();
    }

    @Test
    void survivesCheckpointsAndPowerLossUntilAnAdministratorEndsIt() {
        long restoreId = sendStep(BEGIN).orElseThrow().id();
        finishShard(restoreId, 1);
        long version = 0;
        for (int index = 0; index < 300; index++) {
            version = writeEdge("account:" + index, "card:" + index);
        }
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        script.runFor(Duration.ofSeconds(3));

        assertThat(script.getCounter("checkpoints_restored")).isPositive();
        assertRefusedEverywhere(version, "lacks 1 of 2 shards (0)");
        assertThat(script.cluster.getStatuses())
                .allMatch(status -> status.restore().id() == restoreId);
        assertThat(sendStep(new RestoreStep.End())).isEmpty();
        assertThat(waitFor(sendRead(1, ReadMode.FRESH))
                        .getResult()
                        .nodes()
                        .getFirst()
                        .size())
                .isEqualTo(2);
    }

    @Test
    void refusesOnAServerThatMissedTheBeginning() {
        int serverId = script.findServerOutside(ROOT);
        script.getServer(serverId).pause();
        sendStep(BEGIN);
        long version = writeEdge("account:1", "card:1");
        script.getServer(serverId).crash();
        script.cluster.startServer(serverId);
        List<Call<Components>> calls = List.of(
                sendRead(serverId, ReadMode.FRESH),
                sendRead(serverId, STALE),
                sendPinnedRead(serverId, version),
                sendCheck(serverId));

        assertThat(calls)
                .allSatisfy(call -> assertThat(waitFor(call).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void reportsTrueLagOnAServerThatWasCutOffBeforeTheBeginning() {
        int serverId = script.findServerOutside(ROOT);
        assertThat(waitFor(sendRead(serverId, ReadMode.FRESH)).isSuccessful()).isTrue();
        String key = script.cluster.findStatus(serverId).orElseThrow().replicas().stream()
                .map(replica -> script.findKey("account", replica.groupId()))
                .findFirst()
                .orElseThrow();
        script.cluster.getNetwork().isolateServer(serverId);
        long isolationNanos = script.cluster.getScheduler().getNanoTime();
        sendStep(BEGIN);
        script.runFor(Duration.ofMillis(300));

        Call<Components> read = waitFor(script.client.readComponents(serverId, List.of(key), STALE, TIMEOUT_MILLIS));
        long isolatedMillis = (script.cluster.getScheduler().getNanoTime() - isolationNanos) / 1_000_000;
        assertThat(read.getResult().stamp().version()).isEqualTo(script.firstVersion);
        assertThat(read.getResult().stamp().lagMillis()).isBetween(300L, isolatedMillis + 100);
        for (ReadMode mode : List.of(new ReadMode.Stale(300), STALE)) {
            assertThat(waitFor(script.client.readComponents(serverId, List.of(key), mode, TIMEOUT_MILLIS))
                            .getErrorCode())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            script.runFor(Duration.ofSeconds(2));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "no message tells a cut-off server of the restore")
    void refusesStaleReadOnAServerThatWasCutOffBeforeTheBeginning() {
        int serverId = script.findServerOutside(ROOT);
        waitFor(sendRead(serverId, ReadMode.FRESH));
        String key = script.findKey(
                "account",
                script.cluster
                        .findStatus(serverId)
                        .orElseThrow()
                        .replicas()
                        .getFirst()
                        .groupId());
        script.cluster.getNetwork().isolateServer(serverId);
        sendStep(BEGIN);

        assertThat(waitFor(script.client.readComponents(serverId, List.of(key), STALE, TIMEOUT_MILLIS))
                        .isSuccessful())
                .isFalse();
    }

    /** Requests are in flight while the restore ends and the root's leader dies. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void answersOnlyAtVersionsAfterTheEnd(long seed) {
        script = new ScriptedCluster(seed, 4, 2);
        long restoreId = sendStep(BEGIN).orElseThrow().id();
        long partialVersion = writeEdge("account:1", "card:1");
        finishShard(restoreId, 0);
        int leaderId = script.getLeaderId(ROOT);
        int gatewayId = script.findServerOutside(ROOT);
        List<Call<Components>> calls = new ArrayList<>();
        sendStepOnce(gatewayId, createFinishStep(restoreId, 1));
        for (int round = 0; round < 100; round++) {
            if (round == 2 * seed) {
                script.getServer(leaderId).crash();
            }
            calls.addAll(List.of(
                    sendRead(gatewayId, ReadMode.FRESH),
                    sendRead(gatewayId, STALE),
                    sendPinnedRead(gatewayId, partialVersion),
                    sendCheck(gatewayId)));
            script.runFor(Duration.ofNanos(200_000L * (1 + round * round / 20)));
        }
        calls.forEach(this::waitFor);

        assertThat(calls)
                .filteredOn(Call::isSuccessful)
                .isNotEmpty()
                .allMatch(call -> call.getResult().stamp().version() > EXPORT_VERSION);
    }

    @Test
    void beginsInAClusterWithNodesOnlyIfForced() {
        long version = writeEdge("account:1", "card:1");

        assertThat(sendStep(BEGIN)).isEmpty();
        assertThat(sendStep(new RestoreStep.End())).isEmpty();
        assertThat(waitFor(sendPinnedRead(1, version)).isSuccessful()).isTrue();
        assertThat(waitFor(sendCheck(1)).isSuccessful()).isTrue();
    }

    @Test
    void ignoresALateCopyOfTheStepThatBeganAnEndedRestore() {
        long earlyVersion = writeEdge("account:1", "card:1");
        var begin = new RestoreStep.Begin(0, "original", EXPORT_VERSION, true);
        long restoreId = sendStep(begin).orElseThrow().id();
        long partialVersion = writeEdge("account:2", "card:2");
        assertRefusedEverywhere(earlyVersion, "no export is known to be loaded whole");
        finishShard(restoreId, 0);
        assertThat(finishShard(restoreId, 1)).isEmpty();

        assertThat(sendStep(begin)).isEmpty();
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        script.runFor(Duration.ofSeconds(3));

        assertThat(sendStep(begin)).isEmpty();
        assertThat(waitFor(sendPinnedRead(1, earlyVersion)).isSuccessful()).isTrue();
        assertThat(waitFor(sendPinnedRead(1, partialVersion)).describeFailure()).contains("INVALID_ARGUMENT");

        long laterVersion = writeEdge("account:3", "card:3");
        assertThat(sendStep(new RestoreStep.Begin(laterVersion, "original", EXPORT_VERSION, true)))
                .isPresent();
        assertNoAnswerAfter(laterVersion, writeEdge("account:4", "card:4"));
        assertRefusedEverywhere(laterVersion, "no export is known to be loaded whole");
        assertThat(sendStep(new RestoreStep.End())).isEmpty();
        assertThat(waitFor(sendPinnedRead(1, laterVersion)).isSuccessful()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void keepsVersionsThatWereInFlightAtBeginningReadable(long seed) {
        script = new ScriptedCluster(seed, 4, 2);
        writeEdge("account:1", "card:1");
        int gatewayId = script.findServerOutside(ROOT);
        var begin = new RestoreStep.Begin(0, "original", EXPORT_VERSION, true);
        List<Call<Components>> checks = new ArrayList<>();
        for (int round = 0; round < 200; round++) {
            checks.add(script.sendEdge(gatewayId, "account:1", "card:" + round));
            if (round == 150) {
                sendStepOnce(gatewayId, begin);
            }
            script.runFor(Duration.ofNanos(200_000));
        }
        checks.forEach(this::waitFor);
        assertThat(sendStep(new RestoreStep.End())).isEmpty();

        assertThat(checks).filteredOn(Call::isSuccessful).isNotEmpty().allSatisfy(check -> {
            Call<Components> read =
                    waitFor(sendPinnedRead(gatewayId, check.getResult().stamp().version()));
            assertThat(read.isSuccessful()).isTrue();
        });
    }

    @Test
    void createsOnlyTheAbsentNodes() {
        writeEdge("account:1", "card:1");
        List<String> keys = IntStream.range(0, 100)
                .mapToObj(index -> "account:" + index % 50)
                .toList();
        List<byte[]> encodedKeys =
                keys.stream().map(key -> key.getBytes(StandardCharsets.UTF_8)).toList();
        List<Call<Long>> calls = script.cluster.getServerIds().stream()
                .map(serverId -> script.client.<Long>sendCall(
                        "writeNodes",
                        serverId,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.writeNodes(encodedKeys, TIMEOUT_MILLIS, callback)))
                .toList();

        for (Call<Long> call : calls) {
            var mode = new ReadMode.Pinned(waitFor(call).getResult());
            assertThat(waitFor(script.client.readComponents(0, keys, mode, TIMEOUT_MILLIS))
                            .getResult()
                            .nodes())
                    .extracting(Components.NodeState::size)
                    .isEqualTo(keys.stream()
                            .map(key -> key.equals("account:1") ? 2L : 1L)
                            .toList());
        }
        script.runFor(Duration.ofSeconds(2));
        assertThat(script.cluster.getStatuses().getFirst().graph().nodeCount()).isEqualTo(51);
    }

    /** Until a server learns of the restore, as it does from a fresh read, its stale reads may show the graph before it. */
    private void assertNoAnswerAfter(long lastVersion, long partialVersion) {
        List<Call<Components>> staleReads = new ArrayList<>();
        List<Call<?>> futureReads = new ArrayList<>();
        List<Call<?>> otherCalls = new ArrayList<>();
        for (int serverId : script.cluster.getServerIds()) {
            staleReads.add(sendRead(serverId, STALE));
            futureReads.add(sendPinnedRead(serverId, EXPORT_VERSION));
            otherCalls.addAll(sendCurrentCalls(serverId, partialVersion));
        }
        for (Call<?> futureRead : futureReads) {
            assertThat(waitFor(futureRead).describeFailure()).containsAnyOf("end-restore", "above the latest version");
        }
        for (Call<Components> staleRead : staleReads) {
            if (waitFor(staleRead).isSuccessful()) {
                assertThat(staleRead.getResult().stamp().version()).isLessThanOrEqualTo(lastVersion);
            } else {
                otherCalls.add(staleRead);
            }
        }
        for (Call<?> call : otherCalls) {
            assertThat(waitFor(call).describeFailure()).as(call.toString()).contains("UNAVAILABLE", "end-restore");
        }
    }

    /** Sends calls that no version from before the restore can answer. */
    private List<Call<?>> sendCurrentCalls(int serverId, long version) {
        return List.of(
                sendRead(serverId, ReadMode.FRESH),
                sendPinnedRead(serverId, version),
                sendCheck(serverId),
                script.client.<ExportChunk>sendCall(
                        "export",
                        serverId,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.startExport(null, ReadMode.FRESH, TIMEOUT_MILLIS, callback)));
    }

    private void assertRefusedEverywhere(long version, String expectedReason) {
        for (int serverId : script.cluster.getServerIds()) {
            List<Call<?>> calls = new ArrayList<>(List.of(
                    sendRead(serverId, STALE), sendPinnedRead(serverId, 0), sendPinnedRead(serverId, EXPORT_VERSION)));
            calls.addAll(sendCurrentCalls(serverId, version));
            for (Call<?> call : calls) {
                assertThat(waitFor(call).describeFailure())
                        .as(call.toString())
                        .contains("UNAVAILABLE", expectedReason, "end-restore");
            }
        }
    }

    private <T> Call<T> waitFor(Call<T> call) {
        return script.client.waitForCall(call);
    }

    private Call<Components> sendRead(int serverId, ReadMode mode) {
        return script.client.readComponents(serverId, List.of("account:1"), mode, TIMEOUT_MILLIS);
    }

    /** A new client has seen no version, so it accepts the refusal of any. */
    private Call<Components> sendPinnedRead(int serverId, long version) {
        return new RecordingClient(script.cluster)
                .readComponents(serverId, List.of("account:1"), new ReadMode.Pinned(version), TIMEOUT_MILLIS);
    }

    private Call<Components> sendCheck(int serverId) {
        return script.sendEdge(serverId, "account:1", "card:1");
    }

    private long writeEdge(String source, String target) {
        List<TextEdge> edges = List.of(new TextEdge(source, target, "link"));
        return script.client
                .retryCall(() -> script.client.writeEdges(script.getLeaderId(ROOT), edges, List.of(), TIMEOUT_MILLIS))
                .stamp()
                .version();
    }

    private static RestoreStep createFinishStep(long restoreId, int shardId) {
        return new RestoreStep.FinishFiles(restoreId, List.of(new LoadedFile("original", EXPORT_VERSION, shardId, 2)));
    }

    private Optional<RestoreStatus> finishShard(long restoreId, int shardId) {
        return sendStep(createFinishStep(restoreId, shardId));
    }

    private Optional<RestoreStatus> sendStep(RestoreStep step) {
        return script.client.retryCall(() -> sendStepOnce(script.getLeaderId(ROOT), step));
    }

    private Call<Optional<RestoreStatus>> sendStepOnce(int serverId, RestoreStep step) {
        return script.client.sendCall(
                step.toString(),
                serverId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.changeRestore(step, TIMEOUT_MILLIS, callback));
    }
}
