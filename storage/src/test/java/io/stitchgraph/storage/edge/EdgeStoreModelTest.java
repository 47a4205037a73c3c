package io.stitchgraph.storage.edge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the store with a map through random writes, checkpoints, restores, power losses and merges. */
class EdgeStoreModelTest {
    private Random random;
    private StoreFixture fixture;
    private int nodeCount;
    private int typeCount;
    private long version;
    private Map<TextEdge, Long> model = new HashMap<>();
    private Map<TextEdge, Long> checkpointModel = Map.of();
    private String checkpointName;

    static LongStream listSeeds() {
        return LongStream.range(0, 60);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void matchesModel(long seed) {
        random = new Random(seed);
        fixture = new StoreFixture(seed, seed % 5 == 0 ? StoreLimits.DEFAULT : StoreFixture.SMALL_LIMITS);
        nodeCount = 3 + random.nextInt(seed % 2 == 0 ? 20 : 400);
        typeCount = seed % 3 == 0 ? 100 : 2;
        for (int step = 0; step < 400; step++) {
            int choice = random.nextInt(100);
            if (choice < 65) {
                addRandomEdges();
            } else if (choice < 75) {
                fixture.runFor(Duration.ofMillis(random.nextInt(choice == 74 ? 30_000 : 50)));
            } else if (choice < 84) {
                assertListing(
                        Stream.generate(this::drawKey).limit(random.nextInt(20)).toList());
            } else if (choice < 86) {
                assertListing(null);
            } else if (choice < 97) {
                writeCheckpoint("checkpoint-" + step, choice == 96);
            } else {
                restoreCheckpoint(choice == 99);
            }
        }
        assertListing(null);
        assertThat(fixture.corruptionReports).isEmpty();
    }

    private String drawKey() {
        int node = random.nextInt(1 + random.nextInt(nodeCount));
        return "n:" + node + "é".repeat(node % 17 == 1 ? 120 : node % 3);
    }

    private void addRandomEdges() {
        version += random.nextInt(3) == 0 ? 0 : 1 + random.nextInt(1000);
        List<TextEdge> edges = Stream.generate(
                        () -> new TextEdge(drawKey(), drawKey(), "t" + random.nextInt(typeCount)))
                .limit(1 + random.nextInt(random.nextInt(10) == 0 ? 200 : 10))
                .toList();
        edges.forEach(edge -> model.putIfAbsent(edge, version));
        fixture.addEdges(version, edges);
    }

    /** Edges that are added during the write must not reach the checkpoint. */
    private void writeCheckpoint(String name, boolean losesPower) {
        Map<TextEdge, Long> capturedModel = Map.copyOf(model);
        List<String> completions = new ArrayList<>();
        fixture.store.captureCheckpoint().accept(fixture.root.openDirectory(name), () -> completions.add(name));
        addRandomEdges();
        if (losesPower) {
            fixture.server.losePowerAfterOperations(1 + random.nextInt(12));
        }
        assertThat(fixture.cluster
                        .getScheduler()
                        .runUntil(() -> !completions.isEmpty() || !fixture.server.isRunning(), Duration.ofMinutes(1)))
                .isTrue();
        if (!completions.isEmpty()) {
            if (checkpointName != null && !losesPower) {
                fixture.root.deleteEntry(checkpointName);
            }
            checkpointName = name;
            checkpointModel = capturedModel;
        }
        if (losesPower) {
            restoreCheckpoint(true);
        }
    }

    /** Edges that are added during the restore must be kept. */
    private void restoreCheckpoint(boolean losesPower) {
        if (losesPower) {
            fixture.server.losePower();
            fixture.server.getDisk().clearFaults();
            fixture.startServer();
        }
        model = new HashMap<>(checkpointModel);
        String damage = fixture.awaitResult(onDone -> {
            fixture.store.restoreCheckpoint(
                    checkpointName == null ? null : fixture.root.openDirectory(checkpointName), onDone);
            addRandomEdges();
        });
        assertThat(damage).isNull();
        assertListing(null);
    }

    private void assertListing(List<String> sources) {
        long readVersion = random.nextBoolean() ? version : random.nextLong(version + 1);
        Map<TextEdge, Long> expected = new HashMap<>(model);
        expected.entrySet()
                .removeIf(entry -> entry.getValue() > readVersion
                        || (sources != null && !sources.contains(entry.getKey().source())));
        Map<TextEdge, Long> actual = new HashMap<>();
        List<Row> rows = fixture.listRows(sources, readVersion, 1 + random.nextInt(sources == null ? 300 : 30));
        rows.forEach(row -> actual.put(row.edge(), row.version()));
        assertThat(actual).isEqualTo(expected);
        assertThat(rows.size()).isEqualTo(expected.size());
    }
}
