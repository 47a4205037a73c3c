package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.prepareServer;
import static io.stitchgraph.cli.cluster.Commands.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three servers with TLS and tokens, and a Prometheus that scrapes them as docs/monitoring.md says. */
final class ScrapedCluster implements AutoCloseable {
    private static final int SERVER_COUNT = 3;

    private final Path path;
    private final List<Process> processes = new ArrayList<>();
    private int port;

    ScrapedCluster(Path path) {
        this.path = path;
    }

    /** Returns once Prometheus has scraped a healthy cluster. rules is the content of its rule file. */
    void startProcesses(String rules) throws IOException, InterruptedException {
        port = TestPorts.reserveRange();
        runCommand("cluster", "init", "--directory", path, getHost(0), getHost(1), getHost(2));
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            startProcess(prepareServer(new ClusterDirectory(path).getConfigFile(serverId), serverId));
        }
        startPrometheus(rules);
        waitForResult("sum(stitchgraph_ready) == 3 and sum(stitchgraph_servers{state='up'}) == 9");
    }

    void killServer(int serverId) {
        processes.get(serverId).destroyForcibly();
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private void startPrometheus(String rules) throws IOException {
        Files.writeString(path.resolve("rules.yml"), rules);
        Files.writeString(path.resolve("prometheus.yml"), """
                global: { scrape_interval: 2s, evaluation_interval: 500ms }
                rule_files: [rules.yml]
                scrape_configs:
                  - job_name: stitchgraph
                    scheme: https
                    tls_config: { ca_file: ca.pem }
                    authorization: { credentials_file: read.token }
                    static_configs:
                      - targets: [%s]
                """.formatted(IntStream.range(0, SERVER_COUNT)
                .mapToObj(id -> '"' + getHost(id) + '"')
                .collect(Collectors.joining(", "))));
        startProcess(new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yml",
                        "--storage.tsdb.path=prometheus-data",
                        "--web.listen-address=" + getPrometheusAddress())
                .directory(path.toFile()));
    }

    private void startProcess(ProcessBuilder builder) throws IOException {
        processes.add(builder.redirectErrorStream(true)
                .redirectOutput(
                        path.resolve("process-" + processes.size() + ".log").toFile())
                .start());
    }

    void waitForResult(String expression) throws InterruptedException {
        while (runQuery(expression).isEmpty()) {
            Thread.sleep(200);
        }
    }

    /** Returns no series while Prometheus is starting. */
    JsonNode runQuery(String expression) {
        var mapper = new ObjectMapper();
        URI uri = URI.create(
                "http://" + getPrometheusAddress() + "/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8));
        try (var input = uri.toURL().openStream()) {
            return mapper.readTree(input).path("data").path("result");
        } catch (IOException _) {
            return mapper.createArrayNode();
        }
    }

    String getHost(int serverId) {
        return "127.0.0." + (serverId + 1) + ":" + port;
    }

    private String getPrometheusAddress() {
        return "127.0.0." + (SERVER_COUNT + 1) + ":" + port;
    }
}
