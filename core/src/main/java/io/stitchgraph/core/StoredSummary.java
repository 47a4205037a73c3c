package io.stitchgraph.core;

/** What a label's home shard knows about its summary at a version. */
public sealed interface StoredSummary permits Summary, SummaryReference {
    ShardSet shards();
}
