package io.stitchgraph.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.TimedStep;
import org.junit.jupiter.api.Test;

class RequestTraceTest {
    @Test
    void formatsOnlyTheServiceStepsThatOccurred() {
        var trace = new RequestTrace(System.nanoTime());
        trace.addServiceStep(TimedStep.COMMIT, 80_000_000);
        trace.addServiceStep(TimedStep.READ_VERSION, 100_000);
        trace.addServiceStep(TimedStep.COMMIT, 2_300_000);
        assertThat(trace.formatSteps()).endsWith(" sendMillis=0.0 readVersionMillis=0.1 commitMillis=82.3");
    }
}
