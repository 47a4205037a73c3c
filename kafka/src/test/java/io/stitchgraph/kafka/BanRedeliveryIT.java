package io.stitchgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Scripted redeliveries to writers in this JVM, which stand for successive tasks, with a real broker and cluster. */
@Timeout(200)
class BanRedeliveryIT {
    private static final int BASE_PORT = SecuredCluster.FIRST_TEST_PORT + 100;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static SecuredCluster cluster;
    private static KafkaBroker broker;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<Long> reportedOffsets = new ArrayList<>();
    private final ErrantRecordReporter reporter = (record, _) -> {
        reportedOffsets.add(record.kafkaOffset());
        return CompletableFuture.completedFuture(null);
    };
    private final Map<String, String> properties = new HashMap<>();
    private final List<String> contextCalls = new ArrayList<>();
    private ClusterBinding binding;
    private String topic;

    @BeforeAll
    static void startProcesses() throws Exception {
        cluster = new SecuredCluster(directory, BASE_PORT, SecuredCluster.SMALL_JVM_OPTIONS);
        broker = new KafkaBroker(directory, BASE_PORT + 10);
        cluster.waitUntilReady();
    }

    @AfterAll
    static void killProcesses() throws Exception {
        for (AutoCloseable resource :
                Stream.of(broker, cluster).filter(Objects::nonNull).toList()) {
            resource.close();
        }
    }

    @BeforeEach
    void createTopic(TestInfo test) throws Exception {
        topic = test.getTestMethod().orElseThrow().getName();
        broker.createTopic(topic, 1);
        connectTo(cluster);
        properties.putAll(Map.of(
                "name",
                "decisions",
                SinkConfig.BANS,
                "true",
                SinkConfig.NODE_PREFIX,
                topic + ":",
                SinkConfig.BOOTSTRAP_SERVERS,
                broker.address));
    }

    @AfterEach
    void closeWriters() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void appliesChangesOfOneNodeInOrder() {
        createWriter(reporter)
                .writeRecords(List.of(
                        createRecord(0, "a", true),
                        createRecord(1, "b", false),
                        createRecord(2, "a", true),
                        createRecord(3, "a", false),
                        createRecord(4, "b", true),
                        createRecord(5, "c", true),
                        createRecord(6, "c", false),
                        createRecord(7, "c", true)));
        assertThat(selectBanned("a", "b", "c")).containsExactly("b", "c");
    }

    @Test
    void storesReasonAndReferenceOfEachRecordOnce() {
        properties.put(SinkConfig.REFERENCE_COLUMN, "case.id");
        List<SinkRecord> records = List.of(
                createRecord(0, Map.of("node", "a", "banned", true, "reason", "line\nbreak", "case", Map.of("id", 7))),
                createRecord(1, Map.of("node", "b", "banned", true, "reason", "other")),
                createRecord(2, Map.of("node", "a", "banned", false, "reason", "appeal")));
        createWriter(reporter).writeRecords(records);
        createWriter(reporter).writeRecords(records);

        assertThat(listHistory("a")).containsExactly("true line break 7", "false appeal null");
        assertThat(listHistory("b")).containsExactly("true other null");
    }

    @Test
    void keepsDecisionsAfterCrashBetweenSendAndRecordOfProgress() {
        writeDecision("b", true);
        List<SinkRecord> records =
                List.of(createRecord(0, "a", true), createRecord(1, "b", false), createRecord(2, "guest", true));
        crashAfterSending(records);
        assertThat(selectBanned("a", "b")).containsExactly("a");
        writeDecision("a", false);
        writeDecision("b", true);

        // The redelivery has other boundaries than the first delivery.
        BanRecordWriter successor = createWriter(reporter);
        successor.writeRecords(records.subList(0, 1));
        successor.writeRecords(List.of(records.get(1), records.get(2), createRecord(3, "c", true)));
        assertThat(selectBanned("a", "b", "c")).containsExactly("b", "c");
        assertThat(reportedOffsets).containsExactly(2L);

        successor.writeRecords(List.of(createRecord(4, "a", true), createRecord(5, "b", false)));
        assertThat(selectBanned("a", "b")).containsExactly("a");
    }

