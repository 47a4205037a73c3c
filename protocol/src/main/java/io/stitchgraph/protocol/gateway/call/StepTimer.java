package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Times the steps of one request, for the server's histograms and for the request's callback, which it wraps. The
 * outcome ends the last step, so a request that times out shows where it waited. Owned by the event loop.
 */
public final class StepTimer<T> implements Callback<T> {
    private final Platform platform;
    private final EventClock clock;
    private final Callback<T> callback;
    private @Nullable TimedStep step;
    private long stepStartNanos;

    /** It is reported when the next step ends. A write then touches its callback only after the commit. */
    private @Nullable TimedStep endedStep;

    private long endedStepNanos;
    private boolean isDone;

    public StepTimer(Platform platform, EventClock clock, Callback<T> callback) {
        this.clock = clock;
        this.platform = platform;
        this.callback = callback;
    }

    /** Ends the current step. It does nothing after the outcome, when the callback belongs to another thread. */
    public void startStep(@Nullable TimedStep nextStep) {
        if (isDone) {
            return;
        }
        long nowNanos = clock.getNanoTime();
        if (step != null) {
            platform.stepDurations().getHistogram(step).addDuration(nowNanos - stepStartNanos);
            reportEndedStep();
            endedStep = step;
            endedStepNanos = nowNanos - stepStartNanos;
        }
        if (nextStep == null) {
            reportEndedStep();
        }
        step = nextStep;
        stepStartNanos = nowNanos;
        isDone = nextStep == null;
    }

    @Override
    public long prefetchState() {
        return stepStartNanos + callback.prefetchState();
    }

    @Override
    public boolean isAbandoned() {
        return callback.isAbandoned();
    }

    @Override
    public void handleSuccess(T result) {
        startStep(null);
        callback.handleSuccess(result);
    }

    @Override
    public void handleFailure(ErrorCode code, String message) {
        startStep(null);
        callback.handleFailure(code, message);
    }

    private void reportEndedStep() {
        if (endedStep != null) {
            callback.handleStepEnd(endedStep, endedStepNanos);
        }
    }

    @Override
    public long getImportId() {
        return callback.getImportId();
    }

    @Override
    public long getRestoreId() {
        return callback.getRestoreId();
    }
}
