package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static io.stitchgraph.storage.edge.StoreFixture.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Hub;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** How much of the files a read needs, and how much memory makes that possible. */
class EdgeReadCostTest {
    private static final int EDGE_COUNT = 20_000;
    private static final int HUB_DEGREE = 200_000;
    private static final int MAX_DEGREE = 30;

    private final StoreFixture fixture = new StoreFixture(1, StoreLimits.DEFAULT);

    /** Both nodes have edges in each of three runs and in memory. */
    @Test
    void readsNoMoreOfHubThanOfNodeJustAboveCap() {
        for (int part = 0; part < 4; part++) {
            fixture.addBatch(createBatch(1 + part, createStar("hub", part * HUB_DEGREE / 4, HUB_DEGREE / 4)));
            fixture.addBatch(createBatch(1 + part, createStar("small", part * 8, 8)));
            if (part < 3) {
                fixture.writeCheckpoint("checkpoint-" + part);
            }
        }
        loadFilters();

        long smallReadCount = countReads(() -> assertIsAboveCap("small", 4));
        // The first entries of a node can straddle two blocks of each run.
        assertThat(countReads(() -> assertIsAboveCap("hub", 4))).isBetween(3L, smallReadCount + 3);
        assertThat(smallReadCount).isLessThanOrEqualTo(6);
        assertThat(fixture.countEdges("hub", 4)).isEqualTo(HUB_DEGREE);
        assertThat(fixture.countEdges("hub", 1)).isEqualTo(HUB_DEGREE / 4);
    }

    /** One run has the edges of all three phases, in over 400 blocks. */
    @Test
    void readsOnlyBlocksWithEdgesOfHubBeforeItsGrowthAndAfterItsRemoval() {
        fixture.addBatch(createBatch(1, createStar("hub", 0, 5)));
        fixture.addBatch(createBatch(2, createStar("hub", 5, HUB_DEGREE)));
        fixture.store.addRemoval(new Removal(3, List.of(new RemovalRule.Nodes(List.of("hub".getBytes(UTF_8))))));
        fixture.addBatch(createBatch(4, createStar("hub", 3, 7)));
        fixture.writeCheckpoint("checkpoint");
        loadFilters();

        assertThat(countReads(() -> assertThat(readNode("hub", 1).edges()).hasSize(5)))
                .isLessThanOrEqualTo(7);
        assertThat(countReads(() -> assertThat(readNode("hub", 4).edges()).hasSize(7)))
                .isLessThanOrEqualTo(9);
    }

    static Stream<RemovalRule> listVersionRules() {
        return Stream.of(new RemovalRule.Load(2), new RemovalRule.VersionRange(2, 2), new RemovalRule.Expiry(3));
    }

    /** The hub has over 400 blocks. One of its five edges also has a hidden version, which is its first. */
    @ParameterizedTest
    @MethodSource("listVersionRules")
    void skipsBlocksOfHubThatOneRuleHides(RemovalRule rule) {
        fixture.addBatch(createBatch(1, createStar("hub", 0, 4)));
        fixture.stageEntries(7, createStar("hub", 4, HUB_DEGREE));
        fixture.store.commitStage(7, 2);
        addPeriodBatch(3, createStar("hub", 0, 5));
        fixture.writeCheckpoint("checkpoint");
        fixture.store.addRemoval(new Removal(4, List.of(rule)));
        loadFilters();
        List<Long> expectedVersions =
                rule instanceof RemovalRule.VersionRange ? List.of(1L, 1L, 1L, 1L) : List.of(1L, 1L, 1L, 1L, 2L);

        assertThat(countReads(() -> assertThat(readNode("hub", 4).edges())
                        .map(StoreFixture.Row::version)
                        .containsExactlyInAnyOrderElementsOf(expectedVersions)))
                .isLessThan(30);
        assertThat(countReads(
                        () -> assertThat(fixture.listNeighbors("hub", 4, 100)).hasSameSizeAs(expectedVersions)))
                .isLessThan(30);
        assertThat(countReads(
                        () -> fixture.<List<Hub>>awaitResult(callback -> fixture.store.findHubs(4, 0, 1, callback))))
                .isLessThan(100);
        assertThat(fixture.countEdges("hub", 3)).isEqualTo(HUB_DEGREE + 4);
    }

