package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static io.stitchgraph.cli.importer.SourceHistory.ACCOUNTS;
import static io.stitchgraph.cli.importer.SourceHistory.ALL_SHARDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One scripted sequence of imports for each rule of a restore or a merge. */
class RestoreRulesIT extends RestoreTestBase {
    private static final long OLDER = 40;
    private static final long NEWER = 80;
    private static final Edge PAYMENT = new Edge("account:early", "card:early");

    private final SourceHistory source = new SourceHistory("a1", new Random(1));
    private final SourceHistory otherSource = new SourceHistory("b2", new Random(2));

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void refusesAnExportInAClusterWithNodes(boolean isPiped, boolean isBulk) throws IOException {
        client.writeEdges(List.of(PAYMENT));
        List<String> lines = source.createExport(NEWER, ALL_SHARDS, true);

        try (var _ = new StandardInput(lines)) {
            assertFailure(
                    runImport("--bulk=" + isBulk, isPiped ? "-" : writeFile(lines)), "--merge", "--restore", "nothing");
        }

        assertThat(readEdges()).containsExactly(PAYMENT);
        assertThat(readBannedAccounts()).isEmpty();
    }

    @Test
    void restoresAPipeInBulk() {
        try (var _ = new StandardInput(source.createExport(NEWER, 0, true))) {
            assertSuccess(runImport("--bulk"));
        }
        assertThat(isRestoring()).isTrue();
        try (var _ = new StandardInput(Stream.of(1, 2)
                .flatMap(shard -> source.createExport(NEWER, shard, true).stream())
                .toList())) {
            assertSuccess(runImport("--bulk"));
        }

        assertRestored(NEWER);
    }

