package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiredReportsTest {
    @Test
    void countsNoReportThatARemovalHasExpired() {
        var removals = new ScriptedRemovals(1, 3, 3, ScriptedRemovals.Planner.LOCAL.windowEntryCount);
        removals.writeEdges(createStar("hub", 10));
        Remover remover = removals.startRemoval(Selection.selectNodes(List.of("hub"), /* blocks= */ false));
        for (int index = 0; index < 1000; index++) {
            var _ = removals.script.sendEdge(index % 3, "account:" + index, "card:" + index);
            removals.script.runFor(Duration.ofMillis(1));
        }
        removals.waitForResult(remover);

        assertThat(removals.script.cluster.sumCounters()).containsEntry("expired_reports", 0L);
    }
}
