package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose first items are stored while the others wait. The history's oracle does not know these calls. */
class LargeWriteTest {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final int SLICED_ITEM_COUNT = 2000;

    private final ScriptedRemovals graph = new ScriptedRemovals(1, 9, 2, 1 << 14);
    private final ScriptedCluster script = graph.script;

    /** It hosts no shard, so all its calls are frames. */
    private final int gatewayId = script.findServerOutside(0);

    private final String earlyKey = script.findKey("early", 0);
    private final String lateKey = script.findKey("late", 1);
    private long importId = ImportState.NO_IMPORT;

    /** With one key of shard 0 the write has two parts, and with more it has slices. */
    @ParameterizedTest
    @ValueSource(ints = {1, SLICED_ITEM_COUNT})
    void createsEarlierNodesAgainAfterRemoval(int earlyKeyCount) {
        List<byte[]> keys = listKeys(earlyKeyCount);
        graph.dropMessages(message -> message instanceof CallRequest call
                && call.groupId() == 1
                && call.groupRequest() instanceof GroupRequest.Append);
        Call<Long> write = startWrite((service, callback) -> service.writeNodes(keys, TIMEOUT_MILLIS, callback));

        graph.waitForResult(graph.startRemoval(Selection.selectNodes(List.of(earlyKey), /* blocks= */ false)));
        assertThat(write.isDone()).isFalse();
        graph.stopDropping();

        assertThat(readSize(earlyKey, script.client.waitForCall(write).getResult()))
                .isEqualTo(1);
    }

    @Test
    void doesNotReportPartlyStoredEdgesAsRejected() {
        beginImport();
        List<TextEdge> edges = ScriptedRemovals.createStar(earlyKey, SLICED_ITEM_COUNT);
        int[] appendCount = {0};
        graph.dropCalls(request -> request instanceof GroupRequest.Append && appendCount[0]++ > 0);

        assertUnknownOutcomeAfterImportEnds(this.<Components>startWrite((service, callback) -> service.writeEdges(
                edges.stream().map(TextEdge::toEdge).toList(), List.of(), TIMEOUT_MILLIS, callback)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SLICED_ITEM_COUNT})
    void doesNotReportPartlyStoredNodesAsRejected(int earlyKeyCount) {
        beginImport();
        List<byte[]> keys = listKeys(earlyKeyCount);
        dropLookupsOfLateKey();

        assertUnknownOutcomeAfterImportEnds(
                this.<Long>startWrite((service, callback) -> service.writeNodes(keys, TIMEOUT_MILLIS, callback)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SLICED_ITEM_COUNT})
    void doesNotReportPartlyStoredBansAsRejected(int earlyKeyCount) {
        beginImport();
        var request = new BanRequest(listKeys(earlyKeyCount), true, OptionalLong.empty(), "");
        dropLookupsOfLateKey();

        assertUnknownOutcomeAfterImportEnds(this.<BanResult>startWrite(
                (service, callback) -> service.writeBans(request, TIMEOUT_MILLIS, callback)));
    }

    private void dropLookupsOfLateKey() {
        graph.dropMessages(message -> message instanceof CallRequest call
                && call.groupId() == 1
                && call.groupRequest() instanceof GroupRequest.Lookup);
    }

    /** Returns earlyKey, further keys of its shard, and lateKey. */
    private List<byte[]> listKeys(int earlyKeyCount) {
        return Keys.encodeKeys(IntStream.rangeClosed(0, earlyKeyCount)
                .mapToObj(index ->
                        index == 0 ? earlyKey : index == earlyKeyCount ? lateKey : script.findKey("node" + index, 0))
                .toList());
    }

    /** Returns once earlyKey is stored. The check before it makes the gateway slice a large write. */
    private <T> Call<T> startWrite(BiConsumer<GraphService, Callback<T>> request) {
        readSize(earlyKey, script.firstVersion);
        Call<T> write = script.client.sendUncheckedCall(
                "write",
                gatewayId,
                TIMEOUT_MILLIS,
                (service, callback) -> request.accept(service, new TaggedCallback<>(callback, importId, 0)));

        script.runFor(Duration.ofMillis(500));
        assertThat(readSize(earlyKey, script.cluster.getStatuses().getFirst().version()))
                .isPositive();
        assertThat(write.isDone()).isFalse();
        return write;
    }

    private void beginImport() {
        importId = 7;
        applyStep(new ImportStep.Begin(importId, "source", 0, 100, true, 1));
    }

    private void applyStep(ImportStep step) {

        script.client
                .waitForCall(script.client.<ImportState.Status>sendUncheckedCall(
                        "changeState",
                        0,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.getImports().changeState(step, TIMEOUT_MILLIS, callback)))
                .getResult();
    }

    private void assertUnknownOutcomeAfterImportEnds(Call<?> write) {
        applyStep(new ImportStep.Finish(importId, false, 0));
        script.runFor(Duration.ofMillis(100));
        graph.stopDropping();

        assertThat(script.client.waitForCall(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(write.getErrorMessage()).contains("may be stored");
    }

    private long readSize(String key, long version) {
        return script.client
                .waitForCall(script.client.readComponents(
                        gatewayId, List.of(key), new ReadMode.Pinned(version), TIMEOUT_MILLIS))
                .getResult()
                .nodes()
                .getFirst()
                .size();
    }
}
