package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.cli.Main;
import io.stitchgraph.cli.cluster.LocalCluster;
import io.stitchgraph.cli.cluster.TestPorts;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ComponentsResult;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.increment.Replicator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source and a standby of three processes each, and {@code replicate} as a seventh, all of which are killed under load. */
@Timeout(600)
class StandbyIT {
    private static final int SERVER_COUNT = 3;
    private static final int ROUND_COUNT = Integer.getInteger("standbyRoundCount", 6);
    private static final int KEY_COUNT = 400;

    @TempDir
    Path directory;

    private final Random random = new Random(Long.getLong("standbySeed", 1));
    private final AtomicBoolean isRunning = new AtomicBoolean(true);
    private final AtomicInteger removalCount = new AtomicInteger();
    private final AtomicInteger standbyReadCount = new AtomicInteger();

    /** The newest pair of a banned account and its later edge that the source has acknowledged, by time. */
    private final ConcurrentNavigableMap<Long, Integer> pairsByNanos = new ConcurrentSkipListMap<>();

    private LocalCluster source;
    private LocalCluster standby;
    private StitchgraphClient sourceClient;
    private StitchgraphClient standbyClient;
    private Process replicate;

    @BeforeEach
    void startClusters() throws Exception {
        source = LocalCluster.start(directory.resolve("source"), SERVER_COUNT, 3, TestPorts.reserveRange());
        standby = LocalCluster.start(directory.resolve("standby"), SERVER_COUNT, 7, TestPorts.reserveRange());
        sourceClient = createClient(source);
        standbyClient = createClient(standby);
    }

    @AfterEach
    void deleteClusters() throws Exception {
        isRunning.set(false);
        if (replicate != null) {
            replicate.destroyForcibly().waitFor();
        }
        sourceClient.close();
        standbyClient.close();
        source.delete();
        standby.delete();
    }

