package io.stitchgraph.protocol.api;

/** The calls of a cluster that imports increments, under the rules of the GraphService. Every call may be repeated. */
public interface ImportService {
    /** Returns the state at a fresh version. */
    void readState(long timeoutMillis, Callback<ImportState.Status> callback);

    /** Commits step, or fails with FAILED_PRECONDITION. */
    void changeState(ImportStep step, long timeoutMillis, Callback<ImportState.Status> callback);
}
