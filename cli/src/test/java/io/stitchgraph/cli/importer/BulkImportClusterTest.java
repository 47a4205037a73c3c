package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.input.BrokenInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bulk loads into a real process. The steps share one cluster, and the first needs it empty. */
@Timeout(300)
@Tag("slow")
class BulkImportClusterTest {
    @TempDir
    Path directory;

    private LocalCluster cluster;
    private StitchgraphClient client;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.start(directory.resolve("cluster"), 1, 3, TestPorts.reserveRange());
        client = new StitchgraphClient(new ClientOptions(cluster.getUrls()));
    }

    @AfterEach
    void deleteCluster() throws Exception {
        client.close();
        cluster.delete();
    }

    @Test
    void restoresLoadsInPartsAndLeavesNothingOfBadInput() throws IOException {
        restoreExport();
        loadInParts();
        loadBadInput();
        assertThat(runSuccessfully(cluster, "audit", "--json").output())
                .contains("\"edgeCount\":9002", "\"nodeCount\":9006", "\"largestComponentSize\":9001");
    }

    @Test
    void writesBansAfterEveryUploadAndBeforeTheEdgesAppear() throws IOException {
        client.writeBans(List.of("path:2"), true);
        String bans = writeFile("bans.csv", "node,banned\npath:1,true\npath:2,false\npath:3,false\n");
        String edges = writePath("edges.csv", 0, 5);

        CompletableFuture<Result> firstPart = startFirstPart("cancelled", bans, edges);
        runCommand(
                cluster,
                "import",
                "--bulk",
                "--load-name=cancelled",
                "--part=2/2",
                writeFile("bad.csv", "source,target\na:1,card:null\n"));
        assertThat(firstPart.join().error()).contains("has failed and left nothing");
        assertThat(readSize("path:1", ReadMode.FRESH)).isZero();

        firstPart = startFirstPart("complete", bans, edges);
        runSuccessfully(
                cluster,
                "import",
                "--bulk",
                "--load-name=complete",
                "--part=2/2",
                writeFile("more.csv", "node,banned\npath:3,true\n"));
        assertThat(firstPart.join().error()).contains("skipped path:3");
        long version = client.listOperations().getLast().version();
        assertThat(Stream.of(ReadMode.pinned(version), ReadMode.FRESH)
                        .map(mode ->
                                client.readComponent("path:0", mode).component().bannedCount()))
                .as("the unban of path:2 follows the edges, and that of path:3 does not undo the other part's ban")
                .containsExactly(3L, 2L);
    }

    @Test
    void refusesTheNameOfAnUndoneLoad() throws IOException {
        String[] command = {"import", "--bulk", "--load-name=undone", writePath("edges.csv", 0, 5)};
        runSuccessfully(cluster, command);
        String operationId = client.listOperations().getLast().operationId();
        runSuccessfully(cluster, "remove", "load", operationId, "--dry-run");
        runSuccessfully(cluster, "remove", "nodes", "unrelated:1", "--yes");
        runSuccessfully(cluster, command);
        runSuccessfully(cluster, "remove", "load", operationId, "--yes");

        Result rerun = runCommand(cluster, command);

        assertThat(rerun.exitCode()).isOne();
        assertThat(rerun.error()).contains("pass another --load-name");
    }

    @Test
    void acceptsRequiredVersionAndResumesCheckpointAfterRetention() throws IOException {
        Path checkpoint = directory.resolve("checkpoint");
        String edges = writePath("edges.csv", 0, 25_000);
        String rows = Files.readString(Path.of(edges));
        writeFile("edges.csv", rows + "path:1,null\n");
        runCommand(cluster, "import", "--stream", "--max-bad-rows=0", "--checkpoint=" + checkpoint, edges);
        long earlierVersion = client.readVersion();
        client.writeBans(List.of("path:1"), true);
        runSuccessfully(cluster, "retain", Long.toString(client.readVersion()), "--yes");

        assertThat(client.withRequiredVersion(() -> earlierVersion).readVersion())
                .isGreaterThan(earlierVersion);
        assertThatThrownBy(client.withRequiredVersion(() -> 2)::readVersion)
                .hasMessageContaining("precedes this cluster");
        assertThat(runCommand(cluster, "unban", "path:1", "--based-on-version=" + earlierVersion)
                        .error())
                .contains("VERSION_EXPIRED")
                .doesNotContain("may have taken effect", "add --based-on-version");
        writeFile("edges.csv", rows);
        assertThat(runSuccessfully(cluster, "import", "--checkpoint=" + checkpoint, edges)
                        .error())
                .contains("resuming after");
    }

    @Test
    void resumesNoCheckpointWhoseEdgesWereRemovedFromAConnectedComponent() throws IOException {
        var star = new StringBuilder();
        IntStream.rangeClosed(0, 25_000).forEach(index -> star.append("hub:0,path:" + index + "\n"));
        runSuccessfully(cluster, "import", writeFile("star.csv", star.toString()));
        long firstVersion = client.readVersion() + 1;
        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        String edges = writePath("edges.csv", 0, 25_000);
        String rows = Files.readString(Path.of(edges));
        writeFile("edges.csv", rows + "path:1,null\n");
        runCommand(cluster, "import", "--stream", "--max-bad-rows=0", checkpoint, edges);
        runSuccessfully(cluster, "remove", "versions", "" + firstVersion, "" + client.readVersion(), "--yes");
        writeFile("edges.csv", rows);

        Result rerun = runCommand(cluster, "import", checkpoint, edges);

        assertThat(rerun.exitCode()).isOne();
        assertThat(rerun.error()).contains("is not in this cluster");
    }

    @Test
    void loadsRowsOfFailedLoadAfterRetention() throws IOException {
        String bans = writeFile("bans.csv", "node,banned\npath:1,true\npath:2,true\n");
        String edges = writePath("edges.csv", 0, 5);
        try (var proxy = new InterceptingProxy(
                cluster.getUrls().getFirst(), path -> !path.endsWith("/v1/bans"), 401, "UNAUTHENTICATED")) {
            runCommand(proxy.getUrl(), "import", "--bulk", "--no-discovery", bans, edges);
        }
        client.cancelOperation(client.listOperations().getLast().operationId(), "test");
        client.writeBans(List.of("path:2"), true);
        client.writeBans(List.of("path:2"), false);
        runSuccessfully(cluster, "retain", Long.toString(client.readVersion()), "--yes");

        assertThat(runCommand(cluster, "import", "--bulk", bans, edges).error()).contains("skipped path:2");

        assertThat(client.readComponent("path:0", ReadMode.FRESH).component().bannedCount())
                .isOne();
    }

    @Test
    void refusesBanListThatMissesTheClustersNodes() throws IOException {
        client.writeEdges(List.of(new Edge("account:5001", "card:7"), new Edge("account:alice", "card:7")));
        while (client.getStatus().graph().largestComponents().isEmpty()) {
            LockSupport.parkNanos(20_000_000);
        }
        String ids = writeFile("ids.csv", "account_id\n5001\n5002\n");
        String headerless = writeFile("headerless.csv", "alice\n5001\n5002\n");

        assertThat(runCommand(cluster, "import", "--bans", ids).error()).contains("--node-prefix PREFIX");
        assertThat(runCommand(cluster, "import", "--bans", "--node-prefix=account:", headerless)
                        .error())
                .contains("headerless.csv:1: ", "--no-header");
        String addresses = writeFile("addresses.csv", "node\n10.0.0.1\nfe80::1\n00:1a:2b:3c:4d:5e\n");
        assertThat(runCommand(cluster, "import", "--bans", addresses).error()).contains("--node-prefix PREFIX");
        assertThat(readSize("5001", ReadMode.FRESH)).isZero();

        runSuccessfully(cluster, "import", "--bans", "--node-prefix=", ids);
        runSuccessfully(cluster, "import", "--bans", "--node-prefix=account:", ids);
        runSuccessfully(cluster, "import", "--bans", "--node-prefix=account:", "--no-header", headerless);
        assertThat(client.readComponent("card:7", ReadMode.FRESH).component().bannedCount())
                .isEqualTo(2);
    }

    @Test
    void keepsLoadResumableAfterRefusedToken() throws IOException {
        String[] command = {"import", "--bulk", "--no-discovery", "--load-name=rotated", writePath("edges.csv", 0, 5)};
        try (var proxy = new InterceptingProxy(
                cluster.getUrls().getFirst(), path -> !path.endsWith("/edges"), 401, "UNAUTHENTICATED")) {
            assertThat(runCommand(proxy.getUrl(), command).error())
                    .contains("UNAUTHENTICATED")
                    .doesNotContain("cancelled");
        }

        runSuccessfully(cluster, command);
        assertThat(client.listOperations()).hasSize(1);
    }

    @Test
    void keepsTheBanOfAnotherPartWhenAPartWithItsUnbanIsRerun() throws IOException {
        String unbans = writeFile("unbans.csv", "node,banned\npath:3,false\n");
        String bans = writeFile("bans.csv", "node,banned\npath:3,true\n");
        String edges = writePath("edges.csv", 0, 5);
        CompletableFuture<Result> firstPart = startFirstPart("rerun", unbans, edges);
        runSuccessfully(cluster, "import", "--bulk", "--load-name=rerun", "--part=2/2", bans);
        assertThat(firstPart.join().error()).contains("skipped path:3");

        startFirstPart("rerun", unbans, edges).join();

        assertThat(client.readComponent("path:3", ReadMode.FRESH).component().banned())
                .as("the ban of the second part")
                .isTrue();
    }

    @Test
    void keepsABanThatFollowsTheUploadWhenThePartIsResumed() throws IOException {
        client.writeBans(List.of("path:2", "path:3"), true);
        String unbans = writeFile("unbans.csv", "node,banned\npath:2,false\npath:3,false\n");
        String edges = writePath("edges.csv", 0, 5);
        var firstRun = new Thread(
                () -> runCommand(cluster, "import", "--bulk", "--load-name=resumed", "--part=1/2", unbans, edges));
        firstRun.start();
        awaitFinishedPart("resumed", firstRun::isAlive);
        while (firstRun.isAlive()) {
            firstRun.interrupt();
            LockSupport.parkNanos(20_000_000);
        }
        client.writeBans(List.of("path:3"), true);

        CompletableFuture<Result> secondRun = startFirstPart("resumed", unbans, edges);
        runSuccessfully(cluster, "import", "--bulk", "--load-name=resumed", "--part=2/2", writePath("more.csv", 5, 6));

        assertThat(secondRun.join().error()).contains("has this part's edges already", "skipped path:3");
        assertThat(Stream.of("path:2", "path:3")
                        .map(node -> client.readComponent(node, ReadMode.FRESH)
                                .component()
                                .banned()))
                .containsExactly(false, true);
    }

    @Test
    void keepsALaterBanWhenAPartThatEndedDuringARestoreIsRerun() throws IOException {
        String export = writeFile("export.jsonl", """
                {"source":"account:1","target":"card:1","type":"link","version":1}
                {"end":true,"version":1,"edgeCount":1,"clusterId":"a1","shardCount":1}
                """);
        String unbans = writeFile("unbans.csv", "node,banned\naccount:1,false\n");
        runSuccessfully(cluster, "import", "--bulk", "--load-name=restore", export, unbans);
        client.writeBans(List.of("account:1"), true);

        Result rerun = runCommand(cluster, "import", "--merge", "--bulk", "--load-name=restore", export, unbans);

        assertThat(rerun.error()).contains("skipped account:1");
        assertThat(client.readComponent("account:1", ReadMode.FRESH).component().banned())
                .isTrue();
    }

    @Test
    void keepsALaterUnbanWhenAPartWithItsBanIsRerun() throws IOException {
        String bans = writeFile("bans.csv", "node,banned\npath:1,true\npath:2,true\n");
        runSuccessfully(cluster, "import", "--bulk", "--load-name=rerun", bans);
        client.writeBans(List.of("path:1"), false);

        Result rerun = runCommand(cluster, "import", "--bulk", "--load-name=rerun", bans);

        assertThat(rerun.exitCode()).isOne();
        assertThat(rerun.error()).contains("skipped path:1", "did not store 1 ban");
        assertThat(List.of(isBanned("path:1"), isBanned("path:2"))).containsExactly(false, true);
    }

    @Test
    void keepsLaterDecisionsWhenAFailedLoadIsRerunAsANewOne() throws IOException {
        String bans = writeFile("bans.csv", "node,banned\npath:1,true\npath:2,true\npath:3,false\n");
        CompletableFuture<Result> firstPart = startFirstPart("failed", bans, writePath("edges.csv", 0, 5));
        BulkLoad secondPart = client.startLoad(new LoadPart("failed", 2, 2, 0, 0, 0), 1);
        secondPart.finishPartWithBans(0, 0, _ -> {}, () -> {
            while (!firstPart.isDone() && !(isBanned("path:1") && isBanned("path:2"))) {
                LockSupport.parkNanos(20_000_000);
            }
            client.cancelOperation(secondPart.getOperationId(), "test");
        });
        assertThat(firstPart.join().exitCode()).isOne();
        client.writeBans(List.of("path:1"), false);
        client.writeBans(List.of("path:3"), true);
        String[] command = {"import", "--bulk", bans, writePath("edges.csv", 0, 5)};

        Result rerun = runCommand(cluster, command);
        assertThat(rerun.exitCode()).isOne();
        assertThat(rerun.error()).contains("skipped path:1", "skipped path:3", "did not store 1 ban");
        assertThat(Stream.of("path:1", "path:2", "path:3").map(this::isBanned)).containsExactly(false, true, true);

        runSuccessfully(cluster, command);
        assertThat(Stream.of("path:1", "path:2", "path:3").map(this::isBanned))
                .as("after a load that is done, the list is a new decision")
                .containsExactly(true, true, false);
    }

    @Test
    void neverTakesAnotherPipeForTheInputOfAnEarlierRun() {
        String rows = formatPath(0, 60_000);
        String wrongRows = rows.replace("\npath:900,", "\nwrong:1,");
        assertThat(importPipe(wrongRows, true, "--load-name=piped").exitCode()).isEqualTo(1);
        assertThat(importPipe(rows, false, "--load-name=piped").exitCode()).isZero();
        assertThat(List.of(readSize("wrong:1", ReadMode.FRESH), readSize("path:0", ReadMode.FRESH)))
                .containsExactly(0L, 60_001L);

        assertThat(importPipe(rows, false, "--load-name=piped").exitCode()).isZero();
        assertThat(importPipe(wrongRows, false, "--load-name=piped"))
                .matches(result -> result.exitCode() == 1 && result.error().contains("has another input"));

        importPipe(wrongRows, true, "--load-name=parts", "--part=1/2");
        assertThat(importPipe(rows, false, "--load-name=parts", "--part=1/2").error())
                .contains("only with the --checkpoint");

        String checkpoint = "--checkpoint=" + directory.resolve("checkpoint");
        importPipe(rows, true, checkpoint);
        String operationId = client.listOperations().getLast().operationId();
        assertThat(importPipe(wrongRows, false, checkpoint).error()).contains("the input differs");
        assertThat(importPipe(rows, false, checkpoint).exitCode()).isZero();
        assertThat(client.getOperation(operationId).version()).isNotNull();
        assertThat(readSize("wrong:1", ReadMode.FRESH)).isZero();
    }

    /** Returns once the part is finished. */
    private CompletableFuture<Result> startFirstPart(String loadName, String bans, String edges) {
        var result = CompletableFuture.supplyAsync(
                () -> runCommand(cluster, "import", "--bulk", "--load-name=" + loadName, "--part=1/2", bans, edges));
        awaitFinishedPart(loadName, () -> !result.isDone());
        return result;
    }

    private void awaitFinishedPart(String loadName, BooleanSupplier isRunning) {
        while (isRunning.getAsBoolean()
                && client.listOperations().stream()
                        .noneMatch(load -> load.name().equals(loadName)
                                && !load.finishedParts().isEmpty())) {
            LockSupport.parkNanos(20_000_000);
        }
    }

    /** With isInterrupted, the command stops after rows and leaves its load unfinished, as a killed one does. */
    private Result importPipe(String rows, boolean isInterrupted, String... options) {
        InputStream original = System.in;
        System.setIn(new SequenceInputStream(
                new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)),
                isInterrupted
                        ? new BrokenInputStream(new IllegalStateException("interrupted"))
                        : InputStream.nullInputStream()));
        try {
            return runCommand(
                    cluster,
                    Stream.concat(Stream.of("import", "--bulk"), Stream.of(options))
                            .toArray(String[]::new));
        } finally {
            System.setIn(original);
        }
    }

    private void restoreExport() throws IOException {
        String export = writeFile("export.jsonl", """
                {"source":"account:1","target":"device:None","type":"link","version":1}
                {"source":"loop:1","target":"loop:1","type":"link","version":1}
                {"node":"account:1","banned":true,"version":2}
                {"node":"banned:1","banned":true,"version":2}
                {"node":"bare:1","version":3}
                {"end":true,"version":3,"edgeCount":2,"clusterId":"a1","shardCount":1}
                """);
        assertThat(runSuccessfully(cluster, "import", "--bulk", export).output())
                .contains("imported 2 edges and 2 bans");
        assertThat(client.readComponent("device:None", ReadMode.FRESH)
                        .component()
                        .bannedCount())
                .isEqualTo(1);
        assertThat(client.readVersion()).as("the restore's gap").isGreaterThan(1 << 22);

        Path secondExport = directory.resolve("second.jsonl");
        runSuccessfully(cluster, "export", "--output=" + secondExport);
        assertThat(Files.readAllLines(secondExport))
                .filteredOn(line -> line.contains("\"node\"") && !line.contains("\"banned\""))
                .singleElement()
                .matches(line -> line.matches("\\{\"node\":\"bare:1\",\"version\":\\d+}"));
    }

    private void loadInParts() throws IOException {
        String first = writePath("first.csv", 0, 3000);
        String second = writePath("second.csv", 3000, 6000);
        String third = writePath("third.csv", 6000, 9000);
        String[] firstPart = {"import", "--bulk", "--load-name=path", "--part=1/2", first, second};
        var firstResult = CompletableFuture.supplyAsync(() -> runSuccessfully(cluster, firstPart));
        runSuccessfully(cluster, "import", "--bulk", "--load-name=path", "--part=2/2", third);
        assertThat(firstResult.join().output()).contains("imported 6,000 edges");
        long version = client.listOperations().getLast().version();
        assertThat(List.of(readSize("path:0", ReadMode.pinned(version - 1)), readSize("path:0", ReadMode.FRESH)))
                .containsExactly(0L, 9001L);

        assertThat(runSuccessfully(cluster, firstPart).error()).contains("has this part's edges already");
        assertThat(runCommand(cluster, "import", "--bulk", "--load-name=path", "--part=1/2", third)
                        .error())
                .contains("has another input");
    }

    private void loadBadInput() throws IOException {
        String bad = writeFile("bad.csv", "source,target\npath:1,card:null\n");
        Result result = runCommand(cluster, "import", "--bulk", writePath("good.csv", 20_000, 40_000), bad);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.error()).contains("bad.csv:2", "has left nothing");
        assertThat(readSize("path:20000", ReadMode.FRESH)).isZero();
        assertThat(runSuccessfully(cluster, "operations").output()).contains("part 1 has bad input");
    }

    private boolean isBanned(String node) {
        return client.readComponent(node, ReadMode.FRESH).component().banned();
    }

    private long readSize(String node, ReadMode mode) {
        return client.readComponent(node, mode).component().size();
    }

    private String writePath(String name, int start, int end) throws IOException {
        return writeFile(name, formatPath(start, end));
    }

    private static String formatPath(int start, int end) {
        return IntStream.range(start, end)
                .mapToObj(index -> "path:" + index + ",path:" + (index + 1) + "\n")
                .collect(Collectors.joining("", "source,target\n", ""));
    }

    private String writeFile(String name, String content) throws IOException {
        return Files.writeString(directory.resolve(name), content).toString();
    }
}
