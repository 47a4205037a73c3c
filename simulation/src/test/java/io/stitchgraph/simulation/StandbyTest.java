package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.SearchLimits;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final List<Edge> EDGES =
            List.of(createEdge("account:1", "card:1").toEdge());
    private static final List<byte[]> KEYS = Keys.encodeKeys(List.of("account:1"));

    private final ScriptedRemovals graph = new ScriptedRemovals(1, 3, 3, 1 << 14);
    private final ScriptedCluster script = graph.script;

    @Test
    void refusesEveryOtherWriteAndFreshReadsUntilPromotion() {
        long version = copyEdges(7, 0, 100);
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).losePower());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();

        for (long importId : List.of(ImportState.NO_IMPORT, 7L)) {
            assertThat(List.<Call<?>>of(
                            writeEdges(1, importId),
                            this.<Long>runCall(
                                    1,
                                    importId,
                                    (service, callback) -> service.writeNodes(KEYS, TIMEOUT_MILLIS, callback)),
                            this.<BanResult>runCall(
                                    1,
                                    importId,
                                    (service, callback) -> service.writeBans(
                                            new BanRequest(KEYS, true, OptionalLong.empty(), ""),
                                            TIMEOUT_MILLIS,
                                            callback)),
                            startRemoval(importId),
                            this.<OperationStatus>runCall(
                                    1,
                                    importId,
                                    (service, callback) -> service.getOperations()
                                            .unblockNodes("unblock", KEYS, TIMEOUT_MILLIS, callback)),
                            this.<Optional<RestoreStatus>>runCall(
                                    1,
                                    importId,
                                    (service, callback) -> service.changeRestore(
                                            new RestoreStep.Begin(version, "other", 1, true),
                                            TIMEOUT_MILLIS,
                                            callback))))
                    .extracting(Call::getErrorCode)
                    .containsOnly(ErrorCode.FAILED_PRECONDITION);
        }
        assertThat(readNode(ReadMode.FRESH).getErrorCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        assertThat(readNode(new ReadMode.Pinned(version))
                        .getResult()
                        .nodes()
                        .getFirst()
                        .size())
                .isEqualTo(2);

        applyStep(new ImportStep.Promote(false)).getResult();

        assertThat(writeEdges(2, ImportState.NO_IMPORT).isSuccessful()).isTrue();
        assertThat(readNode(ReadMode.FRESH).isSuccessful()).isTrue();
        assertThat(beginIncrement(8, 100, 200).getErrorMessage()).contains("promoted");
    }

    @Test
    void addsTheReplicationsLagToStaleReads() {
        copyEdges(7, 0, 100);
        script.runFor(Duration.ofSeconds(10));
        var query = new PathQuery(KEYS, null, new SearchLimits(4, 30, List.of(), 1000));

        assertThat(readNode(new ReadMode.Stale(20_000)).getResult().stamp().lagMillis())
                .isBetween(10_000L, 11_000L);
        assertThat(this.<PathResult>runCall(
                                1,
                                0,
                                (service, callback) ->
                                        service.findPath(query, new ReadMode.Stale(20_000), TIMEOUT_MILLIS, callback))
                        .getResult()
                        .stamp()
                        .lagMillis())
                .isBetween(10_000L, 11_000L);
        assertThat(readNode(new ReadMode.Stale(5_000)).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(script.cluster.getStatuses().getFirst().gauges().get("replication_lag_millis"))
                .isBetween(10_000L, 11_000L);
    }

    @Test
    void delayedWriteOfEarlierIncrementBringsNoRemovedEdgeBack() {
        beginIncrement(7, 0, 100).getResult();
        int delayedId = script.getFollowerIds(ScriptedCluster.ROOT).getFirst();
        int leaderId = script.getLeaderId(ScriptedCluster.ROOT);
        writeEdges(leaderId, 7).getResult();
        // The copy has passed the root's check, and its gateway stops before it can append the edges.
        script.cluster.getNetwork().setFilter((_, receiverId, frame) -> {
            if (receiverId == delayedId && hasImportAnswer(frame, 7)) {
                script.getServer(delayedId).pause();
            }
            return true;
        });
        Call<Components> delayed = sendCall(
                delayedId, 7, (service, callback) -> service.writeEdges(EDGES, List.of(), TIMEOUT_MILLIS, callback));
        script.cluster.waitUntil("the gateway is paused", Duration.ofSeconds(1), script.getServer(delayedId)::isPaused);
        graph.stopDropping();
        script.runFor(Duration.ofSeconds(3));
        applyStep(new ImportStep.Finish(7, false, 0)).getResult();
        beginIncrement(8, 100, 200).getResult();
        assertThat(startRemoval(8).isSuccessful()).isTrue();
        script.runFor(Duration.ofSeconds(5));
        assertThat(readLatestSize()).isZero();

        script.getServer(delayedId).resume();

        assertThat(script.client.waitForCall(delayed).getErrorCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        script.runFor(Duration.ofSeconds(2));
        assertThat(readLatestSize()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void promotionEndsTheRemovalsOfAnUnfinishedIncrement(boolean awaitsStart) {
        copyEdges(7, 0, 100);
        beginIncrement(8, 100, 200).getResult();
        graph.dropMessages(
                message -> message instanceof CallRequest call && call.groupRequest() instanceof StageRequest);
        if (awaitsStart) {
            startRemoval(8).getResult();
        } else {
            sendRemoval(getRootLeaderId(), 8);
            script.runFor(Duration.ofNanos(100_000));
        }

        applyStep(new ImportStep.Promote(false)).getResult();

        writeEdges(0, ImportState.NO_IMPORT).getResult();
        graph.stopDropping();
        script.runFor(Duration.ofSeconds(20));
        assertThat(readLatestSize()).isEqualTo(2);
    }

    @Test
    void gatewayThatHasMissedTheStateStoresNoWrite() {
        graph.dropMessages(message -> message instanceof StreamMessage.Metadata);
        beginIncrement(7, 0, 100).getResult();
        Call<Components> write = sendCall(
                script.getFollowerIds(ScriptedCluster.ROOT).getFirst(),
                ImportState.NO_IMPORT,
                (service, callback) -> service.writeEdges(EDGES, List.of(), TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofSeconds(1));
        graph.stopDropping();

        assertThat(script.client.waitForCall(write).getErrorCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        assertThat(readLatestSize()).isZero();
    }

    @Test
    void takesOnlyTheIncrementThatContinuesItsPosition() {
        beginIncrement(6, 0, 100).getResult();
        assertThat(applyStep(new ImportStep.Promote(false)).getErrorMessage()).contains("first copy");
        assertThat(beginIncrement(7, 0, 150).getErrorMessage()).contains("stored in part");
        copyEdges(7, 0, 100);

        assertThat(beginIncrement(8, 90, 200).getErrorMessage()).contains("ended at version 100");
        assertThat(applyStep(new ImportStep.Begin(8, "other", 100, 200, true, 0))
                        .getErrorMessage())
                .contains("not of cluster other");
        assertThat(beginIncrement(8, 100, 200).isSuccessful()).isTrue();
    }

    @Test
    void copiedEdgesExpireOnlyAWholeLifetimeAfterThePromotion() {
        double lifetimeDays = 20.0 / Duration.ofDays(1).toSeconds();
        graph.<Settings>callOperations((service, callback) -> service.changeSettings(
                        Map.of(Setting.EDGE_LIFETIME_DAYS, OptionalDouble.of(lifetimeDays)),
                        RecordingClient.DEFAULT_TIMEOUT_MILLIS,
                        callback))
                .getResult();
        copyEdges(7, 0, 100);
        script.runFor(Duration.ofSeconds(40));
        applyStep(new ImportStep.Promote(false)).getResult();

        script.runFor(Duration.ofSeconds(15));
        assertThat(readLatestSize()).isEqualTo(2);
        script.runFor(Duration.ofSeconds(25));
        assertThat(readLatestSize()).isZero();
    }

    @Test
    void clusterWithNodesBecomesNoStandby() {
        writeEdges(0, ImportState.NO_IMPORT).getResult();

        assertThat(beginIncrement(7, 0, 100).getErrorMessage()).contains("has nodes");
        assertThat(writeEdges(0, ImportState.NO_IMPORT).isSuccessful()).isTrue();
    }

    @Test
    void refusesRemovalThatWasAdmittedBeforeTheClusterBecameStandby() {
        graph.dropMessages(message ->
                message instanceof CallRequest call && call.groupRequest() instanceof GroupRequest.ManageOperations);
        Call<OperationStatus> delayed =
                sendRemoval(script.getFollowerIds(ScriptedCluster.ROOT).getFirst(), ImportState.NO_IMPORT);
        script.runFor(Duration.ofMillis(100));
        copyEdges(7, 0, 100);
        graph.stopDropping();

        assertThat(script.client.waitForCall(delayed).getErrorCode()).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        script.runFor(Duration.ofSeconds(5));
        assertThat(readLatestSize()).isEqualTo(2);
    }

    /** The root's leader gets the second call before it has applied the first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acceptsOnlyOneOfConcurrentRemovalAndFirstIncrement(boolean isRemovalFirst) {
        var begin = new ImportStep.Begin(7, "source", 0, 100, true, 0);
        List<Supplier<Call<?>>> senders = List.of(
                () -> sendRemoval(getRootLeaderId(), ImportState.NO_IMPORT),
                () -> this.<ImportState.Status>sendCall(
                        getRootLeaderId(),
                        0,
                        (service, callback) -> service.getImports().changeState(begin, TIMEOUT_MILLIS, callback)));

        List<Call<?>> calls = (isRemovalFirst ? senders : senders.reversed())
                .stream().<Call<?>>map(Supplier::get).toList();
        calls.forEach(script.client::waitForCall);

        assertThat(calls).extracting(Call::getErrorCode).containsExactlyInAnyOrder(null, ErrorCode.FAILED_PRECONDITION);
    }

    private static boolean hasImportAnswer(byte[] frame, long importId) {
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        while (reader.hasRemaining()) {
            if (MessageCodec.decode(reader, Message.class) instanceof CallResponse response
                    && response.payload().length() > 8) {
                try {
                    if (ImportRequest.Answer.decode(response.payload().openReader())
                                    .state()
                                    .importId()
                            == importId) {
                        return true;
                    }
                } catch (CorruptDataException _) {
                    // It answers another call.
                }
            }
        }
        return false;
    }

    private long copyEdges(long importId, long afterVersion, long version) {
        beginIncrement(importId, afterVersion, version).getResult();
        writeEdges(0, importId).getResult();
        return applyStep(new ImportStep.Finish(importId, false, 0)).getResult().version();
    }

    private ImportState.Status readState() {
        return this.<ImportState.Status>runCall(
                        getRootLeaderId(),
                        0,
                        (service, callback) -> service.getImports().readState(TIMEOUT_MILLIS, callback))
                .getResult();
    }

    private long readLatestSize() {
        return readNode(new ReadMode.Pinned(readState().version()))
                .getResult()
                .nodes()
                .getFirst()
                .size();
    }

    private Call<ImportState.Status> beginIncrement(long importId, long afterVersion, long version) {
        return applyStep(new ImportStep.Begin(
                importId, "source", afterVersion, version, true, readState().timeMillis()));
    }

    private Call<ImportState.Status> applyStep(ImportStep step) {
        return runCall(
                getRootLeaderId(),
                0,
                (service, callback) -> service.getImports().changeState(step, TIMEOUT_MILLIS, callback));
    }

    private Call<Components> writeEdges(int serverId, long importId) {
        return runCall(
                serverId,
                importId,
                (service, callback) -> service.writeEdges(EDGES, List.of(), TIMEOUT_MILLIS, callback));
    }

    private Call<OperationStatus> startRemoval(long importId) {
        return script.client.waitForCall(sendRemoval(getRootLeaderId(), importId));
    }

    private Call<OperationStatus> sendRemoval(int serverId, long importId) {
        var request = new RemovalRequest(new RemovalRequest.Nodes(KEYS, false), false, false);
        return sendCall(
                serverId,
                importId,
                (service, callback) ->
                        service.getOperations().startRemoval("removal", request, TIMEOUT_MILLIS, callback));
    }

    private Call<Components> readNode(ReadMode mode) {
        return runCall(
                getRootLeaderId(),
                0,
                (service, callback) -> service.readComponents(KEYS, mode, TIMEOUT_MILLIS, callback));
    }

    private int getRootLeaderId() {
        return script.getLeaderId(ScriptedCluster.ROOT);
    }

    private <T> Call<T> runCall(int serverId, long importId, BiConsumer<GraphService, Callback<T>> request) {
        return script.client.waitForCall(sendCall(serverId, importId, request));
    }

    private <T> Call<T> sendCall(int serverId, long importId, BiConsumer<GraphService, Callback<T>> request) {
        return script.client.sendUncheckedCall(
                "import " + importId,
                serverId,
                TIMEOUT_MILLIS,
                (service, callback) -> request.accept(service, new TaggedCallback<>(callback, importId, 0)));
    }
}