    @Test
    void countsNoRepeatAsNewDecision() {
        List<SinkRecord> records = List.of(createRecord(0, "a", true), createRecord(1, "guest", true));
        crashAfterSending(records);
        long analystVersion = cluster.client.readVersion();
        createWriter(reporter).writeRecords(records);

        assertThat(cluster.client
                        .changeBans(List.of(topic + ":a"), false, analystVersion)
                        .skippedNodes())
                .isEmpty();
    }

    @Test
    void sendsRecordedBatchThatCrashedTaskNeverSent() {
        writeDecision("b", true);
        recordUnsentBatch(cluster.client.readVersion());
        createWriter(reporter).writeRecords(List.of(createRecord(0, "a", true), createRecord(1, "b", false)));
        assertThat(selectBanned("a", "b")).containsExactly("a");
    }

    @Test
    void yieldsToEveryOppositeDecisionIfRecordedVersionIsLost() {
        writeDecision("b", true);
        recordUnsentBatch(cluster.client.readVersion() + 1_000_000);
        createWriter(reporter).writeRecords(List.of(createRecord(0, "a", true), createRecord(1, "b", false)));
        assertThat(selectBanned("a", "b")).containsExactly("a", "b");
    }

    @Test
    void fencesPausedTaskThatHasLostItsPartition() {
        BanRecordWriter pausedWriter = createWriter(reporter);
        pausedWriter.writeRecords(List.of(createRecord(0, "a", true)));
        List<SinkRecord> records = List.of(createRecord(1, "b", true), createRecord(2, "null", true));
        createWriter(reporter).writeRecords(records);
        writeDecision("b", false);
        reportedOffsets.clear();

        assertThatThrownBy(() -> pausedWriter.writeRecords(records)).isInstanceOf(KafkaException.class);
        pausedWriter.writeRecords(records);
        assertThat(selectBanned("a", "b")).containsExactly("a");
        assertThat(reportedOffsets).containsExactly(2L);
    }

    @Test
    void appliesRecordsOfRecreatedTopic() throws Exception {
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(List.of(createRecord(0, "a", true)));
        recreateTopic();

        // The consumer's position has carried over to the new topic.
        writer.writeRecords(List.of(createRecord(1, "c", true)));
        assertThat(writer.takePartitionsToRewind()).containsExactly(new TopicPartition(topic, 0));
        writer.writeRecords(List.of(createRecord(0, "b", true), createRecord(1, "c", true)));

        assertThat(selectBanned("a", "b", "c")).containsExactly("a", "b", "c");
    }

    @Test
    void appliesFirstRecordOfRecreatedTopic() throws Exception {
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(List.of(createRecord(0, "a", true)));
        recreateTopic();

        writer.writeRecords(List.of(createRecord(0, "b", true)));
        assertThat(writer.takePartitionsToRewind()).containsExactly(new TopicPartition(topic, 0));
        writer.writeRecords(List.of(createRecord(0, "b", true)));

        assertThat(selectBanned("a", "b")).containsExactly("a", "b");
    }

    @Test
    void keepsRetriedRecordsOutOfProgressOfRecreatedTopic() throws Exception {
        var isFailing = new AtomicBoolean(true);
        BanRecordWriter writer = createWriter((record, error) -> {
            if (isFailing.getAndSet(false)) {
                throw new TimeoutException("scripted");
            }
            return reporter.report(record, error);
        });
        List<SinkRecord> records = List.of(createRecord(100, "a", true), createRecord(101, "guest", true));
        assertThatThrownBy(() -> writer.writeRecords(records)).hasMessage("scripted");
        recreateTopic();
        writer.writeRecords(records);

        createWriter(reporter).writeRecords(List.of(createRecord(0, "b", true)));

        assertThat(selectBanned("a", "b")).containsExactly("a", "b");
    }

