package io.stitchgraph.protocol.message;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** The only item in a slice of a {@link GroupRequest.Scan.Kind#SALVAGE} scan. */
public record SalvagedWrites(List<VersionedEdge> edges, List<BanChange> banChanges, List<BareNode> bareNodes) {
    public static SalvagedWrites wrapEdges(List<VersionedEdge> edges) {
        return new SalvagedWrites(edges, List.of(), List.of());
    }

    public static SalvagedWrites wrapBanChanges(List<BanChange> banChanges) {
        return new SalvagedWrites(List.of(), banChanges, List.of());
    }

    public static SalvagedWrites wrapBareNodes(List<BareNode> bareNodes) {
        return new SalvagedWrites(List.of(), List.of(), bareNodes);
    }

    /** Returns these writes with version for every edge and bare node. */
    public SalvagedWrites withVersion(long version) {
        return new SalvagedWrites(
                edges.stream()
                        .map(edge -> new VersionedEdge(edge.edge(), version))
                        .toList(),
                banChanges,
                bareNodes.stream()
                        .map(node -> new BareNode(node.key(), version))
                        .toList());
    }

    public static SalvagedWrites decode(ByteReader reader) {
        return new SalvagedWrites(
                reader.readList(VersionedEdge::decode),
                reader.readList(BanChange::decode),
                reader.readList(BareNode::decode));
    }

    public void encode(ByteWriter writer) {
        writer.writeList(edges, VersionedEdge::encode)
                .writeList(banChanges, BanChange::encode)
                .writeList(bareNodes, BareNode::encode);
    }
}
