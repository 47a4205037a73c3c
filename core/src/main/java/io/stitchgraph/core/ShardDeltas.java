package io.stitchgraph.core;

/** The input of {@code LabelIndex.applyDeltas} for one shard and version. */
public record ShardDeltas(int shardId, byte[] deltas) {}
