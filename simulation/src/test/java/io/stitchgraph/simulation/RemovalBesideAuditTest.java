package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.simulation.ScriptedRemovals.Planner;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit's workers are held at one of their barriers. */
class RemovalBesideAuditTest {
    private static final int LEAF_COUNT = 20;

    private ScriptedRemovals removals;
    private long version;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 9, 14})
    void removesListedNodeBeforeTheAuditEnds(int barrier) {
        List<OperationRecord> audit = holdAudit(barrier);

        Remover remover = removals.startRemoval(Selection.selectNodes(List.of("hub"), /* blocks= */ false));
        removals.waitForResult(remover);

        assertThat(audit.getLast().isEnded()).isFalse();
        removals.stopDropping();
        assertThat(removals.waitForAudit(audit))
                .containsEntry("nodeCount", LEAF_COUNT + 1L)
                .containsEntry("componentCount", 1L);
        assertThat(audit.getLast().attempt().number()).isOne();
        removals.script.recoverAndAudit();
    }

    @Test
    void startsTheFullPlannerOnlyAfterTheAudit() {
        List<OperationRecord> audit = holdAudit(4);

        Remover remover = removals.startRemoval(Selection.selectVersions(version, version));
        removals.script.runFor(Duration.ofSeconds(1));
        assertThat(remover.isEnded()).isFalse();
        removals.stopDropping();

        removals.waitForAudit(audit);
        removals.waitForResult(remover);
        assertThat(remover.getRecord().attempt().number()).isOne();
        removals.script.recoverAndAudit();
    }

    private List<OperationRecord> holdAudit(int barrier) {
        removals = new ScriptedRemovals(1, 6, 3, Planner.LOCAL.windowEntryCount);
        version = removals.writeEdges(createStar("hub", LEAF_COUNT));
        long[] jobId = {0};
        removals.dropMessages(message -> {
            if (message instanceof JobMessage(long id, JobMessage.Release release) && release.barrier() == barrier) {
                jobId[0] = jobId[0] == 0 ? id : jobId[0];
                return jobId[0] == id;
            }
            return false;
        });
        List<OperationRecord> audit = removals.startAudit(version);
        removals.waitForDrop();
        return audit;
    }
}
