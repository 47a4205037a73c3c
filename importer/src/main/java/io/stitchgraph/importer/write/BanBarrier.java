package io.stitchgraph.importer.write;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds each edge of a stream back until the bans before it are stored. Bans and edges collect for a moment, so that a
 * stream in which they alternate does not wait for each ban. An input without edges writes nothing here. Thread-safe.
 */
final class BanBarrier implements AutoCloseable {
    private static final long RELEASE_DELAY_MILLIS = 100;
    private static final int MAX_HELD_COUNT = 50_000;

    private final Consumer<List<String>> banWriter;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Set<String> pendingNodes = new LinkedHashSet<>();
    private final Queue<Runnable> heldWrites = new ArrayDeque<>();
    private boolean hasEdges;
    private @Nullable RuntimeException failure;

    /** banWriter and the edge writes run under this object's lock, on any thread. */
    BanBarrier(Consumer<List<String>> banWriter) {
        this.banWriter = banWriter;
        timer.scheduleWithFixedDelay(
                this::releaseWrites, RELEASE_DELAY_MILLIS, RELEASE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** banned is the node's state after the rows so far. */
    synchronized void setBanState(String node, boolean banned) {
        if (banned) {
            pendingNodes.add(node);
        } else {
            pendingNodes.remove(node);
        }
    }

    synchronized void submitEdgeWrite(Runnable write) {
        hasEdges = true;
        heldWrites.add(write);
        if (pendingNodes.isEmpty() || heldWrites.size() >= MAX_HELD_COUNT || failure != null) {
            releaseWrites();
        }
    }

    /** Writes the pending bans, and then the held edges. After a failure, also one on the timer, every call throws. */
    synchronized void releaseWrites() {
        if (failure != null) {
            throw failure;
        }
        try {
            if (hasEdges && !pendingNodes.isEmpty()) {
                banWriter.accept(List.copyOf(pendingNodes));
                pendingNodes.clear();
            }
            while (!heldWrites.isEmpty()) {
                heldWrites.remove().run();
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
