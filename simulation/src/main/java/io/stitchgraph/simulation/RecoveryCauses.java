package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import java.util.ArrayList;
import java.util.List;

/** The events that can each cause one recovery of the root, and with it a gap in the versions. */
final class RecoveryCauses {
    private final List<Long> causeTimes = new ArrayList<>();

    void recordFault(Fault fault, long timeNanos) {
        if (fault.canCauseRecovery()) {
            causeTimes.add(timeNanos);
        }
    }

    /**
     * Records the restart of a root replica that was catching up for its verification. Its next process collects new
     * evidence, which may again lack a verified majority. That repeats the recovery of a fault, so it needs an earlier one.
     */
    void recordInterruptedVerification(long timeNanos) {
        if (!causeTimes.isEmpty()) {
            causeTimes.add(timeNanos);
        }
    }

    /** Checks that each gap has its own cause before it. gapTimes are the ascending times at which answers showed them. */
    void checkGaps(List<Long> gapTimes) {
        for (int index = 0; index < gapTimes.size(); index++) {
            checkThat(
                    index < causeTimes.size() && causeTimes.get(index) <= gapTimes.get(index),
                    "versions have gaps at timeNanos=%s, but a recovery had causes only at timeNanos=%s",
                    gapTimes,
                    causeTimes);
        }
    }
}
