package io.stitchgraph.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord.Definition;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobRunnerTest {
    private static final int SERVER_ID = 2;
    private static final long ID = 1;

    private final RecordingServer server = new RecordingServer(SERVER_ID, 3, 100, 100);
    private final List<String> events = new ArrayList<>();
    private OperationJob.Listener listener;
    private boolean isRootReachable = true;

    @BeforeEach
    void startRunner() {
        var runner = new JobRunner(
                server.context,
                (request, onEnd) -> server.context.messenger().defer(() -> {
                    if (isRootReachable && request instanceof OperationChange change) {
                        applyChange(change);
                    }
                    onEnd.accept(null);
                }));
        runner.registerJob(OperationKind.AUDIT, (record, newListener) -> {
            listener = newListener;
            events.add("start " + record.attempt().number());
            return () -> events.add("close " + record.attempt().number());
        });
        commitChanges(new OperationChange.Start(new Definition(OperationKind.AUDIT, "audit", 0, 0, 0), null));
    }

    @Test
    void repeatsTheResultUntilTheRootHasIt() {
        commitChanges(new OperationChange.Assign(ID, 1, SERVER_ID));
        isRootReachable = false;
        server.runTask(() -> listener.complete(new OperationResult(5, Map.of(), List.of())));
        server.runForMillis(1000);
        isRootReachable = true;
        server.runForMillis(1000);
        assertThat(events).containsExactly("start 1", "close 1");
        assertThat(server.context.view().getOperations().getFate(ID)).isEqualTo(OperationTable.Fate.DONE);
    }

    @Test
    void doesNotRunTheAttemptOfAnEarlierProcess() {
        commitChanges(new OperationChange.Assign(ID, 1, SERVER_ID), new OperationChange.Claim(ID, 1, SERVER_ID, 77));
        assertThat(events).isEmpty();
        commitChanges(new OperationChange.Assign(ID, 2, SERVER_ID));
        assertThat(events).containsExactly("start 2");
    }

    @Test
    void closesTheJobOfAnAttemptThatHasMoved() {
        commitChanges(new OperationChange.Assign(ID, 1, SERVER_ID));
        commitChanges(new OperationChange.Retry(ID, 1, "silent"), new OperationChange.Assign(ID, 2, 0));
        server.runTask(() -> listener.fail("too late"));
        server.runForMillis(1000);
        assertThat(events).containsExactly("start 1", "close 1");
        assertThat(server.context.view().getOperations().isCurrent(ID, 2)).isTrue();
    }

    private void commitChanges(OperationChange... changes) {
        server.runTask(() -> List.of(changes).forEach(this::applyChange));
        server.runForMillis(1000);
    }

    private void applyChange(OperationChange change) {
        server.context
                .view()
                .offerOperations(server.context.view().getOperations().applyChange(change, 0));
    }
}
