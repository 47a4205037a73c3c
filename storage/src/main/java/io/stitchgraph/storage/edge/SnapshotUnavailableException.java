package io.stitchgraph.storage.edge;

/** An {@link EdgeSnapshot} can no longer be read, because it was closed or its store was damaged, restored or closed. */
public final class SnapshotUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SnapshotUnavailableException(String reason) {
        super("the edge snapshot is unavailable: " + reason);
    }
}
