package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.stitchgraph.platform.Directory.Space;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Queries a disk's space on another thread, because statfs can block, as on a network file system. The query counts in
 * {@link PendingFileCalls}, and callers get the last sample meanwhile. Thread-safe.
 */
final class SpaceSampler {
    /** A sample of this age starts a query. */
    private static final long REFRESH_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** From this age, the caller that starts the query waits for it, for up to QUERY_TIMEOUT_NANOS, unless it is a busy event loop. */
    private static final long STALE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long QUERY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final Executor WORKER = Executors.newCachedThreadPool(new DefaultThreadFactory("space", true));

    private record Sample(Space space, long startNanos) {}

    private final Supplier<Space> query;
    private volatile @Nullable Sample sample;
    private CountDownLatch queryLatch = new CountDownLatch(0);

    SpaceSampler(Supplier<Space> query) {
        this.query = query;
    }

    /** Only the first call, which a server makes at its start, waits for the disk without a timeout. */
    synchronized Space getSpace() {
        Sample previous = sample;
        if (previous == null) {
            takeSample();
        } else if (System.nanoTime() - previous.startNanos() >= REFRESH_AGE_NANOS && queryLatch.getCount() == 0) {
            boolean isStale = System.nanoTime() - previous.startNanos() >= STALE_AGE_NANOS;
            startQuery(isStale && !BusyPolling.isCurrentThreadBusy() ? QUERY_TIMEOUT_NANOS : 0);
        }
        return Objects.requireNonNull(sample).space();
    }

    private void startQuery(long timeoutNanos) {
        var latch = new CountDownLatch(1);
        queryLatch = latch;
        WORKER.execute(() -> {
            takeSample();
            latch.countDown();
        });
        try {
            var _ = latch.await(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void takeSample() {
        long startNanos = System.nanoTime();
        sample = new Sample(PendingFileCalls.trackCall(query), startNanos);
    }
}
