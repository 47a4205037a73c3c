package io.stitchgraph.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of each requested node at one version, in request order. */
public record Components(List<NodeState> nodes, ReadStamp stamp) {
    /** One node. componentId is null if the node does not exist. */
    public record NodeState(
            byte[] key, boolean banned, @Nullable String componentId, long size, long bannedCount) {}
}
