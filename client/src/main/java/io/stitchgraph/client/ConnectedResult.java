package io.stitchgraph.client;

/** Whether two nodes are connected at version. lagMillis is 0 unless the read was stale. */
public record ConnectedResult(boolean connected, long version, long lagMillis) {}
