package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final String KEY_PREFIX = "n".repeat(240) + ":";
    private static final Duration LINK_DELAY = Duration.ofMillis(40);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
    private static final int EDGES_PER_WRITE = 80;

    private final GraphCluster cluster =
            new GraphCluster(1, ClusterSettings.createDefault(1, 1, GraphCluster.createAddresses(3)));
    private final RecordingClient client = new RecordingClient(cluster);
    private int writeCount;

    /** The keys of new nodes arrive at 4 MB/s, which is more than 256 KiB in each round trip of the distant server. */
    @Test
    void emptyServerCatchesUpWhileNewNodesOutpaceSmallFetches() {
        cluster.waitUntilReady();
        cluster.waitUntil(
                "both groups have a leader",
                Duration.ofSeconds(1),
                () -> cluster.findLeaderId(0).isPresent()
                        && cluster.findLeaderId(ScriptedCluster.ROOT).isPresent());
        List<Integer> leaderIds = List.of(
                cluster.findLeaderId(0).orElseThrow(),
                cluster.findLeaderId(ScriptedCluster.ROOT).orElseThrow());
        int emptyId = cluster.getServerIds().stream()
                .filter(id -> !leaderIds.contains(id))
                .findFirst()
                .orElseThrow();
        int gatewayId = (emptyId + 1) % 3;
        cluster.getServer(emptyId).losePower();
        cluster.getServer(emptyId).getDisk().wipe();
        for (int serverId : cluster.getServerIds()) {
            if (serverId != emptyId) {
                cluster.getNetwork().setLinkDelay(emptyId, serverId, LINK_DELAY);
                cluster.getNetwork().setLinkDelay(serverId, emptyId, LINK_DELAY);
            }
        }
        IntStream.range(0, 300).forEach(_ -> sendWrite(gatewayId));

        cluster.startServer(emptyId);
        Call<Components> lastWrite;
        do {
            lastWrite = sendWrite(gatewayId);
            assertThat(writeCount).as(cluster::describeServers).isLessThan(1300);
        } while (!cluster.findStatus(emptyId).orElseThrow().ready());
        assertThat(client.waitForCall(lastWrite).isSuccessful()).isTrue();
        client.waitForAllCalls();
        assertThat(client.countCalls()).containsOnlyKeys("OK");
    }

    @Test
    void serverIsAvoidedAfterItsWarmUpUntilItHasCaughtUp() {
        cluster.waitUntilReady();
        cluster.getServer(2).crash();
        IntStream.range(0, 300).forEach(_ -> sendWrite(0));
        for (int serverId = 0; serverId < 2; serverId++) {
            cluster.getNetwork().setLinkDelay(serverId, 2, LINK_DELAY.multipliedBy(4));
        }
        cluster.startServer(2);
        cluster.getIncarnation(2).setWarmingUp(true);
        while (cluster.findStatus(2).stream()
                .flatMap(status -> status.replicas().stream())
                .noneMatch(replica -> String.valueOf(replica.waitReason()).startsWith("behind the leader's log"))) {
            sendWrite(0);
            assertThat(writeCount).as(cluster::describeServers).isLessThan(1000);
        }

        cluster.getIncarnation(2).setWarmingUp(false);
        IntStream.range(0, 60).forEach(_ -> sendWrite(0));

        assertThat(cluster.findStatus(0).orElseThrow().avoidedServerIds()).contains(2);
        cluster.waitUntilReady();
    }

    @Test
    void deletesDownloadThatCrashInterruptedOnEmptyDisk() {
        var scripted = new ScriptedCluster(1, 3, 1);
        IntStream.range(0, 100).forEach(index -> scripted.writeEdge(0, KEY_PREFIX + index, "hub"));
        int emptyId = scripted.getFollowerIds(0).getFirst();
        SimulatedServer server = scripted.getServer(emptyId);
        var editor = new DiskEditor(server.getDisk());
        String manifestRegex = "raft/checkpoints/group-0-.*/manifest";
        server.losePower();
        server.getDisk().wipe();
        scripted.cluster.startServer(emptyId);
        assertThat(scripted.cluster
                        .getScheduler()
                        .runUntil(() -> !editor.listPaths(manifestRegex).isEmpty(), Duration.ofSeconds(10)))
                .isTrue();
        server.crash();
        List<String> interruptedPaths = editor.listPaths(manifestRegex);

        scripted.recoverAndAudit();
        scripted.runFor(Duration.ofSeconds(1));

        assertThat(editor.listPaths(manifestRegex)).hasSize(1).doesNotContainAnyElementsOf(interruptedPaths);
    }

    private Call<Components> sendWrite(int gatewayId) {
        String prefix = KEY_PREFIX + writeCount++ + "-";
        List<TextEdge> edges = IntStream.range(0, EDGES_PER_WRITE)
                .mapToObj(index -> new TextEdge(prefix + index + "a", prefix + index + "b", "link"))
                .toList();
        Call<Components> write = client.writeEdges(gatewayId, edges, List.of(), RecordingClient.DEFAULT_TIMEOUT_MILLIS);
        cluster.getScheduler().runFor(WRITE_INTERVAL);
        return write;
    }
}
