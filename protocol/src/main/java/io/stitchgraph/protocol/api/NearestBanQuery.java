package io.stitchgraph.protocol.api;

/** Asks a write to search from each key of its check. mode, which is fresh or stale, selects the version of the edges. */
public record NearestBanQuery(SearchLimits limits, ReadMode mode) {}
