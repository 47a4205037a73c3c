package io.stitchgraph.http;

import java.util.Locale;
import java.util.StringJoiner;

/** The time that one request spent in each step. Owned by the request's HTTP thread. */
final class RequestTrace {
    /** A step can repeat, as when a stale read starts again, and its times then add up. */
    enum Step {
        RECEIVE,
        PARSE,
        /** From the handoff to the protocol loop until the result is back. */
        SERVICE,
        SERIALIZE,
        SEND
    }

    private static final Step[] STEPS = Step.values();

    private final long startNanos;
    private final long[] stepNanos = new long[STEPS.length];
    private Step currentStep = Step.RECEIVE;
    private long stepStartNanos;

    RequestTrace(long startNanos) {
        this.startNanos = startNanos;
        stepStartNanos = startNanos;
    }

    /** Ends the current step. Returns the nanoseconds since the request began. */
    long startStep(Step step) {
        long nowNanos = System.nanoTime();
        stepNanos[currentStep.ordinal()] += nowNanos - stepStartNanos;
        stepStartNanos = nowNanos;
        currentStep = step;
        return nowNanos - startNanos;
    }

    /** Returns the nanoseconds from the start of the request to the start of the current step. It reads no clock. */
    long getEndedNanos() {
        return stepStartNanos - startNanos;
    }

    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** Formats the ended steps, such as "receiveMillis=0.1 parseMillis=0.0". */
    String formatSteps() {
        var text = new StringJoiner(" ");
        for (Step step : STEPS) {
            text.add(String.format(
                    Locale.ROOT,
                    "%sMillis=%.1f",
                    step.name().toLowerCase(Locale.ROOT),
                    stepNanos[step.ordinal()] / 1e6));
        }
        return text.toString();
    }
}
