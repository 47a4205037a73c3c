package io.stitchgraph.testkit;

/** Unwinds a worker's task whose write never returns. That worker runs no further task. */
final class BlockedWriteError extends Error {
    BlockedWriteError(String path) {
        super("the write to " + path + " waits for space");
    }
}
