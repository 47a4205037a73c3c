package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster commands that start no process and contact no host. */
class ClusterCommandsTest {
    @TempDir
    Path path;

    @Test
    void refusesMoreShardsThanServersCanHost() {
        assertThat(runFailingCommand("cluster", "start", "--directory", path, "--servers", 3, "--shards", 4096))
                .contains("limit of 64 for each server", "192");
        assertThat(runFailingCommand("cluster", "init", "--directory", path, "--shards", 193, "a", "b", "c"))
                .contains("limit of 64 for each server");
        assertThat(path.resolve("server-0")).doesNotExist();
        runCommand("cluster", "init", "--directory", path, "--shards", 192, "a", "b", "c");
    }

    @Test
    void writesConfigurationForEachServer() throws IOException {
        runCommand(
                "cluster",
                "init",
                "--directory",
                path,
                "--servers-per-host=2",
                "--data-directory=/data",
                "a.example@east,b.example:9000@west",
                "[2001:db8::1]");
        List<ServerConfig> configs = new ClusterDirectory(path).readConfigs();
        assertThat(configs).hasSize(6);
        ServerConfig config = configs.get(4);
        assertThat(config.server())
                .isEqualTo(new ServerAddress(4, "b.example:9003", "https://b.example:9002", "b.example", "west"));
        assertThat(config.httpBindAddress()).isEqualTo("0.0.0.0:9002");
        assertThat(config.dataDirectory()).isEqualTo("/data/server-4");
        assertThat(config.settings().shardCount()).isEqualTo(6);
        assertThat(config.countServersOnMachine()).isEqualTo(2);
        assertThat(configs.get(2).server().url()).isEqualTo("https://[2001:db8::1]:7400");
        assertThat(path.resolve("server-4").toFile().list())
                .containsExactlyInAnyOrder("config.json", "ca.pem", "server.pem", "server.key", "server-4.founding");
    }

    @Test
    void keepsServiceNamesInRenewedAndAddedCertificates() throws Exception {
        runCommand("cluster", "init", "--directory", path, "--service-name=Graph.fraud.svc,192.0.2.7", "a", "b", "c");
        runCommand("cluster", "renew-certificates", "--directory", path);
        new Deployment(new ClusterDirectory(path))
                .configureServer(Host.parseHost("d").createAddress(3, 0), null);
        assertThat(readCertificateNames(0)).contains("a", "graph.fraud.svc", "192.0.2.7");
        assertThat(readCertificateNames(3)).contains("d", "graph.fraud.svc", "192.0.2.7");

        runCommand("cluster", "renew-certificates", "--directory", path, "--service-name=graph.example");
        assertThat(readCertificateNames(3)).contains("d", "graph.example").doesNotContain("graph.fraud.svc");
    }

    @Test
    void printsSecretsWithoutFoundingFilesOrAuthorityKey() throws IOException {
        runCommand("cluster", "init", "--directory", path, listPodHosts(3));
        JsonNode secrets = new ObjectMapper()
                .readTree(runCommand("cluster", "print-secrets", "--directory", path))
                .get("items");
        assertThat(secrets.findValuesAsText("name")).containsExactly("my-graph-servers", "my-graph-admin");
        assertThat(secrets.findValuesAsText("namespace")).containsOnly("fraud");
        assertThat(secrets.get(0).get("data").fieldNames())
                .toIterable()
                .hasSize(18)
                .allMatch(name -> name.matches("my-graph-[0-2]\\.(json|ca\\.pem|(peer|http)\\.(pem|key))"));
        assertThat(secrets.get(1).get("data").fieldNames())
                .toIterable()
                .containsExactly("admin.token", "ca.pem", "url");
    }

    @Test
    void refusesSecretsThatChartCannotUse() {
        runCommand("cluster", "init", "--directory", path.resolve("hosts"), "a", "b", "c");
        assertThat(runFailingCommand("cluster", "print-secrets", "--directory", path.resolve("hosts")))
                .contains("RELEASE-ORDINAL.RELEASE-peers.NAMESPACE.svc");
        runCommand("cluster", "init", "--directory", path.resolve("largest"), listPodHosts(50));
        runCommand("cluster", "print-secrets", "--directory", path.resolve("largest"));
        runCommand("cluster", "init", "--directory", path.resolve("oversized"), listPodHosts(70));
        assertThat(runFailingCommand("cluster", "print-secrets", "--directory", path.resolve("oversized")))
                .contains("a Secret holds at most 1048576");
    }

    private static String listPodHosts(int podCount) {
        return IntStream.range(0, podCount)
                .mapToObj(ordinal -> "my-graph-" + ordinal + ".my-graph-peers.fraud.svc")
                .collect(Collectors.joining(","));
    }

