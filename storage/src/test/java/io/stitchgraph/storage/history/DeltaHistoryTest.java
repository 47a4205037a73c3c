package io.stitchgraph.storage.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaHistoryTest {
    private static final long BINDING = 0x1234_5678_9abc_def0L;

    /** The shard's stream, of which the first storedCount blocks are in the history without a gap. */
    private final List<DeltaBlock> model = new ArrayList<>();

    private int storedCount;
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

    /** Checks that the replayed blocks are a prefix of the model, and returns their count. */
    private int reopenHistory() {
        server.getDisk().clearFaults();
        directory = server.start().dataDirectory();
        List<DeltaBlock> replayed = new ArrayList<>();
        history = DeltaHistory.open(directory, BINDING, replayed::add);
        storedCount = replayed.size();
        assertThat(encodeBlocks(replayed)).isEqualTo(encodeBlocks(model.subList(0, storedCount)));
        assertThat(
                        history.getGaps().isEmpty()
                                ? history.getLastVersion()
                                : history.getGaps().getFirst().afterVersion())
                .isEqualTo(getVersionBefore(storedCount));
        assertThat(history.getDiskBytes())
                .isEqualTo(server.getDisk().getFileSizes().get(DeltaHistory.FILE_NAME));
        return storedCount;
    }

    private long getVersionBefore(int blockIndex) {
        return blockIndex == 0 ? 0 : model.get(blockIndex - 1).version();
    }

    /** Stores what the history lacks of the model, and count new blocks. */
    private void appendRandomBlocks(int count) {
        for (int index = 0; index < count; index++) {
            var deltas = new byte[random.nextInt(random.nextInt(100) == 0 ? 100_000 : 100)];
            random.nextBytes(deltas);
            model.add(new DeltaBlock(getVersionBefore(model.size()) + 1 + random.nextInt(3), deltas));
        }
        history.storeBlocks(getVersionBefore(storedCount), model.subList(storedCount, model.size()));
        storedCount = model.size();
    }

    private void assertRandomRead() {
        long version = random.nextLong(getVersionBefore(storedCount) + 1);
        int maxBytes = random.nextInt(1 << random.nextInt(19));
        List<DeltaBlock> expected = new ArrayList<>();
        int totalBytes = 0;
        for (DeltaBlock block : model.subList(0, storedCount)) {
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
    void replaysUpToDamageAndStoresAgain(long seed) {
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
        assertThat(history.readBlocksAfter(0, Integer.MAX_VALUE)).hasSizeLessThan(writtenCount);
        assertThat(history.getGaps()).hasSize(1);
        server.crash();
        assertThat(reopenHistory()).isLessThan(writtenCount);
        appendRandomBlocks(5);
        int expectedCount = model.size();
        server.losePower();
        assertThat(reopenHistory()).isEqualTo(expectedCount);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void losesOnlyDamagedBatchesAndRepairsThemByAppending(long seed) {
        createHistory(seed);
        for (int round = 0; round < 100; round++) {
            appendRandomBlocks(1);
        }
        var editor = new DiskEditor(server.getDisk());
        editor.flipBit(DeltaHistory.FILE_NAME, 0);
        editor.flipBit(DeltaHistory.FILE_NAME, random.nextDouble(0.1, 0.5));
        if (seed % 2 == 0) {
            history.verifyBlocksAfter(0, Integer.MAX_VALUE);
        } else {
            server.crash();
            assertThat(reopenHistory()).isZero();
        }

        int missingCount = 0;
        for (DeltaHistory.Gap gap : history.getGaps()) {
            List<DeltaBlock> missing = model.stream()
                    .filter(block -> block.version() > gap.afterVersion() && block.version() <= gap.lastVersion())
                    .toList();
            missingCount += missing.size();
            history.storeBlocks(gap.afterVersion(), missing);
        }

        assertThat(missingCount).isBetween(1, 2);
        assertThat(history.getGaps()).isEmpty();
        server.losePower();
        assertThat(reopenHistory()).isEqualTo(100);
        assertRandomRead();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void takesNoTornWriteForDamage(long seed) {
        createHistory(seed);
        appendRandomBlocks((int) (seed % 2));
        long syncedBytes = history.getDiskBytes();
        appendRandomBlocks(seed % 3 == 0 ? 20 : 1000);
        byte[] content = new DiskEditor(server.getDisk()).readFile(DeltaHistory.FILE_NAME);
        for (int count = 0; count < 3; count++) {
            int sectorStart = random.nextInt((int) syncedBytes, content.length) / 512 * 512;
            Arrays.fill(
                    content,
                    (int) Math.max(syncedBytes, sectorStart),
                    Math.min(content.length, sectorStart + 512),
                    (byte) 0);
        }
        int size = random.nextBoolean() ? content.length : random.nextInt((int) syncedBytes, content.length);
        server.crash();
        new DiskEditor(server.getDisk()).writeFile(DeltaHistory.FILE_NAME, Arrays.copyOf(content, size));

        assertThat(reopenHistory()).isLessThan(model.size());
        assertThat(history.hasRejectedFile()).isFalse();
        assertThat(history.hasOnlyTornGaps()).isEqualTo(!history.getGaps().isEmpty());
    }

    @Test
    void takesZeroSectorBeforeLaterWriteForDamage() {
        storeLargeBlocks(3);
        for (int version = 4; version <= 5; version++) {
            history.storeBlocks(version - 1, List.of(new DeltaBlock(version, new byte[] {1})));
        }
        try (DiskFile file = directory.openFile(DeltaHistory.FILE_NAME)) {
            file.write(50 * 512, ByteBuffer.allocate(512));
        }
        server.crash();
        assertThat(reopenHistory()).isEqualTo(1);
        assertThat(history.getGaps()).hasSize(1);
        assertThat(history.hasOnlyTornGaps()).isFalse();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void storesCorrectedBlocksOnlyAfterConfirmation(long seed) {
        createHistory(seed);
        for (int round = 0; round <= seed % 3; round++) {
            appendRandomBlocks(1 + random.nextInt(3));
        }
        server.getDisk().flipRandomBit(_ -> true);
        for (int startCount = 0; startCount < 2; startCount++) {
            server.crash();
            assertThat(reopenHistory()).isLessThan(model.size());
            history.storeCorrectedBlocks(_ -> false);
        }
        history.storeCorrectedBlocks(_ -> true);
        assertThat(history.getCorrectedBlocks()).isEmpty();
        server.losePower();
        assertThat(reopenHistory()).isEqualTo(model.size());
    }

    @Test
    void keepsButNeverReplaysFileWithAnotherBinding() {
        createHistory(1);
        appendRandomBlocks(10);
        var editor = new DiskEditor(server.getDisk());
        byte[] content = editor.readFile(DeltaHistory.FILE_NAME);
        List<DeltaBlock> replayed = new ArrayList<>();
        assertThat(DeltaHistory.open(directory, BINDING + 1000, replayed::add).hasRejectedFile())
                .isTrue();
        assertThat(replayed).isEmpty();
        assertThat(editor.readFile(DeltaHistory.REJECTED_FILE_NAME)).isEqualTo(content);
    }

    @Test
    void bindsEveryIntactBatchOfUnboundFileOnce() {
        createHistory(1);
        var output = new ByteWriter();
        for (int version = 1; version <= 3; version++) {
            model.add(new DeltaBlock(version, new byte[] {(byte) version}));
            HistoryBatch.Codec.UNBOUND.encodeBatch(version - 1, List.of(model.getLast()), output, 0);
        }
        var editor = new DiskEditor(server.getDisk());
        editor.writeFile(DeltaHistory.FILE_NAME, output.toByteArray());
        editor.flipBit(DeltaHistory.FILE_NAME, 0.5);

        byte[] unboundContent = editor.readFile(DeltaHistory.FILE_NAME);
        DeltaHistory.bindFile(directory, BINDING, block -> block.version() != 3);
        assertThat(editor.readFile(DeltaHistory.FILE_NAME)).isEqualTo(unboundContent);

        DeltaHistory.bindFile(directory, BINDING, _ -> true);
        DeltaHistory.bindFile(directory, BINDING, _ -> true);

        server.losePower();
        assertThat(reopenHistory()).isEqualTo(1);
        assertThat(history.getGaps()).containsExactly(new DeltaHistory.Gap(1, 2));
        assertThat(encodeBlocks(history.readBlocksAfter(2, 100))).isEqualTo(encodeBlocks(model.subList(2, 3)));
    }

    @Test
    void losesOnlyBatchesOfUnreadableBlock() {
        storeLargeBlocks(10);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, 90_000);
        history.verifyBlocksAfter(0, Integer.MAX_VALUE);
        assertThat(history.getGaps()).containsExactly(new DeltaHistory.Gap(4, 5));
        server.crash();
        assertThat(reopenHistory()).isEqualTo(4);
        assertThat(history.getGaps()).containsExactly(new DeltaHistory.Gap(4, 5));
        history.storeBlocks(4, model.subList(4, 5));
        server.crash();
        assertThat(reopenHistory()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsUnreadableTailAndAppendsAfterIt(boolean isTransient) {
        storeLargeBlocks(10);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, history.getDiskBytes() - 1);
        server.crash();
        assertThat(reopenHistory()).isEqualTo(9);
        if (isTransient) {
            server.getDisk().clearUnreadableBlocks();
        } else {
            history.storeBlocks(9, model.subList(9, 10));
        }
        server.losePower();
        assertThat(reopenHistory()).isEqualTo(10);
    }

    /** The unread tail has the last block of this history, or that of an abandoned one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rescansOnlyBlocksThatReproduceChecksum(boolean isTailAbandoned) {
        storeLargeBlocks(10);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, history.getDiskBytes() - 1);
        server.crash();
        assertThat(reopenHistory()).isEqualTo(9);
        if (isTailAbandoned) {
            model.set(9, new DeltaBlock(10, new byte[] {1}));
        }
        history.storeBlocks(9, model.subList(9, 10));
        server.getDisk().clearUnreadableBlocks();
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, history.getDiskBytes() - 1);
        history.verifyBlocksAfter(0, Integer.MAX_VALUE);
        var gap = new DeltaHistory.Gap(9, 10);
        assertThat(history.getGaps()).containsExactly(gap);

        history.rescanHoles();

        assertThat(history.getGaps()).isEqualTo(isTailAbandoned ? List.of(gap) : List.of());
    }

    @Test
    void rescansIntactBlocksAroundRealDamage() {
        storeLargeBlocks(10);
        new DiskEditor(server.getDisk()).invertBytes(DeltaHistory.FILE_NAME, 0.45, 64);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, 30_000);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, 150_000);
        history.verifyBlocksAfter(0, Integer.MAX_VALUE);
        server.getDisk().clearUnreadableBlocks();

        history.rescanHoles();

        assertThat(history.getGaps()).containsExactly(new DeltaHistory.Gap(4, 5));
    }

    @Test
    void rescansHistoryWhoseStateOfFormatVersion1LacksChecksums() {
        storeLargeBlocks(10);
        server.getDisk().markBlockUnreadable(DeltaHistory.FILE_NAME, 0);
        DeltaHistory resumed = resumeWithoutChecksums().recover(10, _ -> {});
        server.getDisk().clearUnreadableBlocks();

        resumed.rescanHoles();

        assertThat(resumed.getGaps()).isEmpty();
    }

    @Test
    void computesChecksumOfEveryPrefixAfterRepair() {
        storeLargeBlocks(60);
        new DiskEditor(server.getDisk()).flipBit(DeltaHistory.FILE_NAME, 0.51);
        server.crash();
        assertThat(reopenHistory()).isEqualTo(30);
        assertThat(history.computeChecksum(60)).isNull();

        history.storeBlocks(0, model);
        assertThat(LongStream.rangeClosed(0, 60).mapToObj(history::computeChecksum))
                .allSatisfy(checksum ->
                        assertThat(checksum).isEqualTo(HistoryChecksum.EMPTY.addBlocks(model, checksum.lastVersion())))
                .extracting(HistoryChecksum::value)
                .doesNotHaveDuplicates();
    }

    /** A read of the damaged block would leave a gap. */
    @Test
    void resumesChecksumsWithoutReadingOldBlocks() {
        storeLargeBlocks(60);
        var state = new ByteReader(history.encodeState().toByteArray());
        new DiskEditor(server.getDisk()).flipBit(DeltaHistory.FILE_NAME, 0.1);

        DeltaHistory resumed = DeltaHistory.resume(directory, BINDING, state).recover(60, _ -> {});
        for (long version = 30; version <= 60; version++) {
            assertThat(resumed.computeChecksum(version)).isEqualTo(HistoryChecksum.EMPTY.addBlocks(model, version));
        }
        assertThat(resumed.getGaps()).isEmpty();
    }

    @Test
    void computesChecksumsThatStateOfFormatVersion1Lacks() {
        storeLargeBlocks(5);

        DeltaHistory resumed = resumeWithoutChecksums();
        assertThat(resumed.getLastChecksum()).isEqualTo(HistoryChecksum.EMPTY);
        assertThat(resumed.recover(5, _ -> {}).getLastChecksum()).isEqualTo(history.getLastChecksum());
    }

    /** The history must be so short that its state has only one checksum. */
    private DeltaHistory resumeWithoutChecksums() {
        byte[] state = history.encodeState().toByteArray();
        int checksumBytes = 2 + Long.BYTES; // A count, a version and a value.
        return DeltaHistory.resume(directory, BINDING, new ByteReader(state, 0, state.length - checksumBytes));
    }

    /** Each block is a batch of about 20,000 bytes. */
    private void storeLargeBlocks(int blockCount) {
        createHistory(1);
        for (int version = 1; version <= blockCount; version++) {
            byte[] deltas = new byte[20_000];
            random.nextBytes(deltas);
            model.add(new DeltaBlock(version, deltas));
        }
        history.storeBlocks(0, model);
    }

    @Test
    void rejectsVersionThatDoesNotIncrease() {
        createHistory(1);
        var block = new DeltaBlock(3, new byte[1]);
        assertThatThrownBy(() -> history.storeBlocks(0, List.of(block, block)))
                .isInstanceOf(IllegalArgumentException.class);
        assertThat(history.getDiskBytes()).isZero();
    }

    @Test
    void addsAboutTwoBytesToSmallBlock() {
        createHistory(1);
        history.storeBlocks(
                0,
                LongStream.range(1L << 40, (1L << 40) + 1000)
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
