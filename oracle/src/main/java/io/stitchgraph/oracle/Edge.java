package io.stitchgraph.oracle;

/** An edge's identity. */
public record Edge(String source, String target, String type) {}
