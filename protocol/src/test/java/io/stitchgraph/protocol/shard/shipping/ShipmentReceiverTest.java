package io.stitchgraph.protocol.shard.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.VersionMarkers;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.log.ShippingRecords;
import io.stitchgraph.storage.edge.EdgeBatch;
import io.stitchgraph.storage.edge.Removal;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Repeats of one edge at a destination with a leader and a follower. Each entry is flushed, so that the search finds it. A
 * removal's rules arrive after the later edges, as they can in a cluster.
 */
class ShipmentReceiverTest {
    private static final Edge EDGE = new Edge(new byte[] {'a'}, new byte[] {'b'}, new byte[] {'t'});
    private static final RemovalRule EDGE_RULE = new RemovalRule.Edges(List.of(EDGE));
    private static final long STAGE_ID = 1;

    private final RecordingServer server = new RecordingServer(0, 6, 100, 100);
    private final Directory dataDirectory = server.context.platform().dataDirectory();
    private final List<ShardLog> logs =
            IntStream.range(0, 2).mapToObj(this::openLog).toList();
    private final ShipmentReceiver receiver = new ShipmentReceiver(0, logs.getFirst(), () -> {});
    private long logIndex;
    private long callId;
    private int checkpointCount;

    @Test
    void dropsARepeatWithoutARemovalBetween() {
        shipEdge(5, new VersionMarkers(5, 3, List.of(2L)));

        assertThat(shipEdge(9, new VersionMarkers(9, 3, List.of(2L)))).isEmpty();
    }

    @Test
    void keepsARepeatAfterARemovalWhoseRulesHaveNotArrived() {
        shipEdge(5, new VersionMarkers(5, 0, List.of()));
        shipEdge(9, new VersionMarkers(9, 7, List.of()));

        addRemoval(7, EDGE_RULE);

        assertFirstVersions(6, 5L);
        assertFirstVersions(8);
        assertFirstVersions(9, 9L);
    }

    /** The follower searches nothing, but it would compact the two versions if the entry had no marker. */
    @Test
    void keepsARepeatInTheSameFlushAsTheRemovedEdge() {
        receiver.handleMarkers(new VersionMarkers(9, 7, List.of()));
        receiveShipment(5, 9);
        logShipments();

        addRemoval(7, EDGE_RULE);

        assertFirstVersions(9, 9L);
    }

    @Test
    void holdsAShipmentThatOvertakesTheMarkersOfItsVersion() {
        shipEdge(5, new VersionMarkers(6, 0, List.of()));
        receiveShipment(9);
        server.runForMillis(100);
        assertThat(receiver.hasQueuedShipments()).isFalse();

        receiver.handleMarkers(new VersionMarkers(9, 7, List.of()));
        logShipments();
        addRemoval(7, EDGE_RULE);

        assertFirstVersions(9, 9L);
        assertThat(receiver.getPendingBytes()).isZero();
    }

    @Test
    void removesAnEdgeWhoseShipmentFollowsTheRemoval() {
        addRemoval(7, EDGE_RULE);
        shipEdge(9, new VersionMarkers(9, 7, List.of()));

        shipEdge(5, new VersionMarkers(10, 7, List.of()));

        assertFirstVersions(6, 5L);
        assertFirstVersions(7);
        assertFirstVersions(9, 9L);
    }

    @Test
    void dropsARepeatOnceTheRulesShowThatTheRemovalIsOfAnotherEdge() {
        shipEdge(5, new VersionMarkers(5, 0, List.of()));
        addRemoval(7, new RemovalRule.Nodes(List.of(new byte[] {'c'})));

        assertThat(shipEdge(9, new VersionMarkers(9, 7, List.of()))).isEmpty();
    }

    @Test
    void keepsARepeatOfALoadedEdgeForTheUndoOfTheLoad() {
        byte[] record = encodeEdge();
        for (ShardLog log : logs) {
            log.getEdgeStore().addStagedEdges(STAGE_ID, record, 0, record.length);
            log.getEdgeStore().commitStage(STAGE_ID, 4);
        }
        flushStores();
        shipEdge(6, new VersionMarkers(6, 0, List.of()));

        addRemoval(7, new RemovalRule.Load(4));

        assertFirstVersions(7, 4L);
    }

    @Test
    void keepsARepeatInANewPeriodForAnExpiry() {
        shipEdge(5, new VersionMarkers(5, 0, List.of(2L)));
        shipEdge(9, new VersionMarkers(9, 0, List.of(2L, 8L)));

        addRemoval(11, new RemovalRule.Expiry(8));

        assertFirstVersions(11, 5L);
    }

    /** Returns the edges that were logged. */
    private List<VersionedEdge> shipEdge(long version, VersionMarkers markers) {
        receiver.handleMarkers(markers);
        receiveShipment(version);
        return logShipments();
    }

    private void receiveShipment(long... versions) {
        byte[] record = encodeEdge();
        var batch = new EdgeBatch.Writer();
        for (long version : versions) {
            batch.addEdges(version, record, 0, record.length);
        }
        var end = new Shipment.Watermark(++callId, 1, versions[versions.length - 1]);
        receiver.addShipment(
                new Caller(server.context.messenger(), 1, callId),
                new Shipment(0, 0, end, Bytes.wrap(batch.toByteArray())));
    }

    private List<VersionedEdge> logShipments() {
        waitUntil(receiver::hasQueuedShipments);
        List<Shipment> shipments = receiver.listQueuedShipments(Integer.MAX_VALUE);
        receiver.markAppended(shipments.size(), ++logIndex);
        byte[] entry = ShardEntry.encodeBytes(List.of(), true, List.of(), new ShippingRecords(shipments, List.of(), 0));
        logs.forEach(log -> log.applyEntry(ShardEntry.decodeBytes(logIndex, 1, entry)));
        flushStores();
        List<VersionedEdge> loggedEdges = new ArrayList<>();
        Bytes batch = shipments.getFirst().edges();
        EdgeBatch.forEachEdge(batch.array(), batch.offset(), batch.length(), loggedEdges::add);
        return loggedEdges;
    }

    private void flushStores() {
        for (ShardLog log : logs) {
            var isDone = new AtomicBoolean();
            Directory checkpoint = dataDirectory.openDirectory("checkpoint" + checkpointCount++);
            log.getEdgeStore().captureCheckpoint().accept(checkpoint, () -> isDone.set(true));
            waitUntil(isDone::get);
        }
    }

    private void addRemoval(long version, RemovalRule rule) {
        logs.forEach(log -> log.getEdgeStore().addRemoval(new Removal(version, List.of(rule))));
    }

    private void assertFirstVersions(long readVersion, Long... expectedVersions) {
        for (ShardLog log : logs) {
            List<List<VersionedEdge>> slices = new ArrayList<>();
            log.getEdgeStore().scanEdges(readVersion, new byte[0], 10, slice -> slices.add(slice.items()));
            waitUntil(() -> !slices.isEmpty());
            assertThat(slices.getFirst()).extracting(VersionedEdge::version).containsExactly(expectedVersions);
        }
    }

    private ShardLog openLog(int replicaIndex) {
        var log = new ShardLog(
                server.context, 0, dataDirectory.openDirectory("scratch" + replicaIndex), _ -> {}, _ -> {});
        log.restoreCheckpoint(null, _ -> {});
        waitUntil(log::isRestored);
        return log;
    }

    private void waitUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 10_000 && !condition.getAsBoolean(); millis++) {
            server.runForMillis(1);
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }

    private static byte[] encodeEdge() {
        var writer = new ByteWriter();
        EDGE.encode(writer);
        return writer.toByteArray();
    }
}
