package io.stitchgraph.client;

import org.jspecify.annotations.Nullable;

/**
 * The cluster that an export is from.
 *
 * @param shard the exported shard, or null if the export has all shards
 * @param historyId identifies the history of the exported version; null for components, a salvage and release 0.4.0
 */
public record ExportOrigin(
        String clusterId,
        @Nullable Integer shard,
        int shardCount,
        @Nullable String historyId) {}
