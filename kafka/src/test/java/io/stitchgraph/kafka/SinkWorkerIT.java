package io.stitchgraph.kafka;

import static io.stitchgraph.kafka.ChildProcess.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.VersionedEdge;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The plugin archive in a real worker, with the connectors of docs/kafka.md, a real broker and a secured cluster. */
@Timeout(400)
class SinkWorkerIT {
    private static final int BASE_PORT = SecuredCluster.FIRST_TEST_PORT;
    private static final int JAVA_17_CLASS_VERSION = 61;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static SecuredCluster cluster;
    private static KafkaBroker broker;
    private static ConnectWorker worker;

    @BeforeAll
    static void startProcesses() throws Exception {
        cluster = new SecuredCluster(directory, BASE_PORT, SecuredCluster.SMALL_JVM_OPTIONS);
        broker = new KafkaBroker(directory, BASE_PORT + 10);
        worker = new ConnectWorker(directory, BASE_PORT + 20, broker, cluster, """
                offset.flush.interval.ms=300
                session.timeout.ms=6000
                heartbeat.interval.ms=500
                consumer.session.timeout.ms=6000
                consumer.heartbeat.interval.ms=500
                """);
        cluster.waitUntilReady();
        worker.waitUntilReady();
    }

    @AfterAll
    static void killProcesses() throws Exception {
        for (AutoCloseable resource :
                Stream.of(worker, broker, cluster).filter(Objects::nonNull).toList()) {
            resource.close();
        }
    }

    @Test
    void hasOnlyClassesForJava17() throws Exception {
        List<Path> jars;
        try (Stream<Path> files = Files.walk(worker.pluginDirectory)) {
            jars = files.filter(file -> file.toString().endsWith(".jar")).toList();
        }
        assertThat(jars)
                .anyMatch(jar -> jar.toString().contains("stitchgraph-mapping"))
                .noneMatch(jar -> jar.toString().contains("kafka-clients"));
        for (Path jar : jars) {
            try (var zip = new ZipFile(jar.toFile())) {
                for (ZipEntry entry : Collections.list(zip.entries())) {
                    if (entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/versions/")) {
                        assertThat((int) ByteBuffer.wrap(
                                                zip.getInputStream(entry).readNBytes(8))
                                        .getShort(6))
                                .as("%s in %s", entry, jar)
                                .isLessThanOrEqualTo(JAVA_17_CLASS_VERSION);
                    }
                }
            }
        }
    }

    @Test
    void storesValidKeysAndSendsBadRecordsToDeadLetterTopic() throws Exception {
        cluster.client.writeEdges(List.of(new Edge("device:blocked", "device:other")));
        cluster.client.awaitOperation(
                cluster.client
                        .startRemoval(Removal.ofNodes(List.of("device:blocked"), true))
                        .operationId(),
                _ -> {});
        String[] values = {
            "{\"account_id\": 1, \"card_id\": 1, \"device_id\": \"d1\"}",
            "not JSON",
            "{\"account_id\": 2, \"card_id\": 1, \"device_id\": \"line\\nbreak\"}",
            "{\"account_id\": 3, \"card_id\": 1, \"device_id\": \"guest\"}",
            "{\"account_id\": 4, \"card_id\": 1, \"device_id\": \"blocked\"}",
            null,
            "{\"account_id\": null, \"card_id\": 2, \"device_id\": \"d1\"}"
        };
        broker.createTopic("mixed", 1);
        broker.writeValues("mixed", values);
        worker.putConnector("mixed", worker.createConfig("payments", "mixed"));
        waitForCommit("mixed", values.length);

        assertThat(listEdges("card:1"))
                .containsExactlyInAnyOrder(
                        new Edge("account:1", "card:1", "paid_with"),
                        new Edge("account:1", "device:d1", "used"),
                        new Edge("account:2", "card:1", "paid_with"),
                        new Edge("account:3", "card:1", "paid_with"),
                        new Edge("account:4", "card:1", "paid_with"),
                        new Edge("card:2", "device:d1", "used"));
        List<ConsumerRecord<String, String>> rejectedRecords = broker.readRecords("mixed-rejected");
        assertThat(rejectedRecords).extracting(ConsumerRecord::value).containsExactly(values[1], values[2], values[3]);
        assertThat(getErrorMessage(rejectedRecords.get(1)))
                .contains("offset=2", "'device_id' has the control character U+000A");
        assertThat(getErrorMessage(rejectedRecords.get(2))).contains("offset=3", "placeholder id 'guest'");
        worker.sendUntilAccepted("DELETE", "/connectors/mixed", "");
    }

