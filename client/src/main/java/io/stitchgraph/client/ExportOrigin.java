package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * The cluster that an export is from.
 *
 * @param shard the exported shard, or null if the export has all shards
 */
public record ExportOrigin(String clusterId, @Nullable Integer shard, int shardCount) {}
