package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blue.strategic.parquet.ParquetReader;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.write.Checkpoint;
import io.stitchgraph.platform.TerminalText;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores exports into new clusters of real processes. */
@Timeout(300)
class RestoreClusterIT {
    private static final int PATH_EDGE_COUNT = 25_000;
    private static final List<String> NODES =
            List.of("path:0", "account:1", "device:None", "only:banned", "only:unbanned", "only:absent");

    @TempDir
    static Path directory;

    private static LocalCluster original;
    private static long olderVersion;
    private static long exportVersion;
    private static List<Component> expectedComponents;

    private LocalCluster restored;
    private StitchgraphClient client;

    @BeforeAll
    static void exportOriginal() throws Exception {
        original = LocalCluster.start(directory.resolve("original"), 1, 2, TestPorts.reserveRange());
        try (var writer = new StitchgraphClient(createOptions(original).setAllowPlaceholders(true))) {
            try (EdgeWriter edges = writer.createEdgeWriter()) {
                for (int index = 0; index < PATH_EDGE_COUNT; index++) {
                    edges.write(new Edge("path:" + index, "path:" + (index + 1)));
                }
                edges.write(new Edge("account:1", "device:None"));
            }
            writer.writeBans(List.of("path:7", "device:None", "only:banned", "only:unbanned"), true);
            olderVersion = writer.writeBans(List.of("path:7", "only:banned", "only:unbanned"), false);
            exportVersion = writer.writeBans(List.of("path:7", "only:banned"), true);
            expectedComponents = writer.readComponents(NODES, ReadMode.FRESH).components();
        }
        runSuccessfully(original, "export", "--version=" + exportVersion, "--output=" + getPath("whole"));
        for (int shard = 0; shard < 2; shard++) {
            runSuccessfully(
                    original,
                    "export",
                    "--version=" + exportVersion,
                    "--shard=" + shard,
                    "--output=" + getPath(shard + ".gz"));
            runSuccessfully(
                    original,
                    "export",
                    "--version=" + olderVersion,
                    "--shard=" + shard,
                    "--output=" + getPath("older" + shard));
        }
    }

    @AfterAll
    static void deleteOriginal() throws Exception {
        if (original != null) {
            original.delete();
        }
    }

    @BeforeEach
    void startEmptyCluster(@TempDir Path clusterDirectory) throws Exception {
        restored = LocalCluster.start(clusterDirectory.resolve("restored"), 1, 3, TestPorts.reserveRange());
        client = new StitchgraphClient(createOptions(restored).setMaxAttempts(1));
    }

    @AfterEach
    void deleteRestored() throws Exception {
        client.close();
        restored.delete();
    }

    @Test
    void refusesUntilEveryShardOfOneVersionIsLoaded() {
        assertThat(runSuccessfully(restored, "import", getPath("older0")).error())
                .contains("lacks 1 of 2 shards (1)");
        assertRefused("lacks 1 of 2 shards (1)");
        Result mixed = runCommand(restored, "import", getPath("1.gz"));
        assertThat(mixed.exitCode()).isOne();
        assertThat(mixed.error()).contains("different clusters or versions");
        assertRefused("at version " + exportVersion + " lacks 1 of 2 shards (0)");
        Result status = runCommand(restored, "status", "--check");
        assertThat(status.exitCode()).isOne();
        assertThat(status.output()).contains("UNAVAILABLE", "lacks 1 of 2 shards");

        runSuccessfully(restored, "import", getPath("0.gz"));

        assertRestored();
    }

