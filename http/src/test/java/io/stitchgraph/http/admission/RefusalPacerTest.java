package io.stitchgraph.http.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RefusalPacerTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RefusalPacer pacer = new RefusalPacer(0);

    @Test
    void delaysNothingUpToItsRate() {
        for (long index = 0; index < 10_000; index++) {
            assertThat(pacer.computeDelayMillis(index * SECOND_NANOS / 2500)).isZero();
        }
    }

    @Test
    void chargesABodyToLaterRefusals() {
        assertThat(pacer.computeDelayMillis(0, 2_000_000)).isZero();
        assertThat(pacer.computeDelayMillis(0, 2_000_000)).isEqualTo(100);
        assertThat(pacer.computeDelayMillis(SECOND_NANOS, 2_000_000)).isZero();
    }

    @Test
    void spreadsABurstUpToTheMaximumDelayAndThenRecovers() {
        long[] delaysMillis = LongStream.range(0, 10_000)
                .map(_ -> pacer.computeDelayMillis(0))
                .toArray();
        assertThat(delaysMillis).isSorted().endsWith(500);
        assertThat(delaysMillis[249]).isZero();
        assertThat(delaysMillis[499]).isEqualTo(100);
        assertThat(pacer.computeDelayMillis(SECOND_NANOS)).isZero();
    }
}
