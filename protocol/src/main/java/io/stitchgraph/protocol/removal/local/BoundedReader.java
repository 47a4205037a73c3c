package io.stitchgraph.protocol.removal.local;

import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.storage.edge.Neighborhood;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Ends a series of reads that is too large or too sequential for the local planner. A read that the handler of another starts belongs
 * to the next <em>round</em>. Owned by the event loop.
 */
final class BoundedReader implements GraphReader {
    /** If so few rounds exceed maxNanos, a shard is unavailable, which would delay the full planner too. */
    static final int MIN_TIMED_ROUND_COUNT = 32;

    /** @param maxEdgeBytes bounds the entries of all pages, and so the work on the event loop */
    record Limits(long maxEdgeBytes, int maxRoundCount, long maxNanos) {}

    private final GraphReader reader;
    private final Limits limits;
    private final LongSupplier clock;
    private final Runnable onExceeded;
    private final long startNanos;
    private long edgeBytes;
    private boolean isExceeded;

    /** The round of the read whose handler is running. */
    private int currentRound;

    /** onExceeded runs at most once, and no result is passed afterwards. clock returns nanoseconds. */
    BoundedReader(GraphReader reader, Limits limits, LongSupplier clock, Runnable onExceeded) {
        this.reader = reader;
        this.limits = limits;
        this.clock = clock;
        this.onExceeded = onExceeded;
        startNanos = clock.getAsLong();
    }

    @Override
    public void readNeighborhood(byte[] key, int pageBytes, byte[] position, Consumer<Neighborhood> next) {
        Consumer<Neighborhood> checkedNext = addLimitCheck(next);
        reader.readNeighborhood(key, pageBytes, position, page -> {
            edgeBytes += page.entries().getRemaining();
            checkedNext.accept(page);
        });
    }

    @Override
    public void findNode(byte[] key, Consumer<NodeState> next) {
        reader.findNode(key, addLimitCheck(next));
    }

    @Override
    public void findSummary(long label, Consumer<Summary> next) {
        reader.findSummary(label, addLimitCheck(next));
    }

    private <T> Consumer<T> addLimitCheck(Consumer<T> next) {
        int round = currentRound + 1;
        return result -> {
            if (isExceeded) {
                return;
            }
            isExceeded = edgeBytes > limits.maxEdgeBytes()
                    || round > limits.maxRoundCount()
                    || (round >= MIN_TIMED_ROUND_COUNT && clock.getAsLong() - startNanos > limits.maxNanos());
            if (isExceeded) {
                onExceeded.run();
            } else {
                currentRound = round;
                next.accept(result);
            }
        };
    }
}
