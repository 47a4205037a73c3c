package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of each requested node at one version, in request order.
 *
 * @param skippedEdges the ascending indexes of a write's edges that name a blocked node, and so are not stored
 */
public record Components(List<NodeState> nodes, ReadStamp stamp, List<Integer> skippedEdges) {
    public Components(List<NodeState> nodes, ReadStamp stamp) {
        this(nodes, stamp, List.of());
    }

    /** One node. componentId is null if the node does not exist. */
    public record NodeState(
            byte[] key, boolean banned, @Nullable String componentId, long size, long bannedCount) {}
}
