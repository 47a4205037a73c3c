package io.stitchgraph.peers;

/** The edges with an index in [start, end). */
record EdgeRange(int start, int end) {}
