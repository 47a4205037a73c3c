package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runFailingCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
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
                .contains("-Xms2048m")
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
    void warmsUpOnlyServersWithACoreOfTheirOwn() {
        String option = "-Dstitchgraph.warmUpMillis=3000";
        assertThat(ServerJvmOptions.chooseOptions(3, 4, 16_384, List.of())).contains(option);
        assertThat(ServerJvmOptions.chooseOptions(6, 24, 16_384, List.of()))
                .contains("-Dstitchgraph.warmUpMillis=6000");
        assertThat(ServerJvmOptions.chooseOptions(3, 2, 16_384, List.of())).doesNotContain(option);
        assertThat(ServerJvmOptions.chooseOptions(16, 32, 65_536, List.of())).doesNotContain(option);
    }
}
