package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.EdgeList;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.WriteBatch;

/** Collects the resolved edges and the pairs of a batch for one shard. Its buffers serve one batch after another. */
final class WriteBatchBuilder {
    private final ByteWriter edges = new ByteWriter();
    private final ByteWriter changes = new ByteWriter();
    private long resolvedVersion = WriteBatch.NO_LOOKUPS;
    private int pairCount;

    /** Returns the writer for the two endpoints of a pair. */
    ByteWriter startPair() {
        pairCount++;
        return changes;
    }

    /** oldestVersion is that of the oldest lookup for those edges. */
    void addEdges(EdgeList list, int fromEdge, int toEdge, long oldestVersion) {
        int offset = list.getOffset(fromEdge);
        edges.writeRaw(list.getArray(), offset, list.getOffset(toEdge) - offset);
        resolvedVersion = Math.min(resolvedVersion, oldestVersion);
    }

    int getByteCount() {
        return edges.getLength() + changes.getLength();
    }

    /** Returns a copy of the contents, and clears them. */
    WriteBatch takeBatch(ServerContext context) {
        context.addCount(Counter.PAIRS_SENT, pairCount);
        var batch = new WriteBatch(
                resolvedVersion, Bytes.wrap(changes).copy(), Bytes.wrap(edges).copy(), null);
        edges.truncate(0);
        changes.truncate(0);
        resolvedVersion = WriteBatch.NO_LOOKUPS;
        pairCount = 0;
        return batch;
    }
}
