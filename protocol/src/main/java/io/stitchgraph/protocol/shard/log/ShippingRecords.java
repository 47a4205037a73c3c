package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Shipment;
import java.util.List;

/**
 * The part of a {@link ShardEntry} that changes the {@link ShippingState}. It takes effect at the entry's commit, so it
 * never expires with the entry's writes.
 *
 * @param edgeVersion a version whose edges the earlier entries have all added to the edge store
 */
public record ShippingRecords(List<Shipment> shipments, List<EdgeOutbox.Trim> trims, long edgeVersion) {
    public static final ShippingRecords EMPTY = new ShippingRecords(List.of(), List.of(), 0);

    private static final int MAX_TRIM_BYTES = 24;

    static ShippingRecords decode(ByteReader reader) {
        return new ShippingRecords(
                reader.readList(Shipment::decode), reader.readList(EdgeOutbox.Trim::decode), reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeList(shipments, Shipment::encode)
                .writeList(trims, EdgeOutbox.Trim::encode)
                .writeVarint(edgeVersion);
    }

    int estimateByteCount() {
        int byteCount = MAX_TRIM_BYTES * (1 + trims.size());
        for (Shipment shipment : shipments) {
            byteCount += shipment.estimateByteCount();
        }
        return byteCount;
    }
}
