package io.stitchgraph.storage.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every kind of read with a {@link GraphModel}, through late batches, dropped repeats, loads, removals, periods,
 * merges, evicted filters, and restarts that replay a log.
 */
@Tag("slow")
class EdgeStoreGraphTest {
    private final GraphModel model = new GraphModel();
    /** What has been applied to the store since its last checkpoint began. */
    private final List<Runnable> log = new ArrayList<>();

    private final TreeMap<Long, byte[]> unshippedBatches = new TreeMap<>();
    private final TreeMap<Long, Runnable> unloggedOperations = new TreeMap<>();
    private Random random;
    private StoreFixture fixture;
    private int nodeCount;
    private long version;
    private String checkpointName;

    static LongStream listSeeds() {
        return LongStream.range(0, 60);
    }

    /** In a third of the seeds, a few hashes stand for all keys. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesModel(long seed) {
        random = new Random(seed);
        fixture = new StoreFixture(
                seed,
                seed % 5 == 0 ? StoreLimits.DEFAULT : StoreFixture.SMALL_LIMITS,
                seed % 3 == 0 ? new Partitioner(7, 1, 0xC000_0003_0000_0001L) : StoreFixture.PARTITIONER);
        nodeCount = 3 + random.nextInt(seed % 2 == 0 ? 10 : 80);
        for (int step = 0; step < 500; step++) {
            int choice = random.nextInt(100);
            version += 1 + random.nextInt(3) + (choice == 0 ? 1L << 40 : 0);
            if (choice < 35) {
                writeEdges();
            } else if (choice < 62) {
                shipBatches();
            } else if (choice < 65) {
                Removal removal = model.drawRemoval(version, random, this::drawEdge);
                unloggedOperations.put(version, () -> fixture.store.addRemoval(removal));
            } else if (choice < 67) {
                loadEdges();
            } else if (choice < 70) {
                model.periodVersions.add(version);
            } else if (choice < 76 && !unloggedOperations.isEmpty()) {
                applyEntry(unloggedOperations.pollFirstEntry().getValue());
            } else if (choice < 82) {
                fixture.runFor(Duration.ofMillis(random.nextInt(choice == 81 ? 30_000 : 50)));
            } else if (choice < 90) {
                writeCheckpoint("checkpoint-" + step);
            } else if (choice < 92) {
                restartServer();
            } else if (choice < 93) {
                fixture.cacheBudget.setSpareBytes(random.nextInt(2000));
            } else {
                assertReads();
            }
        }
        while (!unshippedBatches.isEmpty()) {
            shipBatches();
        }
        unloggedOperations.values().forEach(this::applyEntry);
        unloggedOperations.clear();
        for (int count = 0; count < 10; count++) {
            assertReads();
            fixture.runWithCheckpoints(Duration.ofSeconds(3));
        }
        assertThat(fixture.corruptionReports).isEmpty();
    }

    private String drawKey() {
        return "n:" + random.nextInt(1 + random.nextInt(nodeCount));
    }

    private TextEdge drawEdge() {
        return new TextEdge(drawKey(), drawKey(), "t" + random.nextInt(2));
    }

    private List<TextEdge> drawEdges(int maxCount) {
        List<TextEdge> edges = Stream.generate(this::drawEdge)
                .limit(1 + random.nextInt(maxCount))
                .toList();
        model.edgesByVersion.put(version, edges);
        return edges;
    }

    private void writeEdges() {
        var writer = new EdgeBatch.Writer();
        writer.markRemoval(model.findLastRemoval(version));
        writer.markPeriod(model.findPeriodStart(version));
        StoreFixture.routeEdges(version, drawEdges(random.nextInt(10) == 0 ? 200 : 10), writer);
        unshippedBatches.put(version, writer.toByteArray());
    }

    private void loadEdges() {
        long loadVersion = version;
        List<TextEdge> edges = drawEdges(300);
        model.loadVersions.add(loadVersion);
        applyEntry(() -> fixture.stageEntries(loadVersion, edges));
        unloggedOperations.put(loadVersion, () -> fixture.store.commitStage(loadVersion, loadVersion));
    }

    /** Concatenates some batches in any order. */
    private void shipBatches() {
        var shipment = new ByteWriter();
        for (int count = 1 + random.nextInt(3); count > 0 && !unshippedBatches.isEmpty(); count--) {
            byte[] batch = unshippedBatches.remove(
                    List.copyOf(unshippedBatches.keySet()).get(random.nextInt(unshippedBatches.size())));
            shipment.writeRaw(batch, 0, batch.length);
        }
        byte[] logged = random.nextInt(4) == 0 ? shipment.toByteArray() : fixture.dropRepeats(shipment.toByteArray());
        applyEntry(() -> fixture.addBatch(logged));
    }

