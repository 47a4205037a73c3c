package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;

/**
 * Whether the cluster serves checks: small writes of edges and small reads. This gateway's own checks count at once, and
 * those of other gateways through the root's summary. Owned by the event loop.
 */
public final class CheckActivity {
    /** The most edges and keys of a request that is a check. */
    public static final int MAX_CHECK_ITEMS = GraphService.MAX_CHECK_ITEMS;

    private static final long ACTIVE_NANOS = 250 * MILLISECOND;

    private final ServerContext context;
    private long checkNanos;

    public CheckActivity(ServerContext context) {
        this.context = context;
        checkNanos = context.getNanoTime() - ACTIVE_NANOS;
    }

    public void markActive() {
        checkNanos = context.getNanoTime();
    }

    public void recordCheck() {
        markActive();
        context.addCount(Counter.CHECKS, 1);
    }

    public boolean isActive() {
        return context.getNanoTime() - checkNanos < ACTIVE_NANOS
                || context.view().hasChecks();
    }
}
