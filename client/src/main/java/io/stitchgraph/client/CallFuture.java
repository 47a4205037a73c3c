package io.stitchgraph.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The future of a call, or one derived from it. Only the call knows whether its request has been sent. */
class CallFuture<T> extends CompletableFuture<T> {
    private final Consumer<StitchgraphException> abortAction;

    /** @param abortAction ends the call with a cause, and so completes this future */
    CallFuture(Consumer<StitchgraphException> abortAction) {
        this.abortAction = abortAction;
    }

    /** Makes future complete without further I/O: with cause as the call reports it, unless the call has ended. */
    static void abortCall(CompletableFuture<?> future, StitchgraphException cause) {
        if (future instanceof CallFuture<?> callFuture) {
            callFuture.abortAction.accept(cause);
        } else {
            future.completeExceptionally(cause);
        }
    }
}
