package io.stitchgraph.client;

/** One line of an export. */
public sealed interface ExportRecord permits VersionedEdge, BanChange, BareNode, Block, IncrementRecord {
    long version();
}
