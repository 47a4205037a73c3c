package io.stitchgraph.simulation;

import static io.stitchgraph.protocol.api.RemovalRequest.REMOVED_EDGE_COUNT;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.Remover.Selection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bounds of a removal of a range of versions. */
class RemovalRangeTest {
    private final ScriptedRemovals removals = new ScriptedRemovals(1, 3, 2, 1 << 14);

    @Test
    void refusesBoundThatPrecedesFirstVersion() {
        long version = removals.writeEdges(createStar("hub", 3));

        for (long bound : List.of(2L, 20_270_110L, 1_799_587_399L)) {
            for (var range :
                    List.of(new RemovalRequest.Versions(bound, version), new RemovalRequest.Versions(0, bound))) {
                var call = removals.<OperationStatus>callOperations((operations, callback) -> operations.startRemoval(
                        range.toString(), new RemovalRequest(range, false, false), DEFAULT_TIMEOUT_MILLIS, callback));
                assertThat(call.isSuccessful()).as(range.toString()).isFalse();
                assertThat(call.getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
            }
        }

        assertThat(removals.waitForResult(removals.startRemoval(Selection.selectVersions(1, version)))
                        .counts())
                .containsEntry(REMOVED_EDGE_COUNT, 3L);
    }
}
