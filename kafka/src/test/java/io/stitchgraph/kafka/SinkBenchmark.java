package io.stitchgraph.kafka;

import io.stitchgraph.client.Edge;
import io.stitchgraph.client.EdgeWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Alternately writes new payments through the client's EdgeWriter and through the sink. docs/kafka.md has the command. */
class SinkBenchmark {
    private static final int BASE_PORT = 29_300;
    private static final int PAYMENT_COUNT = Integer.getInteger("paymentCount", 1_500_000);
    private static final int BAN_COUNT = 50_000;
    private static final int ROUND_COUNT = 4;

    private record Payment(String accountId, String cardId, String deviceId) {
        /** Each payment has a new card. Accounts and devices repeat, so edges merge components. */
        static Payment create(String run, int index) {
            var random = new SplittableRandom(index);
            return new Payment(
                    run + "-" + random.nextInt(PAYMENT_COUNT),
                    run + "-" + index,
                    run + "-" + random.nextInt(PAYMENT_COUNT));
        }
    }

    private SecuredCluster cluster;
    private KafkaBroker broker;
    private ConnectWorker worker;

    @Test
    void compareRates(@TempDir Path directory) throws Exception {
        try (var startedCluster = new SecuredCluster(
                        directory, BASE_PORT, List.of("-Xms4g", "-Xmx4g", "-XX:ActiveProcessorCount=8"));
                var startedBroker = new KafkaBroker(directory, BASE_PORT + 10);
                var startedWorker = new ConnectWorker(
                        directory, BASE_PORT + 20, startedBroker, startedCluster, "offset.flush.interval.ms=1000\n")) {
            cluster = startedCluster;
            broker = startedBroker;
            worker = startedWorker;
            cluster.waitUntilReady();
            worker.waitUntilReady();
            for (int round = 0; round < ROUND_COUNT; round++) {
                System.out.printf(
                        "RATE round=%d edges/s: client=%.0f oneTask=%.0f twoTasks=%.0f; bans/s: %.0f%n",
                        round,
                        measureClient("c" + round),
                        measureSink("s" + round, 1),
                        measureSink("t" + round, 2),
                        measureBans("b" + round));
            }
        }
    }

    private double measureClient(String run) {
        long startNanos = System.nanoTime();
        try (EdgeWriter writer = cluster.client.createEdgeWriter()) {
            for (int index = 0; index < PAYMENT_COUNT; index++) {
                Payment payment = Payment.create(run, index);
                writer.write(new Edge("account:" + payment.accountId(), "card:" + payment.cardId(), "paid_with"));
                writer.write(new Edge("account:" + payment.accountId(), "device:" + payment.deviceId(), "used"));
            }
        }
        return 2e9 * PAYMENT_COUNT / (System.nanoTime() - startNanos);
    }

    private double measureSink(String run, int taskCount) throws Exception {
        broker.createTopic(run, taskCount);
        for (int index = 0; index < PAYMENT_COUNT; index++) {
            Payment payment = Payment.create(run, index);
            broker.producer.send(new ProducerRecord<>(
                    run,
                    index % taskCount,
                    null,
                    "{\"account_id\":\"" + payment.accountId() + "\",\"card_id\":\"" + payment.cardId()
                            + "\",\"device_id\":\"" + payment.deviceId() + "\",\"amount\":12.5}"));
        }
        broker.producer.flush();
        worker.putConnector(run, worker.createConfig("payments", run).put("tasks.max", taskCount));
        ChildProcess.waitUntil(
                "the first payment is stored", () -> cluster.isConnected("card:" + run + "-0", "card:" + run + "-0"));
        return 2 * PAYMENT_COUNT / measureSecondsUntilCommit(run, PAYMENT_COUNT);
    }

    private double measureBans(String run) throws Exception {
        broker.createTopic(run, 1);
        for (int index = 0; index < BAN_COUNT; index++) {
            broker.producer.send(new ProducerRecord<>(
                    run,
                    "{\"account_id\":\"" + run + "-" + index + "\",\"banned\":true,\"reference\":\"CASE-" + index
                            + "\"}"));
        }
        broker.producer.flush();
        worker.putConnector(run, worker.createConfig("bans", run));
        ChildProcess.waitUntil("the first ban is stored", () -> cluster.isBanned("account:" + run + "-0"));
        return BAN_COUNT / measureSecondsUntilCommit(run, BAN_COUNT);
    }

    private double measureSecondsUntilCommit(String connector, long recordCount) throws InterruptedException {
        long startNanos = System.nanoTime();
        ChildProcess.waitUntil("every offset is committed", () -> broker.readCommittedCount(connector) == recordCount);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        worker.sendUntilAccepted("DELETE", "/connectors/" + connector, "");
        return seconds;
    }
}
