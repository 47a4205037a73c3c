package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static io.stitchgraph.storage.edge.StoreFixture.START;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import io.stitchgraph.storage.file.Checksums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EdgeStoreTest {
    private final StoreFixture fixture = new StoreFixture(1, SMALL_LIMITS);

    static List<TextEdge> createEdges(int start, int end, int sourceCount) {
        return IntStream.range(start, end)
                .mapToObj(index -> new TextEdge("account:" + index % sourceCount, "card:" + index, "link"))
                .toList();
    }

    /** Returns two keys whose hashes have the same high 32 bits, which are all that a sort key takes from a key. */
    private static List<String> findCollidingKeys() {
        Map<Integer, String> keysByHash = new HashMap<>();
        for (int index = 0; ; index++) {
            String key = "key:" + index;
            int hash = EdgeView.getSourceHash(PARTITIONER.hashKey(key.getBytes(UTF_8), 0, key.length()));
            String otherKey = keysByHash.put(hash, key);
            if (otherKey != null) {
                return List.of(otherKey, key);
            }
        }
    }

    @Test
    void distinguishesEdgesWithEqualSortKeys() {
        List<String> keys = findCollidingKeys();
        List<Row> expected = new ArrayList<>();
        for (String source : keys) {
            for (String target : keys) {
                expected.add(new Row(new TextEdge(source, target, "link"), expected.size() + 1));
                fixture.addEdges(
                        expected.size(), expected.stream().map(Row::edge).toList());
                fixture.writeCheckpoint("checkpoint-" + expected.size());
            }
        }
        assertThat(fixture.listRows(null, 4, 1)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(fixture.listRows(keys, 4, 1)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(fixture.listRows(keys.subList(1, 2), 4, 1))
                .containsExactlyInAnyOrderElementsOf(expected.subList(2, 4));
    }

    @Test
    void resumesPositionOnReplicaWithOtherLayout() {
        List<TextEdge> edges = new ArrayList<>(createEdges(0, 2000, 40));
        fixture.addEdges(1, edges);
        var other = new StoreFixture(2, StoreLimits.DEFAULT);
        Collections.shuffle(edges, new Random(2));
        for (int index = 0; index < edges.size(); index += 100) {
            other.addEdges(1, edges.subList(index, index + 100));
            other.writeCheckpoint("checkpoint-" + index);
        }
        other.addEdges(2, createEdges(1000, 3000, 40));
        for (List<String> sources : Arrays.asList(null, List.of("account:3", "account:4", "absent"))) {
            List<Row> rows = new ArrayList<>();
            byte[] position = START;
            for (int sliceCount = 0; position != null; sliceCount++) {
                Slice<VersionedEdge> slice = (sliceCount % 2 == 0 ? fixture : other).readSlice(sources, 1, position, 7);
                slice.items().forEach(edge -> rows.add(Row.of(edge)));
                position = slice.nextPosition();
            }
            assertThat(rows).hasSize(sources == null ? 2000 : 100).isEqualTo(fixture.listRows(sources, 1, 1000));
        }
    }

    @Test
    void boundsWorkOnHubWhoseEdgesAreAllNewer() {
        fixture.addEdges(5, createEdges(0, 1000, 1));
        Slice<VersionedEdge> slice = fixture.readSlice(List.of("account:0"), 4, START, 10);
        assertThat(slice.items()).isEmpty();
        assertThat(slice.nextPosition()).isNotNull();
        assertThat(fixture.listRows(List.of("account:0"), 4, 10)).isEmpty();
    }

    @Test
    void keepsDiskUseProportionalToDistinctEdges() {
        List<TextEdge> edges = createEdges(0, 20_000, 3000);
        fixture.addEdges(1, edges);
        fixture.runFor(Duration.ofMinutes(1));
        long compactBytes = fixture.store.getDiskBytes();
        var random = new Random(1);
        for (int version = 2; version < 200; version++) {
            int start = random.nextInt(19_000);
            fixture.addEdges(version, edges.subList(start, start + 1000));
            fixture.runFor(Duration.ofMillis(500));
            assertThat(fixture.store.getDiskBytes()).isLessThan(compactBytes * 5 / 2);
        }
        fixture.runFor(Duration.ofMinutes(1));
        assertThat(fixture.store.getBacklogBytes()).isZero();
        assertThat(fixture.store.getDiskBytes())
                .isBetween(compactBytes * 9 / 10, compactBytes * 12 / 10)
                .isEqualTo(fixture.server.getDisk().getFileSizes().values().stream()
                        .mapToLong(Long::longValue)
                        .sum());
        assertThat(fixture.listRows(null, 1, 1000)).hasSize(edges.size());
    }

    @Test
    void boundsRunCountWithoutRepeats() {
        for (int index = 0; index < 300; index++) {
            fixture.addEdges(index, createEdges(index * 200, index * 200 + 200, 5000));
            fixture.runFor(Duration.ofMillis(500));
            assertThat(fixture.store.getRunCount()).isLessThan(4 * MergePolicy.FAN_IN);
        }
    }

    @Test
    void postponesLargeMergesUntilDiskHasFreeSpace() {
        fixture.server.getDisk().setFreeBytes(0);
        for (int index = 0; index < 50; index++) {
            fixture.addEdges(index, createEdges(index * 200, index * 200 + 200, 5000));
            fixture.runFor(Duration.ofMillis(500));
        }
        fixture.runFor(Duration.ofMinutes(1));
        assertThat(fixture.store.getRunCount()).isGreaterThan(2 * MergePolicy.FAN_IN);
        assertThat(fixture.store.getBacklogBytes()).isZero();

        fixture.server.getDisk().clearFaults();
        fixture.addEdges(50, createEdges(0, 1, 5000));
        fixture.runFor(Duration.ofMinutes(1));
        assertThat(fixture.store.getRunCount()).isLessThan(MergePolicy.FAN_IN);
    }

    @Test
    void reportsBacklogUntilEdgesAreInFiles() {
        fixture.addEdges(1, List.of(new TextEdge("a", "b", "c")));
        assertThat(fixture.store.getBacklogBytes()).isEqualTo(6);
        assertThat(fixture.store.getDiskBytes()).isZero();
        fixture.writeCheckpoint("checkpoint");
        assertThat(fixture.store.getBacklogBytes()).isZero();
        assertThat(fixture.store.getDiskBytes()).isPositive();
    }

    @Test
    void reportsBacklogWhileMergesAreOverdue() {
        // Checkpoints keep the flush worker busy, and the merge worker has several times its number of steps to run.
        // Each batch exceeds twice flushBytes, so its flush is not paced.
        var busy = new StoreFixture(1, new StoreLimits(512, 2048, 8192, 32_768, 200, 200, 2048, 0, 50));
        for (int index = 0; index < 400 && busy.store.getBacklogBytes() == 0; index++) {
            busy.addEdges(index, createEdges(index * 200, index * 200 + 200, 5000));
            busy.writeCheckpoint("checkpoint-" + index);
        }
        assertThat(busy.store.getBacklogBytes()).isPositive();
        busy.runWithCheckpoints(Duration.ofMinutes(1));
        assertThat(busy.store.getBacklogBytes()).isZero();
    }

    @Test
    void usesNewFileNamesAfterRestart() {
        fixture.addEdges(1, createEdges(0, 10, 3));
        fixture.writeCheckpoint("first");
        fixture.server.crash();
        fixture.startServer();
        assertThat(fixture.restoreCheckpoint(null)).isNull();
        fixture.addEdges(1, createEdges(10, 20, 3));
        fixture.writeCheckpoint("second");
        List<String> names = new ArrayList<>(fixture.root.openDirectory("first").listNames());
        names.addAll(fixture.root.openDirectory("second").listNames());
        names.removeAll(List.of(Checkpoints.MANIFEST_NAME));
        assertThat(names).hasSize(2).doesNotHaveDuplicates().allMatch(name -> name.startsWith("shared-"));
    }

    @Test
    void failsReadsThatOverlapRestoreOrClose() {
        fixture.addEdges(1, createEdges(0, 1000, 10));
        List<Slice<VersionedEdge>> results = new ArrayList<>();
        fixture.store.scanEdges(1, START, 10, results::add);
        fixture.store.restoreCheckpoint(null, _ -> {});
        fixture.store.scanEdges(1, START, 10, results::add);
        assertThat(fixture.restoreCheckpoint(null)).isNull();
        fixture.addEdges(1, createEdges(0, 1000, 10));
        fixture.store.scanEdges(1, START, 10, results::add);
        fixture.store.close();
        fixture.store.scanEdges(1, START, 10, results::add);
        fixture.root.deleteEntry("work");
        fixture.runFor(Duration.ofMinutes(5));
        assertThat(results).hasSize(4).containsOnlyNulls();
        assertThat(fixture.root.listNames()).isEmpty();
    }

    @Test
    void rejectsMalformedPositions() {
        String longKey = "k".repeat(255);
        fixture.addEdges(
                1,
                List.of(
                        new TextEdge(longKey + 1, longKey + 2, "t".repeat(64)),
                        new TextEdge(longKey + 2, longKey + 1, "t".repeat(64))));
        byte[] position = fixture.readSlice(null, 1, START, 1).nextPosition();
        assertThat(position).hasSizeLessThan(700);
        var random = new Random(3);
        for (int round = 0; round < 3000; round++) {
            byte[] malformed = Arrays.copyOf(position, round % 3 == 0 ? position.length : 1 + random.nextInt(700));
            if (round % 3 == 1) {
                random.nextBytes(malformed);
            } else if (malformed.length == position.length) {
                malformed[random.nextInt(malformed.length)] ^= (byte) (1 << random.nextInt(8));
            }
            assertThatThrownBy(() -> fixture.store.scanEdges(1, malformed, 1, _ -> {}))
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void rejectsOrAcceptsFuzzedPositionsWithValidChecksums() {
        fixture.addEdges(1, createEdges(0, 200, 10));
        fixture.writeCheckpoint("checkpoint");
        List<Row> allRows = fixture.listRows(null, 1, 1000);
        byte[] position = fixture.readSlice(null, 1, START, 20).nextPosition();
        var random = new Random(4);
        int rejectedCount = 0;
        for (int round = 0; round < 500; round++) {
            var writer = new ByteWriter().writeRaw(position, 0, position.length - Checksums.BYTES);
            writer.getArray()[random.nextInt(writer.getLength())] = (byte) random.nextInt();
            Checksums.appendChecksum(writer, 0, 0);
            List<Row> rows = new ArrayList<>();
            try {
                assertThat(fixture.collectRows(null, 1, writer.toByteArray(), 50, rows))
                        .isTrue();
                assertThat(rows).isEqualTo(allRows.subList(allRows.size() - rows.size(), allRows.size()));
            } catch (CorruptDataException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, 499);
        assertThat(fixture.corruptionReports).isEmpty();
    }
}
