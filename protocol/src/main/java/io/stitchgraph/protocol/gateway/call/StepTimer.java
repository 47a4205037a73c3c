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
            callback.handleStepEnd(step, nowNanos - stepStartNanos);
        }
        step = nextStep;
        stepStartNanos = nowNanos;
        isDone = nextStep == null;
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
}
