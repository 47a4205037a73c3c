package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.Hubs;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More searches and rankings than a cluster can serve. Some get answers, the rest quick refusals, and none leaves work behind. */
class ReadOverloadTest {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final String PADDING = "k".repeat(230);
    private static final Search DENSE_SEARCH = new Search(List.of("start"), null, 2, 1000, List.of(), 10_000);

    private final ScriptedCluster script = new ScriptedCluster(
            new ClusterSettings(1, 1, GraphCluster.createAddresses(3), 1 << 14, 1 << 16, 256 << 10, 25, 0));
    private final RecordingClient client = script.client;
    private final SearchClient searches = new SearchClient(client);

    @Test
    void answersSomeLongSearchesAndRefusesTheRestEarly() {
        writeDenseComponent();
        long startReadCount = script.getCounter("neighborhood_reads");

        List<Call<PathResult>> calls = Stream.generate(
                        () -> searches.findPath(0, DENSE_SEARCH, ReadMode.FRESH, TIMEOUT_MILLIS))
                .limit(100)
                .toList();
        client.waitForAllCalls();

        assertThat(calls).filteredOn(Call::isSuccessful).hasSizeBetween(4, 16);
        assertThat(calls)
                .filteredOn(call -> !call.isSuccessful())
                .allMatch(call -> call.getErrorCode() == ErrorCode.RESOURCE_EXHAUSTED);
        assertThat(script.getCounter("neighborhood_reads") - startReadCount).isLessThan(100 * 200);
        assertThat(client.waitForCall(searches.findPath(0, DENSE_SEARCH, ReadMode.FRESH, TIMEOUT_MILLIS))
                        .isSuccessful())
                .isTrue();
    }

    /** The searches of checks pass no queue of long searches. Each has few nodes, but a slice of 0.5 MiB. */
    @Test
    void failsTheYoungestSearchesWhoseHeldPagesExceedTheMemory() {
        script.getServer(0).crash();
        script.getServer(0).getMemory().setMaxHeapBytes(8 << 20);
        script.cluster.startServer(0);
        script.cluster.waitUntilReady();
        writeDenseComponent();

        List<Call<CheckResult>> calls = Stream.generate(() -> searches.writeAndSearch(
                        0, List.of(createEdge("start", "member0")), DENSE_SEARCH, ReadMode.FRESH, TIMEOUT_MILLIS))
                .limit(8)
                .toList();
        client.waitForAllCalls();

        assertThat(calls)
                .map(call -> call.getResult().nearestBans().getFirst())
                .anyMatch(NearestBan.Answer.class::isInstance)
                .anyMatch(result -> result instanceof NearestBan.Failure failure
                        && failure.message().contains("no memory"));
    }

    @Test
    void answersSomeRankingsOfABurstAndRefusesTheRest() {
        writeHub(50);
        Call<Hubs> single = client.waitForCall(sendRanking(TIMEOUT_MILLIS));
        long timeoutMillis = 3 * (single.getEndNanos() - single.getStartNanos()) / 1_000_000;

        List<Call<Hubs>> calls =
                Stream.generate(() -> sendRanking(timeoutMillis)).limit(16).toList();
        client.waitForAllCalls();

        assertThat(calls)
                .anyMatch(Call::isSuccessful)
                .anyMatch(call -> !call.isSuccessful() && call.getErrorCode() == ErrorCode.RESOURCE_EXHAUSTED);
    }

    @Test
    void stopsRankingWhoseRequestHasTimedOut() {
        writeHub(150);

        assertThat(client.waitForCall(sendRanking(400)).getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        script.runFor(Duration.ofMillis(1500));

        long readCount = countDiskReads();
        script.runFor(Duration.ofSeconds(2));
        // The background verification reads a few blocks, and each step of a ranking over a hundred.
        assertThat(countDiskReads() - readCount).isLessThan(100);
    }

    @Test
    void exportsBansInSmallChunks() {
        List<String> keys =
                IntStream.range(0, 1000).mapToObj(index -> PADDING + index).toList();
        client.retryCall(() -> client.writeBans(1, keys, true, TIMEOUT_MILLIS));

        Call<ExportChunk> call = client.waitForCall(client.<ExportChunk>sendUncheckedCall(
                "startExport",
                0,
                TIMEOUT_MILLIS,
                (service, callback) -> service.startExport(null, ReadMode.FRESH, TIMEOUT_MILLIS, callback)));

        assertThat(call.getResult().banChanges()).hasSizeBetween(1, 256);
    }

    private long countDiskReads() {
        return script.cluster.getServerIds().stream()
                .mapToLong(id -> script.getServer(id).getDisk().getReadCount())
                .sum();
    }

    /** Leaves the hub in files, on disks that make a ranking take seconds. */
    private void writeHub(int diskLatencyFactor) {
        writeEdges(IntStream.range(0, 100_000)
                .boxed()
                .flatMap(index -> Stream.of(
                        new TextEdge("hub", "leaf" + index % 2, "type" + index),
                        new TextEdge("leaf" + index % 2, "hub", "type" + index))));
        script.runFor(Duration.ofSeconds(10));
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getDisk().setLatencyFactor(diskLatencyFactor));
    }

    private Call<Hubs> sendRanking(long timeoutMillis) {
        return client.sendUncheckedCall(
                "readHubs",
                0,
                timeoutMillis,
                (service, callback) -> service.readHubs(Hubs.Order.DEGREE, 1, ReadMode.FRESH, timeoutMillis, callback));
    }

    /** Each of 200 members has 40 common neighbors, which take two pages. The ban is three hops from "start". */
    private void writeDenseComponent() {
        writeEdges(IntStream.range(0, 200)
                .mapToObj(index -> "member" + index)
                .flatMap(member -> Stream.concat(
                        Stream.of(createEdge("start", member)),
                        IntStream.range(0, 40).mapToObj(index -> createEdge(member, PADDING + index)))));
        writeEdges(Stream.of(createEdge(PADDING + 0, "banned")));
        client.retryCall(() -> client.writeBans(1, List.of("banned"), true, TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(1));
    }

    private void writeEdges(Stream<TextEdge> edges) {
        edges.gather(Gatherers.windowFixed(1000))
                .forEach(batch -> client.retryCall(() -> client.writeEdges(1, batch, List.of(), TIMEOUT_MILLIS)));
    }
}
