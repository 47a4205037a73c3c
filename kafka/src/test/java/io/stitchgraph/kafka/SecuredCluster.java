package io.stitchgraph.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Server processes with TLS and tokens. Unlike the sink's default, they take the id "guest" for a placeholder. */
final class SecuredCluster implements AutoCloseable {
    static final List<String> SMALL_JVM_OPTIONS =
            List.of("-Xmx700m", "-XX:ActiveProcessorCount=2", "-Dstitchgraph.warmUpMillis=0");
    static final int FIRST_TEST_PORT = Integer.getInteger("kafka.basePort", 29_100);
    private static final String JAR = "../cli/target/lib/stitchgraph.jar";

    final Path directory;
    final List<String> urls;
    final List<ChildProcess> servers = new ArrayList<>();
    final StitchgraphClient client;

    /** The servers take the six ports from basePort. */
    SecuredCluster(Path parentDirectory, int basePort, List<String> jvmOptions) throws Exception {
        this(parentDirectory, basePort, jvmOptions, 3);
    }

    SecuredCluster(Path parentDirectory, int basePort, List<String> jvmOptions, int serverCount) throws Exception {
        directory = parentDirectory.resolve("graph");
        List<String> hosts = IntStream.range(0, serverCount)
                .mapToObj(id -> "127.0.0." + (id + 1) + ":" + (basePort + 2 * id))
                .toList();
        urls = hosts.stream().map(host -> "https://" + host).toList();
        new ChildProcess(
                        ChildProcess.TEST_JAVA_HOME,
                        parentDirectory.resolve("init.log"),
                        "-jar",
                        JAR,
                        "cluster",
                        "init",
                        "--directory",
                        directory,
                        hosts)
                .awaitSuccess();
        var json = new ObjectMapper();
        for (int id = 0; id < hosts.size(); id++) {
            File configFile = directory.resolve("server-" + id + "/config.json").toFile();
            var config = (ObjectNode) json.readTree(configFile);
            config.putArray("placeholderIds").add("null").add("guest");
            json.writeValue(configFile, config);
            servers.add(new ChildProcess(
                    ChildProcess.TEST_JAVA_HOME,
                    parentDirectory.resolve("server-" + id + ".log"),
                    jvmOptions,
                    "-jar",
                    JAR,
                    "server",
                    "--config",
                    configFile,
                    "--id",
                    id));
        }
        client = new StitchgraphClient(
                new ClientOptions(urls.stream().map(URI::create).toList())
                        .setToken(readToken("admin"))
                        .setCaFile(directory.resolve("ca.pem"))
                        .setFailoverDelay(Duration.ofSeconds(1))
                        .setTimeout(Duration.ofSeconds(60)));
    }

    /** Runs a command of the launcher against this cluster, with the admin token. */
    void runCommand(String name, Object... arguments) throws Exception {
        new ChildProcess(
                        ChildProcess.TEST_JAVA_HOME,
                        directory.resolve("commands.log"),
                        List.of("-jar", JAR, name, "--url", urls.getFirst()),
                        List.of("--ca-file", directory.resolve("ca.pem")),
                        List.of("--token-file", directory.resolve("admin.token")),
                        List.of(arguments))
                .awaitSuccess();
    }

    String readToken(String role) throws IOException {
        return Files.readString(directory.resolve(role + ".token")).strip();
    }

    void waitUntilReady() throws InterruptedException {
        ChildProcess.waitUntil("the cluster answers", () -> client.readVersion() >= 0);
    }

    boolean isBanned(String node) {
        return client.readComponent(node, ReadMode.FRESH).component().banned();
    }

    boolean isConnected(String firstNode, String secondNode) {
        return client.readConnected(firstNode, secondNode, ReadMode.FRESH).connected();
    }

    @Override
    public void close() {
        client.close();
        servers.forEach(ChildProcess::kill);
    }
}