    /** The hidden entries also have a version after the range, so the rule alone excludes no block. */
    @Test
    void examinesOtherHiddenEntriesOfHubOnlyOnce() {
        fixture.addBatch(createBatch(1, createStar("hub", 0, 5)));
        fixture.addBatch(createBatch(2, createStar("hub", 5, HUB_DEGREE)));
        addPeriodBatch(3, createStar("hub", 5, HUB_DEGREE));
        fixture.writeCheckpoint("first");
        fixture.store.addRemoval(new Removal(4, List.of(new RemovalRule.VersionRange(2, 2))));
        loadFilters();
        assertThat(countReads(() -> fixture.listNeighbors("hub", 4, 100))).isGreaterThan(400);
        fixture.listNeighbors("hub", 4, 100);

        fixture.store.addRemoval(new Removal(5, List.of(new RemovalRule.Nodes(List.of("leaf:0".getBytes(UTF_8))))));
        addPeriodBatch(6, createStar("hub", 100, 2));
        fixture.writeCheckpoint("second");

        assertThat(countReads(() -> assertThat(readNode("hub", 6).edges()).hasSize(6)))
                .isLessThan(40);
        assertThat(fixture.countEdges("hub", 3)).isEqualTo(HUB_DEGREE + 5);
    }

    @Test
    void readsNothingForAbandonedCalls() {
        fixture.addBatch(createBatch(1, createStar("hub", 0, HUB_DEGREE)));
        fixture.writeCheckpoint("checkpoint");
        loadFilters();
        byte[] key = "hub".getBytes(UTF_8);
        var request = new ByteWriter();
        Neighborhood.writeRequest(key, HUB_DEGREE, 0, StoreFixture.START, request);

        assertThat(countReads(() -> {
                    assertThat(fixture.<ByteWriter>awaitResult(callback -> fixture.store.readNeighborhoods(
                                    new ByteReader(request.toByteArray()),
                                    1,
                                    ReadPriority.URGENT,
                                    1000,
                                    new ReadCallback<>(() -> true, callback))))
                            .isNull();
                    assertThat(fixture.<Slice<VersionedEdge>>awaitResult(callback -> fixture.store.readNeighbors(
                                    key, 1, StoreFixture.START, 1000, new ReadCallback<>(() -> true, callback))))
                            .isNull();
                }))
                .isZero();
    }

    @Test
    void readsCachedNodeAgainOnlyAfterItsNextEntryOrRemoval() {
        fixture.addBatch(createBatch(1, createStar("node", 0, 3)));
        fixture.writeCheckpoint("first");
        loadFilters();
        assertThat(countReads(() -> readNode("node", 1))).isPositive();
        fixture.addBatch(createBatch(2, createStar("other", 0, 3)));

        assertThat(countReads(() -> assertThat(readNode("node", 2).edges()).hasSize(3)))
                .isZero();

        fixture.addBatch(createBatch(3, createStar("node", 3, 1)));
        assertThat(readNode("node", 3).edges()).hasSize(4);
        assertThat(readNode("node", 2).edges()).hasSize(3);
        fixture.store.addRemoval(new Removal(4, List.of(new RemovalRule.Nodes(List.of("node".getBytes(UTF_8))))));
        assertThat(readNode("node", 4).edges()).isEmpty();
    }

    @Test
    void readsCachedHubAgainOnlyForHigherCapOlderVersionOrRemoval() {
        fixture.addBatch(createBatch(1, createStar("hub", 0, MAX_DEGREE)));
        fixture.addBatch(createBatch(2, createStar("hub", MAX_DEGREE, 2)));
        fixture.writeCheckpoint("first");
        loadFilters();
        assertThat(countReads(() -> assertIsAboveCap("hub", 2))).isPositive();
        fixture.addBatch(createBatch(3, createStar("hub", MAX_DEGREE + 2, 1)));

        assertThat(countReads(() -> assertIsAboveCap("hub", 3))).isZero();

        assertThat(fixture.readNeighborhoods(List.of("hub"), 2, MAX_DEGREE + 2, Integer.MAX_VALUE, 1)
                        .getFirst()
                        .edges())
                .hasSize(MAX_DEGREE + 2);
        assertIsAboveCap("hub", 3);
        assertThat(readNode("hub", 1).edges()).hasSize(MAX_DEGREE);
        fixture.store.addRemoval(new Removal(4, List.of(new RemovalRule.Nodes(List.of("hub".getBytes(UTF_8))))));
        assertIsAboveCap("hub", 3);
        assertThat(readNode("hub", 4).degree()).isZero();
    }

