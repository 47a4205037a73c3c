package io.stitchgraph.protocol.coordinator;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationTable;

/** Fetches the table into this server's view whenever the root's overview names a later revision. Owned by the loop. */
public final class OperationFollower {
    private static final long RETRY_NANOS = 100 * MILLISECOND;

    private final ClusterView view;
    private final RootCaller root;
    private final CoalescingTask fetchTask;
    private boolean isFetching;

    private OperationFollower(ServerContext context, RootCaller root) {
        view = context.view();
        this.root = root;
        fetchTask = new CoalescingTask(context, this::fetchTable);
    }

    public static void start(ServerContext context, RootCaller root) {
        var follower = new OperationFollower(context, root);
        context.view().addOverviewListener(() -> {
            if (follower.isBehind()) {
                follower.fetchTask.runSoon();
            }
        });
    }

    private boolean isBehind() {
        return view.getOverview().operationRevision() > view.getOperations().revision();
    }

    private void fetchTable() {
        if (isFetching || !isBehind()) {
            return;
        }
        isFetching = true;
        root.callRoot(new OperationRequest.ReadTable(), answer -> {
            isFetching = false;
            boolean isNew = answer != null && view.offerOperations(OperationTable.decode(answer));
            fetchTask.runWithin(isNew ? 0 : RETRY_NANOS);
        });
    }
}
