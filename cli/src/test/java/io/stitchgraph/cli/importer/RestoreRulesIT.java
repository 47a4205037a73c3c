package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static io.stitchgraph.cli.importer.SourceHistory.ACCOUNTS;
import static io.stitchgraph.cli.importer.SourceHistory.ALL_SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SourceExport;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.write.Checkpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One scripted sequence of imports for each rule of a restore. */
class RestoreRulesIT extends RestoreTestBase {
    private static final long OLDER = 40;
    private static final long NEWER = 80;
    private static final Edge PAYMENT = new Edge("account:early", "card:early");

    private final SourceHistory source = new SourceHistory("a1", new Random(1));
    private final SourceHistory otherSource = new SourceHistory("b2", new Random(2));

    @Test
    void appliesABanListAfterTheExportBesideIt() throws IOException {
        List<String> rows = new ArrayList<>(List.of("node,banned"));
        ACCOUNTS.forEach(node -> rows.add(node + "," + !source.isBanned(node, NEWER)));

        assertSuccess(runImport(writeFile(rows), writeExport(NEWER, ALL_SHARDS)));

        assertThat(readBannedAccounts())
                .isEqualTo(ACCOUNTS.stream()
                        .filter(node -> !source.isBanned(node, NEWER))
                        .toList());
    }

    @Test
    void needsEveryShardOfRelease030AtOneVersion() throws IOException {
        assertSuccess(runImport(writeReleasedExport(OLDER, 0), writeReleasedExport(OLDER, 1)));
        assertThat(isRestoring()).isTrue();

        Result mixed = runImport("--completes-restore", writeReleasedExport(NEWER, 2));

        assertThat(mixed.exitCode()).isOne();
        assertThat(mixed.error()).contains("different clusters or versions", "2 of the files from release 0.3.0");
        assertThat(isRestoring()).isTrue();
        assertSuccess(runImport(writeReleasedExport(NEWER, 0), writeReleasedExport(NEWER, 1)));
        assertRestored(NEWER);
    }