    @Test
    void commitsNothingAfterRefusedTokenOrBadRecordWithoutDeadLetterTopic() throws Exception {
        broker.createTopic("refused", 1);
        broker.writeValues("refused", "{\"account_id\": \"r1\", \"card_id\": \"r1\"}");
        ObjectNode config = worker.createConfig("payments", "refused").put("tasks.max", "1");
        config.remove(List.of("errors.tolerance", "errors.deadletterqueue.topic.name"));
        worker.putConnector("refused", config.deepCopy().put("stitchgraph.token", cluster.readToken("read")));
        waitForFailure("refused", "PERMISSION_DENIED");
        assertThat(broker.readCommittedCount("refused")).isZero();

        worker.putConnector("refused", config);
        waitForCommit("refused", 1);
        assertThat(cluster.isConnected("account:r1", "card:r1")).isTrue();

        broker.writeValues("refused", "{\"account_id\": 1.5}");
        waitForFailure("refused", "errors.deadletterqueue.topic.name");
        assertThat(broker.readCommittedCount("refused")).isOne();
        worker.sendUntilAccepted("DELETE", "/connectors/refused", "");
    }

    @Test
    void ignoresAbortedTransaction() throws Exception {
        assertThat(storesAbortedEdge(
                        "committed",
                        worker.createConfig("payments", "committed").put(SinkConfig.ISOLATION_LEVEL, "read_committed")))
                .isFalse();
    }

    @Test
    void ignoresAbortedTransactionWithoutIsolationLevel() throws Exception {
        ObjectNode config = worker.createConfig("payments", "uncommitted");
        config.remove(SinkConfig.ISOLATION_LEVEL);
        assertThat(storesAbortedEdge("uncommitted", config)).isFalse();
    }

    @Test
    void appliesAbortedTransactionIfConnectorAsksForIt() throws Exception {
        ObjectNode config =
                worker.createConfig("payments", "asked").put(SinkConfig.ISOLATION_LEVEL, "read_uncommitted");
        assertThat(storesAbortedEdge("asked", config)).isTrue();
    }

