package io.stitchgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A distributed Kafka Connect worker process, installed and configured as docs/kafka.md says. */
final class ConnectWorker implements AutoCloseable {
    private static final String JAVA_HOME =
            System.getenv().getOrDefault("STITCHGRAPH_WORKER_JAVA_HOME", ChildProcess.TEST_JAVA_HOME);
    private static final ObjectMapper JSON = new ObjectMapper();

    final Path pluginDirectory;
    final ChildProcess process;
    private final String url;
    private final String documentation;
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ConnectWorker(Path directory, int port, KafkaBroker broker, SecuredCluster cluster, String extraProperties)
            throws Exception {
        url = "http://127.0.0.1:" + port;
        pluginDirectory = Files.createDirectory(directory.resolve("plugins"));
        Path archive = Path.of("target/stitchgraph-kafka-" + System.getProperty("stitchgraph.version") + ".zip");
        var unzip = new ProcessBuilder(
                Path.of(ChildProcess.TEST_JAVA_HOME, "bin", "jar").toString(),
                "xf",
                archive.toAbsolutePath().toString());
        assertThat(unzip.directory(pluginDirectory.toFile()).start().waitFor()).isZero();
        documentation = Files.readString(Path.of("../docs/kafka.md"))
                .replace("/opt/connect-plugins", pluginDirectory.toString())
                .replace("/etc/stitchgraph", cluster.directory.toString())
                .replace("https://db1.example.com:7400", cluster.urls.get(0))
                .replace("https://db2.example.com:7400", cluster.urls.get(1))
                .replace("kafka1.example.com:9092", broker.address);
        Path configFile = Files.writeString(
                directory.resolve("worker.properties"),
                """
                bootstrap.servers=%s
                listeners=%s
                group.id=workers
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                config.storage.topic=connect-configs
                config.storage.replication.factor=1
                offset.storage.topic=connect-offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=connect-status
                status.storage.replication.factor=1
                status.storage.partitions=1
                plugin.discovery=service_load
                scheduled.rebalance.max.delay.ms=0
                """.formatted(broker.address, url)
                        + extraProperties
                        + findCodeBlocks("properties").getFirst());
        process = new ChildProcess(
                JAVA_HOME,
                directory.resolve("worker.log"),
                "-Xmx2g",
                "-XX:ActiveProcessorCount=8",
                "-cp",
                KafkaBroker.CLASS_PATH,
                "org.apache.kafka.connect.cli.ConnectDistributed",
                configFile);
    }

    void waitUntilReady() throws InterruptedException {
        ChildProcess.waitUntil(
                "the worker is ready", () -> sendRequest("GET", "/health", "").statusCode() == 200);
    }

    /** Returns the configuration of the documented connector exampleName, for topic and its own dead-letter topic. */
    ObjectNode createConfig(String exampleName, String topic) throws IOException {
        for (String block : findCodeBlocks("json")) {
            JsonNode example = JSON.readTree(block);
            if (example.get("name").asText().equals(exampleName)) {
                return ((ObjectNode) example.get("config"))
                        .put("topics", topic)
                        .put("errors.deadletterqueue.topic.name", topic + "-rejected");
            }
        }
        throw new AssertionError("docs/kafka.md has no connector " + exampleName);
    }

    /** Creates or updates a connector. The worker answers 409 or 500 during a rebalance. */
    void putConnector(String name, ObjectNode config) throws InterruptedException {
        sendUntilAccepted("PUT", "/connectors/" + name + "/config", config.toString());
    }

    void sendUntilAccepted(String method, String path, String body) throws InterruptedException {
        ChildProcess.waitUntil(method + " " + path + " succeeds", () -> {
            HttpResponse<String> response = sendRequest(method, path, body);
            if (response.statusCode() >= 300) {
                throw new IOException(response.body());
            }
            return true;
        });
    }

    JsonNode readTasks(String connector) throws IOException, InterruptedException {
        return JSON.readTree(sendRequest("GET", "/connectors/" + connector + "/status", "")
                        .body())
                .path("tasks");
    }

    HttpResponse<String> sendRequest(String method, String path, String body) throws IOException, InterruptedException {
        return httpClient.send(
                HttpRequest.newBuilder(URI.create(url + path))
                        .header("Content-Type", "application/json")
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    @Override
    public void close() {
        process.kill();
        httpClient.shutdownNow();
    }

    private List<String> findCodeBlocks(String language) {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(documentation)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
