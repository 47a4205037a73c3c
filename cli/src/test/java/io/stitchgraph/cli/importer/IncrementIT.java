package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.IncrementPart;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Increments from one real cluster into another, which has another number of shards. */
class IncrementIT extends RestoreTestBase {
    private LocalCluster copy;
    private StitchgraphClient copyClient;
    private long baseVersion;

    @BeforeEach
    void restoreCopy() throws Exception {
        copy = LocalCluster.start(directory.resolve("other"), 1, 3, TestPorts.reserveRange());
        copyClient = new StitchgraphClient(new ClientOptions(copy.getUrls()).setTimeout(Duration.ofSeconds(60)));
        client.writeEdges(IntStream.range(0, 30)
                .mapToObj(index -> new Edge("account:" + index, "card:" + index / 3))
                .toList());
        client.writeBans(List.of("account:1", "account:2", "account:3"), true);
        client.changeBans(List.of("account:20"), true, BanOptions.NONE.withReason("chargeback"));
        runSuccessfully(cluster, "remove", "nodes", "address:old", "--block", "--yes");
        baseVersion = client.readVersion();
        runSuccessfully(copy, "import", exportGraph("full.jsonl", "--version=" + baseVersion));
    }

    @AfterEach
    void deleteCopy() throws Exception {
        copyClient.close();
        copy.delete();
    }

