package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real server, used from a process with a broken locale, through HAProxy, and with few file descriptors. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EnvironmentIT {
    private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");

    @TempDir
    static Path path;

    private static Path home;
    private static int serverPort;
    private static StitchgraphClient client;

    @BeforeAll
    static void startServer() throws Exception {
        home = Files.createDirectory(path.resolve("home"));
        runProcess(new ProcessBuilder("cp", "-R", "../bin", "target/lib", home.toString()), 0);
        serverPort = TestPorts.reserveRange();
        runCommand(
                "cluster", "start", "--directory", path.resolve("cluster"), "--servers", 1, "--base-port", serverPort);
        client = StitchgraphClient.create("http://127.0.0.1:" + serverPort);
    }

    @AfterAll
    static void stopServer() {
        runCommand("cluster", "stop", "--directory", path.resolve("cluster"));
        client.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LANG=xx_XX.UTF-8",
                "LC_CTYPE=xx_XX.UTF-8",
                "LANG=C.UTF-8 LC_TIME=xx_XX",
                "LC_ALL=xx_XX",
                "LANG=C"
            })
    void bansTheGivenKeyUnderAMissingLocale(String variables) throws Exception {
        runInLocale(variables, "bin/stitchgraph ban \"$1\"$':M\\xc3\\xbchlweg'", 0);
        assertThat(client.readComponent(variables + ":Mühlweg", ReadMode.FRESH)
                        .component()
                        .banned())
                .isTrue();
    }

    @Test
    void namesTheLocaleForAnArgumentThatItCannotDecode() throws Exception {
        assertThat(runInLocale("LANG=C.UTF-8", "bin/stitchgraph ban $'M\\xfchlweg'", 2))
                .contains("argument 2", "LANG=C.UTF-8");
        assertThat(runInLocale(
                        "LANG=xx_XX.UTF-8",
                        "\"$JAVA_HOME/bin/java\" -jar lib/stitchgraph.jar ban $'M\\xc3\\xbchlweg'",
                        2))
                .contains("argument 2", "LANG=xx_XX.UTF-8");
    }

    @Test
    void exportsParquetWithoutAJvmWarning() throws Exception {
        client.writeBans(List.of("account:1"), true);
        assertThat(runInLocale("LANG=C.UTF-8", "bin/stitchgraph export --content components --output a.parquet", 0)
                        .lines())
                .singleElement()
                .asString()
                .startsWith("exported");
    }

    @Test
    void servesClientsUnderThePathPrefixOfHaproxy() throws Exception {
        assumeTrue(Files.isExecutable(HAPROXY), HAPROXY + " must be installed");
        int proxyPort = TestPorts.reserveRange();
        Path config = Files.writeString(path.resolve("haproxy.cfg"), """
                global
                    maxconn 100
                    nbthread 1
                defaults
                    mode http
                    log stdout format raw daemon
                    option log-health-checks
                    timeout connect 30s
                    timeout client 30s
                    timeout server 30s
                listen graph
                    bind 127.0.0.1:%d
                    option httpchk /health/ready
                    http-request deny unless { path_beg /graph/ }
                    http-request replace-path /graph(/.*) \\1
                    server server0 127.0.0.1:%d check
                """.formatted(proxyPort, serverPort));
        Process proxy = new ProcessBuilder(HAPROXY.toString(), "-db", "-f", config.toString())
                .redirectErrorStream(true)
                .start();
        String url = "http://127.0.0.1:" + proxyPort + "/graph";
        try (BufferedReader log = proxy.inputReader();
                var proxyClient = StitchgraphClient.create(url + "/");
                var browser = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .followRedirects(HttpClient.Redirect.NORMAL)
                        .build()) {
            assertThat(log.lines()
                            .filter(line -> line.contains("Health check"))
                            .findFirst()
                            .orElseThrow())
                    .contains("succeeded");

            proxyClient.writeEdges(List.of(new Edge("account:1", "card:9", "paid_with")));
            Path edges = Files.writeString(
                    path.resolve("edges.jsonl"), "{\"source\":\"account:2\",\"target\":\"card:9\"}\n");
            runCommand("import", "--url", url, edges);
            assertThat(runCommand("members", "--url", url, "card:9")).contains("account:1", "account:2");
            assertThat(runCommand("export", "--url", url)).contains("paid_with");
            assertThat(runCommand("status", "--url", url)).contains("HEALTHY");

            HttpResponse<String> page = browser.send(
                    HttpRequest.newBuilder(URI.create(url + "/console?node=a")).build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(page.uri()).hasToString(url + "/console/?node=a");
            assertThat(page.statusCode()).isEqualTo(200);
        } finally {
            proxy.destroyForcibly();
        }
    }

    @Test
    void keepsWritingBesideMoreConnectionsThanFileDescriptors() throws Exception {
        int port = TestPorts.reserveRange();
        String url = "http://127.0.0.1:" + port;
        runInLocale(
                "LANG=C",
                "ulimit -n 1024; bin/stitchgraph cluster start --directory limited --servers 1 --base-port " + port,
                0);
        List<Socket> idleSockets = new ArrayList<>();
        try (var writer = new StitchgraphClient(new ClientOptions(List.of(URI.create(url))).setIoThreadCount(1));
                var probe = HttpClient.newHttpClient()) {
            writer.writeEdges(List.of(new Edge("a", "b", "link")));
            while (idleSockets.size() < 1100) {
                idleSockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/health/live"))
                    .timeout(Duration.ofSeconds(30))
                    .build();
            assertThat(probe.send(request, HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(200);
            assertThat(writer.writeEdges(List.of(new Edge("b", "c", "link")), List.of("a"))
                            .components()
                            .getFirst()
                            .size())
                    .isEqualTo(3);
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
            runCommand("cluster", "stop", "--directory", home.resolve("limited"));
        }
    }

    @Test
    void keepsFileDescriptorsBesideConnectionsToPeerPort() throws Exception {
        int port = TestPorts.reserveRange();
        runInLocale(
                "LANG=C",
                "ulimit -n 1024; bin/stitchgraph cluster start --directory peer --servers 1 --base-port " + port,
                0);
        List<Socket> idleSockets = new ArrayList<>();
        try {
            while (idleSockets.size() < 1100) {
                idleSockets.add(new Socket(InetAddress.getLoopbackAddress(), port + 1));
            }
            runCommand("ban", "--url", "http://127.0.0.1:" + port, "account:1");
            assertThat(new ClusterDirectory(home.resolve("peer"))
                            .getConfigFile(0)
                            .resolveSibling("server.log"))
                    .content()
                    .doesNotContain("Too many open files");
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
            runCommand("cluster", "stop", "--directory", home.resolve("peer"));
        }
    }

    /** script gets variables as $1. Bash produces its non-ASCII bytes, so the locale of this JVM has no effect. */
    private static String runInLocale(String variables, String script, int expectedExitCode) throws Exception {
        var builder =
                new ProcessBuilder("bash", "-c", variables + " " + script, "bash", variables).directory(home.toFile());
        builder.environment().keySet().removeIf(name -> name.equals("LANG") || name.startsWith("LC_"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("STITCHGRAPH_URL", "http://127.0.0.1:" + serverPort);
        return runProcess(builder, expectedExitCode);
    }
}
