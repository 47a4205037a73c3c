package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Keeps the blocks that a server sends below the speed of a slow link while the cluster serves checks, so that no queue
 * forms ahead of a check's frames. Owned by the event loop.
 */
final class BlockPacer {
    /** 40 MB/s. */
    private static final long NANOS_PER_BYTE = 25;

    /** A small step of up to 80 KB is not delayed. */
    private static final long BURST_NANOS = 2_000_000;

    private record Transmission(int byteCount, Runnable send) {}

    private final EventLoop loop;
    private final BooleanSupplier hasChecks;
    private final ArrayDeque<Transmission> queue = new ArrayDeque<>();
    private long nextSendNanos;

    BlockPacer(EventLoop loop, BooleanSupplier hasChecks) {
        this.loop = loop;
        this.hasChecks = hasChecks;
        nextSendNanos = loop.getNanoTime() - BURST_NANOS;
    }

    void submitBlock(int byteCount, Runnable send) {
        queue.add(new Transmission(byteCount, send));
        if (queue.size() == 1) {
            sendDueBlocks();
        }
    }

    private void sendDueBlocks() {
        long nowNanos = loop.getNanoTime();
        boolean isPaced = hasChecks.getAsBoolean();
        while (!queue.isEmpty()) {
            long delayNanos = isPaced ? Math.max(nextSendNanos - nowNanos, -BURST_NANOS) : -BURST_NANOS;
            if (delayNanos > 0) {
                loop.schedule(delayNanos, this::sendDueBlocks);
                return;
            }
            Transmission transmission = queue.remove();
            nextSendNanos = nowNanos + delayNanos + transmission.byteCount() * NANOS_PER_BYTE;
            transmission.send().run();
        }
    }
}
