package io.stitchgraph.protocol.shard.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Hub;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.ReadCallback;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Runs a replica's rankings of hubs one at a time. One can take seconds on the worker of the merges, and concurrent ones would
 * delay those, and all finish after their timeouts. Owned by the event loop.
 */
final class HubScans {
    /** A ranking is refused if those that wait before it are expected to take longer than this. */
    private static final long MAX_WAIT_NANOS = 500 * MILLISECOND;

    private record Waiter(EdgeStore store, GroupRequest.Scan scan, ReadCallback<List<Hub>> callback) {}

    private final ServerContext context;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean isRunning;
    private long startNanos;
    private long lastDurationNanos;

    HubScans(ServerContext context) {
        this.context = context;
    }

    boolean hasCapacity() {
        return waiters.isEmpty()
                || waiters.size() * Math.max(lastDurationNanos, context.getNanoTime() - startNanos) < MAX_WAIT_NANOS;
    }

    void submitScan(EdgeStore store, GroupRequest.Scan scan, ReadCallback<List<Hub>> callback) {
        waiters.addLast(new Waiter(store, scan, callback));
        startNextScan();
    }

    private void startNextScan() {
        while (!isRunning && !waiters.isEmpty()) {
            Waiter next = waiters.removeFirst();
            if (next.callback().isAbandoned().getAsBoolean()) {
                next.callback().accept(null);
            } else {
                startScan(next.store(), next.scan(), next.callback());
            }
        }
    }

    private void startScan(EdgeStore store, GroupRequest.Scan scan, ReadCallback<List<Hub>> callback) {
        isRunning = true;
        startNanos = context.getNanoTime();
        store.findHubs(scan.version(), scan.label(), scan.limit(), new ReadCallback<>(callback.isAbandoned(), hubs -> {
            isRunning = false;
            lastDurationNanos = context.getNanoTime() - startNanos;
            callback.accept(hubs);
            startNextScan();
        }));
    }
}
