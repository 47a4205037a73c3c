package io.stitchgraph.client;

/** The lines of an increment to read. An importer applies the heads of all shards before any tail. */
public enum IncrementPart {
    /** The head, and then the tail. */
    ALL,
    /** The removals, the changes of blocks and the ban changes. */
    HEAD,
    /** The new edges and bare nodes. */
    TAIL
}
