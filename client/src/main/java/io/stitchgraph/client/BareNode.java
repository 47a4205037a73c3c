package io.stitchgraph.client;

/** An exported node that has no edge and no ban change, with the version that created it. */
public record BareNode(String node, long version) implements ExportRecord {}
