package io.stitchgraph.http.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalLogTest {
    private final ArrivalLog log = new ArrivalLog();

    /** A busy stream can end each read inside a message, so that its backlog is never empty. */
    @Test
    void givesEachByteOfContinuousBacklogItsOwnArrival() {
        log.addInput(0, 10, 100);
        for (long nanos = 200; nanos <= 1000; nanos += 100) {
            log.addInput(3, 10, nanos);
            assertThat(log.findArrival(13).earliestNanos()).isEqualTo(nanos - 100);
            assertThat(log.findArrival(11).earliestNanos()).isEqualTo(nanos - 100);
            assertThat(log.findArrival(10).earliestNanos()).isEqualTo(nanos);
        }
    }

    @Test
    void forgetsReadTimeOfConsumedInput() {
        log.addInput(0, 10, 100);
        long laterNanos = System.nanoTime();
        log.addInput(0, 10, 100);
        assertThat(log.findArrival(10).readNanos() - laterNanos).isNotNegative();
    }
}