    @Test
    void promotedStandbyEqualsItsSourceAfterKillsOnBothSides() throws Exception {
        sourceClient.writeEdges(IntStream.range(0, 10_000)
                .mapToObj(index -> new Edge("old:" + index, "older:" + index / 7))
                .toList());
        replicate = startReplicate();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = Stream.<Consumer<Random>>of(
                            this::writeEdges, this::changeBans, this::removeItems, _ -> writePair(), _ -> readStandby())
                    .<Future<?>>map(step -> threads.submit(createLoop(step, new Random(random.nextLong()))))
                    .toList();
            try {
                for (int round = 0; round < ROUND_COUNT; round++) {
                    killProcesses(round);
                }
            } finally {
                isRunning.set(false);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
        assertThatThrownBy(() -> standbyClient.writeEdges(List.of(new Edge("a:1", "b:1"))))
                .hasMessageContaining("FAILED_PRECONDITION");
        assertThatThrownBy(() -> standbyClient.readComponent("a:1", ReadMode.FRESH))
                .hasMessageContaining("FAILED_PRECONDITION");

        runSuccessfully(standby, "cluster", "promote", "--catch-up", "--timeout-seconds=200");

        ExportedGraph expected = ExportedGraph.readFrom(sourceClient, ReadMode.FRESH);
        ExportedGraph.readFrom(standbyClient, ReadMode.FRESH).assertEqualTo(expected);
        assertThat(expected.bans()).isNotEmpty();
        assertThat(removalCount).hasValueGreaterThan(ROUND_COUNT);
        assertThat(standbyReadCount).hasValueGreaterThan(ROUND_COUNT);
        assertThat(replicate.waitFor()).isEqualTo(1);
        assertThat(readReplicateLog()).contains("promoted");
        runSuccessfully(standby, "audit");
        standbyClient.writeEdges(List.of(new Edge("a:1", "b:1")));
    }

    /** A retention needs every server, and a cluster refuses more than 16 unfinished ones. */
    @Test
    void keepsCopyingThroughRetentionsWhileStandbyServerIsDown() throws Exception {
        sourceClient.writeEdges(List.of(new Edge("account:1", "card:1")));
        long firstVersion = copyIncrement().version();
        standby.stopServer(SERVER_COUNT - 1);
        IntStream.range(0, 16).forEach(_ -> standbyClient.startRetention(firstVersion));
        long oldestVersion = sourceClient.writeEdges(List.of(new Edge("account:2", "card:1")));
        copyIncrement();
        sourceClient.awaitOperation(sourceClient.startRetention(oldestVersion).operationId(), _ -> {});

        long lastVersion = sourceClient.writeEdges(List.of(new Edge("account:3", "card:1")));
        assertThat(copyIncrement().sourceVersion()).isGreaterThanOrEqualTo(lastVersion);

        standby.startServer(SERVER_COUNT - 1);
        standbyClient.listOperations().forEach(started -> standbyClient.awaitOperation(started.operationId(), _ -> {}));
        long standbyVersion = standbyClient.readReplication().version();
        assertThat(copyIncrement().sourceOldestVersion()).isEqualTo(oldestVersion);
        standbyClient.listOperations().forEach(started -> standbyClient.awaitOperation(started.operationId(), _ -> {}));
        assertThat(standbyClient.getStatus().oldestVersion()).isGreaterThanOrEqualTo(standbyVersion);
    }

    /** A new instance reads the source's oldest version at once. */
    private ReplicationStatus copyIncrement() {
        return new Replicator(sourceClient, standbyClient, _ -> {})
                .copyIncrement()
                .standby();
    }

    /** The last round kills every server of the standby, and the one before it every server of the source. */
    private void killProcesses(int round) throws Exception {
        Thread.sleep(1000 + random.nextInt(2000));
        LocalCluster cluster = (ROUND_COUNT - round) % 2 == 0 ? source : standby;
        List<Integer> serverIds = round >= ROUND_COUNT - 2 ? List.of(0, 1, 2) : List.of(random.nextInt(SERVER_COUNT));
        for (int serverId : serverIds) {
            ProcessHandle server = ProcessHandle.of(cluster.getPid(serverId)).orElseThrow();
            server.destroyForcibly();
            server.onExit().get();
        }
        Thread.sleep(random.nextInt(2000));
        cluster.startServers(Duration.ofMinutes(2));
        Thread.sleep(random.nextInt(2000));
        assertThat(replicate.isAlive()).as(readReplicateLog()).isTrue();
        replicate.destroyForcibly().waitFor();
        replicate = startReplicate();
    }

    private Runnable createLoop(Consumer<Random> step, Random stepRandom) {
        return () -> {
            while (isRunning.get()) {
                step.accept(stepRandom);
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
        };
    }

    private void writeEdges(Random stepRandom) {
        sourceClient.writeEdges(drawEdges(stepRandom, 30));
    }

    private void changeBans(Random stepRandom) {
        // A ban of only blocked nodes would be refused.
        List<String> nodes = List.of(drawAccount(stepRandom), "unblocked:" + stepRandom.nextInt(KEY_COUNT));
        sourceClient.changeBans(
                nodes, stepRandom.nextBoolean(), BanOptions.NONE.withReason("reason " + stepRandom.nextInt(3)));
    }

    private void removeItems(Random stepRandom) {
        List<String> nodes =
                Stream.generate(() -> drawAccount(stepRandom)).limit(5).toList();
        Removal removal = switch (stepRandom.nextInt(4)) {
            case 0 -> Removal.ofNodes(nodes, stepRandom.nextBoolean());
            case 1 -> Removal.ofEdges(drawEdges(stepRandom, 200));
            case 2 -> Removal.ofNodes(nodes, false).withIsolatedNodes();
            default -> {
                long version = sourceClient.writeEdges(drawEdges(stepRandom, 10));
                LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
                yield Removal.ofVersions(version, version).withIsolatedNodes();
            }
        };
        OperationStatus status =
                sourceClient.awaitOperation(sourceClient.startRemoval(removal).operationId(), _ -> {});
        removalCount.addAndGet(status.state() == OperationStatus.State.DONE ? 1 : 0);
        sourceClient.unblockNodes(
                Stream.generate(() -> drawAccount(stepRandom)).limit(40).toList());
        LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    }

    private void writePair() {
        int index = pairsByNanos.size();
        sourceClient.writeBans(List.of("banned:" + index), true);
        sourceClient.writeEdges(List.of(new Edge("banned:" + index, "linked:" + index)));
        pairsByNanos.put(System.nanoTime(), index);
    }

    /** No version has an edge without its earlier ban, and a stale read has every ban that precedes its lag. */
    private void readStandby() {
        int endIndex = pairsByNanos.size() + 1;
        int startIndex = Math.max(0, endIndex - 400);
        List<String> nodes = IntStream.range(startIndex, endIndex)
                .boxed()
                .flatMap(index -> Stream.of("banned:" + index, "linked:" + index))
                .toList();
        ComponentsResult result;
        try {
            if (standbyClient.readReplication().sourceVersion() == 0) {
                return;
            }
            result = standbyClient.withTimeout(Duration.ofSeconds(2)).readComponents(nodes, ReadMode.stale(60_000));
        } catch (StitchgraphException failure) {
            assertThat(failure.getCode().isTransient()).as(failure.toString()).isTrue();
            return;
        }
        Map.Entry<Long, Integer> required = pairsByNanos.floorEntry(
                System.nanoTime() - Duration.ofMillis(result.lagMillis() + 2000).toNanos());
        for (int index = startIndex; index < endIndex; index++) {
            Component linked = result.components().get(2 * (index - startIndex) + 1);
            assertThat(linked.size() < 2 || linked.bannedCount() == 1)
                    .as("%s has its ban", linked)
                    .isTrue();
            assertThat(required == null
                            || index > required.getValue()
                            || result.components().get(2 * (index - startIndex)).banned())
                    .as("pair %d is within lagMillis=%d", index, result.lagMillis())
                    .isTrue();
        }
        standbyReadCount.incrementAndGet();
    }

    private static List<Edge> drawEdges(Random stepRandom, int edgeCount) {
        return Stream.generate(() -> {
                    int index = stepRandom.nextInt(KEY_COUNT);
                    return new Edge(
                            "account:" + index,
                            "card:" + (index + stepRandom.nextInt(20)),
                            "type" + stepRandom.nextInt(4));
                })
                .limit(edgeCount)
                .toList();
    }

    private static String drawAccount(Random stepRandom) {
        return "account:" + stepRandom.nextInt(KEY_COUNT);
    }

    private static StitchgraphClient createClient(LocalCluster cluster) {
        return new StitchgraphClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofMinutes(2)));
    }

    private Process startReplicate() throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "replicate",
                        "--from=" + joinUrls(source),
                        "--to=" + joinUrls(standby))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("replicate.log").toFile()))
                .start();
    }

    private String readReplicateLog() throws IOException {
        return Files.readString(directory.resolve("replicate.log"));
    }

    private static String joinUrls(LocalCluster cluster) {
        return cluster.getUrls().stream().map(URI::toString).collect(Collectors.joining(","));
    }
}
