package io.stitchgraph.http.metrics;

import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.NearestBan;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts how the checks of writes were answered, so that an alert can follow the share of flagged ones. Thread-safe. */
public final class CheckOutcomes {
    final LongAdder answeredCount = new LongAdder();

    /** A checked node is in a component with a ban. */
    final LongAdder flaggedCount = new LongAdder();

    /** A search has found a path to a ban, or all have found none. */
    final LongAdder searchedCount = new LongAdder();

    /** No search has found a path, and one has an error in place of its answer. */
    final LongAdder failedSearchCount = new LongAdder();

    /** A search has found a path to a ban. */
    final LongAdder nearBanCount = new LongAdder();

    public void recordCheck(CheckResult result) {
        List<Components.NodeState> nodes = result.components().nodes();
        if (nodes.isEmpty()) {
            return;
        }
        answeredCount.increment();
        for (int index = 0; index < nodes.size(); index++) {
            if (nodes.get(index).bannedCount() > 0) {
                flaggedCount.increment();
                break;
            }
        }
        boolean isNearBan = false;
        boolean hasFailure = false;
        for (NearestBan search : result.nearestBans()) {
            isNearBan |=
                    search instanceof NearestBan.Answer answer && answer.path().isFound();
            hasFailure |= search instanceof NearestBan.Failure;
        }
        if (isNearBan) {
            nearBanCount.increment();
        }
        if (!result.nearestBans().isEmpty()) {
            (hasFailure && !isNearBan ? failedSearchCount : searchedCount).increment();
        }
    }
}
