package io.stitchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DeltaHistoryTest {
    private final List<DeltaBlock> model = new ArrayList<>();
    private Random random;
    private SimulatedCluster cluster;
    private SimulatedServer server;
    private Directory directory;
    private DeltaHistory history;

    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    private static byte[] encodeBlocks(List<DeltaBlock> blocks) {
        var writer = new ByteWriter();
        blocks.forEach(block -> block.encode(writer));
        return writer.toByteArray();
    }

    private void createHistory(long seed) {
        random = new Random(seed);
        cluster = new SimulatedCluster(seed);
        server = cluster.getServer(0);
        reopenHistory();
    }

    /** Checks that the replayed blocks are a prefix of the model, and truncates the model to it. */
    private int reopenHistory() {
        server.getDisk().clearFaults();
        directory = server.start().dataDirectory();
        List<DeltaBlock> replayed = new ArrayList<>();
        history = DeltaHistory.open(directory, replayed::add);
        model.subList(replayed.size(), model.size()).clear();
        assertThat(encodeBlocks(replayed)).isEqualTo(encodeBlocks(model));
        assertThat(history.getLastVersion())
                .isEqualTo(model.isEmpty() ? 0 : model.getLast().version());
        assertThat(history.getDiskBytes())
                .isEqualTo(server.getDisk().getFileSizes().get(DeltaHistory.FILE_NAME));
        return replayed.size();
    }

    private void appendRandomBlocks(int count) {
        List<DeltaBlock> blocks = new ArrayList<>();
        long version = history.getLastVersion();
        for (int index = 0; index < count; index++) {
            var deltas = new byte[random.nextInt(random.nextInt(100) == 0 ? 100_000 : 100)];
            random.nextBytes(deltas);
            version += 1 + random.nextInt(3);
            blocks.add(new DeltaBlock(version, deltas));
        }
        model.addAll(blocks);
        history.appendBlocks(blocks);
    }

    private void assertRandomRead() {
        long version = random.nextLong(history.getLastVersion() + 2);
        int maxBytes = random.nextInt(1 << random.nextInt(19));
        List<DeltaBlock> expected = new ArrayList<>();
        int totalBytes = 0;
        for (DeltaBlock block : model) {
            if (block.version() > version) {
                totalBytes += encodeBlocks(List.of(block)).length;
                if (totalBytes > maxBytes && !expected.isEmpty()) {
                    break;
                }
                expected.add(block);
            }
        }
        assertThat(encodeBlocks(history.readBlocksAfter(version, maxBytes))).isEqualTo(encodeBlocks(expected));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsSyncedBlocksThroughInterruptedAppends(long seed) {
        createHistory(seed);
        for (int round = 0; round < 10; round++) {
            appendRandomBlocks(random.nextInt(100));
            int durableCount = model.size();
            if (random.nextBoolean()) {
                server.losePowerAfterOperations(1 + random.nextInt(2));
            } else {
                server.crashAfterOperations(1 + random.nextInt(2));
            }
            server.execute(() -> appendRandomBlocks(1 + random.nextInt(200)));
            cluster.getScheduler().runFor(Duration.ofSeconds(1));
            server.crash();
            int replayedCount = reopenHistory();
            assertThat(replayedCount).isGreaterThanOrEqualTo(durableCount);
            server.losePower();
            assertThat(reopenHistory()).isEqualTo(replayedCount);
            for (int readCount = 0; readCount < 10; readCount++) {
                assertRandomRead();
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void truncatesAtDamageAndAppendsAgain(long seed) {
        createHistory(seed);
        for (int round = 0; round < 20; round++) {
            appendRandomBlocks(1 + random.nextInt(20));
        }
        int writtenCount = model.size();
        if (seed % 2 == 0) {
            server.getDisk().flipRandomBit(_ -> true);
        } else {
            try (DiskFile file = directory.openFile(DeltaHistory.FILE_NAME)) {
                file.truncate(random.nextLong(file.getSize()));
            }
        }
        assertThatThrownBy(() -> history.readBlocksAfter(0, Integer.MAX_VALUE))
                .isInstanceOf(CorruptDataException.class);
        server.crash();
        assertThat(reopenHistory()).isLessThan(writtenCount);
        appendRandomBlocks(5);
        int expectedCount = model.size();
        server.losePower();
        assertThat(reopenHistory()).isEqualTo(expectedCount);
    }

    @Test
    void rejectsVersionThatDoesNotIncrease() {
        createHistory(1);
        var block = new DeltaBlock(3, new byte[1]);
        assertThatThrownBy(() -> history.appendBlocks(List.of(block, block)))
                .isInstanceOf(IllegalArgumentException.class);
        assertThat(history.getDiskBytes()).isZero();
    }

    @Test
    void addsAboutTwoBytesToSmallBlock() {
        createHistory(1);
        history.appendBlocks(LongStream.range(1L << 40, (1L << 40) + 1000)
                .mapToObj(version -> new DeltaBlock(version, new byte[50]))
                .toList());
        assertThat(history.getDiskBytes()).isLessThan(52_100);
    }

    @Test
    void decodesEncodedBlock() {
        DeltaBlock block =
                DeltaBlock.decode(new ByteReader(encodeBlocks(List.of(new DeltaBlock(300, new byte[] {7})))));
        assertThat(block.version()).isEqualTo(300);
        assertThat(block.deltas()).containsExactly(7);
    }
}