    @Test
    void appliesRecordsThatReuseOffsetsOfTruncatedPartition() {
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(LongStream.range(0, 300)
                .mapToObj(offset -> createTimedBan(offset, "a", 1000 + offset))
                .toList());
        writeDecision("a", false);

        writer.writeRecords(List.of(createTimedBan(298, "a", 1298), createTimedBan(299, "backdated", 5)));
        createWriter(reporter)
                .writeRecords(
                        List.of(createTimedBan(0, "a", 1000), createTimedBan(1, "b", 2000), createTimedBan(2, "c", 9)));

        assertThat(selectBanned("a", "backdated", "b", "c")).containsExactly("backdated", "b", "c");
    }

    @Test
    void appliesOrReportsRecordsThatConsumerHadPassed() {
        BanRecordWriter writer = createWriter(reporter);
        List<SinkRecord> records = List.of(
                createTimedBan(0, "a", 10),
                createTimedBan(1, "b", 11),
                createTimedBan(2, "c", 12),
                createTimedBan(3, "d", 13),
                createTimedBan(4, "e", 14));
        writer.writeRecords(List.of(records.get(2)));
        writer.writeRecords(List.of(records.get(4)));
        writeDecision("b", true);
        writeDecision("b", false);
        writeDecision("c", false);

        writer.writeRecords(records);

        assertThat(selectBanned("a", "b", "c", "d", "e")).containsExactly("a", "d", "e");
        assertThat(reportedOffsets).containsExactly(1L);
    }

    @Test
    void keepsDecisionsThatClusterHasCopiedFromEarlierOne() {
        try (var progressTopic = new BanProgressTopic(new SinkConfig(properties));
                var lease = progressTopic.acquireLease(
                        new TopicPartition(topic, 0), progressTopic.readTopicId(topic), "earlier")) {
            lease.writeProgress(BanProgress.decode("3 3 7", null));
        }
        writeDecision("a", true);
        writeDecision("c", true);

        createWriter(reporter)
                .writeRecords(List.of(
                        createRecord(0, "a", false),
                        createRecord(1, "b", true),
                        createRecord(2, "b", false),
                        createRecord(3, "c", false)));

        assertThat(selectBanned("a", "b", "c")).containsExactly("a");
        assertThat(listHistory("b")).hasSize(2);
        assertThat(reportedOffsets).containsExactly(0L);
    }

    @Test
    void replaysBanThatFollowsCopiedUnbanOfEarlierRecord() throws Exception {
        List<SinkRecord> records =
                List.of(createRecord(0, "a", true), createRecord(1, "a", false), createRecord(2, "a", true));
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(records.subList(0, 1));
        long banVersion = cluster.client.readVersion();
        writer.writeRecords(records.subList(1, 2));
        long unbanVersion = cluster.client.readVersion();
        writer.writeRecords(records.subList(2, 3));

        SecuredCluster copy = switchToCopy(List.of(
                List.of("--version", banVersion), List.of("--after-version", banVersion, "--version", unbanVersion)));
        createWriter(reporter).writeRecords(records);

        assertThat(copy.isBanned(topic + ":a")).isTrue();
        assertThat(reportedOffsets).containsExactly(0L);
    }

