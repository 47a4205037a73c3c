package io.stitchgraph.protocol.api;

/** The outcome of the search from one key of a check. */
public sealed interface NearestBan {
    /** path is exact for the edges of edgeStamp's version and the write's own, and for the bans of the write's version. */
    record Answer(GraphPath path, ReadStamp edgeStamp) implements NearestBan {}

    record Failure(ErrorCode code, String message) implements NearestBan {}
}
