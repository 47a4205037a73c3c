package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.EdgeStoreTest.createEdges;
import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static io.stitchgraph.storage.edge.StoreFixture.readSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Stages and snapshots. */
class EdgeStageTest {
    private StoreFixture fixture = new StoreFixture(1, SMALL_LIMITS);

    static LongStream listSeeds() {
        return LongStream.range(0, 15);
    }

    /** The log is applied again from the index of the last checkpoint's capture, which precedes its write. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesModelWhenLogIsAppliedAgainAfterPowerLoss(long seed) {
        var random = new Random(seed);
        fixture = new StoreFixture(seed, SMALL_LIMITS);
        Map<TextEdge, Long> versionsByEdge = new HashMap<>();
        List<Set<TextEdge>> stages = List.of(new HashSet<>(), new HashSet<>());
        long[] stageIds = {1, 2};
        List<Runnable> log = new ArrayList<>();
        List<Integer> checkpointIndexes = new ArrayList<>();
        for (int step = 1; step <= 250; step++) {
            long version = step;
            int slot = random.nextInt(2);
            long stageId = stageIds[slot];
            int start = random.nextInt(3000);
            List<TextEdge> edges = createEdges(start, start + 1 + random.nextInt(100), 300);
            int choice = random.nextInt(100);
            if (choice < 25) {
                edges.forEach(edge -> versionsByEdge.putIfAbsent(edge, version));
                log.add(() -> fixture.addEdges(version, edges));
            } else if (choice < 93) {
                stages.get(slot).addAll(edges);
                log.add(() -> fixture.addStagedEdges(stageId, edges));
            } else {
                if (choice < 98) {
                    stages.get(slot).forEach(edge -> versionsByEdge.putIfAbsent(edge, version));
                    log.add(() -> fixture.store.commitStage(stageId, version));
                } else {
                    log.add(() -> fixture.store.dropStage(stageId));
                }
                stages.get(slot).clear();
                stageIds[slot] += 2;
            }
            log.getLast().run();
            fixture.runFor(Duration.ofMillis(random.nextInt(3) * random.nextLong(30)));
            if (random.nextInt(10) == 0) {
                int index = log.size();
                fixture.store
                        .captureCheckpoint()
                        .accept(fixture.root.openDirectory("checkpoint-" + index), () -> checkpointIndexes.add(index));
            }
            if (random.nextInt(30) == 0) {
                fixture.server.losePower();
                fixture.startServer();
                int index = checkpointIndexes.isEmpty() ? 0 : checkpointIndexes.getLast();
                assertThat(fixture.restoreCheckpoint(index == 0 ? null : "checkpoint-" + index))
                        .isNull();
                log.subList(index, log.size()).forEach(Runnable::run);
            }
            if (choice >= 90) {
                long readVersion = random.nextBoolean() ? version : random.nextLong(version);
                List<Row> rows = readSnapshot(fixture.store.openSnapshot(readVersion), 1 + random.nextInt(5));
                assertThat(rows).isEqualTo(fixture.listRows(null, readVersion, 1000));
                assertThat(rows).doesNotHaveDuplicates();
                assertThat(Set.copyOf(rows))
                        .isEqualTo(Set.copyOf(versionsByEdge.entrySet().stream()
                                .filter(entry -> entry.getValue() <= readVersion)
                                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                                .toList()));
                for (int index = 0; index < stageIds.length; index++) {
                    List<Row> staged = readSnapshot(fixture.store.openStageSnapshot(stageIds[index]), 3);
                    assertThat(staged).hasSameSizeAs(stages.get(index));
                    assertThat(Set.copyOf(staged.stream().map(Row::edge).toList()))
                            .isEqualTo(stages.get(index));
                }
                assertThat(fixture.store.listStages()).isSubsetOf(stageIds[0], stageIds[1]);
            }
        }
        assertThat(fixture.corruptionReports).isEmpty();
    }

    @Test
    void commitsWithoutRewritingAndDropsWithoutLeavingFiles() {
        fixture.addStagedEdges(1, createEdges(0, 5000, 500));
        fixture.runFor(Duration.ofMinutes(1));
        List<String> names = fixture.root.openDirectory("work").listNames();
        fixture.addStagedEdges(2, createEdges(0, 5000, 700));
        assertThat(fixture.store.getBacklogBytes()).isZero();
        assertThat(fixture.store.getStageBacklogBytes()).isPositive();
        fixture.runFor(Duration.ofMillis(20));

        fixture.store.commitStage(1, 9);
        fixture.store.dropStage(2);
        fixture.runFor(Duration.ofMinutes(1));

        assertThat(fixture.root.openDirectory("work").listNames()).isEqualTo(names);
        assertThat(fixture.listRows(null, 8, 1000)).isEmpty();
        assertThat(fixture.listRows(List.of("account:7"), 9, 1000)).hasSize(10).allMatch(row -> row.version() == 9);
    }

    @Test
    void growingStageDoesNotWaitForFullMerge() {
        fixture.mergeBudget.requestPermit(() -> {});
        for (int index = 0; index < 60; index++) {
            fixture.addStagedEdges(1, createEdges(index * 500, index * 500 + 500, 500));
            fixture.replaceCheckpoint();
            assertThat(fixture.store.getStageBacklogBytes()).isZero();
        }
    }

    @Test
    void mergesATierOnlyWhenTheServerHasHeapForIt() {
        long heapBytes = fixture.server.getMemory().getBudget().getMergeBytes();
        fixture.mergeBudget.requestPermit(() -> {});
        fixture.mergeBudget.reserveHeap(heapBytes);
        int runCount = 20;
        for (int index = 0; index < runCount; index++) {
            fixture.addStagedEdges(1, createEdges(index, index + 1, 500));
            fixture.replaceCheckpoint();
        }
        fixture.runWithCheckpoints(Duration.ofSeconds(5));
        assertThat(fixture.root.openDirectory("work").listNames()).hasSize(runCount);

        fixture.mergeBudget.releaseHeap(heapBytes);
        fixture.runWithCheckpoints(Duration.ofSeconds(5));
        assertThat(fixture.root.openDirectory("work").listNames()).hasSize(1);
    }

    @Test
    void snapshotKeepsReplacedFilesUntilItIsClosed() {
        fixture.addStagedEdges(1, createEdges(0, 2000, 500));
        fixture.runFor(Duration.ofMinutes(1));
        EdgeSnapshot snapshot = fixture.store.openStageSnapshot(1);
        fixture.store.dropStage(1);
        fixture.runFor(Duration.ofMinutes(1));

        assertThat(fixture.store.getDiskBytes()).isPositive().isEqualTo(fixture.measureDiskBytes());
        assertThat(readSnapshot(snapshot, 2)).hasSize(2000);
        fixture.runFor(Duration.ofSeconds(1));
        assertThat(fixture.measureDiskBytes()).isZero();
    }

    @Test
    void cursorFailsAfterRestore() {
        fixture.addEdges(1, createEdges(0, 2000, 500));
        fixture.runFor(Duration.ofMinutes(1));
        EdgeSnapshot snapshot = fixture.store.openSnapshot(1);
        EdgeCursor cursor = snapshot.openCursor(0, 1);
        assertThat(cursor.advanceEdge()).isTrue();
        assertThat(fixture.restoreCheckpoint(null)).isNull();

        assertThatThrownBy(cursor::advanceEdge).isInstanceOf(SnapshotUnavailableException.class);
        snapshot.close();
        assertThat(fixture.corruptionReports).isEmpty();
    }

    @Test
    void cursorReportsDamageToStore() {
        fixture.addStagedEdges(1, createEdges(0, 2000, 500));
        fixture.runFor(Duration.ofMinutes(1));
        EdgeStoreDamageTest.damageFirstBlock(fixture.root.openDirectory("work"));

        assertThatThrownBy(() -> readSnapshot(fixture.store.openStageSnapshot(1), 1))
                .isInstanceOf(SnapshotUnavailableException.class);
        fixture.runFor(Duration.ofSeconds(1));
        assertThat(fixture.corruptionReports).hasSize(1);
        assertThat(fixture.store.openStageSnapshot(1)).isNull();
    }
}
