package io.stitchgraph.protocol.api;

/** Whether two nodes are in one component. */
public record Connected(boolean connected, ReadStamp stamp) {}
