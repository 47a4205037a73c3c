package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Lets a few of a gateway's <em>long</em> searches for paths run at a time. Hundreds that share the processors would all reach
 * their timeouts. A few more wait in arrival order, and the rest are refused. After a refusal a search counts as long much
 * earlier, so that the refused ones cost little. Owned by the event loop.
 */
final class LongSearchQueue {
    private static final int MAX_RUNNING_COUNT = 4;
    private static final int MAX_WAITING_COUNT = 12;

    /** A search is long once it has read pages of this size, or expects to with its next slice. */
    private static final long LONG_SEARCH_BYTES = 1 << 20;

    private static final long OVERLOAD_LONG_SEARCH_BYTES = 64 << 10;
    private static final long OVERLOAD_NANOS = 1000 * MILLISECOND;
    private static final long SWEEP_NANOS = 50 * MILLISECOND;

    private final ServerContext context;
    private final CoalescingTask startTask;
    private final Set<Request<?>> running = new HashSet<>();
    private final SequencedMap<Request<?>, Runnable> waiting = new LinkedHashMap<>();
    private long overloadNanos;

    LongSearchQueue(ServerContext context) {
        this.context = context;
        startTask = new CoalescingTask(context, this::startSearches);
        overloadNanos = context.getNanoTime() - OVERLOAD_NANOS;
    }

    boolean isLong(long pageBytes) {
        boolean isOverloaded = context.getNanoTime() - overloadNanos < OVERLOAD_NANOS;
        return pageBytes > (isOverloaded ? OVERLOAD_LONG_SEARCH_BYTES : LONG_SEARCH_BYTES);
    }

    void markOverloaded() {
        overloadNanos = context.getNanoTime();
    }

    /** Runs onAdmitted later, or fails request. It must call {@link #releaseSearch} when it ends. */
    void submitSearch(Request<?> request, Runnable onAdmitted) {
        if (running.size() + waiting.size() < MAX_RUNNING_COUNT + MAX_WAITING_COUNT) {
            waiting.put(request, onAdmitted);
            startTask.runSoon();
        } else {
            refuseSearch(request);
        }
    }

    void releaseSearch(Request<?> request) {
        waiting.remove(request);
        if (running.remove(request)) {
            startTask.runSoon();
        }
    }

    /** A search that has waited for half of its timeout would probably only take the time of the next one. */
    private void startSearches() {
        long nowNanos = context.getNanoTime();
        while (running.size() < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
            var next = waiting.pollFirstEntry();
            running.add(next.getKey());
            next.getValue().run();
        }
        waiting.keySet().stream()
                .filter(request -> request.computeDueProgress(nowNanos) >= 1)
                .toList()
                .forEach(this::refuseSearch);
        if (!waiting.isEmpty()) {
            startTask.runWithin(SWEEP_NANOS);
        }
    }

    private void refuseSearch(Request<?> request) {
        markOverloaded();
        request.fail(
                ErrorCode.RESOURCE_EXHAUSTED,
                "server %d has too many long searches in flight; repeat it later, or lower maxHops or maxDegree"
                        .formatted(context.serverId()));
    }
}
