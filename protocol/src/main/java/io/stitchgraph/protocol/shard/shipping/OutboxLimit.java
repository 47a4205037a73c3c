package io.stitchgraph.protocol.shard.shipping;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.shard.log.EdgeOutbox;
import java.util.List;
import java.util.OptionalInt;

/**
 * Bounds an outbox to maxBytes, apart from the writes in flight. One half is common to all destinations. Once that is
 * used, each has an equal share of the other, so one that is down or slow displaces no other.
 */
record OutboxLimit(Partitioner partitioner, long maxBytes) {
    long getShareBytes() {
        return maxBytes / 2 / partitioner.getShardCount();
    }

    /** Returns the shard of a key in edges for which outbox has no capacity. */
    OptionalInt findFullDestination(EdgeOutbox outbox, Bytes edges) {
        if (outbox.getByteCount() <= maxBytes / 2) {
            return OptionalInt.empty();
        }
        for (ByteReader reader = edges.openReader(); reader.hasRemaining(); ) {
            Edge edge = Edge.decode(reader);
            for (byte[] key : List.of(edge.source(), edge.target())) {
                int destinationId = partitioner.getShard(key);
                if (outbox.getByteCount(destinationId) > getShareBytes()) {
                    return OptionalInt.of(destinationId);
                }
            }
        }
        return OptionalInt.empty();
    }
}
