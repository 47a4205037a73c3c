package io.stitchgraph.protocol.loop;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link GatewayLoop} knows of the protocol loop's state. Immutable.
 *
 * @param writableShardIds the shards whose replica on this server is in contact with a leader and a majority
 */
record ServerSnapshot(
        ClusterView.Snapshot view,
        BitSet writableShardIds,
        ReadVersions.@Nullable Confirmation lastConfirmation,
        boolean isRootUnavailable) {}
