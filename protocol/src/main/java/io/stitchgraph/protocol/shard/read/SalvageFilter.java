package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.SalvagedWrites;
import io.stitchgraph.storage.edge.EdgeStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the removals that a suspended shard has lost to its salvage. Every shard has the rules of all removals, so one that is not
 * suspended filters each slice. An expiry and an undone load spare the edges with later writes, which were lost too, so they are not applied.
 */
record SalvageFilter(ServerContext context, int shardId, GroupCaller groupCaller, BooleanSupplier isAbandoned) {
    /**
     * Passes what remains of writes, or null if the other shard has not answered.
     *
     * @param hasFirstVersions whether each edge has the version of its first write, which a range of versions is tested against
     */
    void filterWrites(SalvagedWrites writes, boolean hasFirstVersions, Consumer<@Nullable SalvagedWrites> onDone) {
        OptionalInt intactId =
                isSuspended(shardId) && context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070
                        ? IntStream.range(0, context.settings().shardCount())
                                .filter(id -> !isSuspended(id))
                                .findFirst()
                        : OptionalInt.empty();
        if (intactId.isEmpty()) {
            onDone.accept(writes);
            return;
        }
        var content = new ByteWriter();
        writes.encode(content);
        groupCaller.callGroup(
                intactId.getAsInt(),
                new GroupRequest.Scan(
                        GroupRequest.Scan.Kind.SALVAGE_FILTER,
                        hasFirstVersions ? 1 : 0,
                        0,
                        content.toByteArray(),
                        GroupRequest.Scan.MAX_LIMIT),
                isAbandoned,
                response -> onDone.accept(
                        response == null
                                ? null
                                : GroupRequest.Scan.decodeSlice(response.payload(), SalvagedWrites::decode)
                                        .items()
                                        .getFirst()));
    }

    private boolean isSuspended(int id) {
        return context.view().findSuspensionReason(id, context.getNanoTime()) != null;
    }

    /** The other shard's side of {@link #filterWrites}. The nodes of a removed edge stay, as they do in a removal. */
    static SalvagedWrites applyRemovals(EdgeStore store, GroupRequest.Scan scan) {
        SalvagedWrites writes = SalvagedWrites.decode(new ByteReader(scan.position()));
        List<VersionedEdge> edges = new ArrayList<>();
        List<BareNode> nodes = new ArrayList<>(writes.bareNodes());
        for (VersionedEdge edge : writes.edges()) {
            if (store.isListedAfter(edge) || (scan.label() == 1 && store.isInRemovedRange(edge.version()))) {
                nodes.add(new BareNode(edge.edge().source(), edge.version()));
                nodes.add(new BareNode(edge.edge().target(), edge.version()));
            } else {
                edges.add(edge);
            }
        }
        nodes.removeIf(node -> store.isListedAfter(node.key(), node.version()));
        return new SalvagedWrites(
                edges,
                writes.banChanges().stream()
                        .filter(change -> !store.isListedAfter(change.node(), change.version()))
                        .toList(),
                nodes);
    }
}
