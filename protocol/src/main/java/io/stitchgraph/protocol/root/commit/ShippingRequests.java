package io.stitchgraph.protocol.root.commit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.root.state.RootState;

/**
 * Decides when the origins learn that a read waits for edges, for one term. Their early round costs up to a shipment for each
 * pair of shards, so a request is delayed until enough reads share that cost, and a regular round may serve it meanwhile.
 * Owned by the event loop.
 */
final class ShippingRequests {
    /** The shipments of each origin that one read may cause. A cluster with up to this many shards delays no request. */
    private static final int SHIPMENTS_PER_READ = 32;

    /** A request passes this long after the last, which is before a replica takes the wait for a failure. */
    private static final long MAX_INTERVAL_NANOS = 750 * MILLISECOND;

    private final ServerContext context;
    private final RootState state;
    private final Runnable onGrant;
    private final CoalescingTask grantTask;
    private long awaitedVersion;
    private long grantedVersion;
    private long grantNanos;

    /** The distinct versions that reads have requested since the last grant. */
    private long readCount;

    /** onGrant runs when {@link #getGrantedVersion} has risen. */
    ShippingRequests(ServerContext context, RootState state, Runnable onGrant) {
        this.context = context;
        this.state = state;
        this.onGrant = onGrant;
        grantTask = new CoalescingTask(context, this::grantIfDue);
        grantNanos = context.getNanoTime() - MAX_INTERVAL_NANOS;
    }

    void close() {
        grantTask.close();
    }

    /** Returns the newest version that a read has requested. */
    long getAwaitedVersion() {
        return awaitedVersion;
    }

    /** Returns the version through which the origins must ship without waiting for their regular rounds. */
    long getGrantedVersion() {
        return grantedVersion;
    }

    void addRequest(long version) {
        if (version > awaitedVersion) {
            awaitedVersion = version;
            readCount++;
        }
        grantIfDue();
    }

    private void grantIfDue() {
        if (awaitedVersion == grantedVersion) {
            return;
        }
        long delayNanos = grantNanos + MAX_INTERVAL_NANOS - context.getNanoTime();
        if (delayNanos > 0 && !delaysWrites() && !isWorthRound()) {
            grantTask.runWithin(delayNanos);
            return;
        }
        grantedVersion = awaitedVersion;
        grantNanos = context.getNanoTime();
        readCount = 0;
        onGrant.run();
    }

    /** Writes wait for a removal's reads, and their searches for its version. */
    private boolean delaysWrites() {
        return !state.getRemovals().pending().isEmpty() || state.getRemovals().lastVersion() > grantedVersion;
    }

    private boolean isWorthRound() {
        return readCount
                        * context.getKnob("shipmentsPerRead", 1, SHIPMENTS_PER_READ)
                        * context.settings().shardCount()
                >= state.getShipping().estimateShipmentCount();
    }
}
