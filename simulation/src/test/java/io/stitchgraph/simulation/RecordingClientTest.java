package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ReadMode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The waits for calls end although a call's response causes another call. */
class RecordingClientTest {
    private final ScriptedRemovals removals = new ScriptedRemovals(1, 3, 3, ScriptedCluster.WINDOW_ENTRY_COUNT);
    private final RecordingClient client = removals.client;

    @Test
    void waitsForSentCallsWhileAnotherIsAlwaysOpen() {
        Call<?> firstCall = startEndlessWrites();

        client.waitForSentCalls();

        assertThat(firstCall.isSuccessful()).isTrue();
    }

    @Test
    void endsExportAtItsLimitOfChunks() {
        var _ = client.retryCall(() -> client.writeEdges(0, createStar("hub:", 30), List.of(), DEFAULT_TIMEOUT_MILLIS));
        var limitedExport = new ChunkedExport(client, 0, null, ReadMode.FRESH);
        var fullExport = new ChunkedExport(client, 0, null, ReadMode.FRESH);
        limitedExport.limitRemainingChunks(1);

        client.waitForAllCalls();

        assertThat(fullExport.isComplete()).isTrue();
        assertThat(limitedExport.isComplete()).isFalse();
        assertThat(limitedExport.hasFailed()).isFalse();
    }

    private Call<?> startEndlessWrites() {
        return client.writeEdges(0, createStar("hub:", 1), List.of(), DEFAULT_TIMEOUT_MILLIS)
                .addCompletionHandler(_ -> {
                    var _ = startEndlessWrites();
                });
    }
}
