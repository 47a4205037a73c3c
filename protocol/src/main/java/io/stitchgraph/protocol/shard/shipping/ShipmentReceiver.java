package io.stitchgraph.protocol.shard.shipping;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.VersionMarkers;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.storage.edge.EdgeBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the shipments at a destination's leader, for one term, from their arrival until the root's cut includes their
 * entry. A duplicate is logged too, without its edges, so its confirmation also implies that the cut includes the
 * original. A shipment gets the markers of its last version here, so every replica's store knows of a removal or a period
 * before any later edge. Owned by the event loop.
 */
final class ShipmentReceiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShipmentReceiver.class);

    private record Queued(Caller caller, Shipment shipment) {}

    private record Appended(Caller caller, long index) {}

    private final int shardId;
    private final ShardLog log;
    private final Runnable onQueued;
    private final Set<Caller> callers = new LinkedHashSet<>();

    /** These have overtaken the version update with their markers. */
    private final List<Queued> unmarked = new ArrayList<>();

    // After the search for repeats, a shipment moves through these in order.
    private final ArrayDeque<Queued> queue = new ArrayDeque<>();
    private final ArrayDeque<Appended> appended = new ArrayDeque<>();

    private VersionMarkers markers = VersionMarkers.NONE;
    private long pendingBytes;
    private boolean hasLoggedGap;

    ShipmentReceiver(int shardId, ShardLog log, Runnable onQueued) {
        this.shardId = shardId;
        this.log = log;
        this.onQueued = onQueued;
    }

    /** The origins send their shipments again, to leaderId. */
    void close(int leaderId) {
        callers.forEach(caller -> caller.sendStatus(CallResponse.Status.NOT_LEADER, leaderId));
    }

    boolean containsCall(Caller caller) {
        return callers.contains(caller);
    }

    boolean hasCalls() {
        return !callers.isEmpty();
    }

    /** Returns the bytes of the shipments that are in no entry yet. */
    long getPendingBytes() {
        return pendingBytes;
    }

    boolean hasQueuedShipments() {
        return !queue.isEmpty();
    }

    void addShipment(Caller caller, Shipment shipment) {
        if (!log.getShipping().isContinuedBy(shipment)) {
            String reason =
                    ("shardId=%d lacks the edges of originId=%d up to fromIndex=%d. Either a newer leader has them,"
                                    + " and the origin retries there, or a disk is an older copy")
                            .formatted(shardId, shipment.originId(), shipment.fromIndex());
            if (!hasLoggedGap) {
                hasLoggedGap = true;
                LOGGER.warn("{}", reason);
            }
            caller.sendInvalid(reason);
            return;
        }
        callers.add(caller);
        Shipment newPart = log.getShipping().isDuplicate(shipment) ? shipment.withEdges(Bytes.EMPTY) : shipment;
        pendingBytes += newPart.edges().length();
        searchRepeats(new Queued(caller, newPart));
    }

    void handleMarkers(VersionMarkers newMarkers) {
        if (newMarkers.version() > markers.version()) {
            markers = newMarkers;
            List<Queued> waiting = List.copyOf(unmarked);
            unmarked.clear();
            waiting.forEach(this::searchRepeats);
        }
    }

    private void searchRepeats(Queued received) {
        Shipment shipment = received.shipment();
        if (shipment.end().version() > markers.version()) {
            unmarked.add(received);
            return;
        }
        Bytes edges = addMarkers(shipment.edges());
        log.getEdgeStore().dropRepeats(edges.array(), edges.offset(), edges.length(), newEdges -> {
            pendingBytes += newEdges.length - shipment.edges().length();
            queue.addLast(new Queued(received.caller(), shipment.withEdges(Bytes.wrap(newEdges))));
            onQueued.run();
        });
    }

    private Bytes addMarkers(Bytes edges) {
        var batch = new EdgeBatch.Writer();
        if (markers.lastRemovalVersion() > 0) {
            batch.markRemoval(markers.lastRemovalVersion());
        }
        markers.periodVersions().forEach(batch::markPeriod);
        if (markers.hasUnfinishedExpiry() && !markers.periodVersions().isEmpty()) {
            batch.markExpiry(markers.periodVersions().getLast());
        }
        if (batch.getLength() == 0) {
            return edges;
        }
        var writer = new ByteWriter(batch.getLength() + edges.length());
        writer.writeRaw(batch.toByteArray(), 0, batch.getLength());
        edges.appendTo(writer);
        return Bytes.wrap(writer);
    }

    /** Returns the first queued shipments, of about targetBytes. */
    List<Shipment> listQueuedShipments(int targetBytes) {
        List<Shipment> shipments = new ArrayList<>();
        int byteCount = 0;
        for (Queued queued : queue) {
            if (byteCount >= targetBytes) {
                break;
            }
            shipments.add(queued.shipment());
            byteCount += queued.shipment().estimateByteCount();
        }
        return shipments;
    }

    /** Records that the entry at index has the first shipmentCount queued shipments. */
    void markAppended(int shipmentCount, long index) {
        for (int count = 0; count < shipmentCount; count++) {
            Queued queued = queue.removeFirst();
            pendingBytes -= queued.shipment().edges().length();
            appended.addLast(new Appended(queued.caller(), index));
        }
    }

    /** Called when the root's cut has reached cutIndex. */
    void handleCut(long cutIndex) {
        while (!appended.isEmpty() && appended.getFirst().index() <= cutIndex) {
            Appended shipment = appended.removeFirst();
            callers.remove(shipment.caller());
            shipment.caller().sendResult(shipment.index(), Bytes.EMPTY);
        }
    }
}
