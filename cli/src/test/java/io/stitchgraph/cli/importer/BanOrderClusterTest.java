package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of an ordinary import's bans and edges. Every account is banned, so no version may approve its card. */
@Timeout(300)
class BanOrderClusterTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static StitchgraphClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 1, 3, TestPorts.reserveRange());
        client = new StitchgraphClient(new ClientOptions(cluster.getUrls()));
        client.writeBans(List.of("first:1"), true);
    }

    @AfterAll
    static void deleteCluster() throws Exception {
        client.close();
        cluster.delete();
    }

    @Test
    void writesTheBansOfLaterFilesAndLinesFirst() throws IOException {
        long startVersion = client.readVersion();
        Path edges = Files.writeString(directory.resolve("edges.csv"), "source,target\naccount:a,card:a\n");
        Path bans = Files.writeString(
                directory.resolve("bans.csv"), "node,banned\naccount:a,true\nother:a,true\nother:a,false\n");
        Path lines = Files.writeString(directory.resolve("lines.jsonl"), formatEdge("b") + formatBan("b"));

        assertThat(runSuccessfully(cluster, "import", edges.toString(), lines.toString(), bans.toString())
                        .output())
                .contains("2 edges and 2 bans");

        assertNeverApproved(startVersion, List.of("card:a", "card:b"));
        assertThat(client.readComponent("other:a", ReadMode.FRESH).component().banned())
                .isFalse();
    }

    @Test
    void writesTheBansOfAPipeBeforeItsLaterEdgesAndDespiteAStop() {
        long startVersion = client.readVersion();
        List<String> ids = IntStream.range(0, 900).mapToObj(Integer::toString).toList();
        String rows =
                ids.stream().map(id -> formatBan(id) + formatEdge(id)).collect(Collectors.joining()) + "{\"source\":";
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)));
        try {
            assertThat(runCommand(cluster, "import", "--max-bad-rows=0").exitCode())
                    .isEqualTo(1);
        } finally {
            System.setIn(original);
        }

        assertNeverApproved(startVersion, ids.stream().map(id -> "card:" + id).toList());
    }

    @Test
    @ExpectedToFail("a pipe is read once, and its edges are written before the rest of it is known")
    void writesTheBansOfAPipeBeforeItsEarlierEdges() {
        long startVersion = client.readVersion();
        // With one edge in flight, the first one is acknowledged before the ban is read.
        String rows = formatEdge("late") + formatEdge("filler").repeat(4) + formatBan("late");
        try (var _ = new RestoreTestBase.StandardInput(rows.lines().toList())) {
            runSuccessfully(cluster, "import", "--batch-size=1", "--concurrency=1");
        }

        assertNeverApproved(startVersion, List.of("card:late"));
    }

    private static void assertNeverApproved(long startVersion, List<String> cards) {
        assertThat(client.readComponents(cards, ReadMode.FRESH).components()).allMatch(Component::exists);
        for (long version = client.readVersion(); version > startVersion; version--) {
            assertThat(client.readComponents(cards, ReadMode.pinned(version)).components())
                    .as("version %d", version)
                    .noneMatch(card -> card.exists() && card.bannedCount() == 0);
        }
    }

    private static String formatEdge(String id) {
        return "{\"source\":\"account:%s\",\"target\":\"card:%s\"}\n".formatted(id, id);
    }

    private static String formatBan(String id) {
        return "{\"node\":\"account:%s\",\"banned\":true}\n".formatted(id);
    }
}
