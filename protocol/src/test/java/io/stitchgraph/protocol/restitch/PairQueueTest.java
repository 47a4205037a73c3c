package io.stitchgraph.protocol.restitch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.job.JobCluster;
import io.stitchgraph.protocol.job.model.JobFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PairQueueTest {
    private static final int PAIR_COUNT = 20_000;

    private final JobCluster cluster = new JobCluster(1, 1, 1 << 20);
    private final List<Long> readValues = new ArrayList<>();

    @Test
    void returnsPairsInOrderBetweenAdditions() {
        var random = new Random(1);

        runWithQueue(queue -> {
            for (long index = 0; index < PAIR_COUNT; index++) {
                queue.addPair(2 * index, 2 * index + 1);
                readPairs(queue, random.nextInt(1000) == 0 ? random.nextLong(queue.getCount() + 1) : 0);
            }
            readPairs(queue, queue.getCount());
        });

        assertThat(readValues)
                .isEqualTo(LongStream.range(0, 2 * PAIR_COUNT).boxed().toList());
    }

    /** A mapping beyond the end of its file raises SIGBUS, like an unreadable block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsAttemptBeforeReturningPairOfDamagedPage(boolean isUnreadable, @TempDir Path directory)
            throws IOException {
        try (var channel = FileChannel.open(directory.resolve("scratch"), CREATE, READ, WRITE)) {
            MemorySegment scratch = channel.map(FileChannel.MapMode.READ_WRITE, 0, 4 << 20, Arena.ofAuto());
            cluster.freeMemoryBytes = 1 << 20;
            cluster.simulation.getServer(0).getMemory().setPageableAllocator(_ -> scratch);

            runWithQueue(queue -> {
                LongStream.range(0, PAIR_COUNT).forEach(index -> queue.addPair(2 * index, 2 * index + 1));
                scratch.asSlice(70_000, 1).fill((byte) 1);
                try {
                    channel.truncate(isUnreadable ? 65_536 : channel.size());
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
                readPairs(queue, PAIR_COUNT);
            });
        }

        assertThat(readValues)
                .isEqualTo(LongStream.range(0, 65_536 / Long.BYTES).boxed().toList());
        assertThat(cluster.failure.cause()).isEqualTo(JobFailure.Cause.UNAVAILABLE);
        assertThat(cluster.failure.message()).contains("scratch file");
    }

    private void runWithQueue(Consumer<PairQueue> program) {
        cluster.startJob(1, worker -> {
            program.accept(new PairQueue(worker.getMemory()));
            worker.finishCommand(new byte[0]);
        });
        assertThat(cluster.awaitEnd(Duration.ofMinutes(1))).isTrue();
    }

    private void readPairs(PairQueue queue, long pairCount) {
        for (long index = 0; index < pairCount; index++) {
            readValues.add(queue.getFirst());
            readValues.add(queue.getSecond());
            queue.removePair();
        }
    }
}