    @Test
    void appliesUnbansRemovalsAndBlocksInChainOfIncrements() throws Exception {
        client.writeBans(List.of("account:1"), false);
        client.changeBans(List.of("account:2", "account:4"), true, BanOptions.NONE.withReason("ring"));
        client.writeBans(List.of("account:temporary"), true);
        client.writeBans(List.of("account:temporary"), false);
        // The second ban has no reason, so the copy must drop that of the first.
        client.writeBans(List.of("account:20"), false);
        client.writeBans(List.of("account:20"), true);
        client.writeNodes(List.of("account:bare"));
        runRemoval(Removal.ofNodes(List.of("account:3", "card:5"), false));
        runRemoval(Removal.ofEdges(List.of(new Edge("account:6", "card:2"), new Edge("account:7", "card:2")))
                .withIsolatedNodes());
        runRemoval(Removal.ofNodes(List.of("card:9"), true));
        client.unblockNodes(List.of("address:old"));
        long middleVersion = client.writeEdges(List.of(
                new Edge("account:3", "address:old"),
                new Edge("account:7", "card:2"),
                new Edge("account:0", "card:0")));
        String first = exportGraph("first.jsonl.gz", "--after-version=" + baseVersion, "--version=" + middleVersion);
        runRemoval(Removal.ofVersions(middleVersion, middleVersion));
        runSuccessfully(cluster, "import", "--bulk", writeFile(List.of("account:50,card:50", "account:0,card:50")));
        String second = exportGraph("second", "--after-version=" + middleVersion, "--per-shard");

        assertThat(runCommand(copy, "import", second).error()).contains("ended at version " + baseVersion);
        assertThat(runSuccessfully(copy, "import", first).output()).contains("imported the increment", ": 2 edges");
        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.pinned(middleVersion)));
        assertThat(runSuccessfully(copy, "import", second, first).output()).contains("already had", "imported");
        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
    }

    @Test
    void refusesDamagedInputAndClusterWithOtherWrite() throws Exception {
        client.writeBans(List.of("account:1"), false);
        client.writeEdges(List.of(new Edge("account:1", "card:8")));
        String increment = exportGraph("increment.jsonl", "--after-version=" + baseVersion);
        List<String> lines = Files.readAllLines(Path.of(increment));
        String shards = exportGraph("shards", "--after-version=" + baseVersion, "--per-shard");

        for (List<String> arguments : List.of(
                List.of(writeFile(lines.subList(0, 3))),
                List.of(writeFile(List.of(lines.get(0), lines.get(2), lines.get(3)))),
                List.of(writeFile(List.of(lines.get(0), lines.get(2), lines.get(1), lines.get(3)))),
                List.of(writeFile(lines.subList(1, 4))),
                List.of(writeFile(Collections.nCopies(2, String.join("\n", lines)))),
                List.of(shards + "/shard-0000.jsonl"),
                List.of(increment, directory.resolve("full.jsonl").toString()),
                List.of(increment, "--merge"))) {
            assertThat(runCommand(
                                    copy,
                                    Stream.concat(Stream.of("import"), arguments.stream())
                                            .toArray(String[]::new))
                            .exitCode())
                    .as(arguments.toString())
                    .isNotZero();
        }
        assertThat(runCommand(copy, "import", "--merge", writeFile(lines.subList(1, 4)))
                        .error())
                .contains("increment");
        assertThat(copyClient.readReplication().state()).isEqualTo(ReplicationStatus.State.RESTORED);
        assertThat(runCommand(cluster, "export", "--after-version=" + (baseVersion + 1000))
                        .error())
                .contains("is above version");

        copyClient.writeBans(List.of("account:9"), true);
        assertThat(runCommand(copy, "import", increment).error()).contains("has taken another write");
    }

    @Test
    void mergeOfOlderExportKeepsNewerReason() {
        BanOptions newer = BanOptions.NONE.withReason("confirmed").withReference("CASE-2");
        copyClient.changeBans(List.of("account:20"), true, newer);
        BanOptions stored =
                ExportedGraph.readFrom(copyClient, ReadMode.FRESH).bans().get("account:20");
        assertThat(stored).extracting(BanOptions::reason, BanOptions::reference).containsExactly("confirmed", "CASE-2");

        runSuccessfully(
                copy, "import", "--merge", directory.resolve("full.jsonl").toString());

        assertThat(ExportedGraph.readFrom(copyClient, ReadMode.FRESH).bans()).containsEntry("account:20", stored);
    }

    @Test
    void resumesInterruptedImportFromPipe() throws Exception {
        runRemoval(Removal.ofNodes(List.of("account:1"), false));
        client.writeBans(List.of("account:1"), true);
        client.writeEdges(List.of(new Edge("account:1", "card:8")));
        String increment = exportGraph("increment.jsonl", "--after-version=" + baseVersion);
        try (var proxy = new InterceptingProxy(copy.getUrls().getFirst(), path -> !path.equals("/v1/edges"))) {
            assertThat(runCommand(proxy.getUrl(), "import", "--no-discovery", increment)
                            .error())
                    .contains("read-only until the same command");
        }
        assertThat(runCommand(copy, "ban", "account:9").error()).contains("imports an increment");

        try (var _ = new StandardInput(Files.readAllLines(Path.of(increment)))) {
            runSuccessfully(copy, "import");
        }

        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
    }

    @Test
    void restoredClusterBecomesStandby() {
        client.writeBans(List.of("account:1"), false);

        assertThat(replicateOnce()).isZero();

        assertThat(copyClient
                        .readComponent("account:1", ReadMode.stale(60_000))
                        .component()
                        .banned())
                .isFalse();
        assertThat(runSuccessfully(copy, "status").output()).contains("HEALTHY", "behind its source");
    }

    @Test
    void standbyFollowsErasure() throws Exception {
        assertThat(replicateOnce()).isZero();
        long standbyVersion = copyClient.readReplication().version();
        runRemoval(Removal.ofNodes(List.of("account:4"), true));
        long erasureVersion = client.readVersion();
        assertThat(replicateOnce()).isZero();
        ReadMode beforeErasure = ReadMode.pinned(standbyVersion);
        assertThat(copyClient
                        .readComponent("account:4", beforeErasure)
                        .component()
                        .exists())
                .isTrue();

        runSuccessfully(cluster, "retain", String.valueOf(erasureVersion), "--yes");
        assertThat(replicateOnce()).isZero();
        assertThat(replicateOnce()).isZero();

        List<OperationStatus> retentions = copyClient.listOperations().stream()
                .filter(operation -> operation.kind().equals("retention"))
                .toList();
        assertThat(retentions)
                .as("one after the restore, and one for the erasure")
                .hasSize(2);
        assertThat(copyClient
                        .awaitOperation(retentions.getLast().operationId(), _ -> {})
                        .state())
                .isEqualTo(OperationStatus.State.DONE);
        assertThatThrownBy(() -> copyClient.readComponent("account:4", beforeErasure))
                .isInstanceOfSatisfying(
                        StitchgraphException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED));
        client.writeEdges(List.of(new Edge("account:1", "card:8")));
        assertThat(replicateOnce()).isZero();
        runSuccessfully(copy, "cluster", "promote");
        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
    }

    @Test
    void refusesIncrementAndStandbyBehindRetention() throws Exception {
        assertThat(replicateOnce()).isZero();
        client.writeBans(List.of("account:1"), false);
        assertThat(runCommand(cluster, "erase", "account:4", "--now", "--yes", "--standby-timeout-seconds=1")
                        .error())
                .contains("not purged", "stitchgraph retain");
        assertThat(client.getStatus().oldestVersion()).isLessThanOrEqualTo(baseVersion);
        runSuccessfully(cluster, "retain", String.valueOf(client.readVersion()), "--yes");
        assertThat(client.listStandbys()).isEmpty();

        assertThat(runCommand(cluster, "export", "--after-version=" + baseVersion)
                        .error())
                .contains("VERSION_EXPIRED");
        assertThat(replicateOnce()).isEqualTo(1);
        assertThat(copyClient.readReplication().sourceVersion()).isEqualTo(baseVersion);
    }

    @Test
    void erasureWaitsForStandbyThatIsFarBehindButNotForPromotedOne() throws Exception {
        assertThat(replicateOnce()).isZero();
        var erasure =
                CompletableFuture.runAsync(() -> runSuccessfully(cluster, "erase", "account:4", "--now", "--yes"));
        while (client.readComponent("account:4", ReadMode.FRESH).component().exists()) {
            Thread.sleep(100);
        }
        assertThatThrownBy(() -> erasure.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        assertThat(replicateOnce()).isZero();
        erasure.get();

        assertThat(replicateOnce()).isZero();
        runSuccessfully(copy, "cluster", "promote");
        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
        assertThat(replicateOnce()).isEqualTo(1);
        assertThat(client.listStandbys()).isEmpty();
    }

    @Test
    void promotesWithCatchUpOnlyAfterAnIncrementThatWasReadLater() {
        assertThat(replicateOnce()).isZero();
        client.writeEdges(List.of(new Edge("account:1", "card:8")));
        long futureMillis =
                copyClient.readReplication().timeMillis() + Duration.ofHours(1).toMillis();
        var start = new IncrementRecord.Start(client.findClusterId(), baseVersion, baseVersion, IncrementPart.ALL);
        copyClient.beginIncrement(7, start, /* isStandby= */ true, futureMillis);
        copyClient.finishIncrement(7, /* continues= */ false, 0);

        assertThat(runCommand(copy, "cluster", "promote", "--catch-up", "--timeout-seconds=1")
                        .error())
                .contains("has not caught up");
        assertThat(copyClient.readReplication().isReadOnly()).isTrue();
    }

    @Test
    void namesTheExportAsTheTimeOfAPromotionDuringTheFirstIncrement() {
        var start = new IncrementRecord.Start(client.findClusterId(), baseVersion, baseVersion + 1, IncrementPart.ALL);
        copyClient.beginIncrement(
                7, start, /* isStandby= */ true, copyClient.readReplication().timeMillis());

        assertThat(runSuccessfully(copy, "cluster", "promote").output())
                .contains("replay the writes since the export or increment of version " + baseVersion);
    }

    /** Returns the exit code. */
    private int replicateOnce() {
        return Main.createCommandLine()
                .execute(
                        "replicate",
                        "--once",
                        "--from=" + cluster.getUrls().getFirst(),
                        "--to=" + copy.getUrls().getFirst());
    }

    private void runRemoval(Removal removal) {
        assertThat(client.awaitOperation(client.startRemoval(removal).operationId(), _ -> {})
                        .state())
                .isEqualTo(OperationStatus.State.DONE);
    }

    private String exportGraph(String name, String... options) {
        String file = directory.resolve(name).toString();
        runSuccessfully(
                cluster,
                Stream.concat(Stream.of("export", "--output", file), Stream.of(options))
                        .toArray(String[]::new));
        return file;
    }
}
