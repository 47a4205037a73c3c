package io.stitchgraph.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Derives futures whose cancellation reaches the call behind them, which those of CompletableFuture's methods do not. */
final class Futures {
    private Futures() {}

    static <A, B> CompletableFuture<B> map(CompletableFuture<A> source, Function<A, B> converter) {
        CompletableFuture<B> result = source.thenApply(converter);
        result.whenComplete((value, error) -> source.cancel(false));
        return result;
    }

    static <A, B> CompletableFuture<B> compose(CompletableFuture<A> first, Function<A, CompletableFuture<B>> next) {
        CompletableFuture<B> result = new CompletableFuture<>();
        result.whenComplete((value, error) -> first.cancel(false));
        first.thenCompose(value -> {
                    if (result.isDone()) {
                        return result;
                    }
                    CompletableFuture<B> second = next.apply(value);
                    result.whenComplete((secondValue, error) -> second.cancel(false));
                    return second;
                })
                .whenComplete((value, error) -> {
                    if (error == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(
                                error instanceof CompletionException ? error : new CompletionException(error));
                    }
                });
        return result;
    }
}
