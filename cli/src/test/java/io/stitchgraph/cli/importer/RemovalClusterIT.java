package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ComponentExportReader;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.StitchgraphClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands for removals, blocks and exports, against clusters of real processes. */
@Timeout(300)
class RemovalClusterIT extends RestoreTestBase {
    private static final String JUNK = "address:junk";

    @Test
    void exportsNothingOfRemovedNodesAndRestoresTheSameGraphWithItsBlocks() throws Exception {
        client.writeEdges(IntStream.range(0, 60)
                .mapToObj(index -> new Edge("account:" + index, index < 40 ? JUNK : "card:" + index % 3))
                .toList());
        client.writeEdges(List.of(
                new Edge("account:1", "card:1"),
                new Edge("customer:gone", "card:2"),
                new Edge("account:2", "device:2")));
        client.writeBans(List.of(JUNK, "customer:gone", "account:3", "account:41"), true);
        long bannedVersion = client.readVersion();

        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        runSuccessfully(cluster, "remove", "nodes", "--file", writeFile(List.of("node", "customer:gone")), "--yes");
        runSuccessfully(
                cluster, "remove", "edges", writeFile(List.of("account:2,device:2", "account:1,card:1")), "--yes");
        long addedVersion = client.writeEdges(List.of(new Edge("account:1", "card:1")));
        Path backup = directory.resolve("backup.jsonl");
        runSuccessfully(cluster, "export", "--output", backup.toString());

        assertThat(Files.readString(backup))
                .doesNotContain(JUNK, "customer:gone")
                .contains("\"blockCount\":1", "\"target\":\"card:1\",\"type\":\"link\",\"version\":" + addedVersion);
        assertThat(client.readComponent(JUNK, ReadMode.pinned(bannedVersion))
                        .component()
                        .banned())
                .isTrue();
        runSuccessfully(cluster, "audit");
        LocalCluster copy = LocalCluster.start(directory.resolve("other"), 3, 3, TestPorts.reserveRange());
        try (var copyClient =
                new StitchgraphClient(new ClientOptions(copy.getUrls()).setTimeout(Duration.ofSeconds(60)))) {
            runSuccessfully(copy, "import", backup.toString());

            assertThat(ClusterCommands.readEdges(copyClient)).hasSize(21).isEqualTo(readEdges());
            assertThat(readPartition(copyClient))
                    .contains(Set.of("account:3 banned"), Set.of("device:2"))
                    .isEqualTo(readPartition(client));
            assertThat(writeJunkEdge(copyClient)).containsExactly(1);
            assertThat(runSuccessfully(copy, "unblock", JUNK, "customer:gone").output())
                    .contains("unblocked 1 node", "1 node had no block");
            assertThat(writeJunkEdge(copyClient)).isEmpty();
        } finally {
            copy.delete();
        }
    }

