package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.Commands;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.BanChange;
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
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.importer.increment.IncrementWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Increments from one real cluster into another, which has another number of shards. */
class IncrementIT extends RestoreTestBase {
    private LocalCluster copy;
    private StitchgraphClient copyClient;
    private long baseVersion;

    @BeforeEach
    void restoreCopy() throws Exception {
        openCopy(LocalCluster.start(directory.resolve("other"), 1, 3, TestPorts.reserveRange()));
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
        assertThat(runCommand(copy, "status").output()).contains("UNAVAILABLE").doesNotContain("behind its source");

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaysRemovalWhoseListsExceedLimitOfCopy(boolean isStandby) throws Exception {
        long loadVersion = client.writeEdges(List.of(new Edge("account:0", "card:first")));
        // The copy has 1.25 MiB for the rules of each replica, and these nodes take about twice that.
        long lastVersion = client.writeEdges(IntStream.range(0, 4500)
                .mapToObj(index -> new Edge("account:wrong-%0100d".formatted(index), "card:wrong-" + index))
                .toList());
        String full = exportGraph("large.jsonl", "--version=" + lastVersion);
        runRemoval(Removal.ofVersions(loadVersion, lastVersion).withIsolatedNodes());
        client.writeBans(List.of("account:9"), true);
        client.writeEdges(List.of(new Edge("account:0", "card:first")));
        deleteCopy();
        Path copyDirectory = directory.resolve("small");
        Commands.runProcess(Commands.prepareMinimumHeapCluster(copyDirectory, 1, 32, TestPorts.reserveRange()), 0);
        openCopy(LocalCluster.open(copyDirectory));
        runSuccessfully(copy, "import", full);

        if (isStandby) {
            assertThat(replicateOnce()).isZero();
            runSuccessfully(copy, "cluster", "promote");
        } else {
            String increment = exportGraph("increment.jsonl", "--after-version=" + lastVersion);
            assertThat(runSuccessfully(copy, "import", increment).error()).contains("ends the history of this copy");
        }

        ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
    }

    @Test
    void importsEmptyIncrementsAndNamesSkippedFile() throws Exception {
        Files.createDirectory(directory.resolve("hours"));
        exportGraph("hours/0.jsonl", "--after-version=" + baseVersion, "--version=" + baseVersion);
        long version = client.writeEdges(List.of(new Edge("account:1", "card:8")));
        String first = exportGraph("hours/1.jsonl", "--after-version=" + baseVersion, "--version=" + version);
        exportGraph("hours/2.jsonl", "--after-version=" + version, "--version=" + version);
        exportGraph("hours/3", "--after-version=" + version, "--version=" + version, "--per-shard");
        exportGraph("hours/4.jsonl.bak", "--after-version=" + version);
        String hours = directory.resolve("hours").toString();
        // This is the state of a run that was killed before its last increment.
        var writer = new IncrementWriter(
                copyClient,
                new IncrementRecord.Start(client.findClusterId(), baseVersion, version, IncrementPart.ALL),
                _ -> {});
        writer.beginIncrement(/* isStandby= */ false, 0);
        writer.writeRecord(new VersionedEdge("account:1", "card:8", Edge.DEFAULT_TYPE, version));
        writer.finishIncrement(/* continues= */ true, 0);
        assertThat(runCommand(copy, "import", first).error()).contains("still read-only");

        assertThat(runSuccessfully(copy, "import", hours).error()).contains("4.jsonl.bak: skipped");

        assertThat(copyClient.readReplication().state()).isEqualTo(ReplicationStatus.State.RESTORED);
        assertThat(runSuccessfully(copy, "import", hours + "/0.jsonl").output()).contains("already had");
    }

    @Test
    void reportsPromotionThatHasCancelledARemoval() throws Exception {
        assertThat(replicateOnce()).isZero();
        runRemoval(Removal.ofNodes(List.of("account:5"), false));
        // One operation computes at a time, so these hold the removal back.
        ReadMode mode = ReadMode.pinned(copyClient.readVersion());
        IntStream.range(0, 16).forEach(_ -> copyClient.startAudit(mode));
        CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                () -> Main.createCommandLine()
                        .execute(
                                "replicate",
                                "--from=" + cluster.getUrls().getFirst(),
                                "--to=" + copy.getUrls().getFirst()),
                Thread::startVirtualThread);
        while (copyClient.listOperations().stream()
                .noneMatch(operation -> operation.kind().equals("removal"))) {
            Thread.sleep(5);
        }

        copyClient.promoteCluster(/* isForced= */ false);

        assertThat(exitCode.get(60, TimeUnit.SECONDS)).isOne();
        assertThat(client.listStandbys()).isEmpty();
    }

    @Test
    void saysWhetherItHasVerifiedAPassedIncrement() {
        long middleVersion = client.writeEdges(List.of(new Edge("account:40", "card:40")));
        String first = exportGraph("first.jsonl", "--after-version=" + baseVersion, "--version=" + middleVersion);
        client.writeEdges(List.of(new Edge("account:41", "card:41")));
        String second = exportGraph("second.jsonl", "--after-version=" + middleVersion);
        runSuccessfully(copy, "import", first, second);

        assertThat(runSuccessfully(copy, "import", first).error()).contains("restored disks");
        assertThat(runSuccessfully(copy, "import", first, second).error()).doesNotContain("restored disks");
    }