    /** The first read sees neither the later entry, nor a mark of it: that was added before the cache existed. */
    @Test
    void cachesNoNodeThatHasLaterEntry() {
        fixture.addBatch(createBatch(1, createStar("node", 0, 3)));
        fixture.addBatch(createBatch(5, createStar("node", 3, 1)));
        fixture.writeCheckpoint("first");

        assertThat(readNode("node", 2).edges()).hasSize(3);
        assertThat(readNode("node", 5).edges()).hasSize(4);
    }

    @Test
    void publishesCachedNodeOnlyForVersionsThatItIsExactFor() {
        byte[] key = "node".getBytes(UTF_8);
        long keyHash = PARTITIONER.hashKey(key);
        fixture.addBatch(createBatch(1, createStar("node", 0, 3)));
        readNode("node", 2);
        CachedNeighborhoods cache = Objects.requireNonNull(fixture.store.publishNeighborhoods(4));

        assertThat(cache.findNeighborhood(key, keyHash, 4, 3, 1000))
                .extracting(Neighborhood::degree)
                .isEqualTo(3L);
        assertThat(cache.findNeighborhood(key, keyHash, 4, 1, 1000))
                .extracting(Neighborhood::degree)
                .isEqualTo(2L);
        assertThat(cache.findNeighborhood(key, keyHash, 1, 3, 1000)).isNull();
        assertThat(cache.findNeighborhood(key, keyHash, 5, 3, 1000)).isNull();

        fixture.addStagedEdges(7, createStar("node", 4, 1));
        fixture.store.commitStage(7, 5);
        assertThat(fixture.store.publishNeighborhoods(5)).isNull();
        assertThat(readNode("node", 5).edges()).hasSize(4);
    }

    static Stream<RemovalRule> listRulesOfOneLeaf() {
        return Stream.of(
                new RemovalRule.Nodes(List.of("leaf:0".getBytes(UTF_8))),
                new RemovalRule.Edges(Stream.of("hub", "small")
                        .map(key -> createStar(key, 0, 1).getFirst().toEdge())
                        .toList()));
    }

    @ParameterizedTest
    @MethodSource("listRulesOfOneLeaf")
    void keepsCachedNodesThatRemovalDoesNotTouch(RemovalRule rule) {
        fixture.addBatch(createBatch(1, createStar("hub", 0, MAX_DEGREE + 1)));
        fixture.addBatch(createBatch(1, createStar("small", 0, 3)));
        fixture.addBatch(createBatch(1, createStar("other-hub", 1, MAX_DEGREE + 1)));
        fixture.addBatch(createBatch(1, createStar("other", 1, 3)));
        fixture.writeCheckpoint("checkpoint");
        List.of("hub", "small", "other-hub", "other").forEach(key -> readNode(key, 1));

        fixture.store.addRemoval(new Removal(2, List.of(rule)));

        assertThat(countReads(() -> {
                    assertIsAboveCap("other-hub", 2);
                    assertThat(readNode("other", 2).edges()).hasSize(3);
                }))
                .isZero();
        assertThat(readNode("hub", 2).edges()).hasSize(MAX_DEGREE);
        assertThat(readNode("small", 2).edges()).hasSize(2);
        assertIsAboveCap("hub", 1);
        assertThat(readNode("small", 1).edges()).hasSize(3);
    }

