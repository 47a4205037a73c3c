package io.stitchgraph.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.WorkerReport;
import io.stitchgraph.testkit.NetworkConditions;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobTest {
    private static final int SERVER_COUNT = 3;
    private static final int WORKER_COUNT = 5;
    private static final int RECORD_COUNT = 20_000;
    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(6);

    private JobCluster cluster = new JobCluster(1, SERVER_COUNT, 1 << 20);

    /** Sends each number below RECORD_COUNT to one worker, which answers with its square. */
    private static final class SquareExchange implements Exchange {
        final int[] handledCounts = new int[WORKER_COUNT * RECORD_COUNT];
        final long[] squares = new long[RECORD_COUNT];
        int nextNumber;

        @Override
        public boolean produceRecords(Outbox outbox) {
            for (int count = 0; count < 100; count++, nextNumber++) {
                outbox.beginRequest(nextNumber % WORKER_COUNT, nextNumber).writeInt(nextNumber);
            }
            return nextNumber < RECORD_COUNT;
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                int number = records.readInt();
                handledCounts[senderId * RECORD_COUNT + number]++;
                reply.writeVarint((long) number * number);
            }
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int number) -> squares[number] += reply.readVarint());
        }
    }

    private static void runRounds(Worker worker, int roundCount) {
        if (roundCount == 0) {
            worker.finishCommand(new byte[] {(byte) worker.getWorkerId()});
            return;
        }
        worker.getMemory().allocate(1000);
        var exchange = new SquareExchange();
        worker.runExchange(exchange, new long[] {roundCount, worker.getWorkerId()}, values -> {
            int[] expectedCounts = new int[exchange.handledCounts.length];
            Arrays.setAll(expectedCounts, index -> index % WORKER_COUNT == worker.getWorkerId() ? 1 : 0);
            assertThat(Arrays.mismatch(exchange.handledCounts, expectedCounts)).isEqualTo(-1);
            assertThat(IntStream.range(0, RECORD_COUNT).filter(n -> exchange.squares[n] != (long) n * n))
                    .isEmpty();
            assertThat(values[WORKER_COUNT - 1]).containsExactly(roundCount, WORKER_COUNT - 1);
            runRounds(worker, roundCount - 1);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void handlesEachRecordOnceOnAFaultyNetwork(long seed) {
        cluster = new JobCluster(seed, SERVER_COUNT, 1 << 20);
        cluster.hasChecks = seed % 2 == 0;
        cluster.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE
                        .withLoss(0.1)
                        .withDuplication(0.2)
                        .withReordering(0.2, Duration.ofMillis(400)));

        cluster.runJob(WORKER_COUNT, worker -> runRounds(worker, 3));

        assertThat(cluster.results).extracting(result -> (int) result[0]).containsExactly(0, 1, 2, 3, 4);
        assertThat(cluster.job.getReports())
                .allSatisfy(report -> assertThat(report.sentBytes()).isGreaterThan(3L * RECORD_COUNT * Integer.BYTES));
        assertNothingRemains();
    }

    @Test
    void failsWhenAServerPauses() {
        startEndlessJob();
        cluster.simulation.getServer(2).pause();

        assertUnavailable(2);
        cluster.simulation.getServer(2).resume();
        assertNothingRemains();
    }

    @Test
    void failsWhenAServerRestarts() {
        startEndlessJob();
        cluster.simulation.getServer(1).crash();
        cluster.startServer(1);

        assertUnavailable(1);
    }

    @Test
    void failsWhenOnlyALinkBetweenWorkersIsBroken() {
        startEndlessJob();
        cluster.simulation.getNetwork().blockLink(1, 2);

        assertThat(cluster.awaitEnd(FAILURE_TIMEOUT)).isTrue();
        assertThat(cluster.failure.message()).contains("cannot reach server");
        assertNothingRemains();
    }

    @Test
    void freesTheWorkersOfALostCoordinator() {
        startEndlessJob();
        cluster.simulation.getNetwork().isolateServer(0);

        assertNothingRemains();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oldJobOutlastsAPausedServer(int serverId) {
        startOldJob(3);
        cluster.simulation.getServer(serverId).pause();
        assertThat(cluster.awaitEnd(Duration.ofSeconds(17))).isFalse();
        cluster.simulation.getServer(serverId).resume();

        assertThat(cluster.awaitEnd(Duration.ofSeconds(60))).isTrue();
        assertThat(cluster.failure).isNull();
        assertThat(cluster.results).hasSize(WORKER_COUNT);
    }

    @Test
    void oldJobOutlastsABrokenLinkBetweenWorkers() {
        startOldJob(3);
        cluster.simulation.getNetwork().blockLink(1, 2);
        assertThat(cluster.awaitEnd(Duration.ofSeconds(17))).isFalse();
        cluster.simulation.getNetwork().healPartitions();

        assertThat(cluster.awaitEnd(Duration.ofSeconds(60))).isTrue();
        assertThat(cluster.failure).isNull();
        assertThat(cluster.results).hasSize(WORKER_COUNT);
    }

    @Test
    void oldJobFailsAfterItsExtendedTimeout() {
        startOldJob(Integer.MAX_VALUE);
        cluster.simulation.getServer(2).crash();
        assertThat(cluster.awaitEnd(Duration.ofSeconds(14))).isFalse();

        assertUnavailable(2);
    }

    @Test
    void oldJobFailsAtOnceWhenAServerRestarts() {
        startOldJob(Integer.MAX_VALUE);
        cluster.simulation.getServer(1).crash();
        cluster.startServer(1);

        assertThat(cluster.awaitEnd(Duration.ofSeconds(1))).isTrue();
        assertUnavailable(1);
    }

    @Test
    void oldJobFreesTheWorkersOfARestartedCoordinator() {
        startOldJob(Integer.MAX_VALUE);
        cluster.simulation.getServer(0).crash();
        cluster.startServer(0);
        cluster.simulation.getScheduler().runFor(Duration.ofSeconds(8));

        assertThat(cluster.getHost(1).getMemoryBytes()).isZero();
        assertThat(cluster.getHost(2).getMemoryBytes()).isZero();
    }

    @Test
    void waitsForASlowWorker() {
        long endNanos = cluster.simulation.getScheduler().getNanoTime()
                + Duration.ofSeconds(20).toNanos();

        cluster.runJob(
                WORKER_COUNT,
                worker -> worker.runSlices(
                        () -> worker.getWorkerId() == 1
                                && cluster.simulation.getScheduler().getNanoTime() < endNanos,
                        () -> runRounds(worker, 1)));

        assertThat(cluster.results).hasSize(WORKER_COUNT);
    }

    @Test
    void failsAJobThatExceedsTheMemory() {
        cluster.freeMemoryBytes = 10 << 20;

        cluster.startJob(WORKER_COUNT, worker -> {
            worker.getMemory().allocate(6 << 20);
            worker.finishCommand(new byte[0]);
        });

        assertThat(cluster.awaitEnd(FAILURE_TIMEOUT)).isTrue();
        assertThat(cluster.failure.cause()).isEqualTo(JobFailure.Cause.CAPACITY);
        assertThat(cluster.failure.message()).contains("10 MiB of memory");
        assertNothingRemains();
    }

    @Test
    void spillsPagesWhenMemoryIsShort() {
        cluster.freeMemoryBytes = 10 << 20;

        cluster.runJob(1, worker -> {
            for (int count = 0; count < (20 << 20) / JobMemory.SPILL_PAGE_BYTES; count++) {
                worker.getMemory().allocateSpillPage();
            }
            worker.finishCommand(new byte[0]);
        });

        WorkerReport report = cluster.job.getReports().getFirst();
        assertThat(report.memoryBytes()).isBetween(1L << 20, 5L << 20);
        assertThat(report.spilledBytes()).isGreaterThanOrEqualTo(15 << 20);
    }

    /** Returns when the job is 60 s old, and its workers begin their roundCount rounds. */
    private void startOldJob(int roundCount) {
        Duration age = Duration.ofSeconds(60);
        cluster.startJob(WORKER_COUNT, worker -> {
            worker.getMemory().allocate(1000);
            int serverId = worker.getWorkerId() % SERVER_COUNT;
            worker.<Boolean>callOnLoop(
                    onDone -> cluster.getHost(serverId)
                            .getPlatform()
                            .loop()
                            .schedule(age.toNanos(), () -> onDone.accept(true)),
                    _ -> runRounds(worker, roundCount));
        });
        assertThat(cluster.awaitEnd(age)).isFalse();
        assertThat(cluster.getHost(1).getMemoryBytes()).isPositive();
    }

    private void startEndlessJob() {
        cluster.startJob(WORKER_COUNT, worker -> runRounds(worker, Integer.MAX_VALUE));
        assertThat(cluster.awaitEnd(Duration.ofMillis(300))).isFalse();
        assertThat(cluster.getHost(1).getMemoryBytes()).isPositive();
    }

    private void assertUnavailable(int serverId) {
        assertThat(cluster.awaitEnd(FAILURE_TIMEOUT)).isTrue();
        assertThat(cluster.failure.cause()).isEqualTo(JobFailure.Cause.UNAVAILABLE);
        assertThat(cluster.failure.serverId()).isEqualTo(serverId);
    }

    private void assertNothingRemains() {
        cluster.simulation.getScheduler().runFor(Duration.ofSeconds(10));
        assertThat(cluster.closedProgramCount).isGreaterThanOrEqualTo(WORKER_COUNT);
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            assertThat(cluster.getHost(serverId).getMemoryBytes()).isZero();
        }
        long frameCount = cluster.simulation.getNetwork().getFrameCount();
        cluster.simulation.getScheduler().runFor(Duration.ofSeconds(1));
        assertThat(cluster.simulation.getNetwork().getFrameCount()).isEqualTo(frameCount);
    }
}
