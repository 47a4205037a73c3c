package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The size of the files, at rest and during merges, and how much of them a read needs. */
class EdgeDiskUseTest {
    private static final String HEX = "0123456789abcdef";
    private static final int EDGE_COUNT = 120_000;
    private static final int BATCH_EDGES = 1000;
    /** The store has about 32 files, as one of any size has with the default limits. */
    private static final StoreLimits LIMITS =
            new StoreLimits(16 << 10, 128 << 10, 60 << 10, 1 << 20, 4 << 10, 16 << 10, 1 << 20, 0, 32_768);

    private StoreFixture fixture = new StoreFixture(1, LIMITS);

    static LongStream listSeeds() {
        return LongStream.range(0, 4);
    }

    /** Keys have 24 bytes, and a source has 7.5 edges on average. */
    private static List<TextEdge> createBatch(int batchIndex, String prefix, String digits) {
        var random = new SplittableRandom(batchIndex);
        return IntStream.range(0, BATCH_EDGES)
                .mapToObj(index -> new TextEdge(
                        createKey(random, prefix, digits), createKey(random, prefix, digits), "type" + index % 3))
                .toList();
    }

    private static String createKey(SplittableRandom nodeRandom, String prefix, String digits) {
        var random = new SplittableRandom(nodeRandom.nextInt(EDGE_COUNT * 2 / 15));
        var key = new StringBuilder(prefix);
        while (key.length() < 24) {
            key.append(digits.charAt(random.nextInt(digits.length())));
        }
        return key.toString();
    }

    private void addBatches(long firstVersion, String prefix, String digits) {
        for (int index = 0; index < EDGE_COUNT / BATCH_EDGES; index++) {
            fixture.addEdges(
                    firstVersion + index * 500_000L + ((index / 30L) << 44), createBatch(index, prefix, digits));
            fixture.runWithCheckpoints(Duration.ofMillis(200));
            if (index % 2 == 1) {
                fixture.replaceCheckpoint();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"account:, " + HEX + ", 17", "'', " + HEX + "ghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ, 27.5"})
    void storesEdgesCompactlyAfterVersionGaps(String prefix, String digits, double maxBytesPerEdge) {
        addBatches(1, prefix, digits);
        fixture.runWithCheckpoints(Duration.ofSeconds(40));

        assertThat((double) fixture.measureDiskBytes() / EDGE_COUNT).isLessThan(maxBytesPerEdge);
        assertThat(fixture.root.openDirectory("work").listNames()).hasSizeLessThan(64);
    }

    /** All of the extra space is this store's, whereas the stores of a server take turns. */
    @Test
    void boundsPeakDiskUseWithPinnedFilesAndUnderRepeats() {
        addBatches(1, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        long restBytes = fixture.measureDiskBytes();
        assertThat(fixture.store.getDiskBytes()).isEqualTo(restBytes);
        assertThat((double) fixture.peakDiskBytes / restBytes).isLessThan(1.45);

        fixture.peakDiskBytes = 0;
        addBatches(1L << 50, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.peakDiskBytes).isEqualTo(restBytes);
    }

    @Test
    void postponesFullMergeWhileCheckpointIsInTransfer() {
        var isInTransfer = new AtomicBoolean(true);
        fixture.store.watchCheckpointTransfers(isInTransfer::get);
        addBatches(1, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.store.getRunCount()).isGreaterThan(1);

        isInTransfer.set(false);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.store.getRunCount()).isEqualTo(1);
    }

    @Test
    void spreadsFullMergeOfIdleStoreOverTime() {
        var isInTransfer = new AtomicBoolean(true);
        fixture.store.watchCheckpointTransfers(isInTransfer::get);
        addBatches(1, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));

        isInTransfer.set(false);
        fixture.runWithCheckpoints(Duration.ofSeconds(4));
        assertThat(fixture.mergeBudget.isPermitHeld()).isTrue();
        fixture.runWithCheckpoints(Duration.ofSeconds(10));
        assertThat(fixture.store.getRunCount()).isEqualTo(1);
    }

