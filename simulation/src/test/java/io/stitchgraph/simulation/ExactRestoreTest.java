package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.Increment;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.RetentionState;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore gives an exact copy only if the cluster has had no write from outside its export. */
class ExactRestoreTest {
    private static final long EXPORT_VERSION = 1L << 51;
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final List<byte[]> KEYS = Keys.encodeKeys(List.of("account:1"));

    private final ScriptedRemovals graph = new ScriptedRemovals(1, 3, 3, 1 << 14);
    private final ScriptedCluster script = graph.script;

    enum OtherWrite {
        NONE,
        EDGE,
        BAN,
        NODE,
        REMOVAL,
        OLDER_EXPORT
    }

    @ParameterizedTest
    @EnumSource
    void endsExactnessWithAnyOtherWrite(OtherWrite other) {
        if (other == OtherWrite.OLDER_EXPORT) {
            beginRestore(EXPORT_VERSION - 1);
        }
        long restoreId = beginRestore(EXPORT_VERSION);
        script.client.waitForCall(sendEdge(0, restoreId, "account:1")).getResult();

        switch (other) {
            case EDGE -> script.client.waitForCall(sendEdge(1, 0, "account:2")).getResult();
            case BAN ->
                this.<BanResult>runCall((service, callback) -> service.writeBans(
                        new BanRequest(KEYS, true, OptionalLong.empty(), ""), TIMEOUT_MILLIS, callback));
            case NODE ->
                this.<Long>runCall((service, callback) ->
                        service.writeNodes(Keys.encodeKeys(List.of("account:2")), TIMEOUT_MILLIS, callback));
            case REMOVAL -> removeNode(/* blocks= */ false);
            case NONE, OLDER_EXPORT -> {}
        }

        assertThat(beginAndGetStatus(EXPORT_VERSION).exportVersions()).isEmpty();
        assertThat(finishRestore(restoreId))
                .isEqualTo(other == OtherWrite.NONE ? ImportState.Mode.RESTORED : ImportState.Mode.NONE);
        assertThat(readImports().state().clusterId()).isEqualTo("source");
        assertThat(readImports().state().applied().version()).isEqualTo(EXPORT_VERSION);
    }

    @Test
    void staysExactAfterAnUnforcedBeginningForAnotherCluster() {
        long restoreId = beginRestore(EXPORT_VERSION);

        applyStep(new RestoreStep.Begin(0, "other", EXPORT_VERSION + 1, false));

        assertThat(finishRestore(restoreId)).isEqualTo(ImportState.Mode.RESTORED);
    }

    @Test
    void clusterWithBlockBecomesNoExactCopy() {
        removeNode(/* blocks= */ true);

        assertThat(finishRestore(beginRestore(EXPORT_VERSION))).isEqualTo(ImportState.Mode.NONE);
    }

    @Test
    void noticesWriteThatWasAdmittedBeforeTheRestore() {
        graph.dropMessages(message -> message instanceof RootCommand.Report);
        int shardId = IntStream.range(0, 3)
                .filter(id -> script.getLeaderId(id) != script.getLeaderId(ROOT))
                .findFirst()
                .orElseThrow();
        Call<Components> delayed = sendEdge(script.getLeaderId(shardId), 0, "account:2");
        script.runFor(Duration.ofMillis(50));
        RestoreStatus restore = beginAndGetStatus(EXPORT_VERSION);
        script.runFor(Duration.ofMillis(50));
        graph.stopDropping();
        script.client.waitForCall(delayed).getResult();

        assertThat(finishRestore(restore.id())).isEqualTo(ImportState.Mode.NONE);
    }

    @Test
    void restoreIntoEmptySourceKeepsTheVersionOfItsStandby() {
        long version = readImports().version();
        recordStandby("b2", version);

        finishRestore(beginRestore(EXPORT_VERSION));

        assertThat(this.<ExportChunk>runCall((service, callback) -> service.startIncrement(
                                new Increment(version, true, true), null, ReadMode.FRESH, TIMEOUT_MILLIS, callback))
                        .version())
                .isGreaterThan(EXPORT_VERSION);
    }

    @Test
    void furtherStandbysEvictNone() {
        recordStandby("real", 1);
        IntStream.range(0, 2 * RetentionState.MAX_STANDBY_COUNT)
                .mapToObj(index -> this.<Map<String, Long>>sendCall(
                        index % 3,
                        0,
                        (service, callback) ->
                                service.getOperations().recordStandby("f" + index, 9, TIMEOUT_MILLIS, callback)))
                .toList()
                .forEach(script.client::waitForCall);

        assertThat(recordStandby("", 0)).containsEntry("real", 1L);
    }

    private Map<String, Long> recordStandby(String clusterId, long version) {
        return runCall((service, callback) ->
                service.getOperations().recordStandby(clusterId, version, TIMEOUT_MILLIS, callback));
    }

    private void removeNode(boolean blocks) {
        var request = new RemovalRequest(new RemovalRequest.Nodes(KEYS, blocks), false, false);
        this.<OperationStatus>runCall((service, callback) ->
                service.getOperations().startRemoval("removal", request, TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofSeconds(3));
    }

    private long beginRestore(long exportVersion) {
        return beginAndGetStatus(exportVersion).id();
    }

    private RestoreStatus beginAndGetStatus(long exportVersion) {
        return applyStep(new RestoreStep.Begin(0, "source", exportVersion, false))
                .orElseThrow();
    }

    private ImportState.Mode finishRestore(long restoreId) {
        var file = new RestoreStep.LoadedFile("source", EXPORT_VERSION, null, 1);
        assertThat(applyStep(new RestoreStep.FinishFiles(restoreId, List.of(file))))
                .isEmpty();
        return readImports().state().mode();
    }

    private ImportState.Status readImports() {
        return runCall((service, callback) -> service.getImports().readState(TIMEOUT_MILLIS, callback));
    }

    private Optional<RestoreStatus> applyStep(RestoreStep step) {
        return runCall((service, callback) -> service.changeRestore(step, TIMEOUT_MILLIS, callback));
    }

    private Call<Components> sendEdge(int serverId, long restoreId, String source) {
        List<Edge> edges = List.of(new TextEdge(source, "card:1", "link").toEdge());
        return sendCall(
                serverId,
                restoreId,
                (service, callback) -> service.writeEdges(edges, List.of(), TIMEOUT_MILLIS, callback));
    }

    private <T> T runCall(BiConsumer<GraphService, Callback<T>> request) {
        return script.client
                .waitForCall(sendCall(script.getLeaderId(ROOT), 0, request))
                .getResult();
    }

    private <T> Call<T> sendCall(int serverId, long restoreId, BiConsumer<GraphService, Callback<T>> request) {
        return script.client.sendUncheckedCall(
                "restore " + restoreId,
                serverId,
                TIMEOUT_MILLIS,
                (service, callback) -> request.accept(service, new TaggedCallback<>(callback, 0, restoreId)));
    }
}
