package io.stitchgraph.oracle;

/** What a listing of a component contains. */
public enum ListingKind {
    MEMBERS,
    BANNED_MEMBERS,
    EDGES
}