    @Test
    void storesNoBanOfADamagedExport() throws IOException {
        List<String> lines = source.createExport(NEWER, ALL_SHARDS, true);
        lines.set(0, lines.getFirst().replace("true", "tru"));
        Result damaged = runImport(writeFile(lines));
        assertThat(damaged.exitCode()).isOne();
        assertThat(damaged.error()).contains("stored no ban of the exports");

        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(OLDER));
    }

    @Test
    void replacesTheStatesOfAnOlderRunThatDiedBeforeItsEnd() throws IOException {
        assertThat(runIntercepted(path -> !path.endsWith("finish-files"), writeExport(OLDER, ALL_SHARDS))
                        .exitCode())
                .isOne();

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertRestored(NEWER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"edges", "write-bans"})
    void replacesTheStatesOfAnOlderRunThatOvertakesIt(String overtakenCall) throws IOException {
        String older = writeExport(OLDER, ALL_SHARDS);
        var hasOvertaken = new AtomicBoolean();

        assertSuccess(runIntercepted(
                path -> !path.endsWith(overtakenCall)
                        || hasOvertaken.getAndSet(true)
                        || runImport(older).exitCode() == 1,
                writeExport(NEWER, ALL_SHARDS)));

        assertThat(hasOvertaken).isTrue();
        assertRestored(NEWER);
    }

    @Test
    void endsWithOlderExportAfterCancelledLoadOfNewerOne() throws IOException {
        String badTable = writeFile(List.of("source,target", "a:1,b:1", "a:2,"));
        assertThat(runImport("--bulk", writeExport(NEWER, ALL_SHARDS), badTable).error())
                .contains("has left nothing");

        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        assertRestored(OLDER);
    }

    @Test
    void keepsADecisionThatFollowsTheOlderFile() throws IOException {
        String node = findLiftedBan();
        assertSuccess(runImport(writeExport(OLDER, getShard(node))));
        client.writeBans(List.of(node), true);

        Result result = runImport(writeExport(NEWER, ALL_SHARDS));

        assertSuccess(result);
        assertThat(result.error()).contains("skipped " + node + ":");
        assertThat(readBannedAccounts())
                .isEqualTo(ACCOUNTS.stream()
                        .filter(account -> account.equals(node) || source.isBanned(account, NEWER))
                        .toList());
    }

    @Test
    void keepsBansFromBeforeBetweenAndBesideTheOlderFiles() throws IOException {
        List<String> nodes = listBannedAccounts(OLDER).stream()
                .filter(node -> !source.isBanned(node, NEWER))
                .toList();
        assertThat(nodes).hasSizeGreaterThan(3);
        String older = writeReleasedExport(OLDER, getShard(nodes.get(1)));
        client.writeBans(List.of(nodes.get(0)), true);
        assertSuccess(runImport(older, writeFile(List.of("node,banned", nodes.get(2) + ",true"))));
        client.writeBans(List.of(nodes.get(1)), true);
        assertSuccess(
                runImport(writeReleasedExport(OLDER, 0), writeReleasedExport(OLDER, 1), writeReleasedExport(OLDER, 2)));

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertThat(readBannedAccounts())
                .isEqualTo(ACCOUNTS.stream()
                        .filter(node -> nodes.subList(0, 3).contains(node) || source.isBanned(node, NEWER))
                        .toList());
    }

    @Test
    void keepsAnUnbanThatPrecedesAnEqualStateOfTheOlderFile() throws IOException {
        String node = listBannedAccounts(NEWER).stream()
                .filter(account -> !source.isBanned(account, OLDER)
                        && LongStream.range(1, OLDER).anyMatch(version -> source.isBanned(account, version)))
                .findFirst()
                .orElseThrow();
        client.writeBans(List.of(node), false);
        runImport(writeExport(OLDER, getShard(node)));

        runImport(writeExport(NEWER, ALL_SHARDS));

        assertThat(readBannedAccounts()).doesNotContain(node);
    }

    @Test
    void keepsABanThatFollowsAnOlderRunThatDied() throws IOException {
        String node = findLiftedBan();
        runIntercepted(path -> !path.endsWith("finish-files"), writeExport(OLDER, ALL_SHARDS));
        client.writeBans(List.of(node), true);

        runImport(writeExport(NEWER, ALL_SHARDS));

        assertThat(readBannedAccounts()).contains(node);
    }

    @Test
    void appliesADecisionThatAnExportHasOvertaken() throws IOException {
        String node = findLiftedBan();
        assertSuccess(runImport(writeExport(OLDER, getShard(node))));
        long basedOnVersion = client.readVersion();
        runImport(writeExport(NEWER, getShard(node)));

        assertThat(client.changeBans(List.of(node), true, 0).skippedNodes()).containsExactly(node);
        assertThat(client.changeBans(List.of(node), true, basedOnVersion).skippedNodes())
                .isEmpty();

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));
        assertThat(readBannedAccounts()).contains(node);
    }

    @Test
    void keepsTheNewestExportsStatesAfterTheRestoreAndARestart() throws Exception {
        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));
        cluster.stop();
        cluster.startServer(0);
        client.readVersion();

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));
        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        assertRestored(NEWER);
    }

    @Test
    void replacesTheStatesOfAnIncompleteFileFromBeforeTheRestore() throws IOException {
        List<String> lines = source.createExport(NEWER, ALL_SHARDS, true);
        lines.removeIf(line -> line.contains("false") || line.contains("edgeCount"));
        assertSuccess(runImport("--allow-incomplete-export", writeFile(lines)));
        assertThat(readBannedAccounts()).contains(findLiftedBan());

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertRestored(NEWER);
    }

    @Test
    void keepsRestoredBansWhenAnotherClustersExportIsMerged() throws IOException {
        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        Result result = runImport("--merge", writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true)));

        assertThat(result.error()).contains("in the input it is not banned");
        assertThat(readBannedAccounts()).containsAll(listBannedAccounts(OLDER));
    }

    @Test
    void storesNothingOfAnotherClustersFile() throws IOException {
        String otherFile = writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true));
        Result together = runImport(writeExport(OLDER, ALL_SHARDS), otherFile);
        assertThat(isRestoring()).isTrue();
        assertSuccess(runImport(writeExport(OLDER, 0)));
        Result later = runImport(otherFile);

        assertSuccess(runImport(writeExport(OLDER, 1), writeExport(OLDER, 2)));

        assertThat(List.of(together, later))
                .allMatch(result -> result.exitCode() == 1 && result.error().contains("different clusters"));
        assertRestored(OLDER);
    }

    @Test
    void staysOpenAfterAPipeOfAnotherCluster() throws IOException {
        assertSuccess(runImport(writeExport(OLDER, 0)));
        try (var _ = new StandardInput(otherSource.createExport(NEWER, ALL_SHARDS, true))) {
            assertThat(runImport().exitCode()).isOne();
        }

        assertThat(runImport(writeExport(OLDER, ALL_SHARDS)).exitCode()).isOne();

        assertThat(isRestoring()).isTrue();
    }

    @Test
    void staysOpenAfterABrokenPipeOfAnotherCluster() throws IOException {
        importBrokenPipe(otherSource, ALL_SHARDS);

        Result result = runImport(writeExport(OLDER, ALL_SHARDS));

        assertThat(result.exitCode()).isOne();
        assertThat(result.error()).contains("have not shown their cluster");
        assertThat(isRestoring()).isTrue();
    }

    @Test
    void endsAfterABrokenPipeThatTheExportContains() throws IOException {
        importBrokenPipe(source, 2);

        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertRestored(NEWER);
    }

    @Test
    void exportsBareNodesForEveryReaderAndCountsBanChanges() throws Exception {
        client.writeNodes(List.of("bare:1"));
        client.writeBans(List.of("account:1", "account:2"), true);
        List<String> served;
        try (InputStream body =
                cluster.getUrls().getFirst().resolve("/v1/export").toURL().openStream()) {
            served = new String(body.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        }
        List<String> written =
                runSuccessfully(cluster, "export").output().lines().toList();

        assertThat(served)
                .filteredOn(line -> line.contains("\"node\""))
                .hasSize(3)
                .allMatch(line -> line.contains("\"banned\""));
        assertThat(written).anyMatch(line -> line.matches("\\{\"node\":\"bare:1\",\"version\":\\d+}"));
        assertSuccess(runImport(
                "--merge",
                writeFile(served.stream()
                        .map(line -> line.replace("bare:1", "bare:2"))
                        .toList())));
        assertThat(client.readComponent("bare:2", ReadMode.FRESH).component().exists())
                .isTrue();
        assertThat(runImport(writeFile(written.stream()
                                .filter(line -> !line.contains("account:2"))
                                .toList()))
                        .error())
                .contains("it has 1 ban changes, but banChangeCount=2");
    }

    @Test
    void beginsAfterAPaymentAndNeverAgain() throws IOException {
        long paymentVersion = client.writeEdges(List.of(PAYMENT));
        String firstShard = writeExport(NEWER, 0);
        assertSuccess(runImport(firstShard));
        assertThat(isRestoring()).isTrue();
        assertSuccess(runImport(writeExport(NEWER, 1), writeExport(NEWER, 2)));

        assertSuccess(runImport(firstShard));

        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(NEWER));
        assertThat(client.readVersion()).isGreaterThan(NEWER);
        assertThat(client.readConnected(PAYMENT.source(), PAYMENT.target(), ReadMode.pinned(paymentVersion))
                        .connected())
                .isTrue();
    }

    @Test
    void beginsAfterAPaymentForAnExportThatBansAPlaceholder() throws IOException {
        client.writeEdges(List.of(PAYMENT));

        assertSuccess(runImport(writeFile(List.of(
                "{\"node\":\"device:None\",\"banned\":true,\"version\":1}",
                "{\"source\":\"account:a\",\"target\":\"card:a\",\"type\":\"link\",\"version\":1}",
                "{\"end\":true,\"version\":1,\"edgeCount\":1}"))));

        assertThat(isRestoring()).isTrue();
    }

    /** The command of 0.3.0 writes a bare node of a newer server as an unban, after the shard's edges. */
    @Test
    void takesNoUnbanAfterAnEdgeForASecondShard() throws IOException {
        assertSuccess(runImport(writeFile(List.of(
                "{\"source\":\"account:a\",\"target\":\"card:a\",\"type\":\"link\",\"version\":2}",
                "{\"node\":\"account:bare\",\"banned\":false,\"version\":1}",
                "{\"end\":true,\"version\":2,\"edgeCount\":1}"))));

        assertThat(isRestoring()).isTrue();
    }

    @Test
    void takesNoBareNodeOfAnOlderFileForAnUnban() throws IOException {
        String edge = "{\"source\":\"account:a\",\"target\":\"card:a\",\"type\":\"link\",\"version\":2}";
        assertSuccess(runImport(writeFile(List.of(
                edge,
                "{\"node\":\"account:bare\",\"banned\":false,\"version\":1}",
                "{\"end\":true,\"version\":2,\"edgeCount\":1}"))));

        assertSuccess(runImport(writeFile(List.of(
                "{\"node\":\"account:bare\",\"banned\":true,\"version\":3}",
                edge,
                "{\"end\":true,\"version\":3,\"edgeCount\":1,\"clusterId\":\"a1\",\"shardCount\":1}"))));

        assertThat(client.readComponent("account:bare", ReadMode.FRESH)
                        .component()
                        .banned())
                .isTrue();
    }

    /** A deployment that is started again on empty disks keeps its id. */
    @Test
    void beginsAfterAPaymentForAnExportWithItsOwnId() throws IOException {
        client.writeEdges(List.of(PAYMENT));
        String ownId = runSuccessfully(cluster, "export").output().replaceAll("(?s).*\"clusterId\":\"(\\w+)\".*", "$1");

        assertSuccess(runImport(writeFile(new SourceHistory(ownId, new Random(1)).createExport(1, 0, true))));

        assertThat(isRestoring()).isTrue();
    }

    @Test
    void beginsAfterAKnownBanForAnExportThatARecoveryHasLost() throws Exception {
        client.writeEdges(List.copyOf(source.getEdges(NEWER)));
        client.writeBans(ACCOUNTS, true);
        List<String> ownShard =
                runSuccessfully(cluster, "export", "--shard=0").output().lines().toList();
        cluster.stop();
        PathUtils.cleanDirectory(directory.resolve("cluster/server-0/data"));
        cluster.startServer(0);
        // The server listens before its replicas wait for their verification.
        do {
            ClusterCommands.runCommand(cluster, "cluster", "force-verify", "--accept-data-loss");
        } while (!tryWriteBans() && !Thread.currentThread().isInterrupted());

        assertSuccess(runImport(writeFile(ownShard)));

        assertThat(isRestoring()).isTrue();
    }

    @Test
    void replacesOnlyDecisionsOfRestoredDiskWithItsNewerExport() throws Exception {
        String export = loseBansInRestoreOfDisk();

        assertSuccess(runImport(export));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS.subList(1, ACCOUNTS.size()));
    }

    /** Only the first account has a change after the gap, so the lost history has the newest change of the others. */
    @ParameterizedTest
    @ValueSource(strings = {"lost,current", "current,lost", "lost current"})
    void appliesNewestChangesOfExportsFromTwoBranches(String runs) throws Exception {
        String lostExport = loseBansInRestoreOfDisk();
        client.writeBans(List.of(ACCOUNTS.getFirst()), true);
        client.writeBans(List.of(ACCOUNTS.getFirst()), false);
        Map<String, String> files = Map.of("lost", lostExport, "current", exportCluster());
        deleteCluster();
        startCluster();

        importRuns(runs, files);

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS.subList(1, ACCOUNTS.size()));
    }

    /** The recovered cluster imports two older backups of its lost history, and is exported. */
    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "an export does not show which changes were imported")
    void keepsBanAgainstOlderUnbanThatWasImportedAndExportedAgain() throws Exception {
        client.writeEdges(List.of(PAYMENT));
        copyDisk();
        List<String> backups = new ArrayList<>();
        for (boolean banned : List.of(true, false, true)) {
            client.writeBans(List.of(ACCOUNTS.getLast()), banned);
            backups.add(exportCluster());
        }
        restoreDisk();
        backups.subList(0, 2).forEach(this::runImport);
        String recoveredExport = exportCluster();
        deleteCluster();
        startCluster();

        runImport(backups.getLast(), recoveredExport);

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getLast());
    }

    @Test
    void keepsNewerBanBesideOtherBranchWithoutHistoryId() throws Exception {
        List<String> files = List.of(loseBansInRestoreOfDisk(), exportCluster());
        deleteCluster();
        startCluster();

        for (String file : files) {
            runImport(writeFile(Files.readString(Path.of(file))
                    .replaceFirst(",\"historyId\":\"[0-9-]+\"", "")
                    .lines()
                    .toList()));
        }

        assertThat(readBannedAccounts()).contains(ACCOUNTS.getLast());
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "the importer of 0.4.0 sends the requests of a user")
    void replacesStateThatEarlierReleaseHasRestored() throws IOException {
        client.beginRestoreFile(1);
        client.changeBans(listBannedAccounts(OLDER), true, 0);
        client.endRestore();

        runImport(writeExport(NEWER, ALL_SHARDS));

        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(NEWER));
    }

    /** The newer export's cluster has lost the unban, and a repeated ban has left no change. */
    @ParameterizedTest
    @CsvSource({"'older,newer', false", "'newer,older', true", "older newer, true", "newer older, true"})
    void keepsBanOfNewerExportAgainstUnbanOfOlderBranch(String runs, boolean isReported) throws IOException {
        String errors = importRuns(
                runs,
                Map.of(
                        "older",
                                writeBanExport(
                                        3, ",\"historyId\":\"7\"", formatBanChange(true, 1), formatBanChange(false, 2)),
                        "newer", writeBanExport(5002, ",\"historyId\":\"7-1-5000\"", formatBanChange(true, 1))));

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
        assertThat(errors.contains("skipped " + ACCOUNTS.getFirst())).as(errors).isEqualTo(isReported);
    }

    /** Both files have the same unban, which was in flight when the disks were copied at version 3. */
    @ParameterizedTest
    @ValueSource(strings = {"lost current", "lost,current", "current,lost"})
    void keepsBanThatMayFollowFirstUnbanOfOtherBranch(String runs) throws IOException {
        importRuns(
                runs,
                Map.of(
                        "lost",
                                writeBanExport(
                                        6,
                                        ",\"historyId\":\"7\"",
                                        formatBanChange(true, 1),
                                        formatBanChange(false, 4),
                                        formatBanChange(true, 5)),
                        "current",
                                writeBanExport(
                                        5002,
                                        ",\"historyId\":\"7-3-5000\"",
                                        formatBanChange(true, 1),
                                        formatBanChange(false, 5001))));

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost current", "lost,current"})
    void liftsBanFromBeforeBranchWithFirstUnbanAfterIt(String runs) throws IOException {
        importRuns(
                runs,
                Map.of(
                        "lost", writeBanExport(6, ",\"historyId\":\"7\"", formatBanChange(true, 3)),
                        "current",
                                writeBanExport(
                                        5002,
                                        ",\"historyId\":\"7-3-5000\"",
                                        formatBanChange(true, 3),
                                        formatBanChange(false, 5001))));

        assertThat(readBannedAccounts()).isEmpty();
    }

    @Test
    void reportsSalvagedUnbanThatBackupOfLaterRunReplaces() throws IOException {
        appliesOrReportsSalvagedUnbanWithoutOutcome("salvage,backup", 10);

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
    }

    @Test
    void reportsNoSalvagedUnbanThatPrecedesBanOfBackup() throws IOException {
        String errors = importRuns(
                "salvage,backup",
                Map.of(
                        "salvage", writeBanExport(4, "", formatBanChange(true, 3), formatBanChange(false, 4)),
                        "backup",
                                writeBanExport(
                                        10,
                                        ",\"historyId\":\"7\"",
                                        formatBanChange(true, 3),
                                        formatBanChange(false, 4),
                                        formatBanChange(true, 5))));

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
        assertThat(errors).doesNotContain("skipped");
    }

    @ParameterizedTest
    @CsvSource({"backup salvage, 10", "salvage backup, 10", "'backup,salvage', 10", "backup salvage, 4"})
    void appliesOrReportsSalvagedUnbanWithoutOutcome(String runs, long backupVersion) throws IOException {
        String errors = importRuns(
                runs,
                Map.of(
                        "backup", writeBanExport(backupVersion, ",\"historyId\":\"7\"", formatBanChange(true, 3)),
                        "salvage", writeBanExport(4, "", formatBanChange(true, 3), formatBanChange(false, 4))));

        assertThat(readBannedAccounts()).allMatch(account -> errors.contains("skipped " + account));
    }

    @ParameterizedTest
    @CsvSource({"'backup,salvage', false", "'salvage,backup', true", "backup salvage, false", "salvage backup, false"})
    void keepsSalvagedBanWithoutOutcomeBesideBackup(String runs, boolean isReported) throws IOException {
        String errors = importRuns(
                runs,
                Map.of(
                        "backup",
                                writeBanExport(
                                        10,
                                        ",\"historyId\":\"7\"",
                                        formatBanChange(true, 3),
                                        formatBanChange(false, 4)),
                        "salvage", writeSalvageWithUnversionedBan()));

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
        assertThat(errors.contains("skipped " + ACCOUNTS.getFirst())).as(errors).isEqualTo(isReported);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup salvage", "salvage,backup", "backup,salvage"})
    void liftsSalvagedBanWithLaterUnbanOfBackup(String runs) throws IOException {
        String backup = writeBanExport(
                10,
                ",\"historyId\":\"7\"",
                formatBanChange(true, 3),
                formatBanChange(false, 4),
                formatBanChange(true, 7),
                formatBanChange(false, 8));

        importRuns(runs, Map.of("backup", backup, "salvage", writeSalvageWithUnversionedBan()));

        assertThat(readBannedAccounts()).isEmpty();
    }

    @Test
    void keepsLastBanOfExportBesideTruncatedNewerOne() throws IOException {
        String change = "{\"node\":\"" + ACCOUNTS.getFirst() + "\",\"banned\":%b,\"version\":%d}";
        String older = writeFile(List.of(
                change.formatted(true, 1),
                change.formatted(false, 2),
                change.formatted(true, 3),
                "{\"end\":true,\"version\":3,\"edgeCount\":0,\"clusterId\":\"a1\",\"shardCount\":2}"));
        String truncated = writeFile(List.of(
                "{\"source\":\"account:a\",\"target\":\"card:a\",\"type\":\"link\",\"version\":9}",
                change.formatted(true, 1),
                change.formatted(false, 2)));

        assertSuccess(runImport("--allow-incomplete-export", older, truncated));

        assertThat(readBannedAccounts()).containsExactly(ACCOUNTS.getFirst());
    }

    @Test
    void appliesBanListOfResumedRunThatBeganInEmptyCluster() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        Checkpoint.read(checkpoint).withStartVersion(0).write(checkpoint);
        client.beginRestoreFile(1);
        client.writeExportBans(ACCOUNTS, false, new SourceExport("a1", 1, true, true));

        assertSuccess(runImport("--checkpoint=" + checkpoint, "--bans", writeFile(ACCOUNTS)));

        client.endRestore();
        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void appliesBanListOfRunThatResumesAfterEndOfRestore() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        client.beginRestoreFile(1);
        Checkpoint.read(checkpoint).withStartVersion(client.readVersion()).write(checkpoint);
        client.writeExportBans(ACCOUNTS, false, new SourceExport("a1", 1, true, true));
        client.endRestore();
        client.writeBans(List.of(ACCOUNTS.getFirst()), false);

        assertSuccess(runImport("--checkpoint=" + checkpoint, "--bans", writeFile(ACCOUNTS)));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS.subList(1, ACCOUNTS.size()));
    }

    @Test
    void finishesBanListAcrossEndOfRestore() throws IOException {
        client.beginRestoreFile(1);

        assertSuccess(runIntercepted(
                path -> {
                    if (path.equals("/v1/bans")) {
                        client.endRestore();
                    }
                    return true;
                },
                "--bans",
                writeFile(ACCOUNTS)));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void replacesOnlyRestoredStatesWhenBanListFromEmptyClusterResumesAfterRestore() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        Checkpoint.read(checkpoint).withStartVersion(client.readVersion()).write(checkpoint);
        client.beginRestoreFile(1);
        client.writeExportBans(ACCOUNTS, false, new SourceExport("a1", 1, true, true));
        client.writeBans(List.of(ACCOUNTS.getFirst()), false);
        client.endRestore();

        assertSuccess(runImport("--checkpoint=" + checkpoint, "--bans", writeFile(ACCOUNTS)));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS.subList(1, ACCOUNTS.size()));
    }

    @Test
    void refusesBasedOnVersionThatExportedClusterMayHaveIssued() {
        long earlyVersion = client.writeBans(ACCOUNTS, false);
        client.beginRestoreFile(1);
        long lastVersion = client.writeBans(ACCOUNTS, true);
        client.endRestore();

        for (long version : List.of(earlyVersion, NEWER, lastVersion + 1000)) {
            assertThatThrownBy(() -> client.changeBans(ACCOUNTS, false, version))
                    .hasMessageContaining("was skipped");
        }
        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void keepsUnbanFromDuringRestoreWhenBanListResumesAfterIt() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        client.beginRestoreFile(1);
        Checkpoint.read(checkpoint).withStartVersion(client.readVersion()).write(checkpoint);
        client.writeBans(ACCOUNTS, false);
        client.endRestore();

        runImport("--checkpoint=" + checkpoint, "--bans", writeFile(ACCOUNTS));

        assertThat(readBannedAccounts()).isEmpty();
    }

    @Test
    void keepsAnsweringDuringItsOwnExportAndAMerge() throws IOException {
        client.writeEdges(List.copyOf(source.getEdges(NEWER)));
        for (boolean banned : List.of(true, false, true)) {
            client.writeBans(ACCOUNTS, banned);
        }
        String ownShard = runSuccessfully(cluster, "export", "--shard=0").output();

        for (String text : List.of(ownShard, ownShard.replaceFirst(",\"clusterId.*", "}"))) {
            Result result = runImport(writeFile(text.lines().toList()));
            assertSuccess(result);
            assertThat(result.error()).doesNotContain("skipped");
            try (var _ = new StandardInput(text.lines().toList())) {
                assertSuccess(runImport());
            }
            assertThat(isRestoring()).isFalse();
        }
        assertSuccess(runImport("--merge", writeFile(otherSource.createExport(NEWER, 0, true))));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void beginsNoRestoreForOtherLinesWithAVersion() throws IOException {
        List<String> lines = IntStream.range(0, 500)
                .mapToObj(index -> "{\"source\":\"account:%d\",\"target\":\"card:%d\",\"type\":\"paid\",\"version\":1}"
                        .formatted(index, index))
                .toList();

        for (String argument : List.of(writeFile(lines), "-")) {
            try (var _ = new StandardInput(lines)) {
                Result result = runImport(argument);
                assertThat(result.exitCode()).isOne();
                assertThat(result.error()).contains("--allow-incomplete-export");
            }
            assertThat(isRestoring()).isFalse();
            assertThat(readEdges()).isEmpty();
        }
        assertSuccess(runImport("--allow-incomplete-export", writeFile(lines)));
        assertThat(readEdges()).hasSize(lines.size());
    }

    @Test
    void storesNothingOfATruncatedFileAndSaysThatTheRestoreIsOpen() throws IOException {
        List<String> lines = otherSource.createExport(NEWER, ALL_SHARDS, true).subList(0, 300);
        assertThat(runImport(writeFile(lines)).error()).contains("nothing was imported", "refuses checks");
        assertThat(isRestoring()).isTrue();

        assertThat(runImport(writeFile(List.of("node,banned", "account:other,true")))
                        .error())
                .contains("a restore is incomplete");

        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));
        assertRestored(OLDER);
    }

    /** Returns an export that bans all accounts. The restored disk has their earlier unbans, and a later one of the first. */
    private String loseBansInRestoreOfDisk() throws Exception {
        client.writeEdges(List.copyOf(source.getEdges(NEWER)));
        client.writeBans(ACCOUNTS, true);
        client.writeBans(ACCOUNTS, false);
        copyDisk();
        client.writeBans(ACCOUNTS, true);
        String export = exportCluster();
        restoreDisk();
        return export;
    }

    /** Returns the standard error of runs, which has commas between runs and spaces between the keys of files. */
    private String importRuns(String runs, Map<String, String> files) {
        var errors = new StringBuilder();
        for (String run : runs.split(",", -1)) {
            Result result = runImport(Stream.of(run.split(" ")).map(files::get).toArray(String[]::new));
            assertSuccess(result);
            assertThat(result.output().contains("skipped the ban state"))
                    .as(result.toString())
                    .isEqualTo(result.error().contains("skipped "));
            errors.append(result.error());
        }
        return errors.toString();
    }

    private static String formatBanChange(boolean banned, long version) {
        return "{\"node\":\"%s\",\"banned\":%b,\"version\":%d}".formatted(ACCOUNTS.getFirst(), banned, version);
    }

    private String writeBanExport(long version, String extraFields, String... changeLines) throws IOException {
        String endLine = "{\"end\":true,\"version\":%d,\"edgeCount\":0,\"clusterId\":\"a1\",\"shardCount\":2%s}"
                .formatted(version, extraFields);
        return writeFile(
                Stream.concat(Stream.of(changeLines), Stream.of(endLine)).toList());
    }

    private String writeSalvageWithUnversionedBan() throws IOException {
        return writeBanExport(5, "", formatBanChange(true, 3), formatBanChange(false, 4), formatBanChange(true, 5));
    }

    private String exportCluster() throws IOException {
        return writeFile(runSuccessfully(cluster, "export").output().lines().toList());
    }

    private boolean tryWriteBans() {
        try {
            client.withTimeout(Duration.ofSeconds(5)).writeBans(ACCOUNTS, true);
            return true;
        } catch (StitchgraphException _) {
            return false;
        }
    }

    private void importBrokenPipe(SourceHistory history, int shard) {
        List<String> lines = history.createExport(NEWER, shard, true);
        try (var _ = new StandardInput(lines.subList(0, lines.size() - 1))) {
            assertThat(runImport().error()).contains("its last line is missing", "earlier edges");
        }
    }

    private String findLiftedBan() {
        return listBannedAccounts(OLDER).stream()
                .filter(node -> !source.isBanned(node, NEWER))
                .findFirst()
                .orElseThrow();
    }

    private static int getShard(String node) {
        return ACCOUNTS.indexOf(node) % SourceHistory.SHARD_COUNT;
    }

    private List<String> listBannedAccounts(long version) {
        return ACCOUNTS.stream().filter(node -> source.isBanned(node, version)).toList();
    }

    private String writeExport(long version, int shard) throws IOException {
        return writeFile(source.createExport(version, shard, true));
    }

    private String writeReleasedExport(long version, int shard) throws IOException {
        return writeFile(source.createExport(version, shard, false));
    }

    private static void assertSuccess(Result result) {
        assertThat(result.exitCode()).as(result.error()).isZero();
    }

    private void assertRestored(long version) {
        assertThat(isRestoring()).isFalse();
        assertThat(readEdges()).isEqualTo(source.getEdges(version));
        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(version));
    }
}
