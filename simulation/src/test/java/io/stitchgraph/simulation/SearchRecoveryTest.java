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

    /** The root suspends itself, because it hears of a server that has seen the lost versions. */
    @Test
    void refusesSearchesOfSuspendedCluster() {
        var script = new ScriptedCluster(1, 9, 1);
        int gatewayId = loseVersions(script, /* isGatewayIsolated= */ false);

        assertRefusal(script.client, gatewayId, "lost versions");
    }

    @Test
    void findsNoHubOrBanOfLostVersions() {
        var script = new ScriptedCluster(1, 9, 1);
        int gatewayId = loseVersions(script, /* isGatewayIsolated= */ true);
        script.cluster.getNetwork().healPartitions();
        script.runFor(Duration.ofSeconds(5));

        assertRefusal(script.client, gatewayId, "diverged");
        script.cluster.getServerIds().stream()
                .filter(id -> id != gatewayId)
                .forEach(id -> assertPath(script.client, id, "start", "middle", "banned"));
    }

    /**
     * Forces both groups to continue without versions that make a hub of "middle" and ban it. Returns the id of a server without
     * replicas that has searched those versions, and has kept running.
     */
    private static int loseVersions(ScriptedCluster script, boolean isGatewayIsolated) {
        List<Integer> survivorIds = List.of(
                script.getFollowerIds(0).getFirst(), script.getFollowerIds(ROOT).getFirst());
        List<Integer> hostIds = script.cluster.getServerIds().stream()
                .filter(id -> script.getReplicaIds(0).contains(id)
                        || script.getReplicaIds(ROOT).contains(id))
                .toList();
        List<Integer> lostIds =
                hostIds.stream().filter(id -> !survivorIds.contains(id)).toList();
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

        if (isGatewayIsolated) {
            script.cluster.getNetwork().isolateServer(gatewayId);
        }
        wipeServers(script, lostIds);
        startAndForce(
                script, hostIds, lostIds.stream().mapToInt(Integer::intValue).toArray());
        return gatewayId;
    }

    private static void assertRefusal(RecordingClient client, int serverId, String expectedReason) {
        var searches = new SearchClient(client);
        for (ReadMode mode : List.of(ReadMode.FRESH, STALE)) {
            List<Call<?>> calls = List.of(
                    searches.findPath(serverId, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS),
                    searches.writeAndSearch(serverId, PAYMENT, SEARCH, mode, DEFAULT_TIMEOUT_MILLIS));
            client.waitForAllCalls();
            assertThat(calls)
                    .allSatisfy(call -> assertThat(call.describeFailure()).contains("UNAVAILABLE", expectedReason));
        }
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
