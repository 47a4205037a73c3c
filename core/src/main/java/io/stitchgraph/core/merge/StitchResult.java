package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.ShardDeltas;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The effects of one version.
 *
 * @param shardDeltas one element for each shard that has deltas
 * @param heavyUpdates one element for each live heavy component that changed, and possibly for others
 * @param banHashes the short hash of the key of each ban change in shardDeltas
 */
public record StitchResult(List<ShardDeltas> shardDeltas, List<HeavyUpdate> heavyUpdates, IntList banHashes) {}
