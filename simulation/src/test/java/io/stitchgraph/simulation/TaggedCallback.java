package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;

/** Makes a call part of an import or a restore, as the HTTP headers do. An id of 0 stands for none. */
record TaggedCallback<T>(Callback<T> callback, long importId, long restoreId) implements Callback<T> {
    @Override
    public void handleSuccess(T result) {
        callback.handleSuccess(result);
    }

    @Override
    public void handleFailure(ErrorCode code, String message) {
        callback.handleFailure(code, message);
    }

    @Override
    public long getImportId() {
        return importId;
    }

    @Override
    public long getRestoreId() {
        return restoreId;
    }
}