    @Test
    void closesAClusterWithNodesEachTimeThatItIsAskedTo() throws IOException {
        long paymentVersion = client.writeEdges(List.of(PAYMENT));
        for (long version : List.of(OLDER, NEWER)) {
            assertSuccess(runImport("--restore", writeExport(version, 0)));
            assertThat(isRestoring()).isTrue();

            assertSuccess(runImport(writeExport(version, 1), writeExport(version, 2)));

            assertThat(readBannedAccounts()).containsAll(listBannedAccounts(version));
        }
        assertThat(client.readConnected(PAYMENT.source(), PAYMENT.target(), ReadMode.pinned(paymentVersion))
                        .connected())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"--merge, false", "--merge, true", "--restore, false", "--restore, true"})
    void listsBothConflictsInAdvanceAndAsABanList(String option, boolean isBulk) throws IOException {
        List<String> unbannedNodes = listBannedAccounts(NEWER).subList(0, 3);
        List<String> keptNodes = listLiftedBans();
        client.writeBans(ACCOUNTS, true);
        client.writeBans(unbannedNodes, false);
        String file = writeExport(NEWER, ALL_SHARDS);

        Result preview = runImport(option, "--dry-run", file);
        assertThat(readEdges()).isEmpty();
        assertThat(readBannedAccounts()).doesNotContainAnyElementsOf(unbannedNodes);
        Result result = runImport(option, "--bulk=" + isBulk, "--json", file);

        for (Result run : List.of(preview, result)) {
            assertSuccess(run);
            assertThat(listConflicts(run, "overridden_unban")).containsExactlyInAnyOrderElementsOf(unbannedNodes);
            assertThat(listConflicts(run, "kept_ban"))
                    .containsAll(keptNodes)
                    .noneMatch(node -> source.isBanned(node, NEWER));
        }
        assertThat(result.output()).contains("\"overriddenUnbanCount\":3");
        assertThat(readEdges()).isEqualTo(source.getEdges(NEWER));
        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
        assertSuccess(runImport(writeFile(
                result.error().lines().filter(line -> line.startsWith("{")).toList())));
        assertThat(readBannedAccounts())
                .doesNotContainAnyElementsOf(unbannedNodes)
                .doesNotContainAnyElementsOf(keptNodes);
    }

    @Test
    void listsAKeyWithInvisibleCharactersAsEscapedJson() throws IOException {
        List<String> nodes = List.of("name:Jos\u00e9", "name:\"a\u202eb");
        client.writeBans(nodes, true);
        String export = exportCluster();
        client.writeBans(nodes, false);

        Result result = runImport("--merge", export);

        assertThat(result.error()).contains(nodes.getFirst()).doesNotContain("\u202e");
        assertThat(listConflicts(result, "overridden_unban")).containsExactlyInAnyOrderElementsOf(nodes);
    }

    @Test
    void bansAndListsANodeThatIsUnbannedAfterTheComparison() throws IOException {
        List<String> nodes = listBannedAccounts(NEWER).subList(0, 1);
        client.writeBans(nodes, true);
        var hasUnbanned = new AtomicBoolean();

        Result result = runIntercepted(
                path -> {
                    if (path.equals("/v1/bans") && !hasUnbanned.getAndSet(true)) {
                        client.writeBans(nodes, false);
                    }
                    return true;
                },
                "--merge",
                writeExport(NEWER, ALL_SHARDS));

        assertThat(listConflicts(result, "overridden_unban")).isEqualTo(nodes);
        assertRestored(NEWER);
    }

    @Test
    void answersWithTheBansOfEveryEdgeDuringAMerge() throws IOException {
        client.writeEdges(List.of(PAYMENT));
        List<List<String>> bansAtEdges = new ArrayList<>();

        assertSuccess(runIntercepted(
                path -> !isRestoring() && (!path.endsWith("/edges") || bansAtEdges.add(readBannedAccounts())),
                "--merge",
                writeExport(NEWER, ALL_SHARDS)));

        assertThat(bansAtEdges).isNotEmpty().allMatch(listBannedAccounts(NEWER)::equals);
    }

    @ParameterizedTest
    @ValueSource(strings = {"40,80", "80,40", "40 80", "80 40"})
    void storesTheUnionInAnyOrder(String runs) throws IOException {
        for (String run : runs.split(",", -1)) {
            List<String> arguments = new ArrayList<>(List.of("--merge"));
            for (String version : run.split(" ", -1)) {
                arguments.add(writeExport(Long.parseLong(version), ALL_SHARDS));
            }
            Result result = runImport(arguments.toArray(String[]::new));
            assertSuccess(result);
            if (run.contains(" ")) {
                assertThat(listConflicts(result, "kept_ban")).containsAll(listLiftedBans());
            }
        }

        assertThat(readEdges()).isEqualTo(source.getEdges(NEWER));
        assertThat(readBannedAccounts())
                .isEqualTo(ACCOUNTS.stream()
                        .filter(node -> source.isBanned(node, OLDER) || source.isBanned(node, NEWER))
                        .toList());
    }

    @Test
    void topsUpARestoredDiskFromANewerBackup() throws Exception {
        client.writeBans(ACCOUNTS, true);
        client.writeBans(ACCOUNTS, false);
        copyDisk();
        client.writeBans(ACCOUNTS, true);
        String export = exportCluster();
        restoreDisk();

        Result result = runImport("--merge", export);

        assertThat(listConflicts(result, "overridden_unban")).containsExactlyInAnyOrderElementsOf(ACCOUNTS);
        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void restoresABackupWithTheFilesOfNewerShards() throws IOException {
        assertSuccess(
                runImport(writeExport(NEWER, 1), writeExport(OLDER, 0), writeExport(OLDER, 1), writeExport(OLDER, 2)));

        assertThat(readBannedAccounts()).containsAll(listBannedAccounts(OLDER));
        assertThat(readEdges())
                .containsAll(source.getEdges(OLDER))
                .hasSizeGreaterThan(source.getEdges(OLDER).size());
    }

    @Test
    void takesMixedFilesOnlyWithAnOption() throws IOException {
        String otherFile = writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true));
        assertFailure(runImport(writeExport(OLDER, 0), writeExport(NEWER, 1)), "different clusters or versions");
        assertFailure(
                runImport(writeReleasedExport(OLDER, ALL_SHARDS), writeReleasedExport(NEWER, ALL_SHARDS)), "0.3.0");
        assertFailure(runImport(writeExport(NEWER, ALL_SHARDS), otherFile), "cluster a1", "cluster b2");
        assertThat(readEdges()).isEmpty();

        assertFailure(
                runImport("--merge", writeExport(OLDER, 0), writeExport(NEWER, 1)),
                "still refuses checks",
                "end-restore");
        assertSuccess(runImport("--restore", writeExport(OLDER, 0), writeExport(NEWER, 1)));
        assertFailure(runImport(otherFile), "the restore in progress is of cluster a1", "nothing was imported");
        client.endRestore();

        assertThat(source.getEdges(NEWER)).containsAll(readEdges());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnInterruptedRestoreOpenAfterAnotherClustersWholeExport(boolean isNamed) throws IOException {
        String file = writeExport(NEWER, ALL_SHARDS);
        assertFailure(runIntercepted(path -> !path.endsWith("/edges"), file), "refuses checks");

        assertFailure(
                runImport("--merge", writeFile(otherSource.createExport(NEWER, ALL_SHARDS, isNamed))),
                "no export of cluster a1",
                "still refuses checks");
        assertThat(isRestoring()).isTrue();

        assertSuccess(runImport(file));
        assertThat(readEdges()).containsAll(source.getEdges(NEWER)).containsAll(otherSource.getEdges(NEWER));
    }

    @Test
    void waitsForEachClusterOfAnInterruptedRun() throws IOException {
        String file = writeExport(NEWER, ALL_SHARDS);
        String otherFile = writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true));
        assertFailure(runIntercepted(path -> !path.endsWith("/edges"), "--restore", file, otherFile), "refuses checks");

        assertSuccess(runImport("--restore", file));
        assertThat(isRestoring()).isTrue();

        assertSuccess(runImport("--restore", otherFile));
        assertThat(isRestoring()).isFalse();
    }

    @Test
    void waitsForNoClusterWhoseExportWasRefused() throws IOException {
        assertSuccess(runImport(writeExport(NEWER, 0)));
        assertFailure(runImport(writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true))), "nothing was imported");

        assertSuccess(runImport(writeExport(NEWER, 1), writeExport(NEWER, 2)));

        assertRestored(NEWER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesNoDirectoryThatLacksAShard(boolean isBulk) throws IOException {
        client.writeEdges(List.of(PAYMENT));
        Path backup = Files.createDirectory(directory.resolve("backup"));
        Files.write(backup.resolve("shard-0000.jsonl"), source.createExport(NEWER, 0, true));
        Files.write(backup.resolve("shard-0002.jsonl"), source.createExport(NEWER, 2, true));
        String[] arguments = {"--merge", "--bulk=" + isBulk, backup.toString()};

        assertFailure(runImport(arguments), "lacks a shard's file", "nothing was imported");
        assertThat(readEdges()).containsExactly(PAYMENT);

        Files.write(backup.resolve("shard-0001.jsonl"), source.createExport(NEWER, 1, true));
        assertSuccess(runImport(arguments));
        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(NEWER));
    }

    @Test
    void liftsNoBanThatArrivesWhileTheEdgesBeforeAnUnbanAreWritten() throws IOException {
        List<String> nodes = ACCOUNTS.subList(0, 2);
        client.writeBans(nodes, true);

        Result result = runIntercepted(
                path -> {
                    if (path.endsWith("/edges")) {
                        client.writeBans(List.of(nodes.getFirst()), true);
                    }
                    return true;
                },
                writeFile(List.of("source,target", "account:0,card:0")),
                writeFile(List.of("node,banned", "account:0,false", "account:1,false")));

        assertThat(readBannedAccounts()).containsExactly(nodes.getFirst());
        assertThat(result.error()).contains("skipped account:0");
    }

    @Test
    void endsARestoreOfRelease030OnlyWithCompletesRestore() throws IOException {
        assertSuccess(runImport(writeReleasedExport(NEWER, 0), writeReleasedExport(NEWER, 1)));
        assertFailure(runImport(writeReleasedExport(NEWER, 2)), "--completes-restore");
        assertThat(isRestoring()).isTrue();

        assertSuccess(runImport("--completes-restore", writeReleasedExport(NEWER, 2)));

        assertRestored(NEWER);
    }

    @Test
    void keepsRestoredBansWhenAnotherClustersExportIsMerged() throws IOException {
        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        Result result = runImport("--merge", writeFile(otherSource.createExport(NEWER, ALL_SHARDS, true)));

        assertThat(listConflicts(result, "kept_ban")).isNotEmpty();
        assertThat(readBannedAccounts()).containsAll(listBannedAccounts(OLDER));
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
    void finishesBanListAcrossEndOfRestore() throws IOException {
        beginRestore();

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
    void keepsUnbanFromDuringRestoreWhenBanListResumesAfterIt() throws IOException {
        String[] arguments = {"--checkpoint=" + directory.resolve("checkpoint"), "--bans", writeFile(ACCOUNTS)};
        beginRestore();
        assertFailure(runIntercepted(path -> !path.endsWith("/bans"), arguments), "resume");
        client.writeBans(ACCOUNTS, false);
        client.endRestore();

        assertThat(runImport(arguments).error()).contains("skipped " + ACCOUNTS.getFirst());

        assertThat(readBannedAccounts()).isEmpty();
    }

    @Test
    void failsIfADirectoryLacksAShard() throws IOException {
        Path backup = Files.createDirectory(directory.resolve("backup"));
        Files.write(backup.resolve("shard-0000.jsonl"), source.createExport(NEWER, 0, true));
        Files.write(backup.resolve("shard-0002.jsonl"), source.createExport(NEWER, 2, true));

        assertFailure(runImport(backup.toString()), "lacks 1 of 3 shards (1)", "still refuses checks");
        assertSuccess(runImport("--restore", backup.toString()));
        assertSuccess(runImport(writeExport(NEWER, 1)));

        assertRestored(NEWER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncated", "gap", "bad row"})
    void leavesAnEmptyClusterAsItIsAfterADamagedExport(String damage) throws IOException {
        List<String> lines = source.createExport(NEWER, ALL_SHARDS, true);
        switch (damage) {
            case "truncated" -> lines.removeLast();
            case "gap" -> lines.remove(lines.size() - 2);
            default -> lines.set(0, lines.getFirst().replace("true", "tru"));
        }
        for (String argument : List.of(writeFile(lines), "-")) {
            for (boolean isBulk : List.of(false, true)) {
                try (var _ = new StandardInput(lines)) {
                    assertFailure(runImport("--bulk=" + isBulk, argument), "nothing");
                }
                assertThat(readEdges()).isEmpty();
            }
        }

        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        assertRestored(OLDER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverSucceedsWithAnIncompleteExportWhileChecksAreRefused(boolean isBulk) throws IOException {
        List<String> lines = source.createExport(NEWER, ALL_SHARDS, true);
        lines.remove(lines.size() - 2);
        String[] arguments = {"--bulk=" + isBulk, "--allow-incomplete-export", writeFile(lines)};

        assertSuccess(runImport(arguments));
        assertThat(readBannedAccounts()).isEqualTo(listBannedAccounts(NEWER));
        while (client.getStatus().graph().nodeCount() == 0) {
            ThreadUtils.sleepQuietly(Duration.ofMillis(20));
        }
        assertFailure(runImport(arguments), "--merge");
        beginRestore();

        assertFailure(runImport(arguments), "an incomplete export cannot end the restore");
    }

    @Test
    void listsAnUnbanThatPrecedesTheFileWithItsNode() throws IOException {
        String node = listBannedAccounts(NEWER).getLast();
        assertSuccess(runImport(writeExport(NEWER, (ACCOUNTS.indexOf(node) + 1) % SourceHistory.SHARD_COUNT)));
        assertSuccess(runImport(writeFile(List.of("node,banned", node + ",false"))));

        Result result = runImport(writeExport(NEWER, ALL_SHARDS));

        assertThat(listConflicts(result, "overridden_unban")).containsExactly(node);
        assertRestored(NEWER);
    }

    @Test
    void appliesTheBansOfAListThatResumesAfterTheRestore() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        String[] arguments = {"--checkpoint=" + checkpoint, "--bans", writeFile(ACCOUNTS)};
        assertFailure(runIntercepted(path -> !path.endsWith("/bans"), arguments), "resume");
        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertSuccess(runImport(arguments));

        assertThat(readBannedAccounts()).isEqualTo(ACCOUNTS);
    }

    @Test
    void refusesABasedOnVersionThatTheExportedClusterMayHaveIssued() throws IOException {
        assertSuccess(runImport(writeExport(NEWER, ALL_SHARDS)));

        assertThatThrownBy(() -> client.changeBans(ACCOUNTS, false, NEWER)).hasMessageContaining("skipped");
    }

    @Test
    void refusesAnExportAsAStream() throws IOException {
        assertFailure(runImport("--stream", writeExport(NEWER, ALL_SHARDS)), "--stream takes no export");

        assertThat(readEdges()).isEmpty();
    }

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
    void endsWithOlderExportAfterCancelledLoadOfNewerOne() throws IOException {
        String badTable = writeFile(List.of("source,target", "a:1,b:1", "a:2,"));
        assertThat(runImport("--bulk", writeExport(NEWER, ALL_SHARDS), badTable).error())
                .contains("has left nothing");

        assertSuccess(runImport(writeExport(OLDER, ALL_SHARDS)));

        assertRestored(OLDER);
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
    void takesNoBareNodeOfAnOlderFileForAnUnban() throws IOException {
        String edge = "{\"source\":\"account:a\",\"target\":\"card:a\",\"type\":\"link\",\"version\":2}";
        assertSuccess(runImport(
                "--restore",
                writeFile(List.of(
                        edge,
                        "{\"node\":\"account:bare\",\"banned\":false,\"version\":1}",
                        "{\"end\":true,\"version\":2,\"edgeCount\":1}"))));
        assertThat(isRestoring())
                .as("an unban after an edge shows no second shard")
                .isTrue();

        assertSuccess(runImport(writeFile(List.of(
                "{\"node\":\"account:bare\",\"banned\":true,\"version\":3}",
                edge,
                "{\"end\":true,\"version\":3,\"edgeCount\":1,\"clusterId\":\"a1\",\"shardCount\":1}"))));

        assertThat(client.readComponent("account:bare", ReadMode.FRESH)
                        .component()
                        .banned())
                .isTrue();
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

    private static List<String> listConflicts(Result result, String conflict) {
        return result.error()
                .lines()
                .filter(line -> line.endsWith("\"conflict\":\"" + conflict + "\"}"))
                .map(Failable.asFunction(
                        line -> new ObjectMapper().readTree(line).get("node").asText()))
                .toList();
    }

    private List<String> listLiftedBans() {
        List<String> nodes = listBannedAccounts(OLDER).stream()
                .filter(node -> !source.isBanned(node, NEWER))
                .toList();
        assertThat(nodes).isNotEmpty();
        return nodes;
    }

    private static void assertFailure(Result result, String... expectedTexts) {
        assertThat(result.exitCode()).as(result.error()).isOne();
        assertThat(result.error()).contains(expectedTexts);
    }

    private String exportCluster() throws IOException {
        return writeFile(runSuccessfully(cluster, "export").output().lines().toList());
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
