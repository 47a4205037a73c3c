package io.stitchgraph.client;

/** Which edges a write asks the server to leave out, instead of refusing the request. */
enum SkipMode {
    NONE,
    PLACEHOLDERS,
    INVALID
}
