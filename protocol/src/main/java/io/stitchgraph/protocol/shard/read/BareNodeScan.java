package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.storage.edge.EdgeStore;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes among one slice of a shard's that no other line of an export names. Such a node is alone in its
 * component, whose home is then its own shard, and has neither a ban change nor a self loop. Owned by the event loop.
 */
final class BareNodeScan {
    private final EdgeStore edgeStore;
    private final long version;
    private final Consumer<@Nullable Slice<BareNode>> callback;
    private final Map<ByteBuffer, BareNode> candidates = new LinkedHashMap<>();
    private byte @Nullable [] nextPosition;

    /** callback receives null if the edge store cannot answer. */
    BareNodeScan(EdgeStore edgeStore, long version, Consumer<@Nullable Slice<BareNode>> callback) {
        this.edgeStore = edgeStore;
        this.version = version;
        this.callback = callback;
    }

    void start(LabelIndex index, byte[] position) {
        Slice<LabeledNode> nodes = index.listNodes(version, position, EdgeStore.MAX_SOURCE_COUNT);
        nextPosition = nodes.nextPosition();
        for (LabeledNode node : nodes.items()) {
            StoredSummary summary = Labels.getHomeShard(node.label()) == index.getShardId()
                    ? index.findSummary(node.label(), version)
                    : null;
            if (summary instanceof Summary counts
                    && counts.size() == 1
                    && index.findLastBanChanges(node.key(), version).equals(BanDecision.NONE)) {
                candidates.put(
                        ByteBuffer.wrap(node.key()), new BareNode(node.key(), findFirstVersion(index, node.label())));
            }
        }
        dropSelfLoops();
    }

    private long findFirstVersion(LabelIndex index, long label) {
        long low = 1;
        long high = version;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (index.findSummary(label, middle) == null) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void dropSelfLoops() {
        if (candidates.isEmpty()) {
            callback.accept(new Slice<>(List.of(), nextPosition));
            return;
        }
        List<byte[]> keys = candidates.values().stream().map(BareNode::key).toList();
        readEdges(keys, new byte[0]);
    }

    private void readEdges(List<byte[]> keys, byte[] position) {
        edgeStore.readEdges(keys, version, position, GroupRequest.Scan.MAX_LIMIT, edges -> {
            if (edges == null) {
                callback.accept(null);
                return;
            }
            edges.items()
                    .forEach(edge ->
                            candidates.remove(ByteBuffer.wrap(edge.edge().source())));
            if (edges.nextPosition() == null) {
                callback.accept(new Slice<>(List.copyOf(candidates.values()), nextPosition));
            } else {
                readEdges(keys, edges.nextPosition());
            }
        });
    }
}
