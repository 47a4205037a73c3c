package io.stitchgraph.client;

/** A stored edge with the first version that contains it. */
public record VersionedEdge(String source, String target, String type, long version) implements ExportRecord {}
