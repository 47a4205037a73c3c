package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.WriteBatch;

/** Encodes resolved edges for one shard, with a pair for each edge that may merge two components. */
final class WriteBatchBuilder {
    private final ByteWriter edges = new ByteWriter(256);
    private final ByteWriter changes = new ByteWriter(0);
    private long resolvedVersion = WriteBatch.NO_LOOKUPS;
    private int pairCount;

    /** A redundant edge needs no pair, because its ends were connected at the versions of their lookups. */
    static boolean isRedundant(LookupResult source, LookupResult target) {
        return source.label != Labels.NONE && source.label == target.label;
    }

    void addEdge(Edge edge, LookupResult source, LookupResult target) {
        edge.encode(edges);
        // A redundant edge can expire too, so that the root can reject whatever was looked up before a version.
        resolvedVersion = Math.min(resolvedVersion, Math.min(source.version, target.version));
        if (!isRedundant(source, target)) {
            GraphChanges.writePair(
                    changes,
                    new Endpoint(edge.source(), source.label, source.summary),
                    new Endpoint(edge.target(), target.label, target.summary));
            pairCount++;
        }
    }

    int getByteCount() {
        return edges.getLength() + changes.getLength();
    }

    WriteBatch buildBatch(ServerContext context) {
        context.addCount(Counter.PAIRS_SENT, pairCount);
        return new WriteBatch(resolvedVersion, Bytes.wrap(changes), Bytes.wrap(edges), null);
    }
}
