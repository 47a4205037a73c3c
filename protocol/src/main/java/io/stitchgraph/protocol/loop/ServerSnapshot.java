package io.stitchgraph.protocol.loop;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.shard.read.PublishedLabels;
import io.stitchgraph.storage.edge.CachedNeighborhoods;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link GatewayLoop} knows of the protocol loop's state. Immutable.
 *
 * @param writableShardIds the shards whose replica on this server is in contact with a leader and a majority
 * @param labelsByShard the replicas on this server that answer lookups
 * @param neighborhoodsByShard those of them that have cached neighborhoods
 */
record ServerSnapshot(
        ClusterView.Snapshot view,
        long takenNanos,
        BitSet writableShardIds,
        Int2ObjectMap<PublishedLabels> labelsByShard,
        Int2ObjectMap<CachedNeighborhoods> neighborhoodsByShard,
        ReadVersions.@Nullable Confirmation lastConfirmation,
        boolean isRootUnavailable) {}
