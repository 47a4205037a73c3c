package io.stitchgraph.protocol.api;

/** Receives either the complete result of a request or its failure. */
public interface Callback<T> {
    void handleSuccess(T result);

    void handleFailure(ErrorCode code, String message);
}
