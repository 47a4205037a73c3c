package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessorUsageTest {
    @Test
    void findsProcessorsWithAlmostNoIdleTime() {
        var start = ProcessorUsage.parseStatLines(
                0,
                List.of(
                        "cpu  30 0 0 3000 0 0 0 0 0 0",
                        "cpu0 10 0 0 1000 0 0 0 0 0 0",
                        "cpu1 10 0 0 1000 0 0 0 0 0 0",
                        "cpu12 10 0 0 1000 0 0 0 0 0 0",
                        "ctxt 5"));
        var end = ProcessorUsage.parseStatLines(
                1_000_000_000,
                List.of(
                        "cpu  185 0 0 3055 90 0 0 0 0 0",
                        "cpu0 60 0 0 1050 0 0 0 0 0 0",
                        "cpu1 20 0 0 1000 90 0 0 0 0 0",
                        "cpu2 0 0 0 0 0 0 0 0 0 0",
                        "cpu12 105 0 0 1005 0 0 0 0 0 0",
                        "ctxt 9"));

        assertThat(end.findSaturatedSince(start).stream()).containsExactly(12);
    }
}