    /** The nodes take several times the cache's first size. */
    @Test
    void readsRightEdgesWhileCacheWrapsAndGrows() {
        List<TextEdge> edges = createStar("hub", 0, 5000);
        fixture.addBatch(createBatch(1, edges));
        List<String> keys = IntStream.range(0, edges.size())
                .mapToObj(index -> "leaf:" + index)
                .toList();

        for (int pass = 0; pass < 3; pass++) {
            assertThat(fixture.readNeighborhoods(keys, 1, MAX_DEGREE, 1000, Integer.MAX_VALUE))
                    .map(node -> node.edges().getFirst().edge())
                    .isEqualTo(edges);
        }
    }

    @Test
    void sortsEachUnflushedEdgeOnlyFewTimesForManyReads() {
        var tail = new Tail(_ -> {}, _ -> {});
        Set<Chunk> sortedParts = new HashSet<>();
        var record = new byte[100];
        for (int count = 0; count < 10_000; count++) {
            tail.addEdges(count, record, 0, record.length);
            List<Chunk> parts = tail.listParts();
            assertThat(parts).hasSizeLessThan(32);
            assertThat(parts.stream().mapToInt(Chunk::getInputBytes).sum()).isEqualTo(tail.getByteCount());
            sortedParts.addAll(parts);
        }
        assertThat(sortedParts.stream().mapToLong(Chunk::getInputBytes).sum()).isLessThan(8L * tail.getByteCount());
    }

