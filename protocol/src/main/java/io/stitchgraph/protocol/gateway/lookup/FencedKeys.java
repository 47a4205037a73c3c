package io.stitchgraph.protocol.gateway.lookup;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;

/** Delays a write that names a key which a removal has fenced, until its lookups no longer return that mark. */
public final class FencedKeys {
    private static final long MIN_RETRY_NANOS = 2 * MILLISECOND;
    private static final long MAX_RETRY_NANOS = 100 * MILLISECOND;

    /** A write waits for at most this fraction of its age longer than the fence lasts. */
    private static final int AGE_DIVISOR = 4;

    private FencedKeys() {}

    /** Runs lookUpKeys after a delay, unless request has ended by then. */
    public static void scheduleLookup(ServerContext context, Request<?> request, Runnable lookUpKeys) {
        context.addCount(Counter.FENCED_WRITE_RETRIES, 1);
        long ageNanos = request.computeElapsedNanos(context.getNanoTime());
        context.platform().loop().schedule(Math.clamp(ageNanos / AGE_DIVISOR, MIN_RETRY_NANOS, MAX_RETRY_NANOS), () -> {
            if (!request.isDone()) {
                lookUpKeys.run();
            }
        });
    }
}
