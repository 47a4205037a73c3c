package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.server.ServerConfig;
import io.stitchgraph.server.security.CertificateAuthority;
import io.stitchgraph.server.security.Tokens;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster from {@code cluster init}, with TLS and tokens. Loopback addresses stand for the hosts. */
@Timeout(300)
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have only one loopback address")
class DeploymentIT {
    private static final List<Edge> EDGES = List.of(new Edge("account:private", "card:private", "paid_with"));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path path;

    private final List<Process> processes = new ArrayList<>();
    private int port;

    @AfterEach
    void killServers() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void servesOnlyWithTokenAndAcceptsAddedServer() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        try (var writer = createClient(0, readToken("write"));
                var reader = createClient(1, readToken("read"));
                var anonymous = createClient(2, null)) {
            writer.writeEdges(EDGES);
            assertConnected(reader);
            assertRefused(() -> reader.writeEdges(EDGES), ErrorCode.PERMISSION_DENIED);
            assertRefused(() -> writer.removeServer(2), ErrorCode.PERMISSION_DENIED);
            assertRefused(anonymous::getStatus, ErrorCode.UNAUTHENTICATED);
        }

        // An interrupted addition, which the command must finish.
        new Deployment(new ClusterDirectory(path))
                .configureServer(Host.parseHost(getHost(3)).createAddress(3, 0), null);
        runCommand("cluster", "add-server", "--directory", path, getHost(3));
        assertThat(path.resolve("server-3/server-3.founding")).doesNotExist();
        startServer(3);
        String url = "--url=https://" + getHost(0);
        String caFile = "--ca-file=" + path.resolve("ca.pem");
        String tokenFile = "--token-file=" + path.resolve("admin.token");
        runCommand("cluster", "remove-server", url, caFile, tokenFile, "--id", 0);
        processes.getFirst().destroyForcibly();
        try (var reader = createClient(3, readToken("read"))) {
            assertConnected(reader);
        }

