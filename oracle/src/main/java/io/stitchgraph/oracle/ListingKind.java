package io.stitchgraph.oracle;

/** What a listing contains: something of a node's component, or the node's own edges. */
public enum ListingKind {
    MEMBERS,
    BANNED_MEMBERS,
    EDGES,
    NEIGHBORS
}
