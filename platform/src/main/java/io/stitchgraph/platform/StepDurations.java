package io.stitchgraph.platform;

import java.util.Arrays;

/** One server's histogram for each {@link TimedStep}. Thread-safe. */
public final class StepDurations {
    private final DurationHistogram[] histograms = new DurationHistogram[TimedStep.values().length];

    public StepDurations() {
        Arrays.setAll(histograms, _ -> new DurationHistogram());
    }

    public DurationHistogram getHistogram(TimedStep step) {
        return histograms[step.ordinal()];
    }
}
