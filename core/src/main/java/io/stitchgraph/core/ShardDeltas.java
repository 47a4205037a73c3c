package io.stitchgraph.core;

/** The input of {@link LabelIndex#applyDeltas} for one shard and version. */
public record ShardDeltas(int shardId, byte[] deltas) {}
