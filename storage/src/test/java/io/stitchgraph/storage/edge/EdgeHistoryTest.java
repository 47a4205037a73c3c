package io.stitchgraph.storage.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The versions of one edge, in runs that are merged in every possible way, against a {@link GraphModel}. */
class EdgeHistoryTest {
    private static final TextEdge EDGE = new TextEdge("account:1", "card:1", "link");
    private static final TextEdge OTHER_EDGE = new TextEdge("account:2", "card:2", "link");
    private static final int END_VERSION = 60;

    private GraphModel model = new GraphModel();

    /** The load at version 10 is the first to add the edge. */
    static Stream<RemovalRule> listMatchingRules() {
        return Stream.of(
                new RemovalRule.Edges(List.of(EDGE.toEdge())),
                new RemovalRule.Nodes(List.of(EDGE.toEdge().source())),
                new RemovalRule.Nodes(List.of(EDGE.toEdge().target())),
                new RemovalRule.VersionRange(10, 10),
                new RemovalRule.Expiry(25),
                new RemovalRule.Load(10));
    }

    @ParameterizedTest
    @MethodSource("listMatchingRules")
    void addsRemovedEdgeAgainWithEverySubsetOfRunsMerged(RemovalRule rule) {
        model.loadVersions.add(10L);
        model.periodVersions.addAll(List.of(15L, 25L, 45L));
        model.removalsByVersion.put(30L, new Removal(30, List.of(rule)));
        List<Long> versions =
                rule instanceof RemovalRule.Load ? List.of(10L, 35L, 40L, 50L) : List.of(10L, 12L, 20L, 35L, 40L, 50L);
        versions.forEach(version -> model.edgesByVersion.put(version, List.of(EDGE)));
        assertThat(Stream.of(9, 29, 30, 34, 35)
                        .map(version -> model.computeEdges(version).get(EDGE)))
                .containsExactly(null, 10L, null, null, 35L);

        long[] expected = computeExpectedVersions();
        for (boolean isReverse : List.of(false, true)) {
            for (int subset = 1; subset < 1 << versions.size(); subset++) {
                for (long lastAddedRemoval : List.of(0L, 30L)) {
                    var stored = new TreeSet<>(versions);
                    mergeVersions(stored, selectVersions(stored, subset), lastAddedRemoval, isReverse);
                    assertThat(readVersions(stored, isReverse))
                            .as("subset=%d", subset)
                            .isEqualTo(expected);
                }
            }
        }
    }

