package io.stitchgraph.protocol.shard.shipping;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.shard.log.EdgeOutbox;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.storage.edge.EdgeBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the edges that an origin holds for a destination, in its outbox or in entries without an assignment, without
 * shipping or the root. A position is a log index, so an edge that gets its assignment between two slices is not skipped.
 * One that is trimmed meanwhile is at the destination, which must therefore be read last. Every store has
 * every removal, so the origin omits the edges that one has taken.
 */
public record UnshippedEdges(ShardLog log, Partitioner partitioner, int destinationId) {
    /** Returns whole entries until they have limit edges. An edge without an assignment gets a lower bound of its version. */
    public Slice<VersionedEdge> readSlice(byte[] position, int limit) {
        long afterIndex = position.length == 0 ? 0 : new ByteReader(position).readVarint();
        List<VersionedEdge> edges = new ArrayList<>();
        for (EdgeOutbox.Item item : log.getShipping().getOutbox().getItems(destinationId)) {
            if (item.entry().index() > afterIndex) {
                EdgeBatch.forEachEdge(item.edges(), 0, item.edges().length, edge -> {
                    if (!log.getEdgeStore().isRemoved(edge)) {
                        edges.add(edge);
                    }
                });
            }
            if (edges.size() >= limit) {
                return new Slice<>(edges, encodePosition(item.entry().index()));
            }
        }
        for (ShardEntry entry : log.getUnversionedEntries()) {
            if (entry.index() > afterIndex) {
                entry.batches().forEach(batch -> addUnversionedEdges(batch, edges));
            }
            if (edges.size() >= limit) {
                return new Slice<>(edges, encodePosition(entry.index()));
            }
        }
        return new Slice<>(edges, null);
    }

    private void addUnversionedEdges(WriteBatch batch, List<VersionedEdge> edges) {
        for (ByteReader reader = batch.edges().openReader(); reader.hasRemaining(); ) {
            Edge edge = Edge.decode(reader);
            if (partitioner.getShard(edge.source()) == destinationId) {
                edges.add(new VersionedEdge(edge, log.getCompleteVersion() + 1));
            }
        }
    }

    private static byte[] encodePosition(long index) {
        return new ByteWriter().writeVarint(index).toByteArray();
    }
}