    @Test
    void storesBothDirectionsWithinTargetAlsoAfterRepeatsInLaterPeriods() {
        for (long period = 0; period < 3; period++) {
            for (int index = 0; index < EDGE_COUNT / BATCH_EDGES; index++) {
                var writer = new EdgeBatch.Writer();
                writer.markPeriod(period << 30);
                StoreFixture.routeEdges(
                        (period << 30) + 1 + index * 500_000L, createBatch(index, "account:", HEX), writer);
                fixture.addBatch(fixture.dropRepeats(writer.toByteArray()));
                fixture.runWithCheckpoints(Duration.ofMillis(200));
            }
            fixture.runWithCheckpoints(Duration.ofSeconds(60));
            fixture.replaceCheckpoint();

            assertThat((double) fixture.measureDiskBytes() / EDGE_COUNT).isLessThan(33);
        }
    }

    @Test
    void defersFullMergeOnlyWhileStoreReceivesEdges() {
        fixture.mergeBudget.deferFullMerges(Long.MAX_VALUE / 2);
        addBatches(1, "account:", HEX);
        long deferredBytes = fixture.measureDiskBytes();

        fixture.runWithCheckpoints(Duration.ofSeconds(40));
        assertThat(fixture.store.getRunCount()).isEqualTo(1);
        assertThat((double) deferredBytes / fixture.measureDiskBytes()).isBetween(1.2, 1.5);
    }

    @Test
    void waitsForFullMergeOfOtherStoreOnServer() {
        Runnable otherMerge = () -> {};
        fixture.mergeBudget.requestPermit(otherMerge);
        addBatches(1, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.store.getRunCount()).isGreaterThan(1);
        assertThat(fixture.store.getBacklogBytes()).isZero();

        fixture.mergeBudget.releasePermit(otherMerge);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(fixture.store.getRunCount()).isEqualTo(1);
        var isGranted = new AtomicBoolean();
        fixture.mergeBudget.requestPermit(() -> isGranted.set(true));
        assertThat(isGranted).isTrue();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsEveryEdgeThroughPowerLossesDuringFullMerge(long seed) {
        fixture = new StoreFixture(seed, LIMITS);
        fixture.store.watchCheckpointTransfers(() -> true);
        for (int index = 0; index < 30; index++) {
            fixture.addEdges(1 + index, createBatch(index, "account:", HEX));
            fixture.replaceCheckpoint();
        }
        List<Row> expected = fixture.listRows(null, 100, 10_000);
        var random = new Random(seed);
        for (int round = 0; round < 6; round++) {
            fixture.server.losePower();
            fixture.server.getDisk().clearFaults();
            fixture.startServer();
            assertThat(fixture.restoreCheckpoint(fixture.lastCheckpointName)).isNull();
            assertThat(fixture.listRows(null, 100, 10_000)).isEqualTo(expected);
            fixture.server.losePowerAfterOperations(1 + random.nextInt(80));
            fixture.runWithCheckpoints(Duration.ofSeconds(15));
        }
    }

    /** Every block that the scan could skip is damaged, so reading one would fail it. */
    @Test
    void scanOfEarlyVersionReadsNoLaterFile() {
        List<TextEdge> early = createBatch(0, "account:", HEX);
        fixture.addEdges(1, early);
        fixture.replaceCheckpoint();
        Directory work = fixture.root.openDirectory("work");
        List<String> earlyNames = work.listNames();
        fixture.addEdges(2, createBatch(1, "account:", HEX));
        fixture.replaceCheckpoint();
        work.listNames().stream().filter(name -> !earlyNames.contains(name)).forEach(name -> {
            try (DiskFile file = work.openFile(name)) {
                file.write(0, ByteBuffer.allocate((int) file.getSize()));
            }
        });

        assertThat(fixture.listRows(null, 1, 10_000).stream().map(Row::edge))
                .containsExactlyInAnyOrderElementsOf(Set.copyOf(early));
    }

    /** A read examines at most maxReadCost edges, which is a quarter of the store. */
    @Test
    void scanOfEarlyVersionSkipsLaterBlocksOfMergedRun() {
        fixture.addEdges(1, createBatch(-1, "account:", HEX).subList(0, 20));
        addBatches(2, "account:", HEX);
        fixture.runWithCheckpoints(Duration.ofSeconds(30));

        var slice = fixture.readSlice(null, 1, START, 100);
        assertThat(slice.items()).hasSize(20);
        assertThat(slice.nextPosition()).isNull();
    }
}