    @Test
    void appliesBansOfIncrementAfterRetentionHasPassedItsLastWrite() {
        var start = new IncrementRecord.Start(client.findClusterId(), baseVersion, baseVersion + 1, IncrementPart.ALL);
        var writer = new IncrementWriter(copyClient, start, _ -> {});
        writer.beginIncrement(/* isStandby= */ true, 0);
        long version = copyClient.withImport(writer.getImportId(), () -> 0).writeNodes(List.of("account:bare"));
        copyClient.awaitOperation(copyClient.startRetention(version).operationId(), _ -> {});

        writer.writeRecord(new BanChange("account:1", false, baseVersion + 1));
        writer.finishHead();

        assertThat(copyClient
                        .readComponent("account:1", ReadMode.pinned(writer.getVersion()))
                        .component()
                        .banned())
                .isFalse();
    }

    @Test
    void refusesFreshExportOfStandbyAndAnyExportOfIncompleteFirstCopy() throws Exception {
        String output = directory.resolve("shards").toString();
        assertThat(replicateOnce()).isZero();
        assertThat(runCommand(copy, "export", "--per-shard", "--output", output).error())
                .contains("answers no fresh read");
        runSuccessfully(copy, "export", "--version=" + copyClient.readVersion());

        replaceCopyWithEmptyCluster();
        copyClient.beginIncrement(7, new IncrementRecord.Start("a1", 0, 9, IncrementPart.ALL), true, 0);
        for (String content : List.of("graph", "components")) {
            assertThat(runCommand(copy, "export", "--content", content, "--version=" + copyClient.readVersion())
                            .error())
                    .contains("first copy is incomplete");
        }
        assertThat(Path.of(output)).doesNotExist();
    }

    @Test
    void promotedStandbyHasSettingsOfSource() {
        runSuccessfully(cluster, "settings", "--set", "historyDays=25", "--set", "expiryPeriodDays=1");
        assertThat(replicateOnce()).isZero();
        client.changeSettings(
                Map.of("edgeLifetimeDays", OptionalDouble.of(400), "expiryPeriodDays", OptionalDouble.empty()));
        assertThat(replicateOnce()).isZero();

        runSuccessfully(copy, "cluster", "promote");

        assertThat(copyClient.readSettings()).isEqualTo(client.readSettings());
    }

    @Test
    void bulkRestoreFromPipeIsExactUnlessTheRunHasOtherEdges() throws Exception {
        Path full = directory.resolve("full.jsonl");
        replaceCopyWithEmptyCluster();
        try (var _ = new StandardInput(Files.readAllLines(full))) {
            runSuccessfully(copy, "import", "--bulk");
        }
        assertThat(copyClient.readReplication().state()).isEqualTo(ReplicationStatus.State.RESTORED);

        replaceCopyWithEmptyCluster();
        runSuccessfully(copy, "import", "--bulk", full.toString(), writeFile(List.of("account:50,card:50")));
        assertThat(copyClient.readReplication().state()).isEqualTo(ReplicationStatus.State.NONE);
    }

    @Test
    void newerOfBlockAndRecordWinsInOneRunAndLaterRunReportsLoss() throws Exception {
        String older = directory.resolve("full.jsonl").toString();
        client.unblockNodes(List.of("address:old"));
        client.writeEdges(List.of(new Edge("account:9", "address:old")));
        client.writeBans(List.of("address:old"), true);
        runRemoval(Removal.ofNodes(List.of("card:9"), true));
        String newer = exportGraph("newer.jsonl");

        ClusterCommands.Result merge = runCommand(copy, "import", "--merge", newer);
        assertThat(merge.exitCode()).isEqualTo(1);
        assertThat(merge.error()).contains("older export", "unblock");

        for (List<String> arguments : List.of(List.of(newer, older), List.of("--bulk", older, newer))) {
            replaceCopyWithEmptyCluster();
            assertThat(runSuccessfully(
                                    copy,
                                    Stream.concat(Stream.of("import", "--restore"), arguments.stream())
                                            .toArray(String[]::new))
                            .error())
                    .contains("# not blocked: address:old");
            ExportedGraph.readFrom(copyClient, ReadMode.FRESH)
                    .assertEqualTo(ExportedGraph.readFrom(client, ReadMode.FRESH));
        }
    }

    @Test
    void keepsBlockBesideOlderExportOfAClusterWithHigherVersions() throws Exception {
        String ofCopy = directory.resolve("copy.jsonl").toString();
        copyClient.writeEdges(List.of(new Edge("account:erased", "card:erased")));
        runRemoval(Removal.ofNodes(List.of("account:erased"), true));
        runSuccessfully(copy, "export", "--output", ofCopy);
        String ofSource = exportGraph("source.jsonl");
        replaceCopyWithEmptyCluster();

        runCommand(copy, "import", "--restore", ofCopy, ofSource);

        assertThat(copyClient
                        .readComponents(List.of("account:erased"), ReadMode.FRESH)
                        .components())
                .extracting(component -> component.exists())
                .containsExactly(false);
    }

    private void replaceCopyWithEmptyCluster() throws Exception {
        deleteCopy();
        openCopy(LocalCluster.start(
                Files.createTempDirectory(directory, "empty").resolve("cluster"), 1, 3, TestPorts.reserveRange()));
    }

    private void openCopy(LocalCluster started) {
        copy = started;
        copyClient = new StitchgraphClient(new ClientOptions(copy.getUrls()).setTimeout(Duration.ofSeconds(60)));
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
