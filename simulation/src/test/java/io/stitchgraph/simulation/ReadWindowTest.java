package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The order and the rounds of the large searches of checks. */
final class ReadWindowTest {
    private ScriptedCluster script;

    @AfterEach
    void checkHistory() {
        script.recoverAndAudit();
    }

    /** A slice has about one read for each shard. Without rounds, a read takes 0.73 frames. */
    @Test
    void sharesFramesBetweenConcurrentSearches() {
        startCluster(60);
        writeStar("center", 256);
        warmUp("center");
        var frames = new FrameCounts();
        script.cluster.getNetwork().setFilter((_, _, frame) -> {
            frames.addFrame(frame);
            return true;
        });
        long startReadCount = script.getCounter("neighborhood_reads");

        List<Call<CheckResult>> calls = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            calls.add(sendCheck("center"));
            script.runFor(Duration.ofMillis(20));
        }
        script.client.waitForAllCalls();

        assertThat(countAnswers(calls)).isEqualTo(calls.size());
        double frameCount =
                frames.getFrameCount("NeighborhoodRequest") + frames.getFrameCount("NeighborhoodRequestResponse");
        assertThat(frameCount / (script.getCounter("neighborhood_reads") - startReadCount))
                .isBetween(0.1, 0.63);
    }

    @Test
    void prefersSmallerSearchesInOverload() {
        startCluster(12);
        writeStar("small", 60);
        writeStar("large", 2000);
        warmUp("small");

        List<Call<CheckResult>> smallCalls = new ArrayList<>();
        List<Call<CheckResult>> largeCalls = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            largeCalls.add(sendCheck("large"));
            smallCalls.add(sendCheck("small"));
            script.runFor(Duration.ofMillis(10));
        }
        script.client.waitForAllCalls();

        assertThat(countAnswers(smallCalls)).isGreaterThan(2 * countAnswers(largeCalls));
    }

    private void startCluster(int serverCount) {
        script = new ScriptedCluster(1, serverCount, serverCount, 25, 4096, ScriptedCluster.WITHOUT_BALL_FILTER);
    }

    /** The component's ban is three hops from center. */
    private void writeStar(String center, int leafCount) {
        List<TextEdge> edges = new ArrayList<>(List.of(
                new TextEdge(center + 0, center + "-link", "link"), new TextEdge(center + "-link", "banned", "link")));
        IntStream.range(0, leafCount).forEach(index -> edges.add(new TextEdge(center, center + index, "link")));
        script.client.retryCall(() -> script.client.writeEdges(0, edges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        script.client.retryCall(() -> script.client.writeBans(0, List.of("banned"), true, DEFAULT_TIMEOUT_MILLIS));
    }

    /** Loads the ban filter, and leaves a slow network. */
    private void warmUp(String key) {
        script.runFor(Duration.ofSeconds(3));
        script.client.waitForCall(sendCheck(key));
        script.runFor(Duration.ofSeconds(1));
        script.cluster
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(1), Duration.ofMillis(15)));
    }

    private Call<CheckResult> sendCheck(String key) {
        var search = new Search(List.of(key), null, 2, 30, List.of(), 10_000);
        return new SearchClient(script.client)
                .writeAndSearch(0, List.of(), search, new ReadMode.Stale(10_000), DEFAULT_TIMEOUT_MILLIS);
    }

    private static long countAnswers(List<Call<CheckResult>> calls) {
        return calls.stream()
                .filter(call -> call.getResult().nearestBans().getFirst() instanceof NearestBan.Answer)
                .count();
    }
}
