package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryCopyTest {
    private static final String KEY_PREFIX = "n".repeat(240) + ":";
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
    private static final int EDGES_PER_WRITE = 80;

    private final GraphCluster cluster =
            new GraphCluster(1, ClusterSettings.createDefault(1, 1, GraphCluster.createAddresses(3)));
    private final RecordingClient client = new RecordingClient(cluster);
    private int writeCount;

    /** A version has 40 KB of keys, so an answer of a peer has about six versions. */
    @Test
    void historyIsCopiedInSmallSteps() {
        cluster.waitUntilReady();
        long firstVersion = cluster.getStatuses().getFirst().version();
        IntStream.range(0, 200).forEach(_ -> sendWrite());
        client.waitForAllCalls();
        cluster.getScheduler().runFor(Duration.ofSeconds(3)); // The root drops its backlog.
        long lastVersion = getShardVersion(0);
        cluster.getServer(2).losePower();
        cluster.getServer(2).getDisk().wipe();
        cluster.startServer(2);

        List<Long> versionCounts = new ArrayList<>();
        for (long version = firstVersion; version < lastVersion; version += versionCounts.getLast()) {
            assertThat(versionCounts).hasSizeLessThan(5000);
            cluster.getScheduler().runFor(Duration.ofMillis(1));
            versionCounts.add(Math.max(firstVersion, getShardVersion(2)) - version);
        }

        // A peer's first answer has 2 MiB.
        assertThat(versionCounts).allMatch(versionCount -> versionCount <= 8);
        assertThat(versionCounts).filteredOn(versionCount -> versionCount > 0).hasSizeGreaterThan(120);
        cluster.waitUntilReady();
    }

    private long getShardVersion(int serverId) {
        return cluster.findStatus(serverId).stream()
                .flatMap(status -> status.replicas().stream())
                .findFirst()
                .map(ServerStatus.LocalReplica::version)
                .orElse(0L);
    }

    private void sendWrite() {
        String prefix = KEY_PREFIX + writeCount++ + "-";
        List<TextEdge> edges = IntStream.range(0, EDGES_PER_WRITE)
                .mapToObj(index -> new TextEdge(prefix + index + "a", prefix + index + "b", "link"))
                .toList();
        client.writeEdges(0, edges, List.of(), RecordingClient.DEFAULT_TIMEOUT_MILLIS);
        cluster.getScheduler().runFor(WRITE_INTERVAL);
    }
}
