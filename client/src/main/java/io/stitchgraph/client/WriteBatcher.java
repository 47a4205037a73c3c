package io.stitchgraph.client;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the payments of one millisecond to one server, so that they share a packet in each direction. Any server can log
 * any payment, and the batches visit the servers in turn, so the load stays even without coordination between clients.
 *
 * <p>A batch costs half a millisecond and the local lookup of the source. So it is used only on a slow network, at a rate
 * that fills a batch, and with so many servers that each payment would otherwise have its own packet.
 * journal/fewer-packets.md has the measurements. Thread-safe.
 */
final class WriteBatcher {
    static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long MIN_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MIN_WRITES_PER_BATCH = 2;

    /** A smaller cluster has few links, and its packets are not the limit. */
    private static final int MIN_SERVER_COUNT = 12;

    /** In a larger cluster, lookups share no packets, so the source's would cost as many as the batch saves. */
    private static final int MAX_SERVER_COUNT = 48;

    private final LongAdder writeCount = new LongAdder();
    private volatile boolean isActive;
    private volatile @Nullable Endpoint batchEndpoint;

    /** Owned by the monitor's thread. */
    private long windowStartNanos;

    WriteBatcher(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Decides whether the next writes are batched. Only the monitor's thread calls it. */
    void updateState(List<Endpoint> endpoints, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            double writesPerBatch = (double) writeCount.sumThenReset() * BATCH_NANOS / (nowNanos - windowStartNanos);
            windowStartNanos = nowNanos;
            List<Endpoint> nearEndpoints = endpoints.stream()
                    .filter(endpoint -> endpoint.isUsable() && !endpoint.isDistant)
                    .toList();
            isActive = writesPerBatch >= MIN_WRITES_PER_BATCH
                    && endpoints.size() >= MIN_SERVER_COUNT
                    && endpoints.size() <= MAX_SERVER_COUNT
                    && writesPerBatch <= nearEndpoints.size()
                    && ZonePreference.computeMedianNanos(nearEndpoints) >= MIN_ROUND_TRIP_NANOS;
        }
    }

    /** Returns the server of the write's batch, or null if writes are not batched. Two threads may each open a batch. */
    @Nullable
    Endpoint addWrite(Supplier<@Nullable Endpoint> nextEndpoint, long nowNanos) {
        writeCount.increment();
        if (!isActive) {
            return null;
        }
        Endpoint endpoint = batchEndpoint;
        if (endpoint == null || endpoint.batchEndNanos - nowNanos <= 0) {
            endpoint = nextEndpoint.get();
            if (endpoint != null) {
                endpoint.batchEndNanos = nowNanos + BATCH_NANOS;
            }
            batchEndpoint = endpoint;
        }
        return endpoint;
    }
}