    private static boolean storesAbortedEdge(String topic, ObjectNode config) throws Exception {
        String payment = "{\"account_id\": \"" + topic + "\", \"card_id\": \"%s\"}";
        broker.createTopic(topic, 1);
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker.address, "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, payment.formatted("aborted-" + topic)))
                    .get();
            producer.abortTransaction();
        }
        broker.writeValues(topic, payment.formatted("kept-" + topic));
        worker.putConnector(topic, config.put("tasks.max", "1"));
        // The abort's marker has an offset too, before or after the last record.
        ChildProcess.waitUntil("both records are committed", () -> broker.readCommittedCount(topic) >= 2);
        ChildProcess.waitUntil(
                "the last edge is stored", () -> cluster.isConnected("account:" + topic, "card:kept-" + topic));
        worker.sendUntilAccepted("DELETE", "/connectors/" + topic, "");
        return cluster.isConnected("account:" + topic, "card:aborted-" + topic);
    }

    @Test
    void refusesMisspelledProperty() throws Exception {
        ObjectNode config = worker.createConfig("payments", "unused").put("stitchgraph.sorce.prefix", "a:");
        var response = worker.sendRequest("PUT", "/connectors/misspelled/config", config.toString());
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("stitchgraph.sorce.prefix is unknown");
    }

    @Test
    void keepsLaterDecisionsAfterResetOfOffsets() throws Exception {
        broker.createTopic("replayed", 1);
        broker.writeValues("replayed", formatBan("p1", true), formatBan("p2", true), formatBan("p2", false));
        worker.putConnector("replayed", worker.createConfig("bans", "replayed"));
        waitForCommit("replayed", 3);
        assertThat(Stream.of("account:p1", "account:p2").filter(cluster::isBanned))
                .containsExactly("account:p1");
        cluster.client.writeBans(List.of("account:p1"), false);
        cluster.client.writeBans(List.of("account:p2"), true);

        worker.sendUntilAccepted("PUT", "/connectors/replayed/stop", "");
        worker.sendUntilAccepted("DELETE", "/connectors/replayed/offsets", "");
        assertThat(broker.readCommittedCount("replayed")).isZero();
        broker.writeValues("replayed", formatBan("p3", true));
        worker.sendUntilAccepted("PUT", "/connectors/replayed/resume", "");
        waitForCommit("replayed", 4);

        assertThat(Stream.of("account:p1", "account:p2", "account:p3").filter(cluster::isBanned))
                .containsExactly("account:p2", "account:p3");
        worker.sendUntilAccepted("DELETE", "/connectors/replayed", "");
    }

    @Test
    void losesNothingWhenWorkerBrokerAndServersAreKilledUnderLoad() throws Exception {
        broker.createTopic("payments", 4);
        broker.createTopic("bans", 2);
        worker.putConnector(
                "payments", worker.createConfig("payments", "payments").put("stitchgraph.timeout.ms", "2000"));
        worker.putConnector("bans", worker.createConfig("bans", "bans").put("stitchgraph.timeout.ms", "2000"));
        var isStopped = new AtomicBoolean();
        CompletableFuture<Integer> load =
                CompletableFuture.supplyAsync(() -> produceLoad(isStopped), task -> new Thread(task).start());
        try {
            waitForProgress();
            cluster.servers.get(0).kill();
            waitForProgress();

            // The worker dies with records that a cluster without a majority cannot have acknowledged.
            cluster.servers.get(1).kill();
            Thread.sleep(5000);
            assertThat(worker.readTasks("payments").findValuesAsText("state")).containsExactly("RUNNING", "RUNNING");
            worker.process.kill();
            cluster.servers.get(0).start();
            cluster.servers.get(1).start();
            worker.process.start();
            waitForProgress();

            broker.process.kill();
            broker.process.start();
            waitForProgress();

            // The same worker outlives an outage of all servers.
            cluster.servers.forEach(ChildProcess::kill);
            Thread.sleep(3000);
            for (ChildProcess server : cluster.servers) {
                server.start();
            }
            waitForProgress();
        } finally {
            isStopped.set(true);
        }
        int paymentCount = load.get();
        int bannedAccountCount = Math.ceilDiv(paymentCount, 10);
        waitForCommit("payments", paymentCount);
        waitForCommit("bans", bannedAccountCount + Math.ceilDiv(paymentCount, 100));

        Set<Edge> missingEdges = new HashSet<>();
        List<String> expectedBans = new ArrayList<>();
        for (int index = 0; index < paymentCount; index++) {
            missingEdges.add(new Edge("account:k" + index, "card:k" + index, "paid_with"));
            missingEdges.add(new Edge("account:k" + index, "device:shared", "used"));
            if (index % 10 == 0 && index % 100 != 0) {
                expectedBans.add("account:k" + index);
            }
        }
        assertThat(listEdges("device:shared")).hasSameSizeAs(missingEdges).allMatch(missingEdges::remove);
        List<String> actualBans = new ArrayList<>();
        cluster.client.listMembers("device:shared", true, ReadMode.FRESH).forEachRemaining(actualBans::add);
        assertThat(actualBans.stream().sorted().toList())
                .isEqualTo(expectedBans.stream().sorted().toList());
        assertThat(broker.readRecords("payments-rejected")).isEmpty();
        assertThat(broker.readRecords("bans-rejected")).isEmpty();
    }

    /** Sends up to 1,000 payments a second, bans each 10th account, and unbans each 100th. Returns the payment count. */
    private static int produceLoad(AtomicBoolean isStopped) {
        int index = 0;
        for (; !isStopped.get(); index++) {
            String id = "k" + index;
            broker.producer.send(new ProducerRecord<>(
                    "payments",
                    id,
                    "{\"account_id\": \"%1$s\", \"card_id\": \"%1$s\", \"device_id\": \"shared\"}".formatted(id)));
            if (index % 10 == 0) {
                broker.producer.send(new ProducerRecord<>("bans", id, formatBan(id, true)));
            }
            if (index % 100 == 0) {
                broker.producer.send(new ProducerRecord<>("bans", id, formatBan(id, false)));
            }
            LockSupport.parkNanos(1_000_000);
        }
        broker.producer.flush();
        return index;
    }

    /** Waits for two commits of each connector, because the first may be of records that were acknowledged before. */
    private static void waitForProgress() throws Exception {
        for (String connector : List.of("payments", "bans", "payments", "bans")) {
            long startCount = broker.readCommittedCount(connector);
            waitUntil(connector + " commits further offsets", () -> broker.readCommittedCount(connector) > startCount);
        }
    }

    private static void waitForCommit(String connector, long recordCount) throws InterruptedException {
        waitUntil(
                connector + " has committed " + recordCount + " records",
                () -> broker.readCommittedCount(connector) == recordCount);
    }

    private static void waitForFailure(String connector, String expectedText) throws InterruptedException {
        waitUntil(
                connector + " fails with " + expectedText,
                () -> worker.readTasks(connector).path(0).path("trace").asText().contains(expectedText));
    }

    private static List<Edge> listEdges(String node) {
        List<VersionedEdge> edges = new ArrayList<>();
        cluster.client.listEdges(node, ReadMode.FRESH).forEachRemaining(edges::add);
        return edges.stream()
                .map(edge -> new Edge(edge.source(), edge.target(), edge.type()))
                .toList();
    }

    private static String formatBan(String accountId, boolean isBanned) {
        return "{\"account_id\": \"" + accountId + "\", \"banned\": " + isBanned + "}";
    }

    private static String getErrorMessage(ConsumerRecord<String, String> record) {
        return new String(
                record.headers()
                        .lastHeader("__connect.errors.exception.message")
                        .value(),
                UTF_8);
    }
}
