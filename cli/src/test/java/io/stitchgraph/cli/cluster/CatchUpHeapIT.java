package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.core.Keys;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A catch-up on the smallest heap, with the most shards, the longest keys and the most edges in a request. */
@Timeout(900)
class CatchUpHeapIT {
    private static final int EDGES_PER_WRITE = 10_000;
    private static final int WRITE_COUNT = 100;
    private static final int NODE_COUNT = 50_000;

    @TempDir
    Path directory;

    @AfterEach
    void stopServers() {
        runCommand("cluster", "stop", "--directory", directory);
    }

    @Test
    void returningServerCatchesUpOnMoreThanItsHeap() throws Exception {
        ProcessBuilder start = Commands.prepareMinimumHeapCluster(directory, 3, 192, TestPorts.reserveRange());
        runProcess(start, 0);
        LocalCluster cluster = LocalCluster.open(directory);
        ProcessHandle process = ProcessHandle.of(cluster.getPid(2)).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        try (var client = createClient(cluster, 0)) {
            for (int distance = 1; distance <= WRITE_COUNT; distance++) {
                client.writeEdges(createEdges(distance));
            }
        }

        runProcess(start, 0);

        try (var client = createClient(cluster, 2)) {
            assertThat(client.getStatus().ready()).isTrue();
            assertThat(client.readComponent(createKey(0), ReadMode.FRESH)
                            .component()
                            .size())
                    .isEqualTo(NODE_COUNT);
        }
        for (int serverId = 0; serverId < 3; serverId++) {
            assertThat(Files.readString(directory.resolve("server-" + serverId).resolve("server.log")))
                    .doesNotContain("OutOfMemoryError");
        }
    }

    private static StitchgraphClient createClient(LocalCluster cluster, int serverId) {
        return new StitchgraphClient(
                new ClientOptions(List.of(cluster.getUrls().get(serverId))).setTimeout(Duration.ofMinutes(2)));
    }

    /** Links a range of nodes, which changes with distance, each to the node at that distance. */
    private static List<Edge> createEdges(int distance) {
        return IntStream.range(distance * EDGES_PER_WRITE, (distance + 1) * EDGES_PER_WRITE)
                .mapToObj(index -> new Edge(createKey(index % NODE_COUNT), createKey((index + distance) % NODE_COUNT)))
                .toList();
    }

    private static String createKey(int index) {
        return "%08x".formatted(index * 0x9e3779b1).repeat(Keys.MAX_LENGTH / 8);
    }
}
