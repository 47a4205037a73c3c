package io.stitchgraph.protocol.api;

/** Where a page of members or edges begins. */
public sealed interface ListingStart {
    /** The first page of the component of key. bannedOnly applies to members only. */
    record Node(byte[] key, boolean bannedOnly, ReadMode mode) implements ListingStart {}

    /** The first page of the members of the component whose id is the client's unvalidated text. */
    record ComponentId(String componentId, boolean bannedOnly, ReadMode mode) implements ListingStart {}

    /** A later page. cursor is the client's unvalidated text. */
    record Cursor(String cursor) implements ListingStart {}
}
