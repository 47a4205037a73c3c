package io.stitchgraph.oracle;

/** The counts that an audit reports for one version. */
public record GraphTotals(long edgeCount, long nodeCount, long componentCount, long largestComponentSize) {}
