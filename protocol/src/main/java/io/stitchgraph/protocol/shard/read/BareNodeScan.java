package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.LabeledNode;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes among one slice of a shard's that no other line of an export names. Such a node is alone in its
 * component, and has neither a ban change nor a self loop. The component's home is then its own shard, unless a removal
 * has isolated it. Owned by the event loop.
 */
final class BareNodeScan {
    private static final byte[] START = {};

    private final EdgeStore edgeStore;
    private final long version;
    private final Consumer<@Nullable Slice<BareNode>> callback;

    /** A member list can begin with thousands of former members, so it is read once for each label. */
    private final Map<Long, Boolean> hasFewMembersByLabel = new HashMap<>();

    private byte @Nullable [] nextPosition;

    /** callback receives null if the edge store cannot answer. */
    BareNodeScan(EdgeStore edgeStore, long version, Consumer<@Nullable Slice<BareNode>> callback) {
        this.edgeStore = edgeStore;
        this.version = version;
        this.callback = callback;
    }

    /** Lists only the nodes whose first version follows afterVersion. */
    void start(LabelIndex index, long afterVersion, byte[] position) {
        Slice<LabeledNode> nodes = index.listNodes(afterVersion, version, position, EdgeStore.MAX_SOURCE_COUNT);
        nextPosition = nodes.nextPosition();
        dropNodesWithEdges(nodes.items().stream()
                .filter(node -> mayBeAlone(index, node)
                        && index.findLastBanChanges(node.key(), version).equals(BanDecision.NONE))
                .map(node -> new BareNode(node.key(), index.findFirstVersion(node.key(), version)))
                .filter(node -> node.version() > afterVersion)
                .toList());
    }

    private boolean mayBeAlone(LabelIndex index, LabeledNode node) {
        if (Labels.getHomeShard(node.label()) == index.getShardId()) {
            return index.findSummary(node.label(), version) instanceof Summary summary && summary.size() == 1;
        }
        return edgeStore.getLastRemovalVersion() > index.findFirstVersion(node.key(), version)
                && hasFewMembersByLabel.computeIfAbsent(
                        node.label(),
                        label -> index.listMembers(label, version, false, START, 2)
                                        .items()
                                        .size()
                                < 2);
    }

    private void dropNodesWithEdges(List<BareNode> candidates) {
        if (candidates.isEmpty()) {
            callback.accept(new Slice<>(List.of(), nextPosition));
            return;
        }
        var requests = new ByteWriter();
        candidates.forEach(
                node -> Neighborhood.writeRequest(node.key(), /* maxDegree= */ 0, /* pageBytes= */ 0, START, requests));
        edgeStore.readNeighborhoods(
                new ByteReader(requests.toByteArray()), version, ReadPriority.NORMAL, Integer.MAX_VALUE, results -> {
                    if (results == null) {
                        callback.accept(null);
                        return;
                    }
                    var reader = new ByteReader(results.toByteArray());
                    List<BareNode> bareNodes = new ArrayList<>();
                    for (BareNode candidate : candidates) {
                        if (Neighborhood.decode(reader).degree() == 0) {
                            bareNodes.add(candidate);
                        }
                    }
                    callback.accept(new Slice<>(bareNodes, nextPosition));
                });
    }
}
