package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.testkit.Scheduler;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request to one process. Checks that its callback runs exactly once, and in time unless the process stops. */
final class Call<T> implements Callback<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Call.class);
    private static final Duration TIMEOUT_TOLERANCE = Duration.ofMillis(50);

    private final String name;
    private final Scheduler scheduler;
    private final GraphCluster.Incarnation incarnation;
    private Consumer<Call<T>> completionHandler = call -> {};
    private long startNanos = Long.MAX_VALUE;
    private long completionNanos = Long.MAX_VALUE;
    private @Nullable T result;
    private @Nullable ErrorCode errorCode;
    private String errorMessage = "";

    Call(String name, Scheduler scheduler, GraphCluster.Incarnation incarnation) {
        this.name = name;
        this.scheduler = scheduler;
        this.incarnation = incarnation;
    }

    /** Runs on the event loop, just before the request. The timers use the server's clock, so they allow for pauses. */
    void startTimer(EventLoop loop, long timeoutMillis) {
        startNanos = scheduler.getNanoTime();
        Runnable checkCompletion =
                () -> checkThat(isCompleted(), "%s has no answer after timeoutMillis=%d", this, timeoutMillis);
        loop.schedule(Duration.ofMillis(timeoutMillis).toNanos(), () -> {
            if (!isCompleted()) {
                loop.schedule(TIMEOUT_TOLERANCE.toNanos(), checkCompletion);
            }
        });
    }

    /** Adds a handler for success or failure. The request runs in a later task, so no completion is missed. */
    Call<T> addCompletionHandler(Consumer<Call<T>> handler) {
        completionHandler = completionHandler.andThen(handler);
        return this;
    }

    Call<T> addSuccessHandler(Consumer<T> handler) {
        return addCompletionHandler(call -> {
            if (result != null) {
                handler.accept(result);
            }
        });
    }

    @Override
    public void handleSuccess(T value) {
        checkFirstCompletion();
        result = value;
        completionHandler.accept(this);
    }

    @Override
    public void handleFailure(ErrorCode code, String message) {
        checkFirstCompletion();
        errorCode = code;
        errorMessage = message;
        LOGGER.debug("{} failed: {} {}", this, code, message);
        completionHandler.accept(this);
    }

    private void checkFirstCompletion() {
        checkThat(!isCompleted(), "%s got a second callback", this);
        completionNanos = scheduler.getNanoTime();
    }

    String getErrorMessage() {
        return errorMessage;
    }

    boolean isStarted() {
        return startNanos != Long.MAX_VALUE;
    }

    private boolean isCompleted() {
        return completionNanos != Long.MAX_VALUE;
    }

    /** Returns true once the call has an answer, or can no longer get one. */
    boolean isDone() {
        return isCompleted() || !incarnation.isRunning();
    }

    boolean isSuccessful() {
        return result != null;
    }

    long getStartNanos() {
        return startNanos;
    }

    /** Returns a time by which the client knew that the call was over, or Long.MAX_VALUE. */
    long getEndNanos() {
        return Math.min(completionNanos, incarnation.getRestartNanos());
    }

    T getResult() {
        checkThat(result != null, "%s failed: %s", this, describeFailure());
        return Objects.requireNonNull(result);
    }

    @Nullable
    ErrorCode getErrorCode() {
        return errorCode;
    }

    String describeFailure() {
        return errorCode == null ? "no answer" : errorCode + " " + errorMessage;
    }

    @Override
    public String toString() {
        return name + " at startMicros=" + startNanos / 1000;
    }
}