    @Test
    void leavesLargeSortsOfUnflushedEdgesToTheBackground() {
        var partitioner = new Partitioner(1, 1);
        List<Chunk> backgroundChunks = new ArrayList<>();
        var tail = new Tail(_ -> {}, backgroundChunks::add);
        Set<MemoryRun> knownRuns = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int count = 1; count <= 2000; count++) {
            var record = new ByteWriter()
                    .writeString("k".repeat(100) + count)
                    .writeString("t")
                    .writeString("link");
            tail.addEdges(count, record.getArray(), 0, record.getLength());
            List<Run> runs = new ArrayList<>();
            tail.listParts().forEach(part -> new Chunk.View(part, 0).addRuns(partitioner, runs));

            List<MemoryRun> sortedRuns =
                    runs.stream().map(MemoryRun.class::cast).toList();
            assertThat(sortedRuns.stream().mapToInt(MemoryRun::edgeCount).sum()).isEqualTo(count);
            assertThat(sortedRuns).allMatch(run -> !knownRuns.add(run) || run.edgeCount() < 200);
            if (count % 100 == 0) {
                backgroundChunks.forEach(chunk -> knownRuns.add((MemoryRun) chunk.sortEdges(partitioner)));
            }
        }
        assertThat(knownRuns).anyMatch(run -> run.edgeCount() > 500);
    }

    /** The filters accept about 1% of the new entries, those of a hub like any others. */
    @Test
    void readsOneBlockForEachRepeatAndAlmostNoneForNewEdges() {
        List<TextEdge> hubEdges = createStar("hub", 0, 6 * EDGE_COUNT);
        fixture.addBatch(createBatch(7, hubEdges.subList(0, 5 * EDGE_COUNT)));
        fixture.writeCheckpoint("checkpoint");
        fixture.server.crash();
        fixture.startServer();
        assertThat(fixture.restoreCheckpoint("checkpoint")).isNull();
        loadFilters();

        byte[] repeats = createBatch(8, hubEdges.subList(0, 100));
        assertThat(countReads(() -> assertThat(fixture.dropRepeats(repeats)).isEmpty()))
                .isBetween(100L, 202L);
        byte[] earlierWrites = createBatch(6, hubEdges.subList(0, 100));
        assertThat(fixture.dropRepeats(earlierWrites)).isEqualTo(earlierWrites);
        byte[] newEdges = createBatch(8, hubEdges.subList(5 * EDGE_COUNT, 6 * EDGE_COUNT));
        assertThat(countReads(() -> assertThat(fixture.dropRepeats(newEdges)).isEqualTo(newEdges)))
                .isLessThan(2 * EDGE_COUNT * 12 / 1000);
    }

    /** Without filters, each entry that is searched costs a block read. */
    @Test
    void searchesOnlySampleWhileRepeatsAreRare() {
        fixture.cacheBudget.setSpareBytes(0);
        fixture.addBatch(createBatch(1, createStar("hub", 0, 10 * EDGE_COUNT)));
        fixture.writeCheckpoint("checkpoint");
        fixture.dropRepeats(createBatch(2, createStar("other", 0, 1000)));

        assertThat(countReads(() -> fixture.dropRepeats(createBatch(2, createStar("other", 1000, 500)))))
                .isBetween(1L, 1000L / 16);

        fixture.dropRepeats(createBatch(2, createStar("hub", 0, 500)));
        assertThat(fixture.dropRepeats(createBatch(2, createStar("hub", 500, 500))))
                .isEmpty();
    }

    @Test
    void neitherReadsFilesNorHoldsFiltersForBatchesOfLeader() {
        byte[] batch = createBatch(1, createStar("hub", 0, EDGE_COUNT));
        fixture.addBatch(batch);
        fixture.writeCheckpoint("first");

        assertThat(countReads(() -> {
                    fixture.addBatch(batch);
                    fixture.writeCheckpoint("second");
                }))
                .isZero();
        assertThat(fixture.cacheBudget.getUsedBytes()).isZero();
    }

    @Test
    void holdsFiltersOnlyWithinBudgetAndWhileTheyAreUsed() {
        byte[] batch = createBatch(1, createStar("hub", 0, EDGE_COUNT));
        fixture.addBatch(batch);
        fixture.writeCheckpoint("checkpoint");
        loadFilters();
        long allBytes = fixture.cacheBudget.getUsedBytes();
        assertThat(allBytes).isBetween(3L * EDGE_COUNT, 5L * EDGE_COUNT);

        fixture.cacheBudget.setSpareBytes(2 * allBytes);
        fixture.cacheBudget.setJobBytes(allBytes);
        loadFilters();
        assertThat(fixture.cacheBudget.getUsedBytes()).isBetween(1L, allBytes / 2);
        fixture.cacheBudget.setJobBytes(2 * allBytes);
        assertThat(fixture.cacheBudget.getUsedBytes()).isZero();
        assertThat(fixture.dropRepeats(createBatch(2, createStar("hub", 0, 50))))
                .isEmpty();
        assertThat(readNode("leaf:7", 1).edges()).hasSize(1);

        fixture.cacheBudget.setJobBytes(0);
        fixture.runFor(Duration.ofSeconds(2));
        loadFilters();
        assertThat(fixture.cacheBudget.getUsedBytes()).isEqualTo(allBytes);
        fixture.runFor(Duration.ofMinutes(2));
        assertThat(fixture.cacheBudget.getUsedBytes()).isZero();

        loadFilters();
        fixture.store.close();
        assertThat(fixture.cacheBudget.getUsedBytes()).isZero();
    }

    private void addPeriodBatch(long version, List<TextEdge> edges) {
        var writer = new EdgeBatch.Writer();
        writer.markPeriod(version);
        StoreFixture.routeEdges(version, edges, writer);
        fixture.addBatch(writer.toByteArray());
    }

    /** Half of the edges end at center. */
    private static List<TextEdge> createStar(String center, int firstLeaf, int leafCount) {
        return IntStream.range(firstLeaf, firstLeaf + leafCount)
                .mapToObj(index -> index % 2 == 0
                        ? new TextEdge(center, "leaf:" + index, "link")
                        : new TextEdge("leaf:" + index, center, "link"))
                .toList();
    }

    private StoreFixture.Neighbors readNode(String key, long version) {
        return fixture.readNeighborhoods(List.of(key), version, MAX_DEGREE, Integer.MAX_VALUE, 1)
                .getFirst();
    }

    private void assertIsAboveCap(String key, long version) {
        assertThat(readNode(key, version)).isEqualTo(new StoreFixture.Neighbors(MAX_DEGREE + 1, List.of()));
    }

    private void loadFilters() {
        fixture.dropRepeats(new byte[0]);
        readNode("absent", 0);
        fixture.runFor(Duration.ofSeconds(2));
    }

    private long countReads(Runnable action) {
        long startCount = fixture.server.getDisk().getReadCount();
        action.run();
        return fixture.server.getDisk().getReadCount() - startCount;
    }
}
