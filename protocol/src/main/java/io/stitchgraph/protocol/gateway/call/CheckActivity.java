package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Whether the cluster serves checks: small writes of edges and small reads. This gateway's own checks count at once, and
 * those of other gateways through the root's summary. Owned by the event loop.
 */
public final class CheckActivity {
    /** The most edges and keys of a request that is a check. */
    public static final int MAX_CHECK_ITEMS = GraphService.MAX_CHECK_ITEMS;

    private static final long ACTIVE_NANOS = 250 * MILLISECOND;

    private static final byte[] PROBE_PREFIX = "probe:".getBytes(StandardCharsets.UTF_8);

    private final ServerContext context;
    private long checkNanos;

    public CheckActivity(ServerContext context) {
        this.context = context;
        checkNanos = context.getNanoTime() - ACTIVE_NANOS;
    }

    /**
     * Returns whether a read of keys is a client's test of this server's health. Even an idle client sends those to every
     * server, so as checks they would make a loader yield to itself.
     */
    public static boolean isProbe(List<byte[]> keys) {
        return keys.size() == 1 && Arrays.mismatch(keys.getFirst(), PROBE_PREFIX) == PROBE_PREFIX.length;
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
