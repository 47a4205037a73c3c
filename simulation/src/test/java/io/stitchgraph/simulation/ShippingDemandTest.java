package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How reads of edges change the rounds of a loaded cluster. */
final class ShippingDemandTest {
    private static final int SHARD_COUNT = 16;
    private static final Duration STEP_DURATION = Duration.ofSeconds(1);
    private static final Search SEARCH = new Search(List.of("account"), null, 4, 30, List.of(), 100);

    private final List<String> loweredKnobs = new ArrayList<>();
    private final ScriptedCluster script = new ScriptedCluster(
            new ClusterSettings(1, SHARD_COUNT, GraphCluster.createAddresses(SHARD_COUNT), 4096, 8, 1 << 20, 25, 0),
            0,
            (name, minValue, defaultValue) -> loweredKnobs.contains(name) ? minValue : defaultValue);
    private final SearchClient searches = new SearchClient(script.client);
    private final List<Call<CheckResult>> calls = new ArrayList<>();
    private int writeCount;
    private boolean isStopped;

    @BeforeEach
    void startWrites() {
        script.writeEdge(0, "account", "banned");
        script.client.retryCall(() -> script.client.writeBans(0, List.of("banned"), true, DEFAULT_TIMEOUT_MILLIS));
        sendWrites();
        script.runFor(STEP_DURATION);
    }

    @AfterEach
    void checkHistory() {
        isStopped = true;
        script.recoverAndAudit();
    }

    @Test
    void addsFewShipmentsForOneLoopingReader() {
        loweredKnobs.add("shipmentsPerRead"); // 16 shards then have the ratio of 512.
        long regularCount = countShipmentsOfStep();

        searchInLoop(ReadMode.FRESH);

        assertThat(countShipmentsOfStep()).isLessThan(regularCount * 5 / 4);
        assertThat(calls).hasSizeGreaterThan(8);
    }

    /** With regular rounds of 1 s, the lag would pass 80% of 1 s, from which a search is fresh. */
    @Test
    void shipsBeforeStaleSearchesExceedTheirLag() {
        loweredKnobs.add("shippingRoundsPerSecond");
        searchInLoop(new ReadMode.Stale(1000));
        script.runFor(STEP_DURATION.multipliedBy(3));

        isStopped = true;
        script.client.waitForAllCalls();
        assertThat(calls.subList(calls.size() / 2, calls.size()))
                .map(call -> (NearestBan.Answer) call.getResult().nearestBans().getFirst())
                .map(answer -> answer.edgeStamp().lagMillis())
                .doesNotContain(0L);
    }

    private long countShipmentsOfStep() {
        long startCount = script.getCounter("shipments");
        script.runFor(STEP_DURATION);
        return script.getCounter("shipments") - startCount;
    }

    private void sendWrites() {
        if (!isStopped) {
            int index = writeCount++;
            List<TextEdge> edges = IntStream.range(0, 4)
                    .mapToObj(edge ->
                            new TextEdge("a" + (4 * index + edge) % 251, "b" + (4 * index + edge) % 251, "link"))
                    .toList();
            script.client.writeEdges(index % SHARD_COUNT, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
            script.cluster.getScheduler().schedule(1_000_000, this::sendWrites);
        }
    }

    private void searchInLoop(ReadMode mode) {
        if (!isStopped) {
            calls.add(searches.writeAndSearch(0, List.of(), SEARCH, mode, DEFAULT_TIMEOUT_MILLIS)
                    .addCompletionHandler(_ -> script.cluster.getScheduler().schedule(0, () -> searchInLoop(mode))));
        }
    }
}
