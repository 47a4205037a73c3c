package io.stitchgraph.protocol.cluster;

/** The events that a server counts for its metrics. */
public enum Counter {
    EDGES_WRITTEN,
    CHECKS,
    DELAYED_SLICES,
    REPEATED_EDGES,
    SECOND_LOOKUP_ROUNDS,
    PAIRS_SENT,
    EXPIRED_REPORTS,
    ROOT_CHANGE_BYTES,
    ROOT_VERSIONS,
    HEDGED_LOOKUPS,
    REPEATED_LOOKUPS,
    HEAVY_CACHE_HITS,
    READ_VERSION_ROUNDS,
    DELTA_FETCHES,
    RELAYED_FRAMES,
    BACKLOG_SPILLS,
    SERVER_REPLACEMENTS,
    CHECKPOINTS_RESTORED
}
