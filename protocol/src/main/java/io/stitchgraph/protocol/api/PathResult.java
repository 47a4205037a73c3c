package io.stitchgraph.protocol.api;

/** The answer to a {@link PathQuery}. */
public record PathResult(GraphPath path, ReadStamp stamp) {}
