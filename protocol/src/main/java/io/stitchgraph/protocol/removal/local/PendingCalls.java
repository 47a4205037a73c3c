package io.stitchgraph.protocol.removal.local;

import java.util.function.Consumer;

/** Counts the calls of one step. A call's handler may add further calls. Owned by the event loop. */
final class PendingCalls {
    private final Runnable next;
    private int pendingCount = 1;

    private PendingCalls(Runnable next) {
        this.next = next;
    }

    /** Runs next once the calls that startCalls adds have been handled. */
    static void runStep(Consumer<PendingCalls> startCalls, Runnable next) {
        var pending = new PendingCalls(next);
        startCalls.accept(pending);
        pending.finishCall();
    }

    /** Returns the callback of one call. */
    <T> Consumer<T> addCall(Consumer<T> handler) {
        pendingCount++;
        return result -> {
            handler.accept(result);
            finishCall();
        };
    }

    private void finishCall() {
        if (--pendingCount == 0) {
            next.run();
        }
    }
}
