package io.stitchgraph.protocol.gateway;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A client's request from admission until its callback has run. Owned by the event loop. */
abstract class Request<T> {
    private final Callback<T> callback;
    private @Nullable Runnable onDone;
    private boolean isDone;

    Request(Callback<T> callback) {
        this.callback = callback;
    }

    abstract void start();

    final void setOnDone(Runnable onDone) {
        this.onDone = onDone;
    }

    final boolean isDone() {
        return isDone;
    }

    final void complete(T result) {
        if (markDone()) {
            callback.handleSuccess(result);
        }
    }

    final void fail(ErrorCode code, String message) {
        if (markDone()) {
            callback.handleFailure(code, message);
        }
    }

    private boolean markDone() {
        if (isDone) {
            return false;
        }
        isDone = true;
        if (onDone != null) {
            onDone.run();
        }
        return true;
    }
}
