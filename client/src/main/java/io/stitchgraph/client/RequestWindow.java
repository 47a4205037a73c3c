package io.stitchgraph.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the requests in flight without blocking: each one starts once the one windowSize before it has succeeded. Thread-safe. */
final class RequestWindow {
    private final Queue<CompletableFuture<?>> lastResults = new ArrayDeque<>();

    RequestWindow(int windowSize) {
        for (int count = 0; count < windowSize; count++) {
            lastResults.add(CompletableFuture.completedFuture(true));
        }
    }

    /** sender runs now, or on the thread that completes its predecessor. If that fails, the result has its failure instead. */
    synchronized <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> sender) {
        CompletableFuture<T> result = lastResults.remove().thenCompose(ignored -> sender.get());
        lastResults.add(result);
        return result;
    }
}
