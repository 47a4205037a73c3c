package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * Reads the neighborhoods of some nodes at version, for any number of searches. requests and the response are those of
 * {@code EdgeStore.readNeighborhoods}. A response whose value is not 0 has only a string that says why they cannot be read yet.
 *
 * @param isShipped false if every replica may have to wait for shipments, so that an early hedge would not help
 */
public record NeighborhoodRequest(long version, boolean isUrgent, boolean isShipped, Bytes requests)
        implements GroupRequest {
    static NeighborhoodRequest decode(ByteReader reader) {
        return new NeighborhoodRequest(
                reader.readVarint(), reader.readBoolean(), reader.readBoolean(), Bytes.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
        requests.encode(writer.writeVarint(version).writeBoolean(isUrgent).writeBoolean(isShipped));
    }
}
