package io.stitchgraph.http.metrics;

import io.stitchgraph.platform.TimedStep;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** The time that one request spent in each step. Owned by the request's HTTP thread, and by the protocol loop during a service call. */
public final class RequestTrace {
    /** A step can repeat, as when a stale read starts again, and its times then add up. */
    public enum Step {
        RECEIVE,
        /** The wait of a check for its admission. */
        QUEUE,
        PARSE,
        /** From the handoff to the protocol loop until the result is back. */
        SERVICE,
        SERIALIZE,
        SEND
    }

    private static final Pattern WORD_START = Pattern.compile("_(.)");
    private static final Step[] STEPS = Step.values();
    private static final TimedStep[] SERVICE_STEPS = TimedStep.values();

    private final long startNanos;
    private final long[] stepNanos = new long[STEPS.length];
    private final long[] serviceStepNanos = new long[SERVICE_STEPS.length];
    private Step currentStep = Step.RECEIVE;
    private long stepStartNanos;

    public RequestTrace(long startNanos) {
        this.startNanos = startNanos;
        stepStartNanos = startNanos;
    }

    /** Ends the current step. Returns the nanoseconds since the request began. */
    public long startStep(Step step) {
        return startStep(step, System.nanoTime());
    }

    public long startStep(Step step, long nowNanos) {
        stepNanos[currentStep.ordinal()] += nowNanos - stepStartNanos;
        stepStartNanos = nowNanos;
        currentStep = step;
        return nowNanos - startNanos;
    }

    /** Like {@link #startStep} without reading the clock, for a current step that is too short to matter. */
    public void replaceStep(Step step) {
        currentStep = step;
    }

    /** Like {@code Callback.prefetchState}. */
    public long prefetchState() {
        return stepNanos[Step.SERVICE.ordinal()] + serviceStepNanos[TimedStep.COMMIT.ordinal()];
    }

    public long getStepStartNanos() {
        return stepStartNanos;
    }

    /** Returns the part of the timeout that has passed at the start of the current service call. It reads no clock. */
    public long getUsedTimeoutNanos() {
        return stepNanos[Step.QUEUE.ordinal()]
                + stepNanos[Step.SERVICE.ordinal()]
                + stepNanos[Step.SERIALIZE.ordinal()];
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    public void addServiceStep(TimedStep step, long durationNanos) {
        serviceStepNanos[step.ordinal()] += durationNanos;
    }

    public long getServiceStepNanos(TimedStep step) {
        return serviceStepNanos[step.ordinal()];
    }

    /** Formats the ended steps and then the parts of SERVICE that occurred, as in "receiveMillis=0.1 parseMillis=0.0". */
    String formatSteps() {
        var text = new StringJoiner(" ");
        for (Step step : STEPS) {
            text.add(formatStep(step, stepNanos[step.ordinal()]));
        }
        for (TimedStep step : SERVICE_STEPS) {
            if (serviceStepNanos[step.ordinal()] > 0) {
                text.add(formatStep(step, serviceStepNanos[step.ordinal()]));
            }
        }
        return text.toString();
    }

    private static String formatStep(Enum<?> step, long nanos) {
        String name = WORD_START
                .matcher(step.name().toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
        return String.format(Locale.ROOT, "%sMillis=%.1f", name, nanos / 1e6);
    }
}
