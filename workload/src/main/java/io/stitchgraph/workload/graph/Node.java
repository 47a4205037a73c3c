package io.stitchgraph.workload.graph;

/** A node of a synthetic graph. */
public record Node(PlantedComponent component, long index) {
    /** Returns the id that the key encodes. Node 0 of a giant has the same id in every slice. */
    public long getId() {
        long baseId = component.baseId();
        return index == 0 && component.isGiant()
                ? NodeIds.getGiantRootId(NodeIds.getGiantIndex(baseId))
                : baseId + index;
    }

    /** Returns the parent in the spanning tree. Requires index > 0. */
    public Node getParent() {
        SyntheticEdge edge = component.getEdge(index, 0);
        return edge.source().index == index ? edge.target() : edge.source();
    }
}
