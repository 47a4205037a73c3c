package io.stitchgraph.testkit;

/** Unwinds a worker's task whose write, read or sync never returns. That worker runs no further task. */
final class BlockedWriteError extends Error {
    BlockedWriteError(String path) {
        super("the access to " + path + " is blocked");
    }
}
