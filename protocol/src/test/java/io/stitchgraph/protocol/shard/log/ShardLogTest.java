package io.stitchgraph.protocol.shard.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.protocol.shard.ban.BanDecisionStore;
import io.stitchgraph.protocol.shard.shipping.UnshippedEdges;
import io.stitchgraph.protocol.shard.stage.ChunkFile;
import io.stitchgraph.storage.edge.EdgeBatch;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.RemovalRule;
import io.stitchgraph.testkit.SimulatedCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardLogTest {
    private static final long TERM = 1;
    private static final long SHIPPED_VERSION = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = new SimulatedCluster(1);

    /** A scan at or below the complete version does not wait, so it must already find every edge of its version. */
    @Test
    void reportsVersionAsCompleteOnlyAfterItsLastAssignment() {
        ShardLog log = openLog();
        long[] versions = {5, 5, VersionAssignment.EXPIRED, 5, 6, 9, 9};
        for (int index = 1; index <= versions.length; index++) {
            applyEntry(log, index, List.of(), List.of(createWrite(index)));
        }
        for (int index = 1; index <= versions.length; index++) {
            var assignment = new VersionAssignment(index - 1, index, TERM, versions[index - 1]);
            applyEntry(log, versions.length + index, List.of(assignment), List.of());
            long completeVersion = log.getCompleteVersion();
            assertThat(countEdges(log, completeVersion))
                    .as("edges at completeVersion=%d after %s", completeVersion, assignment)
                    .isEqualTo(Arrays.stream(versions)
                            .filter(version -> version != VersionAssignment.EXPIRED && version <= completeVersion)
                            .count());
        }
        assertThat(log.getCompleteVersion()).isEqualTo(8);
    }

    @Test
    void marksBanWriteOfFormat1AsUnrecorded() {
        ShardLog log = openLog();
        // No assignments, and one batch without changes or edges.
        var entry = new ByteWriter().writeByte(1).writeVarint(0).writeVarint(1);
        entry.writeVarint(4).writeVarint(0).writeVarint(0).writeBoolean(true);
        entry.writeLong(-5).writeVarint(3).writeVarint(1).writeBytes(new byte[] {'a'});
        log.applyEntry(ShardEntry.decodeBytes(1, TERM, entry.toByteArray()));
        assertThat(log.getBanFence().hasPendingWrites()).isTrue();

        applyEntry(log, 2, List.of(new VersionAssignment(0, 1, TERM, 6)), List.of());
        assertThat(log.getBanFence().hasPendingWrites()).isFalse();
        assertThat(log.getLastUnrecordedBanVersion()).isEqualTo(6);
    }

    /** The format of the assignment's entry decides, so a replica that replays both entries agrees with one that did not. */
    @Test
    void putsAnEdgeOfAnEarlierReleaseIntoTheOutboxOnlyIfItsAssignmentIsNew() {
        ShardLog log = openLog();
        applyEntry(log, 1, List.of(), List.of(createWrite(1)));
        applyEntry(log, 2, List.of(new VersionAssignment(0, 1, TERM, 5)), List.of(createWrite(2)));

        applyShippingEntry(log, 3, List.of(new VersionAssignment(1, 2, TERM, 6)), List.of(), List.of());

        assertThat(countEdges(log, 6)).isEqualTo(1);
        assertThat(log.getShipping().getEdgeVersion()).isEqualTo(4);
        assertThat(log.getShipping().getOutbox().getItems(0))
                .extracting(EdgeOutbox.Item::entry)
                .containsExactly(new Shipment.Watermark(2, TERM, 6));
    }

    @Test
    void storesAShipmentWhoseEntryExpires() {
        ShardLog log = openLog();
        applyShippingEntry(log, 1, List.of(), List.of(createWrite(1)), List.of(createShipment(0, 7)));

        applyShippingEntry(
                log, 2, List.of(new VersionAssignment(0, 1, TERM, VersionAssignment.EXPIRED)), List.of(), List.of());

        assertThat(countEdges(log, SHIPPED_VERSION)).isEqualTo(1);
        assertThat(log.getShipping().getOutbox().getByteCount()).isZero();
    }

    @Test
    void skipsADuplicateShipmentAndStopsAtOneThatFollowsAGap() {
        ShardLog log = openLog();
        applyShippingEntry(log, 1, List.of(), List.of(), List.of(createShipment(0, 7), createShipment(0, 6)));
        applyShippingEntry(log, 2, List.of(), List.of(), List.of(createShipment(6, 8)));
        assertThat(countEdges(log, SHIPPED_VERSION)).isEqualTo(2);
        assertThat(log.isRestored()).isTrue();

        applyShippingEntry(log, 3, List.of(), List.of(), List.of(createShipment(9, 10)));

        assertThat(log.isRestored()).isFalse();
    }

    /** Release 0.5.0 appended an export to its states, and wrote a record of the kind 'l' for a request across a gap. */
    @Test
    void readsBanRecordsOfRelease050AsDecisions() {
        EdgeStore records = openLog().getEdgeStore();
        byte[] key = {'a'};
        Map.of(3L, "u", 5L, "b\2a1\22\1\1", 7L, "u\2a1\23\1\1", 9L, "l\4").forEach((version, target) -> {
            var writer = new ByteWriter();
            new Edge(key, target.getBytes(StandardCharsets.UTF_8), new byte[] {'d'}).encode(writer);
            records.addEdges(WriteBatch.NO_LOOKUPS - version, writer.toByteArray(), 0, writer.getLength());
        });

        List<BanDecision> decisions = new ArrayList<>();
        new BanDecisionStore(records).readDecisions(List.of(key), stored -> decisions.addAll(stored.values()));
        cluster.getScheduler().runUntil(() -> !decisions.isEmpty(), TIMEOUT);

        assertThat(decisions).containsExactly(new BanDecision(5, 7));
    }

    /** Two shards can have equal cuts, so only the keys tell their checkpoints apart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsReleasedCheckpointOfAnotherShard(boolean isEdgeStored) {
        Platform platform = cluster.getServer(0).start();
        var partitioner = new Partitioner(1, 2);
        int ownerId = partitioner.getShard(new byte[] {'b'});
        ShardLog log = createLog(platform, partitioner, ownerId, "writer");
        assertThat(restoreLog(log, null)).isNull();
        applyEntry(log, 1, List.of(), List.of(createWrite(1)));
        if (isEdgeStored) {
            applyEntry(log, 2, List.of(new VersionAssignment(0, 1, TERM, 1)), List.of());
        }
        Directory checkpoint = writeCheckpoint(platform, log);
        var state =
                new ByteWriter().writeVarint(log.getCutIndex()).writeVarint(0).writeVarint(0);
        state.writeList(List.copyOf(log.getUnversionedEntries()), ShardEntry::encode);
        CheckedFiles.writeFile(checkpoint, "shard", 2, state.toByteArray());

        assertThat(restoreLog(createLog(platform, partitioner, ownerId, "owner"), checkpoint))
                .isNull();
        assertThat(restoreLog(createLog(platform, partitioner, 1 - ownerId, "other"), checkpoint))
                .contains("has a key of shardId=" + ownerId);
    }

    @Test
    void restoresCompleteVersionFromCheckpoint() {
        Platform platform = cluster.getServer(0).start();
        var partitioner = new Partitioner(1, 1);
        ShardLog log = createLog(platform, partitioner, 0, "writer");
        assertThat(restoreLog(log, null)).isNull();
        applyEntry(log, 1, List.of(), List.of(createWrite(1)));
        var assignments = List.of(new VersionAssignment(0, 1, TERM, 7));
        log.applyEntry(ShardEntry.decodeBytes(2, TERM, encodeReleasedEntry(assignments, true, List.of())));

        ShardLog restored = createLog(platform, partitioner, 0, "reader");
        assertThat(restoreLog(restored, writeCheckpoint(platform, log))).isNull();
        assertThat(restored.getCompleteVersion()).isEqualTo(7);
        assertThat(countEdges(restored, 7)).isEqualTo(1);
    }

    /** The labels can read a chunk while the edge store is still being restored, when the replica ignores damage. */
    @Test
    void failsRestoreDuringWhichLabelFileIsFoundDamaged() {
        Platform platform = cluster.getServer(0).start();
        var partitioner = new Partitioner(1, 1);
        ShardLog log = createLog(platform, partitioner, 0, "writer");
        assertThat(restoreLog(log, null)).isNull();
        log.getStages().getChunks().addChunks(1, 0, List.of(new byte[100]));
        Directory checkpoint = writeCheckpoint(platform, log);
        try (DiskFile file = checkpoint.openFile(new ChunkFile(1, 0, 1).getName())) {
            file.write(file.getSize() / 2, ByteBuffer.wrap(new byte[] {1}));
        }

        ShardLog restored = createLog(platform, partitioner, 0, "reader");
        List<String> damages = new ArrayList<>();
        restored.restoreCheckpoint(checkpoint, damages::add);
        cluster.getScheduler()
                .runUntil(
                        () -> restored.getStages().getChunks().findChunk(1, 0, () -> {}) != null || !damages.isEmpty(),
                        TIMEOUT);

        assertThat(damages).singleElement().asString().contains("label file");
        assertThat(restored.isRestored()).isFalse();
    }

    /** The rules wait in a checkpoint for their commit, and the outbox still has a copy of the removed edge. */
    @Test
    void appliesRestoredRulesToTheStoreAndToTheSalvageOfTheOutbox() {
        Platform platform = cluster.getServer(0).start();
        var partitioner = new Partitioner(1, 1);
        ShardLog original = createLog(platform, partitioner, 0, "original");
        assertThat(restoreLog(original, null)).isNull();
        applyShippingEntry(original, 1, List.of(), List.of(createWrite(1), createWrite(2)), List.of());
        applyShippingEntry(
                original,
                2,
                List.of(new VersionAssignment(0, 1, TERM, SHIPPED_VERSION)),
                List.of(),
                List.of(createShipment(0, 1)));
        var rule =
                new RemovalRule.Edges(List.of(Edge.decode(createWrite(1).edges().openReader())));
        applyStageRecord(
                original,
                3,
                new StageRequest.AppendRules(
                        4, Bytes.wrap(new ByteWriter().writeList(List.of(rule), RemovalRule::encode))));
        ShardLog log = createLog(platform, partitioner, 0, "restored");
        assertThat(restoreLog(log, writeCheckpoint(platform, original))).isNull();
        var outbox = new UnshippedEdges(log, partitioner, 0);
        assertThat(outbox.readSlice(new byte[0], 10).items()).hasSize(2);

        applyStageRecord(log, 4, new StageRequest.CommitLoad(2, 4, 5));

        assertThat(List.of(countEdges(log, 4), countEdges(log, 5))).containsExactly(1L, 0L);
        assertThat(outbox.readSlice(new byte[0], 10).items())
                .map(item -> item.edge().source()[0])
                .containsExactly((byte) 'c');
    }

    private static void applyStageRecord(ShardLog log, long index, StageRequest.ShardRecord record) {
        log.applyEntry(ShardEntry.decodeBytes(index, TERM, ShardEntry.encodeStageBytes(List.of(record), 0)));
    }

    private Directory writeCheckpoint(Platform platform, ShardLog log) {
        Directory checkpoint = platform.dataDirectory().openDirectory("checkpoint");
        var isWritten = new AtomicBoolean();
        log.captureCheckpoint().writeTo(checkpoint, () -> isWritten.set(true));
        assertThat(cluster.getScheduler().runUntil(isWritten::get, TIMEOUT)).isTrue();
        return checkpoint;
    }

    private ShardLog openLog() {
        ShardLog log = createLog(cluster.getServer(0).start(), new Partitioner(1, 1), 0, "scratch");
        assertThat(restoreLog(log, null)).isNull();
        return log;
    }

    /** Returns the damage, or null. */
    private String restoreLog(ShardLog log, Directory checkpoint) {
        List<String> damages = new ArrayList<>();
        log.restoreCheckpoint(checkpoint, damages::add);
        assertThat(cluster.getScheduler().runUntil(() -> !damages.isEmpty(), TIMEOUT))
                .isTrue();
        assertThat(log.isRestored()).isEqualTo(damages.getFirst() == null);
        return damages.getFirst();
    }

    private static ShardLog createLog(Platform platform, Partitioner partitioner, int shardId, String scratchName) {
        var settings = ClusterSettings.createDefault(
                1, partitioner.getShardCount(), List.of(new ServerAddress(0, "host:1", "http://host", "host", "zone")));
        var view = new ClusterView(0, settings, PlacementPlanner.createFoundingPlacement(settings));
        return new ShardLog(
                new ServerContext(0, platform, settings, partitioner, null, view, new long[0]),
                shardId,
                platform.dataDirectory().openDirectory(scratchName),
                _ -> {},
                _ -> {});
    }

    private static WriteBatch createWrite(int index) {
        var edges = new ByteWriter();
        new Edge(new byte[] {(byte) ('a' + index)}, new byte[] {'a'}, new byte[] {'t'}).encode(edges);
        return new WriteBatch(WriteBatch.NO_LOOKUPS, Bytes.EMPTY, Bytes.wrap(edges), null);
    }

    /** Its one edge depends on endIndex. */
    private static Shipment createShipment(int fromIndex, int endIndex) {
        Bytes edge = createWrite(endIndex).edges();
        var batch = new EdgeBatch.Writer();
        batch.addEdges(SHIPPED_VERSION, edge.array(), edge.offset(), edge.length());
        return new Shipment(
                0, fromIndex, new Shipment.Watermark(endIndex, TERM, SHIPPED_VERSION), Bytes.wrap(batch.toByteArray()));
    }

    private static void applyShippingEntry(
            ShardLog log,
            long index,
            List<VersionAssignment> assignments,
            List<WriteBatch> batches,
            List<Shipment> shipments) {
        var records = new ShippingRecords(shipments, List.of(), 0);
        log.applyEntry(
                ShardEntry.decodeBytes(index, TERM, ShardEntry.encodeBytes(assignments, true, batches, records)));
    }

    private static void applyEntry(
            ShardLog log, long index, List<VersionAssignment> assignments, List<WriteBatch> batches) {
        log.applyEntry(ShardEntry.decodeBytes(index, TERM, encodeReleasedEntry(assignments, false, batches)));
    }

    /** Returns an entry of release 0.5.0, whose assignments store their edges directly. */
    private static byte[] encodeReleasedEntry(
            List<VersionAssignment> assignments, boolean hasCompleteVersions, List<WriteBatch> batches) {
        return new ByteWriter()
                .writeByte(hasCompleteVersions ? 7 : 6)
                .writeList(assignments, VersionAssignment::encode)
                .writeList(batches, WriteBatch::encode)
                .toByteArray();
    }

    private long countEdges(ShardLog log, long version) {
        List<Integer> counts = new ArrayList<>();
        log.getEdgeStore()
                .scanEdges(
                        version,
                        new byte[0],
                        100,
                        slice -> counts.add(slice.items().size()));
        assertThat(cluster.getScheduler().runUntil(() -> !counts.isEmpty(), TIMEOUT))
                .isTrue();
        return counts.getFirst();
    }
}