    /** Each merge and each search for a repeat knows only the marks that it must, and any prefix of the removals. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryVersionThroughRandomMergesAndDroppedRepeats(boolean hasExclusions) {
        int droppedCount = 0;
        for (int seed = 0; seed < 5000; seed++) {
            var random = new Random(seed);
            drawModel(random);
            if (hasExclusions) {
                drawExclusions(random);
            }
            long[] expected = computeExpectedVersions();
            boolean isReverse = seed % 2 == 0;
            List<Long> arrivals = new ArrayList<>(model.edgesByVersion.keySet());
            Collections.shuffle(arrivals, random);
            var stored = new TreeSet<Long>();
            for (long version : arrivals) {
                List<Long> run = selectVersions(stored, random.nextLong());
                long lastAddedRemoval = random.nextInt(2 * END_VERSION);
                EdgeHistory history = createHistory(
                        Stream.concat(run.stream(), Stream.of(version)).toList(), lastAddedRemoval);
                if (run.isEmpty()
                        || model.loadVersions.contains(version)
                        || !history.isRepeat(createEntry(run, isReverse), version)) {
                    stored.add(version);
                }
                if (random.nextInt(3) == 0) {
                    mergeVersions(
                            stored,
                            selectVersions(stored, random.nextBoolean() ? -1 : random.nextLong()),
                            lastAddedRemoval,
                            isReverse);
                }
            }
            assertThat(readVersions(stored, isReverse)).as("seed=%d", seed).isEqualTo(expected);
            droppedCount += arrivals.size() - stored.size();
        }
        assertThat(droppedCount).isGreaterThan(10_000);
    }

    @Test
    void keepsTwoVersionsOfEdgeThatNoRemovalCanMatch() {
        var stored = new TreeSet<Long>();
        for (long version = 1; version < 57; version += 4) {
            stored.addAll(List.of(version, version + 1));
            model.periodVersions.add(version + 2);
            model.removalsByVersion.put(
                    version + 3,
                    new Removal(
                            version + 3,
                            List.of(
                                    new RemovalRule.Edges(List.of(OTHER_EDGE.toEdge())),
                                    new RemovalRule.VersionRange(2, version))));
        }
        mergeVersions(stored, List.copyOf(stored), END_VERSION, false);
        assertThat(stored).containsExactly(1L, 51L);
    }

    @Test
    void refusesPeriodThatStartsWithLoad() {
        assertThatThrownBy(() -> VersionMarks.EMPTY.withLoad(7).withPeriod(7)).hasMessageContaining("version=7");
    }

    private void drawModel(Random random) {
        model = new GraphModel();
        for (long version = 1; version < END_VERSION; version++) {
            int choice = random.nextInt(100);
            if (choice < 6) {
                model.loadVersions.add(version);
            } else if (random.nextInt(8) == 0) {
                model.periodVersions.add(version);
            }
            if (choice < 25) {
                model.edgesByVersion.put(version, List.of(EDGE));
            } else if (choice < 37) {
                model.drawRemoval(version, random, () -> random.nextInt(5) == 0 ? EDGE : OTHER_EDGE);
            }
        }
    }

    private void drawExclusions(Random random) {
        List<byte[]> keys = List.of(
                EDGE.toEdge().source(),
                EDGE.toEdge().target(),
                OTHER_EDGE.toEdge().source());
        for (long version : model.loadVersions) {
            var exclusion = new RemovalRule.LoadExclusion(List.of(keys.get(random.nextInt(keys.size()))));
            model.removalsByVersion.put(version, new Removal(version, List.of(exclusion)));
        }
    }

    private long[] computeExpectedVersions() {
        return LongStream.range(0, END_VERSION)
                .map(version -> model.computeEdges(version).getOrDefault(EDGE, EdgeHistory.ABSENT))
                .toArray();
    }

    private long[] readVersions(NavigableSet<Long> stored, boolean isReverse) {
        EdgeHistory history = createHistory(stored, END_VERSION);
        EdgeView entry = createEntry(stored.isEmpty() ? List.of(Long.MAX_VALUE) : List.copyOf(stored), isReverse);
        return LongStream.range(0, END_VERSION)
                .map(version -> history.findFirstVersion(entry, version))
                .toArray();
    }

    private void mergeVersions(NavigableSet<Long> stored, List<Long> inputs, long lastAddedRemoval, boolean isReverse) {
        if (!inputs.isEmpty()) {
            EdgeView entry = createEntry(inputs.reversed(), isReverse);
            createHistory(inputs, lastAddedRemoval).compactVersions(entry);
            inputs.forEach(stored::remove);
            List<Long> outputs = IntStream.rangeClosed(0, entry.laterCount)
                    .mapToObj(entry::getVersion)
                    .toList();
            assertThat(outputs).isSorted().doesNotHaveDuplicates();
            stored.addAll(outputs);
        }
    }

    private EdgeHistory createHistory(Collection<Long> versions, long lastAddedRemoval) {
        VersionMarks marks = VersionMarks.EMPTY.withRemoval(model.findLastRemoval(lastAddedRemoval));
        for (long version : versions) {
            marks = marks.withRemoval(model.findLastRemoval(version)).withPeriod(model.findPeriodStart(version));
            marks = model.loadVersions.contains(version) ? marks.withLoad(version) : marks;
        }
        List<Removal> removals = List.copyOf(
                model.removalsByVersion.headMap(lastAddedRemoval, true).values());
        return new EdgeHistory(marks, new RemovalIndex(StoreFixture.PARTITIONER).withRemovals(removals));
    }

    private static List<Long> selectVersions(NavigableSet<Long> stored, long subset) {
        return stored.stream()
                .filter(version -> (subset >> stored.headSet(version).size() & 1) == 1)
                .toList();
    }

    private static EdgeView createEntry(List<Long> versions, boolean isReverse) {
        var entry = new EdgeView();
        var records = new ByteWriter();
        EDGE.toEdge().encode(records);
        entry.parseRecord(new ByteReader(records.toByteArray()));
        if (isReverse) {
            records.truncate(0);
            entry.writeReverseRecord(records);
            entry.parseRecord(new ByteReader(records.toByteArray()));
        }
        entry.updateSortKey(StoreFixture.PARTITIONER);
        entry.version = versions.getFirst();
        versions.forEach(entry::addVersion);
        return entry;
    }
}