    @Test
    void mergesOnlyTheBlocksOfAbsentNodes() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "card:present", "--block", "--yes");
        String backup = directory.resolve("backup.jsonl").toString();
        runSuccessfully(cluster, "export", "--output", backup);
        client.unblockNodes(List.of(JUNK, "card:present"));
        client.writeEdges(List.of(new Edge("account:1", "card:present")));

        assertThat(runSuccessfully(cluster, "import", "--merge", backup).error())
                .contains("not blocked: card:present")
                .doesNotContain(JUNK);

        assertThat(writeJunkEdge(client)).containsExactly(1);
        assertThat(client.writeEdgesSkippingInvalid(List.of(new Edge("account:2", "card:present")), List.of())
                        .skippedEdges())
                .isEmpty();
        List<String> withoutOneBlock = Files.readAllLines(Path.of(backup)).subList(1, 3);
        assertThat(runImport("--merge", writeFile(withoutOneBlock)).error())
                .contains("it has 1 blocks, but blockCount=2");
    }

    /** The writes follow the comparison of the keys. A bulk load's nodes bypass the root. */
    @Test
    void mergeBlocksNoNodeThatIsCreatedWhileItRuns() throws Exception {
        String backup = exportBlocks(JUNK, "card:written", "card:loaded");
        String loadFile = writeFile(List.of("account:1,card:loaded"));
        var writes = new ArrayDeque<Runnable>(List.of(
                () -> client.writeEdges(List.of(new Edge("account:1", "card:written"))),
                () -> runSuccessfully(cluster, "import", "--bulk", loadFile)));

        var result = runIntercepted(
                path -> {
                    if (path.endsWith("/add-blocks") && !writes.isEmpty()) {
                        writes.remove().run();
                    }
                    return true;
                },
                "--merge",
                backup);

        assertThat(result.exitCode()).as(result.error()).isZero();
        assertThat(result.error()).contains("not blocked: card:written", "not blocked: card:loaded");
        assertThat(findBlockedIndexes(JUNK, "card:written", "card:loaded")).containsExactly(0);
    }

    /** The root does not hash that many recent keys. It starts a new generation, which the server's second attempt is based on. */
    @Test
    void mergeRepeatsBlocksAfterManyRecentWrites() throws Exception {
        String backup = exportBlocks(JUNK);
        try (EdgeWriter writer = client.createEdgeWriter()) {
            IntStream.range(0, 140_000).forEach(index -> writer.write(new Edge("a:" + index, "b:" + index)));
        }
        var attemptCount = new AtomicInteger();

        var result = runIntercepted(
                path -> {
                    if (path.endsWith("/add-blocks") && attemptCount.incrementAndGet() == 1) {
                        client.writeEdges(List.of(new Edge("account:1", "card:new")));
                    }
                    return true;
                },
                "--merge",
                backup);

        assertThat(result.exitCode()).as(result.error()).isZero();
        assertThat(attemptCount).hasValue(1);
        cluster.stop();
        cluster.startServer(0);
        assertThat(findBlockedIndexes(JUNK, "card:new")).containsExactly(0);
    }

    @Test
    void openRestoreBlocksNoNodeThatTheClusterHas() throws Exception {
        String backup = exportBlocks(JUNK, "card:present");
        beginRestore();
        client.writeEdges(List.of(new Edge("account:1", "card:present")));

        assertThat(runSuccessfully(cluster, "import", backup).error()).contains("not blocked: card:present");
        assertThat(findBlockedIndexes(JUNK, "card:present")).containsExactly(0);
    }

    /** Returns an export that blocks keys, which the cluster then no longer does. */
    private String exportBlocks(String... keys) {
        client.writeEdges(List.of(new Edge("account:1", "card:1")));
        client.awaitOperation(
                client.startRemoval(Removal.ofNodes(List.of(keys), true)).operationId(), _ -> {});
        String backup = directory.resolve("backup.jsonl").toString();
        runSuccessfully(cluster, "export", "--output", backup);
        client.unblockNodes(List.of(keys));
        return backup;
    }

    private List<Integer> findBlockedIndexes(String... keys) {
        return client.writeEdgesSkippingInvalid(
                        Stream.of(keys).map(key -> new Edge("account:2", key)).toList(), List.of())
                .skippedEdges();
    }

    @Test
    void countsOnlyStoredEdgesAndBansAsImported() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        String edges = writeFile(List.of("account:1,card:1", "account:1," + JUNK));
        String bans = writeFile(List.of("node", JUNK, "account:1"));

        assertThat(runSuccessfully(cluster, "import", edges).output()).startsWith("imported 1 edge ");
        assertThat(runSuccessfully(cluster, "import", "--bulk", "--json", edges).output())
                .contains("\"edgeCount\":1,");
        var result = runImport("--bans", bans);
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).startsWith("imported 0 edges and 1 ban ");
    }

    /** A resumed import looks up a sample of the earlier edges, of which every second one is absent here. */
    @Test
    void resumedImportCountsBlockedEdgesOfEarlierRun() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        List<String> rows = IntStream.range(0, 25_000)
                .mapToObj(index -> "account:" + index + "," + (index % 2 == 0 ? JUNK : "card:1"))
                .toList();
        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        String badFile = writeFile(
                Stream.concat(rows.stream(), Stream.of("account:1,null")).toList());
        assertThat(runImport(checkpoint, "--stream", "--max-bad-rows=0", badFile)
                        .exitCode())
                .isOne();

        var result = runSuccessfully(cluster, "import", checkpoint, writeFile(rows));

        assertThat(result.error()).contains("resuming after 20,000 edges", "skipped 12,500 edges");
        assertThat(result.output()).startsWith("imported 12,500 edges ");
    }

    @Test
    void resumedImportWithBlockedEdgesSkipsNothingThatWasUndone() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        List<String> rows = IntStream.range(0, 25_000)
                .mapToObj(index -> "account:" + index + "," + (index % 2 == 0 ? JUNK : "card:1"))
                .toList();
        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        String badFile = writeFile(
                Stream.concat(rows.stream(), Stream.of("account:1,null")).toList());
        assertThat(runImport(checkpoint, "--stream", "--max-bad-rows=0", badFile)
                        .exitCode())
                .isOne();
        runSuccessfully(cluster, "remove", "nodes", "card:1", "--yes");
        String file = writeFile(rows);

        assertThat(runImport(checkpoint, file).error()).contains("this cluster lacks some of them");

        runSuccessfully(cluster, "import", checkpoint, file);
        assertThat(readEdges()).hasSize(12_500);
    }

    @Test
    void bulkLoadSubtractsNoDistinctEdgesFromItsRows() throws Exception {
        String edges = writeFile(List.of("account:1,card:1", "account:2,card:late", "account:2,card:late"));
        var isBlocked = new AtomicBoolean();

        var result = runIntercepted(
                path -> {
                    if (path.endsWith("/finish-part") && !isBlocked.getAndSet(true)) {
                        runSuccessfully(cluster, "remove", "nodes", "card:late", "--block", "--yes");
                    }
                    return true;
                },
                "--bulk",
                edges);

        assertThat(result.output()).startsWith("imported 3 edges ");
        assertThat(result.error()).contains("the whole load has skipped 1 distinct edge");
    }

    @Test
    void resumedBulkLoadCountsEdgesOfNodesThatWereBlockedBeforeAndDuringIt() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        String edges = writeFile(
                List.of("account:1,card:1", "account:1," + JUNK, "account:2,card:late", "account:3,card:late"));
        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        try (var proxy = new InterceptingProxy(
                cluster.getUrls().getFirst(), path -> !path.endsWith("/finish-part"), 403, "PERMISSION_DENIED")) {
            assertThat(ClusterCommands.runCommand(
                                    proxy.getUrl(), "import", "--no-discovery", "--bulk", checkpoint, edges)
                            .exitCode())
                    .isOne();
        }
        runSuccessfully(cluster, "remove", "nodes", "card:late", "--block", "--yes");

        var result = runSuccessfully(cluster, "import", "--bulk", checkpoint, edges);

        assertThat(result.error()).contains("resumes after 4 edges", "skipped 3 edges");
        assertThat(result.output()).startsWith("imported 1 edge ");
    }

    @Test
    void skipsBlockedNodesInImportsAndBans() throws Exception {
        runSuccessfully(cluster, "remove", "nodes", JUNK, "--block", "--yes");
        String edges = writeFile(List.of("account:1,card:1", "account:1," + JUNK));

        assertThat(runSuccessfully(cluster, "import", edges).error()).contains("skipped 1 edge");
        assertThat(runSuccessfully(cluster, "import", "--bulk", edges).error()).contains("skipped 1 edge");
        var bans = runImport("--bans", writeFile(List.of("node", JUNK)));
        assertThat(bans.exitCode()).isOne();
        assertThat(bans.error()).contains("skipped the ban of " + JUNK, "did not store 1 ban");
        assertThat(client.changeBans(List.of("account:1", JUNK), true).blockedNodes())
                .containsExactly(JUNK);
        assertThatThrownBy(() -> client.changeBans(List.of(JUNK, JUNK), true))
                .hasMessageContaining("only blocked nodes");
        assertThat(client.writeEdgesSkippingInvalid(
                                List.of(
                                        new Edge("account:1", "address:a\nb"),
                                        new Edge("account:1", JUNK),
                                        new Edge("account:1", "x".repeat(300))),
                                List.of("account:1"))
                        .skippedEdges())
                .containsExactly(0, 1, 2);
        assertThat(client.writeEdgesSkippingInvalid(List.of(new Edge("account:1", "address:\ud800")), List.of())
                        .skippedEdges())
                .containsExactly(0);

        assertThat(readPartition(client)).containsExactly(Set.of("account:1 banned", "card:1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--bulk", "--no-discovery", "--stream"})
    void printsTheCommandThatUndoesAnImport(String option) throws Exception {
        client.writeEdges(List.of(new Edge("account:1", "card:1")));
        Set<Set<String>> expectedPartition = readPartition(client);

        String error = runSuccessfully(
                        cluster,
                        "import",
                        option,
                        writeFile(List.of("account:1,card:1", "account:1,card:2", "account:2,card:2")))
                .error();
        String undo = error.lines().toList().getLast().replaceFirst("^# stitchgraph (.*) --url .*", "$1 --yes");

        assertThat(runSuccessfully(cluster, undo.split(" ")).output()).startsWith("removed 2 edges and 2 nodes");
        assertThat(readPartition(client)).isEqualTo(expectedPartition);
    }

    @Test
    void removesOnlyAfterConfirmationAndFromFilesWithoutBadRows() throws Exception {
        client.writeEdges(List.of(new Edge("account:1", JUNK), new Edge("account:2", JUNK)));
        client.writeBans(List.of(JUNK), true);

        assertThat(runCommand(
                                cluster,
                                "remove",
                                "edges",
                                writeFile(List.of("account:1," + JUNK, "account:2,")),
                                "--yes")
                        .error())
                .contains("nothing was removed");
        assertThat(runSuccessfully(cluster, "remove", "nodes", JUNK, "--dry-run")
                        .output())
                .startsWith("would remove 2 edges");
        try (var _ = new StandardInput(List.of("no"))) {
            ClusterCommands.Result refusal = runCommand(cluster, "remove", "nodes", JUNK);
            assertThat(refusal.exitCode()).isEqualTo(1);
            assertThat(refusal.error())
                    .contains(
                            JUNK + " (banned, in a component of 3 nodes)",
                            "would remove 2 edges",
                            "nothing was removed");
        }
        assertThat(runSuccessfully(cluster, "hubs", "--limit", "1", "--json").output())
                .startsWith("{\"hubs\":[{\"node\":\"" + JUNK + "\",\"degree\":2}]");

        try (var _ = new StandardInput(List.of("y"))) {
            assertThat(runSuccessfully(cluster, "remove", "nodes", JUNK).output())
                    .startsWith("removed 2 edges and 1 node");
        }
        assertThat(client.readHubs(5).hubs()).isEmpty();
    }

    @Test
    void removesMoreEdgesThanOneOperationTakes() throws Exception {
        String file = writeFile(IntStream.range(0, 25_000)
                .mapToObj(index -> "account:" + index + ",card:" + index / 2)
                .toList());
        runSuccessfully(cluster, "import", file);

        assertThat(runSuccessfully(cluster, "remove", "edges", file, "--isolated-nodes", "--yes")
                        .output())
                .startsWith("removed 25,000 edges and 37,500 nodes");
        assertThat(readPartition(client)).isEmpty();
    }

    private static List<Integer> writeJunkEdge(StitchgraphClient writer) {
        return writer.writeEdgesSkippingPlaceholders(
                        List.of(new Edge("account:99", "card:99"), new Edge("account:99", JUNK)), List.of())
                .skippedEdges();
    }

    private static Set<Set<String>> readPartition(StitchgraphClient reader) {
        Map<String, Set<String>> nodesById = new HashMap<>();
        try (ComponentExportReader nodes = reader.openComponentExport(ReadMode.FRESH)) {
            nodes.forEachRemaining(node -> nodesById
                    .computeIfAbsent(node.componentId(), _ -> new HashSet<>())
                    .add(node.node() + (node.banned() ? " banned" : "")));
        }
        return Set.copyOf(nodesById.values());
    }
}
