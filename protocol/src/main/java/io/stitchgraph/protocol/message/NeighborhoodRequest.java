package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.ReadPriority;
import java.util.List;

/**
 * Reads the neighborhoods of some nodes at version, for any number of searches. requests and the response are those of
 * {@code EdgeStore.readNeighborhoods}. A response whose value is not 0 has only a string that says why they cannot be read yet.
 *
 * @param isShipped false if every replica may have to wait for shipments, so that an early hedge would not help
 */
public record NeighborhoodRequest(long version, ReadPriority priority, boolean isShipped, Bytes requests)
        implements GroupRequest {
    /** A response ends after the node with which it reaches this size. */
    public static final int MAX_RESPONSE_BYTES = 256 << 10;

    private static final List<ReadPriority> PRIORITIES = List.of(ReadPriority.values());

    static NeighborhoodRequest decode(ByteReader reader) {
        return new NeighborhoodRequest(
                reader.readVarint(),
                PRIORITIES.get(reader.readVarintBelow(PRIORITIES.size())),
                reader.readBoolean(),
                Bytes.decode(reader));
    }

    /** Like {@link GroupRequest.Scan#RETRY_NANOS}. A read of low priority queues in a busy cluster, and hedges would lengthen the queues. */
    public long getRetryNanos() {
        return (priority == ReadPriority.LOW ? 3 : 1) * GroupRequest.Scan.RETRY_NANOS;
    }

    @Override
    public void encode(ByteWriter writer) {
        requests.encode(writer.writeVarint(version)
                .writeVarint(PRIORITIES.indexOf(priority))
                .writeBoolean(isShipped));
    }
}
