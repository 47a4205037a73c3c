package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three server processes whose data directories share a small tmpfs. Mounting it needs root or sudo. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class FullDiskIT {
    private static final int SERVER_COUNT = 3;
    private static final int BATCH_EDGE_COUNT = 2000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path path;

    private final List<Process> processes = new ArrayList<>();
    private boolean isMounted;
    private int port;

    @AfterEach
    void releaseDisk() throws Exception {
        killServers();
        if (isMounted) {
            runAsRoot("umount", getDisk().toString());
        }
    }

    @BeforeEach
    void startCluster() throws Exception {
        Files.createDirectory(getDisk());
        runAsRoot("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", getDisk().toString());
        isMounted = true;
        port = TestPorts.reserveRange();
        runCommand(
                "cluster",
                "init",
                "--directory",
                path,
                "--data-directory",
                getDisk(),
                getHost(0),
                getHost(1),
                getHost(2));
        startServers();
    }

    @Test
    void reportsDiskWithoutInodesAsFull() throws Exception {
        try (StitchgraphClient client = createClient(Duration.ofMinutes(1));
                StitchgraphClient shortTimeoutClient = createClient(Duration.ofSeconds(5))) {
            client.writeEdges(List.of(new Edge("account:1", "card:1", "link")));
            client.writeBans(List.of("account:1"), true);
            deleteInodeReserves();
            exhaustInodes();

            long edgeCount = 1 + writeUntilRefused(client, shortTimeoutClient);

            assertThat(Polling.waitUntil(
                            Duration.ofSeconds(30),
                            () -> Files.readString(path.resolve("servers.log"))
                                    .contains("Waiting for free disk space")))
                    .isTrue();
            assertThat(getDisk().toFile().getUsableSpace()).isGreaterThan(1L << 30);
            runAsRoot("mount", "-o", "remount,nr_inodes=10000", getDisk().toString());
            client.writeEdges(List.of(new Edge("account:2", "card:2", "link")));
            assertReadable(client, edgeCount + 1);
            assertThat(processes).allMatch(Process::isAlive);
        }
    }

    @Test
    void restartsWithoutFreeInodesAndResumesWithThem() throws Exception {
        try (StitchgraphClient client = createClient(Duration.ofMinutes(1))) {
            client.writeEdges(List.of(new Edge("account:1", "card:1", "link")));
            client.writeBans(List.of("account:1"), true);
            killServers();
            exhaustInodes();

            startServers();

            assertReadable(client, 1);
            assertThat(client.getStatus().writeRefusal()).contains("inodes");
            runAsRoot("mount", "-o", "remount,nr_inodes=10000", getDisk().toString());
            client.writeEdges(List.of(new Edge("account:2", "card:2", "link")));
            assertReadable(client, 2);
            assertThat(processes).allMatch(Process::isAlive);
        }
    }

    @Test
    void finishesStartWhoseWarmUpRunsOutOfSpace() throws Exception {
        try (StitchgraphClient client = createClient(Duration.ofMinutes(1))) {
            client.writeEdges(List.of(new Edge("account:1", "card:1", "link")));
            client.writeBans(List.of("account:1"), true);
            processes.removeFirst().destroyForcibly().onExit().join();
            // The warm-up needs 256 MiB beyond the margin.
            runAsRoot("mount", "-o", "remount,size=500m", getDisk().toString());
            startServer(0);
            Path configFile = new ClusterDirectory(path).getConfigFile(0);
            Path dataPath = ServerConfig.read(configFile).resolveDataDirectory(configFile);
            while (!Files.exists(dataPath.resolve("warm-up"))) {
                Thread.sleep(10);
            }

            fillDisk("first");

            assertReadable(client, 1);
            assertThat(processes).allMatch(Process::isAlive);
        }
    }

    @Test
    void servesReadsAndBansOnFullDiskAndResumesWithFreeSpace() throws Exception {
        try (StitchgraphClient client = createClient(Duration.ofMinutes(1));
                StitchgraphClient shortTimeoutClient = createClient(Duration.ofSeconds(5))) {
            client.writeEdges(List.of(new Edge("account:1", "card:1", "link")));
            long edgeCount = 1 + writeUntilRefused(client, shortTimeoutClient);
            assertThatThrownBy(() -> shortTimeoutClient.writeEdges(List.of(new Edge("account:1", "card:1", "link"))))
                    .isInstanceOfSatisfying(
                            StitchgraphException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED))
                    .hasMessageContainingAll("the disk of server", "Free or add disk space");

            fillDisk("first");
            client.writeBans(List.of("account:1"), true);
            // These deltas need a new block of the history files, which the disk does not have.
            client.writeBans(
                    IntStream.range(0, 100)
                            .mapToObj(index -> "device:" + "x".repeat(200) + index)
                            .toList(),
                    true);
            assertReadable(client, edgeCount);
            assertThat(processes).allMatch(Process::isAlive);

            killServers();
            fillDisk("second");
            startServers();
            assertReadable(client, edgeCount);
            while (!client.getStatus().ready()) {
                Thread.sleep(100);
            }

            runAsRoot("mount", "-o", "remount,size=1g", getDisk().toString());
            client.writeEdges(List.of(new Edge("account:2", "card:2", "link")));
            assertReadable(client, edgeCount + 1);
            assertThat(processes).allMatch(Process::isAlive);
        }
    }

    /** Returns the number of acknowledged edges. */
    private static long writeUntilRefused(StitchgraphClient statusClient, StitchgraphClient writer) {
        long edgeCount = 0;
        while (statusClient.getStatus().writeRefusal() == null) {
            try {
                writer.writeEdges(IntStream.range(0, BATCH_EDGE_COUNT)
                        .mapToObj(_ -> new Edge("account:" + UUID.randomUUID(), "card:" + UUID.randomUUID(), "link"))
                        .toList());
                edgeCount += BATCH_EDGE_COUNT;
            } catch (StitchgraphException failure) {
                assertThat(failure.getCode()).isIn(ErrorCode.RESOURCE_EXHAUSTED, ErrorCode.DEADLINE_EXCEEDED);
            }
        }
        return edgeCount;
    }

    private void assertReadable(StitchgraphClient client, long minEdgeCount) throws IOException {
        assertThat(client.readComponent("card:1", ReadMode.FRESH).component().bannedCount())
                .isEqualTo(1);
        Path exportFile = path.resolve(UUID.randomUUID() + ".jsonl");
        runCommand(
                "export",
                "--url=https://" + getHost(0),
                "--ca-file=" + path.resolve("ca.pem"),
                "--token-file=" + path.resolve("read.token"),
                "--output",
                exportFile);
        try (Stream<String> lines = Files.lines(exportFile)) {
            assertThat(lines.filter(line -> line.contains("\"source\"")).count())
                    .isGreaterThanOrEqualTo(minEdgeCount);
        }
    }

    /** Takes every free block, as another program might. */
    private void fillDisk(String fileName) {
        assertThatThrownBy(() -> {
                    try (OutputStream output = Files.newOutputStream(getDisk().resolve(fileName))) {
                        while (true) {
                            output.write(new byte[4096]);
                        }
                    }
                })
                .isInstanceOf(IOException.class);
    }

    /** Makes the first call that gets no inode wait. A server does not refill its reserve before a shortage. */
    private void deleteInodeReserves() throws IOException {
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            Path configFile = new ClusterDirectory(path).getConfigFile(serverId);
            Path dataPath = ServerConfig.read(configFile).resolveDataDirectory(configFile);
            try (Stream<Path> files = Files.list(dataPath.resolve("reserve-inodes"))) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Takes every free inode of a disk with ample free blocks. */
    private void exhaustInodes() throws IOException, InterruptedException {
        runAsRoot("mount", "-o", "remount,size=2g,nr_inodes=2000", getDisk().toString());
        assertThatThrownBy(() -> {
                    while (true) {
                        Files.createTempFile(getDisk(), "inode", "");
                    }
                })
                .isInstanceOf(IOException.class);
    }

    private void startServers() throws IOException {
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            startServer(serverId);
        }
    }

    private void startServer(int serverId) throws IOException {
        processes.add(prepareServer(new ClusterDirectory(path).getConfigFile(serverId), serverId)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        path.resolve("servers.log").toFile()))
                .start());
    }

    private void killServers() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        processes.clear();
    }

    private StitchgraphClient createClient(Duration timeout) throws IOException {
        return new StitchgraphClient(new ClientOptions(List.of(URI.create("https://" + getHost(0))))
                .setCaFile(path.resolve("ca.pem"))
                .setToken(Files.readString(path.resolve("admin.token")).strip())
                .setTimeout(timeout));
    }

    private static void runAsRoot(String... command) throws IOException, InterruptedException {
        List<String> prefix = System.getProperty("user.name").equals("root") ? List.of() : List.of("sudo", "-n");
        runProcess(
                new ProcessBuilder(
                        Stream.concat(prefix.stream(), Stream.of(command)).toList()),
                0);
    }

    private Path getDisk() {
        return path.resolve("disk");
    }

    private String getHost(int serverId) {
        return "127.0.0." + (serverId + 1) + ":" + port;
    }
}
