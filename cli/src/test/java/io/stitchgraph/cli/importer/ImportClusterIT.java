package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.readEdges;
import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.Checkpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs import and export against clusters of real processes. */
@Timeout(300)
class ImportClusterIT {
    private static final int EDGE_COUNT = 40_000;

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static LocalCluster otherCluster;

    @BeforeAll
    static void startClusters() throws Exception {
        cluster = LocalCluster.start(directory.resolve("first"), 3, 3, TestPorts.reserveRange());
        otherCluster = LocalCluster.start(directory.resolve("second"), 1, 2, TestPorts.reserveRange());
    }

    @AfterAll
    static void stopClusters() throws Exception {
        for (LocalCluster started :
                Stream.of(cluster, otherCluster).filter(Objects::nonNull).toList()) {
            started.delete();
        }
    }

    private static StitchgraphClient createClient(LocalCluster target) {
        return new StitchgraphClient(new ClientOptions(target.getUrls()).setTimeout(Duration.ofSeconds(60)));
    }

    /** Returns rows of a path, whose component has the full size only if no edge is lost. */
    private static String createPathRows(String type, int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> type + ":" + index + "," + type + ":" + (index + 1) + "\n")
                .collect(Collectors.joining());
    }

    private static long readSize(LocalCluster target, String node) {
        try (StitchgraphClient client = createClient(target)) {
            return client.readComponent(node, ReadMode.FRESH).component().size();
        }
    }

    @Test
    void restoresComponentsAndBansInNewCluster() throws Exception {
        List<String> nodes = List.of("a:1", "a: \"é\\ ", "a:3", "loop:1", "only:banned", "only:unbanned", "only:named");
        Path backup = directory.resolve("backup.jsonl.gz");
        LocalCluster restored = LocalCluster.start(directory.resolve("restored"), 1, 5, TestPorts.reserveRange());
        try (StitchgraphClient original = createClient(cluster);
                StitchgraphClient copy = createClient(restored)) {
            original.writeEdges(List.of(
                    new Edge("a:1", nodes.get(1), "used"), new Edge("a:3", "a:1"), new Edge("loop:1", "loop:1")));
            runSuccessfully(cluster, "ban", "a:1", "a:3", "only:banned", "only:unbanned");
            runSuccessfully(cluster, "unban", "a:1", "a:3", "only:unbanned", "only:named");
            runSuccessfully(cluster, "ban", "a:3");
            runSuccessfully(cluster, "export", "--output=" + backup);

            assertThat(runSuccessfully(restored, "import", backup.toString()).output())
                    .contains("and 2 bans");

            List<Component> expected =
                    original.readComponents(nodes, ReadMode.FRESH).components();
            assertThat(expected)
                    .extracting(Component::exists)
                    .containsExactly(true, true, true, true, true, true, false);
            assertThat(copy.readComponents(nodes, ReadMode.FRESH).components())
                    .usingRecursiveFieldByFieldElementComparatorIgnoringFields("componentId")
                    .isEqualTo(expected);
            assertThat(readEdges(copy)).isEqualTo(readEdges(original));
        } finally {
            restored.delete();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesLossOfOnlyNamedServer(boolean isStream) throws Exception {
        String type = "failover-" + isStream;
        AtomicBoolean wasKilled = new AtomicBoolean();
        InputStream killTrigger = new InputStream() {
            @Override
            public int read() {
                throw new UnsupportedOperationException("the importer reads blocks");
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                wasKilled.set(ProcessHandle.of(cluster.getPid(0)).orElseThrow().destroyForcibly());
                return -1;
            }
        };
        InputStream originalInput = System.in;
        System.setIn(new SequenceInputStream(Collections.enumeration(List.of(
                new ByteArrayInputStream(createPathRows(type, 0, EDGE_COUNT / 2).getBytes(StandardCharsets.UTF_8)),
                killTrigger,
                new ByteArrayInputStream(
                        createPathRows(type, EDGE_COUNT / 2, EDGE_COUNT).getBytes(StandardCharsets.UTF_8))))));
        try {
            runSuccessfully(cluster, "import", "--stream=" + isStream);
            assertThat(wasKilled).isTrue();
            assertThat(readSize(cluster, type + ":0")).isEqualTo(EDGE_COUNT + 1);
        } finally {
            System.setIn(originalInput);
            cluster.startServers(Duration.ofMinutes(2));
        }
    }

    @Test
    void resumesOnlyWithSameInputAndCluster() throws Exception {
        Path file = directory.resolve("resume.csv");
        Path checkpoint = directory.resolve("resume.checkpoint");
        String[] arguments = {"import", "--max-bad-rows=0", "--checkpoint=" + checkpoint, file.toString()};
        String rows = createPathRows("resume", 0, EDGE_COUNT);
        Files.writeString(file, createPathRows("resume", 0, 25_000) + "resume:1,null\n");
        // Only a stream stores the edges before a stop.
        assertThat(runCommand(cluster, ArrayUtils.add(arguments, "--stream")).error())
                .contains("resume.csv:25001:");
        assertThat(Checkpoint.read(checkpoint).edgeCount()).isEqualTo(20_000);

        Files.writeString(file, rows.replace("resume:7,", "changed:7,"));
        assertThat(runCommand(cluster, arguments).error()).contains("the input or the options have changed");
        Files.writeString(file, createPathRows("resume", 0, 100));
        assertThat(runCommand(cluster, arguments).error()).contains("the input has only 100 edges");
        Files.writeString(file, rows);
        assertThat(runCommand(otherCluster, arguments).error()).contains("is not in this cluster");

        assertThat(runSuccessfully(cluster, arguments).error()).contains("resuming after 20,000 edges");
        assertThat(readSize(cluster, "resume:0")).isEqualTo(EDGE_COUNT + 1);
        assertThat(checkpoint).doesNotExist();
        assertThat(runSuccessfully(cluster, "members", "resume:0").output().lines())
                .hasSize(EDGE_COUNT + 1)
                .doesNotHaveDuplicates();
    }

    @Test
    void storesValidRowsAndFailsIfOneIsBad() throws Exception {
        Path file =
                Files.writeString(directory.resolve("bad.csv"), "source,target\nbad:1,bad:2\nbad:2,\nbad:2,bad:3\n");
        Result result = runCommand(cluster, "import", "--json", file.toString());
        assertThat(result.exitCode()).isOne();
        assertThat(result.error()).contains("bad.csv:3: target");
        assertThat(result.output()).startsWith("{\"edgeCount\":2,\"banCount\":0,\"badRowCount\":1,");
        assertThat(readSize(cluster, "bad:1")).isEqualTo(3);
    }
}
