package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.TimedStep;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Receives either the complete result of a request or its failure. */
public interface Callback<T> {
    void handleSuccess(T result);

    void handleFailure(ErrorCode code, String message);

    /** Runs before the outcome for each step that the request has ended, possibly more than once for one step. */
    default void handleStepEnd(TimedStep step, long durationNanos) {}

    /** Loads the state that the outcome will need, and returns a meaningless function of it. A short loop of
     * such calls lets the cache misses of many requests overlap. */
    default long prefetchState() {
        return 0;
    }

    /** Returns whether the caller is known to expect no outcome any more. It still receives one. */
    default boolean isAbandoned() {
        return false;
    }

    /** Returns the import that the caller's write belongs to, or {@link ImportState#NO_IMPORT}. */
    default long getImportId() {
        return ImportState.NO_IMPORT;
    }

    /** Returns the restore whose export the caller's write is of, or 0. */
    default long getRestoreId() {
        return 0;
    }

    /** Returns a callback that passes everything on to this one, and a result through mapper. */
    default <S> Callback<S> mapResult(Function<S, T> mapper) {
        Callback<T> next = this;
        return new Callback<>() {
            @Override
            public void handleSuccess(S result) {
                next.handleSuccess(mapper.apply(result));
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                next.handleFailure(code, message);
            }

            @Override
            public void handleStepEnd(TimedStep step, long durationNanos) {
                next.handleStepEnd(step, durationNanos);
            }

            @Override
            public long prefetchState() {
                return next.prefetchState();
            }

            @Override
            public long getImportId() {
                return next.getImportId();
            }

            @Override
            public long getRestoreId() {
                return next.getRestoreId();
            }

            @Override
            public boolean isAbandoned() {
                return next.isAbandoned();
            }
        };
    }

    static <T> Callback<T> create(Consumer<T> onSuccess, BiConsumer<ErrorCode, String> onFailure) {
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                onSuccess.accept(result);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                onFailure.accept(code, message);
            }
        };
    }
}
