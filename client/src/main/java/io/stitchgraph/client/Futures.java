package io.stitchgraph.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Derives futures whose cancellation reaches the call behind them, which those of CompletableFuture's methods do not. */
final class Futures {
    private Futures() {}

    static <A, B> CompletableFuture<B> map(CompletableFuture<A> source, Function<A, B> converter) {
        CompletableFuture<B> result = new CallFuture<>(cause -> CallFuture.abortCall(source, cause));
        result.whenComplete((value, error) -> source.cancel(false));
        forwardOutcome(source.thenApply(converter), result);
        return result;
    }

    static <A, B> CompletableFuture<B> compose(CompletableFuture<A> first, Function<A, CompletableFuture<B>> next) {
        CompletableFuture<StitchgraphException> abortCause = new CompletableFuture<>();
        CompletableFuture<B> result = new CallFuture<>(abortCause::complete);
        abortCause.thenAccept(cause -> CallFuture.abortCall(first, cause));
        result.whenComplete((value, error) -> first.cancel(false));
        forwardOutcome(
                first.thenCompose(value -> {
                    if (result.isDone()) {
                        return result;
                    }
                    CompletableFuture<B> second = next.apply(value);
                    abortCause.thenAccept(cause -> CallFuture.abortCall(second, cause));
                    result.whenComplete((secondValue, error) -> second.cancel(false));
                    return second;
                }),
                result);
        return result;
    }

    /** Returns the exception of a failed call, as a dependent action receives it in error. */
    static StitchgraphException unwrapError(Throwable error) {
        return (StitchgraphException)
                (error.getCause() != null && error instanceof CompletionException ? error.getCause() : error);
    }

    private static <T> void forwardOutcome(CompletableFuture<T> source, CompletableFuture<T> target) {
        source.whenComplete((value, error) -> {
            if (error == null) {
                target.complete(value);
            } else {
                target.completeExceptionally(
                        error instanceof CompletionException ? error : new CompletionException(error));
            }
        });
    }
}
