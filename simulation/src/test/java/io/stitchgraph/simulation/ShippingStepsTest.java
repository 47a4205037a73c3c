package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A round of one origin with an edge for each of many destinations. */
class ShippingStepsTest {
    private static final int SHARD_COUNT = 24;

    private final ScriptedCluster script = new ScriptedCluster(1, SHARD_COUNT, SHARD_COUNT, 25, 1024);
    private final int gatewayId = script.getLeaderId(0);

    @Test
    void spreadsARoundOverHalfOfItsInterval() {
        startRound();

        List<Long> counts = new ArrayList<>();
        for (int millis = 0; millis < 50; millis++) {
            counts.add(script.getCounter("shipments"));
            script.runFor(Duration.ofMillis(1));
        }

        assertThat(counts.stream().distinct()).containsExactly(8L, 16L, 24L);
        script.recoverAndAudit();
    }

    @Test
    void startsTheRestAtOnceForAWaitingRead() {
        startRound();

        var export = new ChunkedExport(script.client, gatewayId, SHARD_COUNT - 1, ReadMode.FRESH);
        script.runFor(Duration.ofMillis(10));

        assertThat(script.getCounter("shipments")).isEqualTo(SHARD_COUNT);
        export.waitForLastCall().getResult();
        assertThat(export.getAnswer().edges()).hasSize(1);
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shipsEverythingAfterAFaultBetweenTwoSteps(boolean losesPower) {
        startRound();
        assertThat(script.getCounter("shipments")).isLessThan(SHARD_COUNT);

        if (losesPower) {
            script.getServer(gatewayId).losePower();
        } else {
            script.getServer(gatewayId).pause();
        }
        script.runFor(Duration.ofSeconds(2));

        script.recoverAndAudit();
    }

    private void startRound() {
        List<TextEdge> edges = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId ->
                        new TextEdge(script.findKey("account", shardId), script.findKey("card", shardId), "link"))
                .toList();
        script.client.waitForCall(script.client.writeEdges(gatewayId, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        for (int millis = 0; millis < 200 && script.getCounter("shipments") == 0; millis++) {
            script.runFor(Duration.ofMillis(1));
        }
    }
}
