package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.EdgeStoreTest.createEdges;
import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static io.stitchgraph.storage.edge.StoreFixture.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EdgeStoreDamageTest {
    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    private static StoreFixture createCheckpointedStore(long seed, StoreLimits limits) {
        var fixture = new StoreFixture(seed, limits);
        fixture.addEdges(1, createEdges(0, 500, 50));
        fixture.runFor(Duration.ofMinutes(1));
        fixture.addEdges(2, createEdges(500, 510, 50));
        fixture.writeCheckpoint("checkpoint");
        return fixture;
    }

    /** Damages a block of the largest run, which a restore with SMALL_LIMITS does not verify. */
    private static void damageFirstBlock(StoreFixture fixture) {
        damageFirstBlock(fixture.root.openDirectory("checkpoint"));
    }

    static void damageFirstBlock(Directory directory) {
        String name = directory.listNames().stream()
                .filter(entry -> entry.startsWith("shared-"))
                .findFirst()
                .orElseThrow();
        try (DiskFile file = directory.openFile(name)) {
            file.write(20, ByteBuffer.allocate(8));
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void restoreReportsAnyDamageInSmallCheckpoint(long seed) {
        StoreFixture fixture = createCheckpointedStore(seed, StoreLimits.DEFAULT);
        Directory checkpoint = fixture.root.openDirectory("checkpoint");
        var random = new Random(seed);
        String name = checkpoint.listNames().get((int) (seed % 3));
        switch ((int) (seed % 4)) {
            case 0 -> checkpoint.deleteEntry(name);
            case 1 -> {
                try (DiskFile file = checkpoint.openFile(name)) {
                    file.truncate(random.nextLong(file.getSize()));
                }
            }
            default -> fixture.server.getDisk().flipRandomBit(path -> path.equals("checkpoint/" + name));
        }
        assertThat(fixture.restoreCheckpoint("checkpoint")).isNotNull();
        assertThat(fixture.readSlice(null, 2, START, 10)).isNull();
        assertThat(fixture.restoreCheckpoint(null)).isNull();
        assertThat(fixture.listRows(null, 2, 10)).isEmpty();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void neverServesDamagedEdgesAndFindsEveryFlippedBit(long seed) {
        StoreFixture fixture = createCheckpointedStore(seed, SMALL_LIMITS);
        List<Row> expected = fixture.listRows(null, 2, 100);
        fixture.server.getDisk().flipRandomBit(path -> path.startsWith("checkpoint/shared-"));
        List<Row> rows = new ArrayList<>();
        boolean isComplete = fixture.collectRows(null, 2, START, 10, rows);
        assertThat(rows).isEqualTo(isComplete ? expected : expected.subList(0, rows.size()));
        // Damage that no read meets is left to the server's scrubber, or to the next restore.
        String restoreFailure = fixture.corruptionReports.isEmpty() ? fixture.restoreCheckpoint("checkpoint") : null;
        fixture.runFor(Duration.ofMinutes(5));
        assertThat(Stream.concat(fixture.corruptionReports.stream(), Stream.ofNullable(restoreFailure)))
                .singleElement()
                .asString()
                .contains("shared-");
        assertThat(fixture.readSlice(List.of("account:1"), 2, START, 10)).isNull();
    }

    @Test
    void findsDamageThatRestoreSkipped() {
        StoreFixture fixture = createCheckpointedStore(1, SMALL_LIMITS);
        damageFirstBlock(fixture);
        assertThat(fixture.restoreCheckpoint("checkpoint")).isNull();
        assertThat(fixture.corruptionReports).isEmpty();
        fixture.runFor(Duration.ofSeconds(5));
        assertThat(fixture.corruptionReports).hasSize(1);
    }

    @Test
    void mergeDoesNotHideDamage() {
        StoreFixture fixture = createCheckpointedStore(1, SMALL_LIMITS);
        damageFirstBlock(fixture);
        fixture.addEdges(3, createEdges(0, 510, 50));
        // The store counts as idle within 20 s. Its merge then has 1 s to report the damage.
        fixture.runFor(Duration.ofSeconds(21));
        assertThat(fixture.corruptionReports).hasSize(1);
        fixture.writeCheckpoint("later");
        assertThat(fixture.restoreCheckpoint("later")).contains("shared-");
        assertThat(fixture.readSlice(null, 3, START, 10)).isNull();
    }

    @Test
    void finishesCheckpointWhoseFlushMeetsDamageInSearchForRepeats() {
        StoreFixture fixture = createCheckpointedStore(1, SMALL_LIMITS);
        List<StoreFixture.TextEdge> firstEdges = fixture.readSlice(null, 2, START, 3).items().stream()
                .map(edge -> Row.of(edge).edge())
                .toList();
        Directory checkpoint = fixture.root.openDirectory("checkpoint");
        for (String name : checkpoint.listNames()) {
            if (name.startsWith("shared-")) {
                try (DiskFile file = checkpoint.openFile(name)) {
                    file.write(20, ByteBuffer.allocate(8));
                }
            }
        }
        fixture.addEdges(3, firstEdges);
        fixture.writeCheckpoint("later");
        assertThat(fixture.corruptionReports).hasSize(1);
    }

    @Test
    void restoreVerifiesAllOfReceivedRuns() {
        StoreFixture fixture = createCheckpointedStore(1, SMALL_LIMITS);
        assertThat(fixture.restoreCheckpoint(null)).isNull();
        damageFirstBlock(fixture);
        assertThat(fixture.restoreCheckpoint("checkpoint")).contains("shared-");
    }
}
