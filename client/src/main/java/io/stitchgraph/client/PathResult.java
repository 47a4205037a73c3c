package io.stitchgraph.client;

/** The result of a search at version. lagMillis is 0 unless the read was stale. */
public record PathResult(GraphPath path, long version, long lagMillis) {}
