package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryCausesTest {
    private final RecoveryCauses causes = new RecoveryCauses();

    private void assertRejected(Long... gapTimes) {
        assertThatThrownBy(() -> causes.checkGaps(List.of(gapTimes))).isInstanceOf(ViolationError.class);
    }

    @Test
    void rejectsGapAfterCrashesOfIntactServers() {
        causes.recordFault(Fault.CLUSTER_CRASH, 1);
        causes.recordInterruptedVerification(2);
        assertRejected(3L);
    }

    @Test
    void requiresOwnEarlierCauseForEachGap() {
        causes.recordFault(Fault.EMPTY_DISK, 10);
        causes.recordFault(Fault.CLUSTER_CRASH, 15);
        causes.checkGaps(List.of(20L));
        assertRejected(5L);
        assertRejected(20L, 40L);

        causes.recordInterruptedVerification(30);
        causes.checkGaps(List.of(20L, 40L));
        assertRejected(20L, 25L);
        assertRejected(20L, 40L, 50L);
    }
}
