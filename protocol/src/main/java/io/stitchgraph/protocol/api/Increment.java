package io.stitchgraph.protocol.api;

/**
 * Selects what has changed since afterVersion. The <em>head</em> has the removals, the changes of blocks and the ban changes,
 * and the <em>tail</em> has the new edges and bare nodes. An importer applies every head before any tail.
 */
public record Increment(long afterVersion, boolean hasHead, boolean hasTail) {}
