package io.stitchgraph.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.ReadStamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckOutcomesTest {
    @Test
    void countsFailedSearchApartFromTheDecidedOnes() {
        var outcomes = new CheckOutcomes();
        var node = new Components.NodeState(new byte[] {'a'}, false, "c1", 2, 0);

        outcomes.recordCheck(new CheckResult(
                new Components(List.of(node), new ReadStamp(1, 0), List.of()),
                List.of(new NearestBan.Failure(ErrorCode.DEADLINE_EXCEEDED, "the search has timed out"))));

        assertThat(outcomes.failedSearchCount.sum()).isOne();
        assertThat(outcomes.searchedCount.sum()).isZero();
    }
}
