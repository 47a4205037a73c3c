package io.stitchgraph.client;

/** The outcome of the search from one node of a check. */
public sealed interface NearestBan {
    /** path is exact for the edges of edgeVersion together with the write's own, and for the bans of the write's version. */
    record Answer(GraphPath path, long edgeVersion, long lagMillis) implements NearestBan {}

    /** The search failed, so a ban may be near. The write and its components have succeeded. */
    record Failure(ErrorCode code, String message) implements NearestBan {}
}
