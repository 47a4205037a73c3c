package io.stitchgraph.tools.deadlines;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.example.Decision;
import io.stitchgraph.tools.deadlines.PaymentLog.Range;
import org.junit.jupiter.api.Test;

class PaymentLogTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void countsLateUncheckedAndUnansweredPaymentsAboveTheBaseline() {
        var log = new PaymentLog();
        for (int position = 0; position < 8; position++) {
            log.addPayment(position * MILLISECOND);
        }
        long[] latencyMillis = {1, 2, 50, 51, 51, 1, 3};
        for (int position = 0; position < latencyMillis.length; position++) {
            Decision decision = position == 5 ? Decision.UNCHECKED : Decision.APPROVE;
            log.recordDecision(position, decision, (position + latencyMillis[position]) * MILLISECOND);
        }
        var baseline = new Range(0, 4);
        var event = new Range(4, 8);
        assertThat(log.countMisses(baseline)).isEqualTo(1);
        assertThat(log.countMisses(event)).isEqualTo(3);
        assertThat(log.computeExcessMisses(event, baseline)).isEqualTo(2);
        assertThat(log.computePercentileMillis(baseline, 50)).isEqualTo(2);
    }
}
