package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ForcedVerificationTest.startAndForce;
import static io.stitchgraph.simulation.ForcedVerificationTest.wipeServers;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What gateways and replicas have cached for searches must not outlive the history that a forced recovery discards. */
class SearchRecoveryTest {
    private static final ReadMode STALE = new ReadMode.Stale(60_000);
    private static final Search SEARCH = new Search(List.of("start"), null, 4, 3, List.of(), 100);
    private static final List<TextEdge> PAYMENT = List.of(new TextEdge("start", "card", "link"));

    @Test
    void searchesThroughRecoveryFromCompleteSurvivor() {
        var script = new ScriptedCluster(1, 3, 2);
        var searches = new SearchClient(script.client);
        writeGraph(script, 2);
        assertPath(script.client, 2, "start", "middle", "banned");
        wipeServers(script, List.of(0, 1));
        List.of(0, 1).forEach(script.cluster::startServer);

        List<Call<CheckResult>> checks = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            if (step == 60) {
                ForcedVerificationTest.forceServer(script, 0);
            }
            ReadMode mode = step % 2 == 0 ? STALE : ReadMode.FRESH;
            searches.findPath(2, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS);
            checks.add(searches.writeAndSearch(2, PAYMENT, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS));
            script.runFor(Duration.ofMillis(50));
        }
        script.client.waitForAllCalls();

        assertThat(checks.getFirst().isSuccessful()).isFalse();
        assertThat(checks.getLast().getResult().nearestBans()).singleElement().isInstanceOf(NearestBan.Answer.class);
        script.writeEdge(2, "start", "banned");
        script.runFor(Duration.ofSeconds(2));
        List.of(0, 1, 2).forEach(serverId -> assertPath(script.client, serverId, "start", "banned"));
        script.recoverAndAudit();
    }

    /** The gateway has no replica, and keeps running. The lost versions make a hub of "middle", and add a nearer ban. */
    @Test
    void forgetsHubAndBanOfLostVersions() {
        var script = new ScriptedCluster(1, 9, 1);
        List<Integer> survivorIds = List.of(
                script.getFollowerIds(0).getFirst(), script.getFollowerIds(ROOT).getFirst());
        List<Integer> hostIds = script.cluster.getServerIds().stream()
                .filter(id -> script.getReplicaIds(0).contains(id)
                        || script.getReplicaIds(ROOT).contains(id))
                .toList();
        List<Integer> lostIds = hostIds.stream().filter(id -> !survivorIds.contains(id)).toList();
        int gatewayId = IntStream.range(0, 9)
                .filter(id -> !hostIds.contains(id))
                .findFirst()
                .orElseThrow();
        writeGraph(script, gatewayId);
        survivorIds.forEach(id -> script.getServer(id).crash());
        // The script's client would report the loss as a violation.
        var client = new RecordingClient(script.cluster);
        List<TextEdge> lostEdges =
                List.of(new TextEdge("middle", "lost:1", "link"), new TextEdge("middle", "lost:2", "link"));
        client.retryCall(() -> client.writeEdges(gatewayId, lostEdges, List.of(), DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(2));
        assertPath(client, gatewayId);
        assertPath(client, gatewayId);
        assertThat(script.getCounter("hub_cache_hits")).isPositive();
        client.retryCall(() -> client.writeBans(gatewayId, List.of("middle"), true, DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(2));
        assertPath(client, gatewayId, "start", "middle");

        wipeServers(script, lostIds);
        startAndForce(
                script, hostIds, lostIds.stream().mapToInt(Integer::intValue).toArray());
        script.cluster.waitUntilReady();

        assertPath(script.client, gatewayId, "start", "middle", "banned");
        script.client.retryCall(
                () -> script.client.writeBans(gatewayId, List.of("card"), true, DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(2));
        assertPath(script.client, gatewayId, "start", "card");
        script.recoverAndAudit();
    }

    private static void writeGraph(ScriptedCluster script, int serverId) {
        script.writeEdge(serverId, "start", "middle");
        script.writeEdge(serverId, "middle", "banned");
        script.client.retryCall(
                () -> script.client.writeBans(serverId, List.of("banned"), true, DEFAULT_TIMEOUT_MILLIS));
        script.runFor(Duration.ofSeconds(2));
    }

    /** Checks both kinds of search in both modes. A stale one gets a recent version, from the fresh one before it. */
    private static void assertPath(RecordingClient client, int serverId, String... expectedNodes) {
        var searches = new SearchClient(client);
        for (ReadMode mode : List.of(ReadMode.FRESH, STALE)) {
            CheckResult check = client.retryCall(
                    () -> searches.writeAndSearch(serverId, PAYMENT, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS));
            PathResult read = client.retryCall(() -> searches.findPath(serverId, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS));
            var answer = (NearestBan.Answer) check.nearestBans().getFirst();
            assertThat(List.of(answer.path(), read.path()))
                    .as("mode=%s", mode)
                    .allSatisfy(path ->
                            assertThat(SearchClient.decodePath(path).nodes()).containsExactly(expectedNodes));
        }
    }
}
