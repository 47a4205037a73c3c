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
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of an ordinary import's bans and edges. Every account is banned, so no version may approve its card. */
@Timeout(300)
@Tag("slow")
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
    void storesNothingOfAPipeThatStops() {
        String rows = IntStream.range(0, 900)
                .mapToObj(index -> formatBan("p" + index) + formatEdge("p" + index))
                .collect(Collectors.joining());

        try (var _ = new RestoreTestBase.StandardInput(
                (rows + "{\"source\":").lines().toList())) {
            assertThat(runCommand(cluster, "import", "--max-bad-rows=0").error())
                    .contains("nothing was imported");
        }

        assertThat(client.readComponents(List.of("account:p0", "card:p0"), ReadMode.FRESH)
                        .components())
                .noneMatch(Component::exists);
    }

    @Test
    void streamsEdgesBeforeThePipeEndsAndStopsAtABan() throws Exception {
        var producer = new PipedOutputStream();
        InputStream original = System.in;
        System.setIn(new PipedInputStream(producer, 1 << 20));
        try (producer) {
            var result = CompletableFuture.supplyAsync(
                    () -> runCommand(cluster, "import", "--stream"), Thread::startVirtualThread);
            producer.write((formatEdge("feed").repeat(1000) + formatEdge("last")).getBytes(StandardCharsets.UTF_8));
            producer.flush();
            while (!client.readComponent("card:last", ReadMode.FRESH)
                    .component()
                    .exists()) {
                assertThat(result).isNotDone();
                Thread.sleep(20);
            }

            producer.write((formatBan("feed") + formatEdge("after")).getBytes(StandardCharsets.UTF_8));
            producer.close();

            assertThat(result.join().exitCode()).isOne();
            assertThat(result.join().error()).contains("--stream takes only edges");
        } finally {
            System.setIn(original);
        }
        assertThat(client.readComponent("card:after", ReadMode.FRESH)
                        .component()
                        .exists())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            csv    | source,target | account:1,card:%s
            bare   |               | account:1,card:%s
            spaces |               | account:1 card:%s
            json   |               | {"source":"account:1","target":"card:%s"}
            """)
    @Timeout(60)
    void storesEachLineOfASlowFeedBeforeTheNext(String name, String header, String rowFormat) throws Exception {
        var producer = new PipedOutputStream();
        InputStream original = System.in;
        System.setIn(new PipedInputStream(producer));
        try (producer) {
            var result = CompletableFuture.supplyAsync(
                    () -> runCommand(cluster, "import", "--stream"), Thread::startVirtualThread);
            producer.write((header == null ? "" : header + "\n").getBytes(StandardCharsets.UTF_8));
            for (String id : List.of(name + 1, name + 2, name + 3)) {
                producer.write((rowFormat.formatted(id) + "\n").getBytes(StandardCharsets.UTF_8));
                producer.flush();
                while (!client.readComponent("card:" + id, ReadMode.FRESH)
                        .component()
                        .exists()) {
                    assertThat(result).isNotDone();
                    Thread.sleep(20);
                }
            }
            producer.close();

            assertThat(result.join().exitCode()).as(result.join().error()).isZero();
        } finally {
            System.setIn(original);
        }
    }

    @Test
    void failsIfAFileChangesAfterItsCheck() throws IOException {
        Path file = Files.writeString(directory.resolve("growing.jsonl"), formatBan("g0") + formatEdge("g0"));
        try (var proxy = new InterceptingProxy(cluster.getUrls().getFirst(), Failable.asPredicate(path -> {
            if (path.endsWith("/bans")) {
                Files.writeString(file, formatBan("grown"), StandardOpenOption.APPEND);
            }
            return true;
        }))) {
            var result = runCommand(proxy.getUrl(), "import", "--no-discovery", file.toString());

            assertThat(result.exitCode()).isOne();
            assertThat(result.error()).contains("the input has changed since it was checked");
        }
    }

    @Test
    void writesTheBansOfAPipeBeforeItsEarlierEdges() {
        long startVersion = client.readVersion();
        // With one edge in flight, the first one is acknowledged before the ban is read.
        String rows = formatEdge("late") + formatEdge("filler").repeat(4) + formatBan("late");
        try (var _ = new RestoreTestBase.StandardInput(rows.lines().toList())) {
            runSuccessfully(cluster, "import", "--batch-size=1", "--concurrency=1");
        }

        assertNeverApproved(startVersion, List.of("card:late"));
    }

    @Test
    void keepsLaterDecisionsWhenCheckpointResumes() throws IOException {
        String[] command = {"import", "--max-bad-rows=0", "--checkpoint=" + directory.resolve("resume.checkpoint")};
        String rows = formatBan("r1") + formatUnban("r2") + formatEdge("r1").repeat(300);
        try (var _ = new RestoreTestBase.StandardInput(rows.lines().toList())) {
            interruptBeforeEdges(command);
        }
        assertThat(List.of("r1", "r2")).filteredOn(id -> isBanned(id)).containsExactly("r1");
        client.writeBans(List.of("account:r1"), false);
        client.writeBans(List.of("account:r2"), true);
        List<String> lines = (formatBan("r3") + rows).lines().toList();

        try (var _ = new RestoreTestBase.StandardInput(lines)) {
            var resumed = runCommand(cluster, command);
            assertThat(resumed.exitCode()).isOne();
            assertThat(resumed.error()).contains("skipped account:r1", "did not store 1 ban");
        }
        assertThat(List.of("r1", "r2", "r3")).filteredOn(id -> isBanned(id)).containsExactly("r2", "r3");

        // The checkpoint is deleted, so this run is a new decision.
        try (var _ = new RestoreTestBase.StandardInput(lines)) {
            runSuccessfully(cluster, command);
        }
        assertThat(List.of("r1", "r2")).filteredOn(id -> isBanned(id)).containsExactly("r1");
    }

    @Test
    void resumesFromCheckpointInsideImportedDirectory() throws IOException {
        Path inputs = Files.createDirectory(directory.resolve("inputs"));
        String[] command = {
            "import", "--max-bad-rows=0", "--checkpoint=" + inputs.resolve("progress"), inputs.toString()
        };
        String rows = "source,target\n" + "first:1,card:first\n".repeat(300);
        Files.writeString(inputs.resolve("edges.csv"), rows);
        interruptBeforeEdges(command);
        assertThat(inputs.resolve("progress")).exists();
        Files.writeString(inputs.resolve("edges.csv"), rows + "first:1,card:second\n");

        assertThat(runSuccessfully(cluster, command).output()).contains("301 edges");
    }

    @Test
    void appliesTimeoutOptionToDiscovery() throws IOException {
        Path bans = Files.writeString(directory.resolve("slow.jsonl"), formatBan("slow"));
        var isFirstRequest = new AtomicBoolean(true);
        try (var proxy = new InterceptingProxy(cluster.getUrls().getFirst(), _ -> {
            ThreadUtils.sleepQuietly(Duration.ofSeconds(isFirstRequest.getAndSet(false) ? 7 : 0));
            return true;
        })) {
            var result = runCommand(proxy.getUrl(), "import", "--timeout-seconds=120", bans.toString());

            assertThat(result.exitCode()).as(result.error()).isZero();
        }
    }

    private static void interruptBeforeEdges(String[] command) throws IOException {
        try (var proxy = new InterceptingProxy(cluster.getUrls().getFirst(), path -> !path.endsWith("/edges"))) {
            assertThat(runCommand(proxy.getUrl(), command).exitCode()).isOne();
        }
    }

    private static boolean isBanned(String id) {
        return client.readComponent("account:" + id, ReadMode.FRESH).component().banned();
    }

    private static String formatUnban(String id) {
        return formatBan(id).replace("true", "false");
    }

    @Test
    void storesNoEdgeIfPipedBanListLacksPrefixes() throws IOException {
        Path edges = Files.writeString(directory.resolve("bare-edges.csv"), "source,target\n7001,7002\n");

        try (var _ = new RestoreTestBase.StandardInput(List.of("node,banned", "7001,true"))) {
            var result = runCommand(
                    cluster, "import", "--source-prefix=account:", "--target-prefix=card:", edges.toString(), "-");
            assertThat(result.exitCode()).isEqualTo(1);
        }

        assertThat(client.readComponent("card:7002", ReadMode.FRESH).component().exists())
                .isFalse();
    }

    @Test
    void storesNothingIfABanListStopsAfterItsSample() throws IOException {
        Path edges = Files.writeString(directory.resolve("stop-edges.csv"), "source,target\naccount:s,card:s\n");
        Path bans = Files.writeString(
                directory.resolve("stop-bans.csv"),
                "node,banned,reason\n" + "other:s,true,x\n".repeat(300) + "account:s,true,\"5 inch\n");

        assertNothingImported(edges.toString(), bans.toString());
    }

    @ParameterizedTest
    @CsvSource({"'source,target','account:z,card:z'", "'node,banned','account:z,true'"})
    void storesNothingOfAFileOrAPipeWithAWrongChecksum(String header, String row) throws IOException {
        Path edges = Files.writeString(directory.resolve("intact.csv"), "source,target\naccount:y,card:y\n");
        var compressed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(compressed)) {
            gzip.write((header + "\n" + (row + "\n").repeat(50_000)).getBytes(StandardCharsets.UTF_8));
        }
        byte[] damaged = compressed.toByteArray();
        damaged[damaged.length - Long.BYTES] ^= 1;

        assertNothingImported(
                edges.toString(),
                Files.write(directory.resolve("damaged.gz"), damaged).toString());

        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(damaged));
        try {
            assertNothingImported(edges.toString(), "-");
        } finally {
            System.setIn(original);
        }
    }

    @Test
    void streamsNoEdgeOfListOfFlags() {
        try (var _ = new RestoreTestBase.StandardInput(List.of("95001,1", "95002,1", "95003,0"))) {
            assertThat(runCommand(cluster, "import", "--stream").error()).contains("only booleans");
        }

        assertThat(client.readComponent("95001", ReadMode.FRESH).component().exists())
                .isFalse();
    }

    private static void assertNothingImported(String firstFile, String secondFile) {
        ClusterCommands.Result result = runCommand(cluster, "import", firstFile, secondFile);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.error()).contains("nothing was imported");
        assertThat(client.readComponents(List.of("account:s", "other:s", "account:y", "account:z"), ReadMode.FRESH)
                        .components())
                .noneMatch(Component::exists);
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
