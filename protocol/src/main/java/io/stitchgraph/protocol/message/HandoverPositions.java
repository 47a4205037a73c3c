package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * What a shard's log states about the logs of all shards. Both lists are indexed by shard id, or are empty.
 *
 * @param watermarks the end of the last shipment from each origin
 * @param destinationIndexes the entry of each destination's log up to which it has the edges that this shard has trimmed
 * @param edgeVersion a version whose edges this shard has all received
 */
public record HandoverPositions(List<Shipment.Watermark> watermarks, List<Long> destinationIndexes, long edgeVersion) {
    public static final HandoverPositions NONE = new HandoverPositions(List.of(), List.of(), 0);

    static HandoverPositions decode(ByteReader reader) {
        return new HandoverPositions(
                reader.readList(Shipment.Watermark::decode),
                reader.readList(ByteReader::readVarint),
                reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeList(watermarks, Shipment.Watermark::encode)
                .writeList(destinationIndexes, (index, target) -> target.writeVarint(index))
                .writeVarint(edgeVersion);
    }
}
