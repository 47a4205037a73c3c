package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.simulation.KeyFinder;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erases a key from three real processes, one of which is down meanwhile, and then decodes every file. */
@Timeout(300)
class ErasureIT {
    private static final String KEY = "account:4711081542";

    @TempDir
    Path directory;

    @Test
    void leavesNoTraceOfTheKeyInAnyFile() throws Exception {
        LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), 3, 3, TestPorts.reserveRange());
        try (var client =
                new StitchgraphClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofMinutes(1)))) {
            Path input = Files.write(
                    directory.resolve("edges.csv"),
                    IntStream.range(0, 20_000)
                            .mapToObj(index -> "card:" + index + "," + (index % 2 == 0 ? KEY : "account:" + index))
                            .toList());
            runSuccessfully(cluster, "import", "--bulk", input.toString());
            long earlyVersion = client.writeBans(List.of(KEY), true);
            writeEdges(client, "device:");
            cluster.stopServer(2);
            writeEdges(client, "address:");
            assertThat(String.join(" ", findKey(2))).contains("raft/log-", "/deltas", "/shared-labels-");

            InputStream standardInput = System.in;
            System.setIn(new ByteArrayInputStream("n\n".getBytes(UTF_8)));
            try {
                assertThat(ClusterCommands.runCommand(cluster, "erase", KEY, "--now")
                                .exitCode())
                        .isNotZero();
            } finally {
                System.setIn(standardInput);
            }
            assertThat(client.readComponent(KEY, ReadMode.FRESH).component().exists())
                    .isTrue();

            BulkLoad openLoad = client.startLoad(LoadPart.createWhole("open"), 1);
            BulkLoad.Writer writer = openLoad.createWriter();
            writer.write(KEY, "phone:1", "link");
            writer.write("phone:1", "phone:2", "link");
            writer.flush();
            var erasure = CompletableFuture.supplyAsync(
                    () -> ClusterCommands.runCommand(cluster, "erase", KEY, "--now", "--yes"));
            while (!erasure.isDone()
                    && client.readComponent(KEY, ReadMode.FRESH).component().exists()) {
                Thread.sleep(100);
            }
            openLoad.finishPart(2);
            while (!erasure.isDone()
                    && client.listOperations().stream()
                            .noneMatch(operation -> operation.toString().contains("waiting for server 2"))) {
                Thread.sleep(100);
            }
            assertThat(erasure).isNotDone();
            cluster.startServer(2);
            assertThat(erasure.get().output())
                    .contains(
                            "removed and blocked 1 node",
                            "the oldest version is "
                                    + client.getOperation(openLoad.getOperationId())
                                            .version());

            for (int serverId = 0; serverId < 3; serverId++) {
                assertThat(findKey(serverId)).as("server %d", serverId).isEmpty();
            }
            assertThatThrownBy(() -> client.readComponent(KEY, ReadMode.pinned(earlyVersion)))
                    .isInstanceOfSatisfying(
                            StitchgraphException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED));
            cluster.stop();
            cluster.startServers(Duration.ofMinutes(2));
            assertThat(client.readComponent("card:1", ReadMode.FRESH)
                            .component()
                            .size())
                    .isEqualTo(2);
            runSuccessfully(cluster, "audit");
        } finally {
            cluster.delete();
        }
    }

    /** Fills several log segments. */
    private static void writeEdges(StitchgraphClient client, String prefix) {
        for (int batch = 0; batch < 10; batch++) {
            client.writeEdges(IntStream.range(batch * 2000, (batch + 1) * 2000)
                    .mapToObj(index -> new Edge(KEY, prefix + index))
                    .toList());
        }
    }

    private List<String> findKey(int serverId) throws IOException {
        SimulatedDisk copy = new SimulatedCluster(0).getServer(0).getDisk();
        Path data = directory.resolve("cluster/server-" + serverId + "/data");
        try (Stream<Path> paths = Files.walk(data)) {
            // The reserve of disk space has only zeros.
            for (Path path : paths.filter(Files::isRegularFile)
                    .filter(path -> !path.getFileName().toString().contains("reserve"))
                    .toList()) {
                new DiskEditor(copy)
                        .writeFile(
                                data.relativize(path).toString().replaceFirst("^state-[^/]+/", ""),
                                Files.readAllBytes(path));
            }
        }
        return KeyFinder.findPaths(copy, KEY);
    }
}