    @Test
    void keepsDecisionsThatRestoredBackupHasAfterReplayedRecords() throws Exception {
        List<SinkRecord> records = new ArrayList<>(List.of(createRecord(0, "a", true), createRecord(1, "b", false)));
        LongStream.range(2, 200).forEach(offset -> records.add(createRecord(offset, "kept", true)));
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(records);
        writeDecision("a", false);
        writeDecision("b", true);
        writeDecision("d", true);
        long backupVersion = cluster.client.readVersion();
        records.addAll(
                List.of(createRecord(200, "c", true), createRecord(201, "d", false), createRecord(202, "e", true)));
        writer.writeRecords(records.subList(200, 203));

        SecuredCluster copy = switchToCopy(List.of(List.of("--version", backupVersion)));
        copy.client.writeBans(List.of(topic + ":e"), true);
        copy.client.writeBans(List.of(topic + ":e"), false);
        createWriter(reporter).writeRecords(records);

        assertThat(Stream.of("a", "b", "c", "d", "e", "kept").filter(id -> copy.isBanned(topic + ":" + id)))
                .containsExactly("b", "c", "kept");
        assertThat(reportedOffsets).containsExactly(0L, 1L, 202L);
    }

    @Test
    void appliesBackdatedAndOmittedRecordsFarBelowLastSentOne() {
        BanRecordWriter writer = createWriter(reporter);
        writer.writeRecords(LongStream.range(0, 2000)
                .filter(offset -> offset != 5)
                .mapToObj(offset -> createTimedBan(offset, "a", 1000 + offset))
                .toList());
        writeDecision("a", false);

        writer.writeRecords(List.of(createTimedBan(4, "a", 1004), createTimedBan(5, "omitted", 1005)));
        createWriter(reporter)
                .writeRecords(List.of(createTimedBan(700, "a", 1700), createTimedBan(701, "backdated", 5)));
        assertThat(selectBanned("a", "omitted", "backdated")).containsExactly("omitted", "backdated");

        writeDecision("backdated", false);
        createWriter(reporter)
                .writeRecords(List.of(
                        createTimedBan(4, "a", 1004),
                        createTimedBan(700, "a", 1700),
                        createTimedBan(701, "backdated", 5),
                        createTimedBan(1500, "new", 2500)));
        assertThat(selectBanned("a", "backdated", "new")).containsExactly("new");
        assertThat(reportedOffsets).isEmpty();
    }

