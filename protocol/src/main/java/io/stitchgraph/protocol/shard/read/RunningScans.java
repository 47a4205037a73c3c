package io.stitchgraph.protocol.shard.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Caller;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The scans that a replica has started and not yet answered. A gateway repeats a call to each replica in turn for as long as a
 * request waits for it, so a scan whose attempts have stopped is <em>abandoned</em>, also if the gateway has died. A scan that is
 * abandoned by mistake is refused, and starts again with the next attempt. Owned by the event loop.
 */
final class RunningScans {
    private static final long SWEEP_NANOS = 100 * MILLISECOND;

    /** The slack for a busy gateway or link, beyond the time in which it tries every replica. */
    private static final long SLACK_NANOS = 400 * MILLISECOND;

    private static final class Scan {
        final long oldestReadVersion;
        final long retryNanos;
        long attemptNanos;

        /** Workers read it. */
        volatile boolean isAbandoned;

        Scan(long oldestReadVersion, long retryNanos, long attemptNanos) {
            this.oldestReadVersion = oldestReadVersion;
            this.retryNanos = retryNanos;
            this.attemptNanos = attemptNanos;
        }
    }

    private final ServerContext context;
    private final int shardId;
    private final CoalescingTask sweep;
    private final Map<Caller, Scan> scans = new HashMap<>();

    RunningScans(ServerContext context, int shardId) {
        this.context = context;
        this.shardId = shardId;
        sweep = new CoalescingTask(context, this::markAbandonedScans);
    }

    int getCount() {
        return scans.size();
    }

    /** Records another attempt of a scan, and returns false if it is not running. */
    boolean renewScan(Caller caller) {
        Scan scan = scans.get(caller);
        if (scan != null) {
            scan.attemptNanos = context.getNanoTime();
            scan.isAbandoned = false;
            sweep.runWithin(SWEEP_NANOS);
        }
        return scan != null;
    }

    /** retryNanos is the gateway's interval between two attempts. */
    void addScan(Caller caller, long oldestReadVersion, long retryNanos) {
        scans.put(caller, new Scan(oldestReadVersion, retryNanos, context.getNanoTime()));
        sweep.runWithin(SWEEP_NANOS);
    }

    /** Returns a test for any thread. The scan must be running. */
    BooleanSupplier createAbandonmentTest(Caller caller) {
        Scan scan = Objects.requireNonNull(scans.get(caller));
        return () -> scan.isAbandoned;
    }

    /** Returns the oldest version that the scan has read, or null if it was not running. */
    @Nullable
    Long removeScan(Caller caller) {
        Scan scan = scans.remove(caller);
        return scan == null ? null : scan.oldestReadVersion;
    }

    private void markAbandonedScans() {
        long nowNanos = context.getNanoTime();
        long hostCount = context.view().getHosts(shardId).size();
        long extraNanos = context.getTimeouts().getExtraTimeoutNanos();
        boolean hasLiveScan = false;
        for (Scan scan : scans.values()) {
            scan.isAbandoned = nowNanos - scan.attemptNanos > hostCount * (scan.retryNanos + extraNanos) + SLACK_NANOS;
            hasLiveScan |= !scan.isAbandoned;
        }
        if (hasLiveScan) {
            sweep.runWithin(SWEEP_NANOS);
        }
    }
}
