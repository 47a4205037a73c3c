package io.stitchgraph.http.admission;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.Limits;
import org.junit.jupiter.api.Test;

class BatchThrottleTest {
    private static final int BATCH_BYTES = 50_000;

    @Test
    void refusesAboveTheLearnedLimitUntilItExpires() {
        var throttle = new BatchThrottle();
        throttle.addBytes(2 * BATCH_BYTES);
        assertThatCode(() -> throttle.checkCapacity(BATCH_BYTES, -1)).doesNotThrowAnyException();
        throttle.handleServiceRefusal(0);
        assertThatThrownBy(() -> throttle.checkCapacity(BATCH_BYTES, 1)).isInstanceOf(ApiException.class);
        assertThatCode(() -> throttle.checkCapacity(BATCH_BYTES, 1_000_000_000)).doesNotThrowAnyException();
        throttle.addBytes(-BATCH_BYTES);
        assertThatCode(() -> throttle.checkCapacity(BATCH_BYTES, 1)).doesNotThrowAnyException();
    }

    @Test
    void refusesOnlyBatchesAndOnlyWhileAnotherIsInFlight() {
        var admission = new Admission(Limits.createForHeap(1L << 30));
        Admission.Reservation accepted = admission.createReservation();
        Admission.Reservation refused = admission.createReservation();
        accepted.reserveEdgeWrite(BATCH_BYTES);
        refused.reserveEdgeWrite(BATCH_BYTES);
        refused.handleServiceRefusal();
        refused.release();
        assertThatCode(() -> admission.createReservation().reserveEdgeWrite(200))
                .doesNotThrowAnyException();
        accepted.release();
        assertThatCode(() -> admission.createReservation().reserveEdgeWrite(10 * BATCH_BYTES))
                .doesNotThrowAnyException();
    }
}
