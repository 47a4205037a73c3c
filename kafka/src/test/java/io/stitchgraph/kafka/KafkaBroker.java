package io.stitchgraph.kafka;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One Kafka broker process, with clients for it. */
final class KafkaBroker implements AutoCloseable {
    /** The test's libraries without the plugin's, which a worker must find in the plugin archive. */
    static final String CLASS_PATH = Stream.of(
                    System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.matches(".*(/target/|/io/netty/|/protobuf-java/|/jackson-jr-objects/).*"))
            .collect(Collectors.joining(File.pathSeparator));

    final String address;
    final ChildProcess process;
    final Admin admin;
    final KafkaProducer<String, String> producer;

    /** The broker takes port and the next one. */
    KafkaBroker(Path directory, int port) throws Exception {
        address = "127.0.0.1:" + port;
        Path configFile = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                controller.quorum.voters=1@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
                log.dirs=%3$s
                auto.create.topics.enable=false
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                """.formatted(
                        address, port + 1, directory.resolve("broker-data")));
        Path logFile = directory.resolve("broker.log");
        List<String> options = List.of("-Xmx700m", "-XX:ActiveProcessorCount=4", "-cp", CLASS_PATH);
        new ChildProcess(
                        ChildProcess.TEST_JAVA_HOME,
                        logFile,
                        options,
                        "kafka.tools.StorageTool",
                        "format",
                        "--cluster-id=" + Uuid.randomUuid(),
                        "--config",
                        configFile)
                .awaitSuccess();
        process = new ChildProcess(ChildProcess.TEST_JAVA_HOME, logFile, options, "kafka.Kafka", configFile);
        admin = Admin.create(Map.of("bootstrap.servers", address));
        // A new partition may refuse the first batch and accept the second, after which it refuses the first for good
        // (KAFKA-15591).
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", address, "max.in.flight.requests.per.connection", 1),
                new StringSerializer(),
                new StringSerializer());
    }

    void createTopic(String topic, int partitionCount) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1)))
                .all()
                .get();
    }

    /** Appends values to the first partition of topic. */
    void writeValues(String topic, String... values) throws Exception {
        for (String value : values) {
            producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
        }
    }

    List<ConsumerRecord<String, String>> readRecords(String topic) {
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", address), new StringDeserializer(), new StringDeserializer())) {
            var partition = new TopicPartition(topic, 0);
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            while (consumer.position(partition) < endOffset) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
            return records;
        }
    }

    /** Returns the sum of the committed offsets of connector. */
    long readCommittedCount(String connector) throws Exception {
        return admin
                .listConsumerGroupOffsets("connect-" + connector)
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        process.kill();
    }
}
