package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.EdgeStoreTest.createEdges;
import static io.stitchgraph.storage.edge.StoreFixture.PARTITIONER;
import static io.stitchgraph.storage.edge.StoreFixture.SMALL_LIMITS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.storage.edge.StoreFixture.Row;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.HeapMemory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunRepairerTest {
    private static final String CHECKPOINT = "checkpoint";
    private static final int EDGES_PER_VERSION = 1000;

    /** The seed decides when a replica merges, so each has other files. */
    private static final class Replica {
        final StoreFixture fixture;
        final List<Row> rows;
        final DiskEditor editor;
        final Map<String, FileChecksums> checksumsByName = new HashMap<>();

        Replica(long seed, int versionCount, boolean hasStage) {
            this(seed, fixture -> addVersions(fixture, seed, versionCount, hasStage));
        }

        private static void addVersions(StoreFixture fixture, long seed, int versionCount, boolean hasStage) {
            var random = new Random(seed);
            for (int version = 1; version <= versionCount; version++) {
                // The repeated edges must keep their first version.
                var edges = createEdges(version * EDGES_PER_VERSION - 100, (version + 1) * EDGES_PER_VERSION, 500);
                if (version == 4) {
                    fixture.addStagedEdges(1, edges);
                    fixture.store.commitStage(1, version);
                } else {
                    fixture.addEdges(version, edges);
                }
                fixture.runFor(Duration.ofSeconds(random.nextInt(40)));
            }
            if (hasStage) {
                fixture.addStagedEdges(2, createEdges(0, 10, 5));
            }
        }

        Replica(long seed, Consumer<StoreFixture> addContent) {
            fixture = new StoreFixture(seed, SMALL_LIMITS);
            addContent.accept(fixture);
            fixture.writeCheckpoint(CHECKPOINT);
            rows = listRows();
            editor = new DiskEditor(fixture.server.getDisk());
            for (String name : openCheckpoint().listNames()) {
                try (DiskFile file = openCheckpoint().openFile(name)) {
                    checksumsByName.put(name, FileChecksums.computeChecksums(file));
                }
            }
            assertThat(fixture.restoreCheckpoint(null)).isNull();
        }

        Directory openCheckpoint() {
            return fixture.root.openDirectory(CHECKPOINT);
        }

        List<Row> listRows() {
            return fixture.listRows(null, Long.MAX_VALUE, 1000);
        }

        List<String> listRunPaths() {
            return editor.listPaths(CHECKPOINT + "/shared-.*");
        }

        List<RunManifest.RunEntry> listRuns() {
            return RunManifest.readFile(openCheckpoint(), Checkpoints.MANIFEST_NAME)
                    .runs();
        }

        /** Counts an edge once for each run that has it. */
        long countStoredEdges() {
            long edgeCount = 0;
            for (RunManifest.RunEntry entry : listRuns()) {
                try (PartialRun run = PartialRun.openFiles(openCheckpoint(), entry.files(), new HeapMemory())) {
                    edgeCount += run.files().stream()
                            .mapToLong(file -> file.index.summary().edgeCount())
                            .sum();
                }
            }
            return edgeCount;
        }

        void damageRandomFile(Random random) {
            String path = listRunPaths().get(random.nextInt(listRunPaths().size()));
            switch (random.nextInt(4)) {
                case 0 -> editor.deleteFile(path);
                case 1 -> editor.disk().markBlockUnreadable(path, 0);
                default -> editor.invertBytes(path, random.nextDouble(), 16);
            }
        }

        /** Returns false if no peer answers a request. Otherwise restores the result, which verifies every block. */
        boolean repairFrom(List<Replica> peers) {
            var repairer = new RunRepairer(
                    fixture.cluster.getServer(1).start(),
                    List.of(Checkpoints.MANIFEST_NAME),
                    PARTITIONER,
                    SMALL_LIMITS);
            assertThat(repairer.startRepair(openCheckpoint(), checksumsByName)).isTrue();
            for (byte[] request = repairer.createRequest(); request != null; request = repairer.createRequest()) {
                byte[] response = findResponse(repairer, peers, request);
                if (response == null) {
                    return false;
                }
                repairer.storeResponse(response);
            }
            Map<String, FileChecksums> checksums = repairer.finishRepair();
            for (String name : openCheckpoint().listNames()) {
                try (DiskFile file = openCheckpoint().openFile(name)) {
                    assertThat(checksums).containsEntry(name, FileChecksums.computeChecksums(file));
                }
            }
            assertThat(fixture.restoreCheckpoint(CHECKPOINT)).isNull();
            return true;
        }

        private static byte[] findResponse(RunRepairer repairer, List<Replica> peers, byte[] request) {
            for (Replica peer : peers) {
                try {
                    return repairer.answerRequest(peer.openCheckpoint(), request);
                } catch (CorruptDataException _) {
                    // The next peer may have the range.
                }
            }
            return null;
        }
    }

    /** A seed whose three ranges overlap must end without a result. */
    @Test
    void restoresEveryEdgeWithItsVersionFromDamagedPeers() {
        int repairCount = 0;
        for (long seed = 0; seed < 60; seed++) {
            var random = new Random(seed * 7919);
            var own = new Replica(3 * seed, 4, false);
            List<Replica> peers = List.of(new Replica(3 * seed + 1, 4, false), new Replica(3 * seed + 2, 6, false));
            Stream.concat(Stream.of(own), peers.stream()).forEach(replica -> replica.damageRandomFile(random));
            if (own.repairFrom(peers)) {
                repairCount++;
                List<Row> rows = own.listRows();
                Set<Row> repairedRows = Set.copyOf(rows);
                Set<Row> newestRows = Set.copyOf(peers.getLast().rows);
                assertThat(rows).as("seed=%d", seed).hasSameSizeAs(repairedRows).allMatch(newestRows::contains);
                assertThat(own.rows).as("seed=%d", seed).allMatch(repairedRows::contains);
            }
        }
        assertThat(repairCount).isGreaterThanOrEqualTo(45);
    }

    @Test
    void correctsInvertedBitsWithoutPeer() {
        var own = new Replica(1, 4, true);
        var random = new Random(1);
        own.listRunPaths().forEach(path -> own.editor.flipBit(path, random.nextDouble()));
        assertThat(own.repairFrom(List.of())).isTrue();
        assertThat(own.listRows()).isEqualTo(own.rows);
        assertThat(own.fixture.store.listStages()).containsExactly(2L);
    }

    /** A page has over 100 edges, and a block about 10. */
    @Test
    void writesOneFileForEachPageOfAdjacentLostBlocks() {
        var own = new Replica(1, 4, false);
        for (String path : own.listRunPaths()) {
            own.editor.invertBytes(path, 0, own.editor.readFile(path).length / 2);
        }
        assertThat(own.repairFrom(List.of(new Replica(2, 4, false)))).isTrue();
        assertThat(own.listRows()).isEqualTo(own.rows);
        assertThat(own.listRunPaths()).hasSizeLessThanOrEqualTo(own.rows.size() / 50);
    }

    @Test
    void storesOneCopyOfEdgesAfterLossOfEveryRun() {
        Replica own = LongStream.range(0, 20)
                .mapToObj(seed -> new Replica(seed, 6, false))
                .filter(replica -> replica.listRuns().size() > 1)
                .findFirst()
                .orElseThrow();
        own.listRunPaths().forEach(own.editor::deleteFile);
        assertThat(own.repairFrom(List.of(new Replica(20, 6, false)))).isTrue();
        assertThat(own.listRows()).isEqualTo(own.rows);
        assertThat(own.countStoredEdges()).isEqualTo(own.rows.size());
    }

    /** The repaired store merges before its log has the removal, and must not take the later write for a repeat. */
    @Test
    void keepsPeersVersionsApartUntilTheirRemovalIsApplied() {
        var edges = createEdges(0, 10, 5);
        var removal = new Removal(20, List.of(new RemovalRule.VersionRange(10, 10)));
        var own = new Replica(1, fixture -> fixture.addEdges(10, edges));
        var peer = new Replica(2, fixture -> {
            fixture.addEdges(10, edges);
            fixture.store.addRemoval(removal);
            fixture.addEdges(30, edges);
        });
        own.listRunPaths().forEach(own.editor::deleteFile);
        assertThat(own.repairFrom(List.of(peer))).isTrue();

        own.fixture.addEdges(5, createEdges(100, 1100, 5));
        own.fixture.runWithCheckpoints(Duration.ofSeconds(30));
        own.fixture.addBatch(StoreFixture.createBatch(5, createEdges(100, 1100, 5)));
        own.fixture.runWithCheckpoints(Duration.ofSeconds(30));
        assertThat(own.fixture.store.getRunCount()).isEqualTo(1);
        own.fixture.store.addRemoval(removal);

        assertThat(own.listRows()).containsAll(peer.rows);
        assertThat(peer.rows).hasSameSizeAs(edges).allMatch(row -> row.version() == 30);
    }

    @Test
    void takesNoEdgesFromPeerWithStage() {
        var own = new Replica(1, 4, false);
        own.editor.invertBytes(own.listRunPaths().getFirst(), 0, 16);
        assertThat(own.repairFrom(List.of(new Replica(2, 4, true)))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 60_000})
    void repairsDuringPurgeFromPeerAtAnyStepOfIt(int peerPurgeMillis) {
        Replica damaged = createPurgingReplica(1, 200);
        Replica peer = createPurgingReplica(2, peerPurgeMillis);
        Retention retention = RunManifest.readFile(damaged.openCheckpoint(), Checkpoints.MANIFEST_NAME)
                .retention();
        assertThat(retention.startedVersion()).isGreaterThan(retention.finishedVersion());
        damaged.editor.deleteFile(damaged.listRunPaths().getLast());

        assertThat(damaged.repairFrom(List.of(peer))).isTrue();

        assertThat(damaged.listRows()).isEqualTo(damaged.rows);
    }

    private static Replica createPurgingReplica(long seed, int purgeMillis) {
        return new Replica(seed, fixture -> {
            Replica.addVersions(fixture, seed, 8, false);
            fixture.runFor(Duration.ofSeconds(60));
            fixture.store.addRemoval(
                    new Removal(9, List.of(new RemovalRule.Nodes(List.of("account:7".getBytes(UTF_8))))));
            if (purgeMillis > 0) {
                fixture.store.dropHiddenEntries(9);
                fixture.runFor(Duration.ofMillis(purgeMillis));
            }
        });
    }
}
