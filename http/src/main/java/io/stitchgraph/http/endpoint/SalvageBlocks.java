package io.stitchgraph.http.endpoint;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.block.BlockList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The root's blocks as of version. A salvaged shard may have lost the removals that added them, so it can still have those nodes.
 * A record with a later version stays, because the root may have lost the end of the block.
 */
record SalvageBlocks(BlockList list, long version) {
    /** Returns chunk without the blocked nodes. Their neighbors stay, as they do in a removal. */
    ExportChunk removeBlockedNodes(ExportChunk chunk) {
        var hasher = new BlockHasher();
        List<VersionedEdge> edges = new ArrayList<>();
        List<BareNode> nodes = new ArrayList<>(chunk.bareNodes());
        for (VersionedEdge edge : chunk.edges()) {
            List<byte[]> keys = List.of(edge.edge().source(), edge.edge().target());
            if (keys.stream().anyMatch(key -> isBlocked(key, edge.version(), hasher))) {
                keys.forEach(key -> nodes.add(new BareNode(key, edge.version())));
            } else {
                edges.add(edge);
            }
        }
        nodes.removeIf(node -> isBlocked(node.key(), node.version(), hasher));
        List<Integer> banIndexes = IntStream.range(0, chunk.banChanges().size())
                .filter(index -> {
                    BanChange change = chunk.banChanges().get(index);
                    return !isBlocked(change.node(), change.version(), hasher);
                })
                .boxed()
                .toList();
        return new ExportChunk(
                        chunk.version(),
                        edges,
                        banIndexes.stream().map(chunk.banChanges()::get).toList(),
                        chunk.nodes(),
                        nodes,
                        chunk.next())
                .withBanTimes(banIndexes.stream().map(chunk.banTimes()::get).toList());
    }

    private boolean isBlocked(byte[] key, long recordVersion, BlockHasher hasher) {
        return recordVersion <= version && list.containsKey(key, hasher);
    }
}
