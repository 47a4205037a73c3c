package io.stitchgraph.protocol.api;

/** This release cannot run at the version of its cluster or data directory. The message tells the operator what to do. */
public final class UnsupportedClusterVersionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UnsupportedClusterVersionException(String message) {
        super(message);
    }
}