    private List<Object> readCertificateNames(int serverId) throws Exception {
        try (InputStream pem = Files.newInputStream(path.resolve("server-" + serverId + "/server.pem"))) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            return certificate.getSubjectAlternativeNames().stream()
                    .<Object>map(List::getLast)
                    .toList();
        }
    }

    @Test
    void acceptsHostNameWithUnderscore() throws IOException {
        runCommand("cluster", "init", "--directory", path, "graph_db_1:9000");
        ServerConfig config = new ClusterDirectory(path).readConfigs().getFirst();
        assertThat(config.server().peerAddress()).isEqualTo("graph_db_1:9001");
        assertThat(config.httpBindAddress()).isEqualTo("0.0.0.0:9000");
    }

    @Test
    void keepsSecretsPrivateAndNeverReplacesThem() throws IOException {
        String output = runCommand("cluster", "init", "--directory", path, "a.example");
        assertThat(output).contains("no redundancy");
        for (String name : List.of("ca.key", "read.token", "write.token", "admin.token", "server-0/server.key")) {
            Path file = path.resolve(name);
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
            assertThat(output + Files.readString(path.resolve("server-0/config.json")))
                    .doesNotContain(Files.readString(file).strip());
        }
        assertThat(runFailingCommand("cluster", "init", "--directory", path, "a.example"))
                .contains("already contains");
        assertThat(runFailingCommand("cluster", "stop", "--directory", path)).contains("'cluster init'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            init  | a.example:1,a.example:3,b.example           | at least 3 distinct hosts
            init  | a.example,b.example,c.example,a.example:7401 | two servers would use a.example:7401
            init  | a.example:70000                              | host:port
            init  | a.example@                                   | HOST[:PORT][@ZONE]
            start | --servers=0                                  | --servers 0 must be
            start | --shards=5000                                | shardCount=5000 must be
            start | --base-port=65530                            | --base-port 65530 must be
            start | --server=1                                   | contains no cluster
            stop  | --server=1                                   | contains no cluster
            """)
    void refusesInvalidInputAndWritesNothing(String command, String argument, String expectedMessage) {
        assertThat(runFailingCommand("cluster", command, "--directory", path, argument))
                .contains(expectedMessage);
        assertThat(path).isEmptyDirectory();
    }

    @Test
    void refusesUrlAsServiceName() {
        assertThat(runFailingCommand("cluster", "init", "--directory", path, "--service-name=https://graph:7400", "a"))
                .contains("without a scheme or a port");
        assertThat(path).isEmptyDirectory();
    }

    @Test
    void reportsPortInUseBeforeCreatingCluster() throws IOException {
        int port = TestPorts.reserveRange();
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LocalPorts.HOST))) {
            assertThat(runFailingCommand("cluster", "start", "--directory", path, "--base-port", port))
                    .contains("port " + port + " is in use");
        }
        assertThat(path.resolve("server-0")).doesNotExist();
    }

    @Test
    void letsExtraOptionsReplaceCollectorAndHeapSize() {
        assertThat(ServerJvmOptions.chooseOptions(1, 8, 16_384, List.of("-Xmx512m")))
                .noneMatch(option -> option.startsWith("-Xms") || option.contains("residentHeap"))
                .endsWith("-Xmx512m");
        assertThat(ServerJvmOptions.chooseOptions(1, 8, 16_384, List.of())).contains("-XX:+UseZGC");
        assertThat(ServerJvmOptions.chooseOptions(1, 8, 16_384, List.of("-XX:+UseG1GC")))
                .doesNotContain("-XX:+UseZGC")
                .contains("-Xms3072m")
                .noneMatch(option -> option.contains("residentHeap"))
                .endsWith("-XX:+UseG1GC");
    }

    @Test
    void refusesMemoryBelowTheMinimumUnlessTheHeapIsExplicit() {
        assertThatThrownBy(() -> ServerJvmOptions.chooseOptions(1, 2, 512, List.of()))
                .hasMessageContaining("at least 768 MiB")
                .hasMessageContaining("has 512 MiB");
        assertThat(ServerJvmOptions.chooseOptions(1, 2, 512, List.of("-Xmx200m")))
                .endsWith("-Xmx200m");
        assertThat(ServerJvmOptions.chooseOptions(1, 2, 768, List.of())).contains("-Xmx320m");
    }

    @Test
    void usesOnlyTheQuickCompilerForManyServersOnFewCores() {
        String option = "-XX:TieredStopAtLevel=1";
        assertThat(ServerJvmOptions.chooseOptions(100, 32, 131_072, List.of())).contains(option);
        assertThat(ServerJvmOptions.chooseOptions(64, 32, 131_072, List.of())).doesNotContain(option);
        assertThat(ServerJvmOptions.chooseOptions(12, 4, 131_072, List.of())).doesNotContain(option);
    }

    @Test
    void warmsUpOnlyServersWithACoreOfTheirOwn() {
        String option = "-Dstitchgraph.warmUpMillis=3000";
        assertThat(ServerJvmOptions.chooseOptions(3, 4, 16_384, List.of())).contains(option);
        assertThat(ServerJvmOptions.chooseOptions(6, 24, 16_384, List.of()))
                .contains("-Dstitchgraph.warmUpMillis=6000");
        assertThat(ServerJvmOptions.chooseOptions(3, 2, 16_384, List.of())).doesNotContain(option);
        assertThat(ServerJvmOptions.chooseOptions(16, 32, 65_536, List.of())).doesNotContain(option);
    }
}