    @Test
    void restoresInParallelAndThenMergesOnlyOnRequest() {
        Stream.of("0.gz", "1.gz")
                .map(name -> CompletableFuture.runAsync(
                        () -> runSuccessfully(restored, "import", getPath(name)), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        assertRestored();
        runSuccessfully(restored, "ban", "only:unbanned");
        runSuccessfully(restored, "unban", "path:7");

        assertThat(runCommand(restored, "import", getPath("whole")).error())
                .contains("--merge", "nothing was imported");
        assertThat(runSuccessfully(restored, "import", "--merge", getPath("whole"))
                        .error())
                .contains(
                        "{\"node\":\"only:unbanned\",\"banned\":false,\"conflict\":\"kept_ban\"}",
                        "{\"node\":\"path:7\",\"banned\":false,\"conflict\":\"overridden_unban\"}");

        assertThat(client.readComponents(List.of("only:unbanned", "path:7"), ReadMode.FRESH)
                        .components())
                .extracting(Component::banned)
                .containsExactly(true, true);
    }

    @Test
    void resumesAnInterruptedFileOfRelease030() throws IOException {
        Path file = Files.write(directory.resolve("interrupted"), exportInReleasedFormat());
        Path checkpoint = directory.resolve("file-checkpoint");
        String[] arguments = {
            "import", "--no-discovery", "--checkpoint=" + checkpoint, "--completes-restore", file.toString()
        };
        try (var proxy = new InterceptingProxy(restored.getUrls().getFirst(), path -> !path.endsWith("finish-files"))) {
            assertThat(runCommand(proxy.getUrl(), arguments).exitCode()).isOne();
        }
        assertRefused("no export is known to be loaded whole");
        long storedCount = Checkpoint.read(checkpoint).edgeCount();
        assertThat(storedCount).isGreaterThanOrEqualTo(20_000);
        // After a restore of its disks, the cluster has the same restore and lacks the checkpoint's version.
        Path lostCheckpoint = Files.writeString(
                directory.resolve("lost"),
                Files.readString(checkpoint)
                        .replaceFirst("version=\\d+", "version=" + (client.readVersion() + 1_000_000)));
        assertThat(runCommand(restored, "import", "--checkpoint=" + lostCheckpoint, file.toString())
                        .error())
                .contains("cannot skip the " + storedCount + " edges", "lacks version");

        assertThat(runSuccessfully(restored, arguments).error())
                .contains("resuming after " + TerminalText.formatCount(storedCount, "edge"));

        assertRestored();
    }

    @Test
    void staysOpenBetweenShardFilesOfRelease030UntilTheUserCompletesIt() throws IOException {
        // Each file lacks the versions of the other shard.
        Path edges = writeReleasedExport("edges", 2, "{'source':'path:0','target':'path:1','type':'link','version':1}");
        Path bans = writeReleasedExport("bans", 2, "{'node':'path:1','banned':true,'version':2}");
        for (Path file : List.of(edges, bans)) {
            assertThat(runSuccessfully(restored, "import", "--restore", file.toString())
                            .error())
                    .contains("--completes-restore", "stitchgraph cluster end-restore --url http");
            assertRefused("no export is known to be loaded whole");
        }

        runSuccessfully(restored, "import", "--completes-restore", bans.toString());

        assertThat(client.readComponent("path:0", ReadMode.FRESH).component().bannedCount())
                .isOne();
    }

    /** A ban after an edge, and bans out of version order, each show all shards. A record of every version does not. */
    @ParameterizedTest
    @CsvSource({"100, 0, 1, 2, true", "100, 2, 1, 0, true", "3, 1, 2, 0, false"})
    void completesWithAWholeExportOfRelease030(
            long version, int firstIndex, int secondIndex, int thirdIndex, boolean isProven) throws IOException {
        List<String> records = List.of(
                "{'source':'path:0','target':'path:1','type':'link','version':1}",
                "{'node':'path:1','banned':true,'version':2}",
                "{'node':'other:1','banned':true,'version':3}");
        Path file = writeReleasedExport(
                "released", version, records.get(firstIndex), records.get(secondIndex), records.get(thirdIndex));

        assertThat(runCommand(restored, "import", file.toString()).exitCode()).isEqualTo(isProven ? 0 : 1);
        if (!isProven) {
            assertRefused("no export is known to be loaded whole");
            runSuccessfully(restored, "import", "--completes-restore", file.toString());
        }

        assertThat(client.readComponent("path:0", ReadMode.FRESH).component().bannedCount())
                .isOne();
    }

    @Test
    void quotesKeysThatASpreadsheetWouldEvaluateUnlessExactKeysAreRequested() {
        List<String> keys = List.of("=1+1", "+15551234", "-a", "@b", "'c");
        client.writeBans(keys, true);

        Result guarded = runSuccessfully(restored, "export", "--content=components", "--format=csv");
        Result exact = runSuccessfully(restored, "export", "--content=components", "--format=csv", "--exact-keys");

        assertThat(guarded.error()).contains("5 keys", "--exact-keys");
        assertThat(exact.error()).isEmpty();
        for (String key : keys) {
            assertThat(guarded.output()).contains("\n\"'" + key + "\",");
            assertThat(exact.output()).contains("\n\"" + key + "\",");
        }
    }

    @Test
    void staysIncompleteAfterABadRowAndARestartUntilAnAdministratorEndsIt() throws Exception {
        String text = Files.readString(Path.of(getPath("whole")))
                .replace("\"path:7\",\"banned\":true", "\"path:7\",\"banned\":tru");
        Path file = Files.writeString(directory.resolve("damaged"), text);
        assertThat(runCommand(restored, "import", "--restore", "--allow-incomplete-export", file.toString())
                        .exitCode())
                .isOne();
        client.close();
        restored.stop();
        restored.startServers(Duration.ofMinutes(2));
        client = new StitchgraphClient(createOptions(restored).setMaxAttempts(1));
        assertRefused("no export is known to be loaded whole");

        runSuccessfully(restored, "cluster", "end-restore");

        assertThat(client.readComponent("path:0", ReadMode.FRESH).component().size())
                .isEqualTo(PATH_EDGE_COUNT + 1);
    }

    @Test
    void restoresADirectoryOfShardsAndExportsItsComponents() throws IOException {
        runSuccessfully(original, "export", "--per-shard", "--output=" + getPath("parts"));
        assertThat(runCommand(original, "export", "--per-shard", "--output=" + getPath("parts"))
                        .error())
                .contains("new or empty directory");
        runSuccessfully(restored, "import", getPath("parts/shard-0000.jsonl"), getPath("parts/shard-0001.jsonl"));
        assertRestored();
        String node = "address: \"B\", 1";
        client.writeBans(List.of(node), true);
        String id = client.readComponent(node, ReadMode.FRESH).component().componentId();
        int nodeCount = PATH_EDGE_COUNT + 6;

        assertThat(runSuccessfully(restored, "export", "--content=components").output())
                .contains("\"componentId\":\"" + id + "\",\"banned\":true}", "\"nodeCount\":" + nodeCount);
        runSuccessfully(restored, "export", "--content=components", "--output=" + getPath("nodes.csv"));
        assertThat(Files.readAllLines(Path.of(getPath("nodes.csv"))))
                .hasSize(1 + nodeCount)
                .startsWith("\"node\",\"componentId\",\"banned\"")
                .contains("\"address: \"\"B\"\", 1\",\"" + id + "\",true");
        runSuccessfully(
                restored,
                "export",
                "--content=components",
                "--format=parquet",
                "--per-shard",
                "--output=" + getPath("parquet"));
        List<List<String>> rows = new ArrayList<>();
        for (File file : new File(getPath("parquet")).listFiles()) {
            try (Stream<String[]> stream = ParquetReader.streamContentToStrings(file)) {
                stream.forEach(row -> rows.add(List.of(row)));
            }
        }
        assertThat(rows).hasSize(nodeCount).contains(List.of("node=" + node, "componentId=" + id, "banned=true"));
    }

    private void assertRefused(String expectedReason) {
        assertThatThrownBy(() -> client.writeEdges(List.of(new Edge("path:0", "path:1")), List.of("path:0")))
                .hasMessageContaining(expectedReason);
        for (ReadMode mode : List.of(ReadMode.FRESH, new ReadMode.Stale(60_000), ReadMode.pinned(exportVersion))) {
            assertThatThrownBy(() -> client.readComponent("path:0", mode)).hasMessageContaining(expectedReason);
        }
        assertThat(client.getStatus().findRestore().orElseThrow().description()).contains(expectedReason);
    }

    private void assertRestored() {
        assertThat(client.readComponents(NODES, new ReadMode.Stale(60_000)).components())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("componentId")
                .isEqualTo(expectedComponents);
        assertThatThrownBy(() -> client.readComponent("path:0", ReadMode.pinned(exportVersion)))
                .hasMessageContaining("skipped");
        assertThat(client.getStatus().findRestore()).isEmpty();
    }

    private static List<String> exportInReleasedFormat() {
        return runSuccessfully(original, "export", "--output=-")
                .output()
                .replaceFirst(",\"clusterId.*", "}")
                .lines()
                .toList();
    }

    private static Path writeReleasedExport(String name, long version, String... records) throws IOException {
        long edgeCount =
                Stream.of(records).filter(line -> line.contains("source")).count();
        String text = "%s%n{'end':true,'version':%d,'edgeCount':%d}%n"
                .formatted(String.join("\n", records), version, edgeCount);
        return Files.writeString(directory.resolve(name), text.replace('\'', '"'));
    }

    private static String getPath(String name) {
        return directory.resolve(name).toString();
    }

    private static ClientOptions createOptions(LocalCluster cluster) {
        return new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofSeconds(60));
    }
}