        url = "--url=https://" + getHost(1);
        assertThat(runFailingCommand("cluster", "force-verify", url, caFile, tokenFile))
                .contains("--accept-data-loss");
        assertThat(runCommand("cluster", "force-verify", url, caFile, tokenFile, "--accept-data-loss"))
                .contains("verified by force");
        assertThat(Files.readString(path.resolve("servers.log")))
                .contains("listens at https://")
                .doesNotContain(":private", readToken("read"), readToken("write"), readToken("admin"));
    }

    @Test
    void repeatsFailedAdditionWithCorrectedArguments() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        var directory = new ClusterDirectory(path);
        // The state that two failed registrations leave.
        for (int serverId : List.of(3, 4)) {
            new Deployment(directory)
                    .configureServer(Host.parseHost(getHost(serverId)).createAddress(serverId, 0), null);
        }
        try (var writer = createClient(0, readToken("write"))) {
            writer.writeEdges(EDGES);
        }

        assertThat(runCommand("cluster", "add-server", "--directory", path, getHost(3) + "@b"))
                .contains("Server 5 is added");
        Path dataRoot = path.resolve("volume");
        assertThat(runCommand("cluster", "add-server", "--directory", path, "--data-directory", dataRoot, getHost(4)))
                .contains("Server 4 is added");

        assertThat(directory.getConfigFile(3)).doesNotExist();
        assertThat(ServerConfig.read(directory.getConfigFile(4)).dataDirectory())
                .isEqualTo(dataRoot.resolve("server-4").toString());
        assertThat(directory.readUnfinishedAdditions()).isEmpty();
    }

    @Test
    void appliesOrRefusesArgumentsOfResumedAddition() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        var directory = new ClusterDirectory(path);
        new Deployment(directory).configureServer(Host.parseHost(getHost(3)).createAddress(3, 0), null);
        try (var writer = createClient(0, readToken("write"))) {
            writer.writeEdges(EDGES);
        }

        assertThat(runFailingCommand("cluster", "add-server", "--directory", path, "--resume", 3, getHost(4)))
                .contains("--resume cannot change");
        Path dataRoot = path.resolve("volume");
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            runCommand("cluster", "add-server", "--directory", path, "--resume", 3, "--data-directory", dataRoot);
        }
        assertThat(runFailingCommand(
                        "cluster", "add-server", "--directory", path, "--resume", 3, "--data-directory", path))
                .contains("--data-directory cannot change");
        assertThat(ServerConfig.read(directory.getConfigFile(3)).dataDirectory())
                .isEqualTo(dataRoot.resolve("server-3").toString());
    }

    @Test
    void finishesRetiredAdditionWhoseRegistrationTookEffectLate() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        var directory = new ClusterDirectory(path);
        var server = Host.parseHost(getHost(3)).createAddress(3, 0);
        new Deployment(directory).configureServer(server, null);
        directory.retireConfig(3);
        new Deployment(directory)
                .configureServer(Host.parseHost(getHost(3) + "@b").createAddress(4, 0), null);
        try (var admin = createClient(0, readToken("admin"))) {
            admin.writeEdges(EDGES);
            admin.addServer(
                    new ClusterStatus.Server(3, server.peerAddress(), server.url(), server.machine(), server.zone()));
        }

        assertThat(runCommand("cluster", "add-server", "--directory", path, getHost(3)))
                .contains("Server 3 is added");
        assertThat(runCommand("cluster", "add-server", "--directory", path, getHost(4)))
                .contains("Server 5 is added");
    }

    @Test
    void rotatesAuthorityAndTokenWithoutRestart() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        try (var writer = createClient(0, readToken("write"))) {
            writer.writeEdges(EDGES);
        }
        var directory = new ClusterDirectory(path);
        var authority = CertificateAuthority.create(
                        directory.readConfigs().getFirst().clusterId())
                .getCredentials();
        Files.writeString(path.resolve("ca.pem"), authority.certificatePem());
        Files.writeString(path.resolve("ca.key"), authority.keyPem());
        runCommand("cluster", "renew-certificates", "--directory", path);
        for (int serverId = 0; serverId < 3; serverId++) {
            Path configFile = directory.getConfigFile(serverId);
            Files.writeString(
                    configFile,
                    Files.readString(configFile)
                            .replace(Tokens.hashToken(readToken("read")), Tokens.hashToken("rotated")));
            Files.writeString(configFile.resolveSibling("ca.pem"), authority.certificatePem());
        }
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> Files.readAllLines(path.resolve("servers.log")).stream()
                                        .filter(line -> line.contains("reloaded the"))
                                        .count()
                                == 6))
                .isTrue();

        try (var reader = createClient(1, "rotated");
                var revoked = createClient(1, readToken("read"));
                var writer = createClient(2, readToken("write"))) {
            writer.writeEdges(List.of(new Edge("account:private", "device:private")));
            assertConnected(reader);
            assertRefused(revoked::getStatus, ErrorCode.UNAUTHENTICATED);
        }
    }

    @Test
    void givesAddedServerTheSettingsInUseAndReportsDifferences() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        // Each host runs a copy, so the operator's directory keeps the first tokens and placeholders.
        List<Path> hostConfigs = new ArrayList<>();
        for (int serverId = 0; serverId < 3; serverId++) {
            Path template = new ClusterDirectory(path).getConfigFile(serverId);
            hostConfigs.add(Files.writeString(
                    template.resolveSibling("host.json"),
                    Files.readString(template).replace("\"nan\"", "\"nan\", \"guest\"")));
            startServer(hostConfigs.getLast(), serverId);
        }
        Object[] status = {
            "status",
            "--url=https://" + getHost(0),
            "--ca-file=" + path.resolve("ca.pem"),
            "--token-file=" + path.resolve("read.token")
        };
        try (var writer = createClient(0, readToken("write"))) {
            writer.writeEdges(EDGES);
        }

        rotateWriteToken(hostConfigs.subList(0, 2));
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1), () -> runCommand(status).contains("exceptions are: 2")))
                .isTrue();
        assertThat(runCommand(status)).contains("DEGRADED");
        Path rotatedToken = Files.writeString(path.resolve("rotated.token"), "rotated");
        assertThat(runCommand(status[0], status[1], status[2], "--token-file=" + rotatedToken))
                .contains("DEGRADED", "exceptions are: 2");
        assertThat(runFailingCommand("cluster", "add-server", "--directory", path, getHost(3)))
                .contains("not equal on all servers");

        rotateWriteToken(hostConfigs.subList(2, 3));
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1), () -> runCommand(status).contains("HEALTHY")))
                .isTrue();
        runCommand("cluster", "add-server", "--directory", path, getHost(3));
        startServer(3);
        try (var writer = createClient(3, "rotated");
                var revoked = createClient(3, readToken("write"))) {
            URI addedUrl = URI.create("https://" + getHost(3));
            writer.writeEdges(EDGES);
            assertRefused(() -> revoked.getStatus(addedUrl), ErrorCode.UNAUTHENTICATED);
            assertRefused(() -> writer.getAccessSettings(addedUrl), ErrorCode.PERMISSION_DENIED);
        }
        assertThat(ServerConfig.read(new ClusterDirectory(path).getConfigFile(3))
                        .placeholderIds())
                .contains("guest");

        Files.move(path.resolve("server-3/config.json"), path.resolve("server-3/moved.json"));
        URI addedUrl = URI.create("https://" + getHost(3));
        assertThat(runFailingCommand(
                        "cluster",
                        "add-server",
                        "--directory",
                        path,
                        addedUrl.getHost() + ":" + (addedUrl.getPort() + 1)))
                .contains("two servers would use");
    }

    @Test
    void namesTheTokenFileOfAnAdditionAfterTheAdminTokenWasRotated() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        try (var writer = createClient(0, readToken("write"))) {
            writer.writeEdges(EDGES);
        }
        Path tokenFile = path.resolve("admin.token");
        String currentToken = readToken("admin");
        Files.writeString(tokenFile, "revoked");

        assertThat(runFailingCommand("cluster", "add-server", "--directory", path, getHost(3)))
                .contains(tokenFile.toString(), "STITCHGRAPH_TOKEN");

        Files.writeString(tokenFile, currentToken);
        runCommand("cluster", "add-server", "--directory", path, getHost(3));
    }

    private void rotateWriteToken(List<Path> configFiles) throws IOException {
        for (Path configFile : configFiles) {
            Files.writeString(
                    configFile,
                    Files.readString(configFile)
                            .replace(Tokens.hashToken(readToken("write")), Tokens.hashToken("rotated")));
        }
    }

    @Test
    void startsAndStopsTheServersOfEachHost() throws Exception {
        port = TestPorts.reserveRange();
        // The first host has the address on which free ports are tested, so it starts last.
        List<Integer> hostIndexes = List.of(2, 1, 0);
        assertThat(runCommand(
                        "cluster",
                        "init",
                        "--directory",
                        path,
                        "--servers-per-host=2",
                        getHost(0),
                        getHost(1),
                        getHost(2)))
                .contains("server-{1,4} -> 127.0.0.2");
        assertThat(runFailingCommand("cluster", "start", "--directory", path)).contains("several hosts");
        for (int hostIndex : hostIndexes) {
            Path hostDirectory = Files.createDirectory(path.resolve("host-" + hostIndex));
            for (String name : List.of("server-" + hostIndex, "server-" + (hostIndex + 3))) {
                Files.move(path.resolve(name), hostDirectory.resolve(name));
            }
        }
        try {
            for (int hostIndex : hostIndexes) {
                runCommand("cluster", "start", "--directory", path.resolve("host-" + hostIndex));
            }
            try (var writer = createClient(0, readToken("write"));
                    var reader = createClient(1, readToken("read"))) {
                writer.writeEdges(EDGES);
                runCommand("cluster", "stop", "--directory", path.resolve("host-0"));
                assertThat(LocalCluster.open(path.resolve("host-0")).getPid(3)).isNull();
                assertThat(runFailingCommand("cluster", "stop", "--delete", "--directory", path.resolve("host-1")))
                        .contains("does not delete");
                assertConnected(reader);
            }
        } finally {
            for (int hostIndex : hostIndexes) {
                runCommand("cluster", "stop", "--directory", path.resolve("host-" + hostIndex));
            }
        }
    }

    @Test
    void restoresWithTheWriteTokenAndEndsARestoreOnlyWithTheAdminToken() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < 3; serverId++) {
            startServer(serverId);
        }
        String url = "--url=https://" + getHost(0);
        String caFile = "--ca-file=" + path.resolve("ca.pem");
        String writeToken = "--token-file=" + path.resolve("write.token");
        Path firstShard = Files.writeString(path.resolve("shard-0.jsonl"), """
                {"source":"account:private","target":"card:private","type":"paid_with","version":1}
                {"end":true,"version":2,"edgeCount":1,"clusterId":"original","shard":0,"shardCount":2}
                """);
        Path secondShard = Files.writeString(path.resolve("shard-1.jsonl"), """
                {"node":"card:private","banned":true,"version":2}
                {"end":true,"version":2,"edgeCount":0,"clusterId":"original","shard":1,"shardCount":2}
                """);
        try (var reader = createClient(1, readToken("read"))) {
            reader.readVersion();
            assertRefused(() -> reader.beginRestore(0, null, 1, false), ErrorCode.PERMISSION_DENIED);
            assertThat(runCommand("import", url, caFile, writeToken, firstShard))
                    .contains("lacks 1 of 2 shards");
            assertThat(runFailingCommand("cluster", "end-restore", url, caFile, writeToken))
                    .contains("admin");
            assertThat(runFailingCommand("component", url, caFile, writeToken, "account:private"))
                    .contains("a restore is incomplete");

            runCommand("import", url, caFile, writeToken, secondShard);

            assertThat(reader.readComponent("account:private", ReadMode.FRESH)
                            .component()
                            .bannedCount())
                    .isOne();
            runCommand("cluster", "end-restore", url, caFile, "--token-file=" + path.resolve("admin.token"));
        }
    }

    /** Peers refuse a removed server for good, and must not take a replaced one for that. */
    @Test
    void admitsAReplacedServerAgainUntilItIsRemoved() throws Exception {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2), getHost(3));
        String shortDelay = "-Dstitchgraph.replaceAfterSeconds=5";
        for (int serverId = 0; serverId < 4; serverId++) {
            startServer(serverId, shortDelay);
        }
        try (var admin = createClient(1, readToken("admin"));
                var reader = createClient(0, readToken("read"))) {
            admin.writeEdges(EDGES);
            assertConnected(reader);
            processes.getFirst().destroyForcibly().waitFor();
            waitUntilSettled(admin, /* hostsShards= */ false);

            startServer(0, shortDelay);
            waitUntilSettled(admin, /* hostsShards= */ true);
            assertConnected(reader);

            processes.getLast().destroyForcibly().waitFor();
            waitUntilSettled(admin, /* hostsShards= */ false);
            runCommand(
                    "cluster",
                    "remove-server",
                    "--url=https://" + getHost(1),
                    "--ca-file=" + path.resolve("ca.pem"),
                    "--token-file=" + path.resolve("admin.token"),
                    "--id=0");
            startServer(0, shortDelay);
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(1),
                            () -> Files.readString(path.resolve("servers.log")).contains("server 0 was removed")))
                    .isTrue();
            assertThat(admin.getStatus().servers()).hasSize(3);
        }
    }

    /** Waits until no shard moves, and server 0 hosts some or none. */
    private static void waitUntilSettled(StitchgraphClient client, boolean hostsShards) throws Exception {
        assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> {
                    var shards = client.getStatus().shards();
                    return shards.stream().allMatch(shard -> shard.replicas().size() == 3)
                            && shards.stream()
                                            .anyMatch(shard -> shard.replicas().contains(0))
                                    == hostsShards;
                }))
                .isTrue();
    }

    private String getHost(int serverId) {
        return "127.0.0." + (serverId + 1) + ":" + port;
    }

    private void startServer(int serverId, String... jvmOptions) throws IOException {
        startServer(new ClusterDirectory(path).getConfigFile(serverId), serverId, jvmOptions);
    }

    private void startServer(Path configFile, int serverId, String... jvmOptions) throws IOException {
        ProcessBuilder builder = prepareServer(configFile, serverId);
        builder.command().addAll(1, List.of(jvmOptions));
        processes.add(builder.redirectOutput(ProcessBuilder.Redirect.appendTo(
                        path.resolve("servers.log").toFile()))
                .start());
    }

    private String readToken(String role) throws IOException {
        return Files.readString(path.resolve(role + ".token")).strip();
    }

    private StitchgraphClient createClient(int serverId, String token) {
        return new StitchgraphClient(new ClientOptions(List.of(URI.create("https://" + getHost(serverId))))
                .setCaFile(path.resolve("ca.pem"))
                .setToken(token)
                .setTimeout(Duration.ofMinutes(1)));
    }

    private static void assertConnected(StitchgraphClient client) {
        assertThat(client.readConnected("account:private", "card:private", ReadMode.FRESH)
                        .connected())
                .isTrue();
    }

    private static void assertRefused(Runnable call, ErrorCode expectedCode) {
        assertThatExceptionOfType(StitchgraphException.class)
                .isThrownBy(call::run)
                .extracting(StitchgraphException::getCode)
                .isEqualTo(expectedCode);
    }
}
