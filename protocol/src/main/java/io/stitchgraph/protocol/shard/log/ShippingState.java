package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.HandoverPositions;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.Shipment.Watermark;
import io.stitchgraph.storage.edge.EdgeStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The replicated state of a shard as an origin of edges and as a destination: its outbox, and how far it has received
 * the edges of each origin. docs/internals/shipping.md has the protocol. Owned by the event loop.
 */
public final class ShippingState {
    private final EdgeOutbox outbox;
    private final List<Watermark> watermarks;
    private long edgeVersion;

    private ShippingState(EdgeOutbox outbox, List<Watermark> watermarks, long edgeVersion) {
        this.outbox = outbox;
        this.watermarks = new ArrayList<>(watermarks);
        this.edgeVersion = edgeVersion;
    }

    /** Returns the state of a shard that has never shipped or received an edge. */
    static ShippingState create(Partitioner partitioner, long edgeVersion) {
        return new ShippingState(
                new EdgeOutbox(partitioner),
                Collections.nCopies(partitioner.getShardCount(), Watermark.NONE),
                edgeVersion);
    }

    static ShippingState decode(ByteReader reader, Partitioner partitioner) {
        long edgeVersion = reader.readVarint();
        List<Watermark> watermarks = reader.readList(Watermark::decode);
        if (watermarks.size() != partitioner.getShardCount()) {
            throw new CorruptDataException("watermarkCount=%d must equal shardCount=%d"
                    .formatted(watermarks.size(), partitioner.getShardCount()));
        }
        return new ShippingState(EdgeOutbox.decode(reader, partitioner), watermarks, edgeVersion);
    }

    /** Returns the encoders of the parts of the current state, in order and for any thread. */
    List<Consumer<ByteWriter>> captureState() {
        long capturedVersion = edgeVersion;
        List<Watermark> capturedWatermarks = List.copyOf(watermarks);
        List<Consumer<ByteWriter>> parts = outbox.captureContent();
        parts.addFirst(writer -> writer.writeVarint(capturedVersion).writeList(capturedWatermarks, Watermark::encode));
        return parts;
    }

    public EdgeOutbox getOutbox() {
        return outbox;
    }

    /** Returns a version whose edges are all in the edge store, except for those of bulk loads. It is a lower bound. */
    public long getEdgeVersion() {
        return edgeVersion;
    }

    public HandoverPositions getPositions() {
        return new HandoverPositions(
                List.copyOf(watermarks),
                outbox.streamTrims().map(EdgeOutbox.Trim::destinationIndex).toList(),
                edgeVersion);
    }

    /** Returns false if this shard lacks edges that precede shipment, and that their origin has had confirmed. */
    public boolean isContinuedBy(Shipment shipment) {
        return shipment.fromIndex() <= watermarks.get(shipment.originId()).index();
    }

    public boolean isDuplicate(Shipment shipment) {
        return shipment.end().index() <= watermarks.get(shipment.originId()).index();
    }

    void advanceEdgeVersion(long version) {
        edgeVersion = Math.max(edgeVersion, version);
    }

    /** A shipment that overlaps the last one is added whole, because adding an edge again changes nothing. */
    void applyRecords(ShippingRecords records, EdgeStore edgeStore) {
        for (Shipment shipment : records.shipments()) {
            if (!isDuplicate(shipment)) {
                Bytes edges = shipment.edges();
                edgeStore.addBatch(edges.array(), edges.offset(), edges.length());
                watermarks.set(shipment.originId(), shipment.end());
            }
        }
        outbox.applyTrims(records.trims());
        advanceEdgeVersion(records.edgeVersion());
    }
}