    @Test
    void deletesPagesOfRecordsThatSourceHasDeleted() throws Exception {
        properties.put(SinkConfig.PROGRESS_TOPIC, topic + "-progress");
        broker.writeValues(topic, Stream.generate(() -> "{}").limit(250).toArray(String[]::new));
        broker.admin
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(250)))
                .all()
                .get();
        BanRecordWriter writer = createWriter(reporter);
        for (long start = 0; start < 500; start += 100) {
            writer.writeRecords(LongStream.range(start, start + 100)
                    .mapToObj(offset -> createRecord(offset, "a", true))
                    .toList());
        }

        assertThat(broker.readRecords(topic + "-progress"))
                .filteredOn(record -> record.value() == null)
                .extracting(record -> record.key().replaceAll(".*@", ""))
                .containsExactly("0", "100");
    }

    @Test
    void requestsCommitOfEdgesAfterOneSecond() throws InterruptedException {
        properties.keySet().removeAll(List.of(SinkConfig.BANS, SinkConfig.NODE_PREFIX));
        properties.put(SinkConfig.ISOLATION_LEVEL, "read_committed");
        StitchgraphSinkTask task = startTask();

        task.put(List.of(createRecord(0, Map.of("source", "account:1", "target", "card:1"))));
        assertThat(contextCalls).endsWith("timeout").doesNotContain("requestCommit");
        Thread.sleep(1000);
        task.put(List.of());

        assertThat(contextCalls).containsOnlyOnce("requestCommit");
    }

    @Test
    void refusesToStartIfConsumerCannotExcludeAbortedTransactions() {
        assertThatThrownBy(this::startTask)
                .isInstanceOf(ConnectException.class)
                .hasMessageContaining("consumer.override.isolation.level=read_committed");
    }

    @Test
    void keepsReasonOfLaterBan() {
        recordUnsentBatch(cluster.client.readVersion());
        cluster.client.changeBans(List.of(topic + ":a"), true, BanOptions.NONE.withReason("analyst"));

        createWriter(reporter)
                .writeRecords(List.of(createRecord(0, Map.of("node", "a", "banned", true, "reason", "stream"))));

        assertThat(listHistory("a")).containsExactly("true analyst null");
    }

    @Test
    void stopsOnceAtSkippedBanWithoutDeadLetterTopic() {
        recordUnsentBatch(cluster.client.readVersion());
        writeDecision("a", false);
        List<SinkRecord> records =
                List.of(createRecord(0, "a", true), createRecord(1, "b", true), createRecord(2, "c", true));

        assertThatThrownBy(() -> createWriter(null).writeRecords(records))
                .hasMessageContaining("offset=0: its node has a later opposite decision");
        createWriter(null).writeRecords(records);

        assertThat(selectBanned("a", "b", "c")).containsExactly("b", "c");
    }

    @Test
    void continuesBatchWhoseVersionHasExpired() throws Exception {
        writeDecision("b", true);
        writeDecision("c", true);
        recordUnsentBatch(cluster.client.readVersion(), 3);
        writeDecision("c", false);
        try (var admin = new StitchgraphClient(
                new SinkConfig(properties).createClientOptions().setToken(cluster.readToken("admin")))) {
            admin.awaitOperation(admin.startRetention(admin.readVersion()).operationId(), _ -> {});
        }

        createWriter(reporter)
                .writeRecords(List.of(
                        createRecord(0, "a", true),
                        createRecord(1, "b", false),
                        createRecord(2, "c", true),
                        createRecord(3, "d", true)));

        assertThat(selectBanned("a", "b", "c", "d")).containsExactly("a", "b", "d");
        assertThat(reportedOffsets).containsExactly(1L, 2L);
    }

    @Test
    void commitsNoOffsetOfRefusedBatchThatRebalanceHasDropped() {
        properties.put(SinkConfig.PROGRESS_TOPIC, "not a topic");
        properties.put(SinkConfig.ISOLATION_LEVEL, "read_committed");
        StitchgraphSinkTask task = startTask();
        List<TopicPartition> partitions = List.of(new TopicPartition(topic, 0));
        task.open(partitions);
        assertThatThrownBy(() -> task.put(List.of(createRecord(0, "a", true))))
                .isInstanceOf(InvalidTopicException.class);

        task.close(partitions);
        task.open(partitions);
        task.put(List.of());

        assertThat(task.preCommit(Map.of(partitions.getFirst(), new OffsetAndMetadata(1))))
                .isEmpty();
    }

    @Test
    void appliesRecordThatStoppedTaskAfterCorrectionOfProperties() {
        List<SinkRecord> records = List.of(createRecord(0, "216.0", true), createRecord(1, "a", true));
        assertThatThrownBy(() -> createWriter(null).writeRecords(records)).hasMessageContaining("formatted number");
        properties.put(SinkConfig.VERBATIM_KEYS, "true");
        createWriter(null).writeRecords(records);
        assertThat(selectBanned("216.0", "a")).containsExactly("216.0", "a");
    }

    @Test
    void refusesProgressTopicWithRetention() {
        properties.put(SinkConfig.PROGRESS_TOPIC, topic);
        assertThatThrownBy(() -> createWriter(reporter).writeRecords(List.of(createRecord(0, "a", true))))
                .hasMessageContaining("needs cleanup.policy=compact");
        assertThat(selectBanned("a")).isEmpty();
    }

    /** records must have the id "guest". Only the cluster refuses it, so a writer without a reporter stops after sending. */
    private void crashAfterSending(List<SinkRecord> records) {
        assertThatThrownBy(() -> createWriter(null).writeRecords(records))
                .isInstanceOf(DataException.class)
                .hasMessageContaining("guest");
    }

    /** The task's context has no consumer. */
    private StitchgraphSinkTask startTask() {
        var task = new StitchgraphSinkTask();
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SinkTaskContext.class}, (_, method, _) -> {
                    contextCalls.add(method.getName());
                    return null;
                }));
        task.start(properties);
        resources.add(task::stop);
        return task;
    }

    /** Imports an export with each of exportOptions into a new cluster, to which the next writers send. */
    private SecuredCluster switchToCopy(List<List<Object>> exportOptions) throws Exception {
        var copy = new SecuredCluster(
                Files.createDirectory(directory.resolve(topic)), BASE_PORT + 20, SecuredCluster.SMALL_JVM_OPTIONS, 1);
        resources.add(copy);
        for (List<Object> options : exportOptions) {
            Path file = copy.directory.resolve("export.jsonl");
            cluster.runCommand(
                    "export",
                    Stream.concat(options.stream(), Stream.of("--output", file)).toArray());
            copy.waitUntilReady();
            copy.runCommand("import", file);
        }
        connectTo(copy);
        return copy;
    }

    private void connectTo(SecuredCluster target) throws Exception {
        properties.put(SinkConfig.URLS, target.urls.getFirst());
        properties.put(SinkConfig.TOKEN, target.readToken("write"));
        properties.put(SinkConfig.CA_FILE, target.directory.resolve("ca.pem").toString());
    }

    private void recreateTopic() throws Exception {
        broker.admin.deleteTopics(List.of(topic)).all().get();
        Uuid topicId = broker.admin
                .createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                .topicId(topic)
                .get();
        ChildProcess.waitUntil(
                "the broker knows the new topic",
                () -> broker.admin.listTopics().listings().get().stream()
                        .anyMatch(listing -> listing.topicId().equals(topicId)));
    }

    private SinkRecord createTimedBan(long offset, String id, long timestamp) {
        return new SinkRecord(
                topic,
                0,
                null,
                null,
                null,
                Map.of("node", id, "banned", true),
                offset,
                timestamp,
                TimestampType.CREATE_TIME);
    }

    private void recordUnsentBatch(long basedOnVersion) {
        recordUnsentBatch(basedOnVersion, 2);
    }

    private void recordUnsentBatch(long basedOnVersion, long endOffset) {
        createClient();
        try (var progressTopic = new BanProgressTopic(new SinkConfig(properties));
                var lease = progressTopic.acquireLease(
                        new TopicPartition(topic, 0), progressTopic.readTopicId(topic), binding.getClusterId())) {
            lease.writeProgress(BanProgress.decode("0 " + endOffset + " " + basedOnVersion, null));
        }
    }

    private StitchgraphClient createClient() {
        binding = new ClusterBinding();
        var client = new StitchgraphClient(
                new SinkConfig(properties).createClientOptions().setClusterBinding(binding));
        resources.add(client);
        client.readVersion();
        return client;
    }

    private BanRecordWriter createWriter(ErrantRecordReporter writerReporter) {
        var config = new SinkConfig(properties);
        StitchgraphClient client = createClient();
        var writer = new BanRecordWriter(
                client, binding, new RecordMapper(config), new BanProgressTopic(config), writerReporter);
        resources.add(writer);
        return writer;
    }

    private SinkRecord createRecord(long offset, String id, boolean isBanned) {
        return createRecord(offset, Map.of("node", id, "banned", isBanned));
    }

    private SinkRecord createRecord(long offset, Map<String, Object> value) {
        return new SinkRecord(topic, 0, null, null, null, value, offset);
    }

    private List<String> listHistory(String id) {
        List<String> changes = new ArrayList<>();
        cluster.client
                .listBans(topic + ":" + id, ReadMode.FRESH)
                .forEachRemaining(
                        entry -> changes.add(entry.banned() + " " + entry.reason() + " " + entry.reference()));
        return changes;
    }

    private void writeDecision(String id, boolean isBanned) {
        cluster.client.writeBans(List.of(topic + ":" + id), isBanned);
    }

    private List<String> selectBanned(String... ids) {
        return Stream.of(ids).filter(id -> cluster.isBanned(topic + ":" + id)).toList();
    }
}