    private void applyEntry(Runnable entry) {
        log.add(entry);
        entry.run();
    }

    /** Sometimes the log is kept, like the entries between a checkpoint's capture and its write. */
    private void writeCheckpoint(String name) {
        fixture.writeCheckpoint(name);
        checkpointName = name;
        if (random.nextInt(3) > 0) {
            log.clear();
        }
    }

    private void restartServer() {
        fixture.server.losePower();
        fixture.server.getDisk().clearFaults();
        fixture.startServer();
        assertThat(fixture.restoreCheckpoint(checkpointName)).isNull();
        log.forEach(Runnable::run);
    }

    private void assertReads() {
        long completeVersion = Stream.concat(unshippedBatches.keySet().stream(), unloggedOperations.keySet().stream())
                        .reduce(version + 1, Math::min)
                - 1;
        List<Long> earlierVersions =
                List.copyOf(model.edgesByVersion.headMap(completeVersion).keySet());
        long readVersion = random.nextBoolean() || earlierVersions.isEmpty()
                ? completeVersion
                : Math.min(
                        completeVersion,
                        earlierVersions.get(random.nextInt(earlierVersions.size())) + random.nextInt(-1, 8));
        List<Row> expected = model.computeEdges(readVersion).entrySet().stream()
                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                .toList();
        assertRows(fixture.listRows(null, readVersion, 1 + random.nextInt(300)), expected);
        assertRows(StoreFixture.readSnapshot(fixture.store.openSnapshot(readVersion), 1), expected);

        List<String> keys = Stream.generate(this::drawKey).limit(6).toList();
        assertRows(
                fixture.listRows(keys, readVersion, 1 + random.nextInt(30)),
                expected.stream()
                        .filter(row -> keys.contains(row.edge().source()))
                        .toList());
        assertNeighborhoods(keys, readVersion, expected);
        assertRows(
                listReversePages(readVersion),
                expected.stream()
                        .filter(row -> !row.edge().source().equals(row.edge().target()))
                        .toList());
    }

    private List<Row> listReversePages(long readVersion) {
        List<Row> rows = new ArrayList<>();
        var entry = new EdgeView();
        for (long nextPosition = 0; nextPosition < ReversePage.END; ) {
            long position = nextPosition;
            ReversePage page = fixture.awaitResult(
                    callback -> fixture.store.readReversePage(readVersion, position, 2000, callback));
            byte[] batch = page.batchesByShard().getOrDefault(0, new byte[0]);
            EdgeBatch.readBatch(batch, 0, batch.length, (entryVersion, array, offset, length) -> {
                for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
                    entry.parseRecord(reader);
                    assertThat(entry.isReverse()).isTrue();
                    rows.add(Row.of(new VersionedEdge(entry.copyEdge(), entryVersion)));
                }
            });
            assertThat(page.endPosition()).isGreaterThan(position);
            nextPosition = page.endPosition();
        }
        return rows;
    }

    private void assertNeighborhoods(List<String> keys, long readVersion, List<Row> allRows) {
        int maxDegree = random.nextInt(1 + random.nextInt(150));
        List<StoreFixture.Neighbors> neighborhoods = fixture.readNeighborhoods(
                keys, readVersion, maxDegree, 1 + random.nextInt(1000), 1 + random.nextInt(4000));
        for (int index = 0; index < keys.size(); index++) {
            String key = keys.get(index);
            List<Row> expected = allRows.stream()
                    .filter(row -> row.edge().source().equals(key)
                            || row.edge().target().equals(key))
                    .toList();
            List<Row> pagedRows = fixture.listNeighbors(key, readVersion, 1 + random.nextInt(30));
            assertRows(pagedRows, expected);
            assertThat(fixture.countEdges(key, readVersion)).isEqualTo(expected.size());
            StoreFixture.Neighbors actual = neighborhoods.get(index);
            assertThat(actual.degree()).isEqualTo(Math.min(expected.size(), maxDegree + 1));
            assertThat(actual.edges()).isEqualTo(expected.size() > maxDegree ? List.of() : pagedRows);
        }
    }

    private static void assertRows(List<Row> actual, List<Row> expected) {
        assertThat(Set.copyOf(actual)).isEqualTo(Set.copyOf(expected));
        assertThat(actual).hasSameSizeAs(expected);
    }
}
