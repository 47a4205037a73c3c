package io.stitchgraph.client;

/** One node's component at version. lagMillis is 0 unless the read was stale. */
public record ComponentResult(Component component, long version, long lagMillis) {}
