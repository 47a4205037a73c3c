package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Bounds the reads in flight for the large searches of one gateway's checks. The oldest search goes first, so one that has
 * started also finishes, and an overload refuses only searches that have not read anything through the window. Its slices
 * also take at most a third of the loop's time, which the checks need. Owned by the event loop.
 */
final class ReadWindow {
    /** For all gateways of a server. It covers 100,000 reads a second at a round trip of 10 ms. */
    private static final int MAX_SERVER_READ_COUNT = 1024;

    /** A burst may delay the start of a search for this long. A longer delay is an overload. */
    private static final long BURST_TIMEOUT_NANOS = 500 * MILLISECOND;

    /** The timeout for {@link #OVERLOAD_NANOS} after a refusal, because its payment waits for a search. */
    private static final long OVERLOAD_TIMEOUT_NANOS = 25 * MILLISECOND;

    private static final long OVERLOAD_NANOS = 1000 * MILLISECOND;

    /** Each nanosecond of work on the loop uses this many of the clock. */
    private static final int TIME_COST_FACTOR = 3;

    /** Unused time is saved up to this much, so that a single search does not pause. */
    private static final long MAX_CREDIT_NANOS = 5 * MILLISECOND;

    /** A longer step has mostly been a stall of the thread. */
    private static final long MAX_WORK_NANOS = 2 * MILLISECOND;

    private final ServerContext context;
    private final int maxReadCount;
    private final CoalescingTask startTask;
    // Both have the shares with a waiting slice, oldest first.
    private final NavigableSet<Share> startedShares = new TreeSet<>(Comparator.comparingLong(share -> share.number));
    private final NavigableSet<Share> newShares = new TreeSet<>(startedShares.comparator());

    private long shareCount;
    private int readCount;
    private long refusalNanos;
    /** No slice starts before this time. */
    private long resumeNanos;

    ReadWindow(ServerContext context) {
        this.context = context;
        maxReadCount = Math.ceilDiv(MAX_SERVER_READ_COUNT, context.gatewayCount());
        startTask = new CoalescingTask(context, this::startSlices);
        refusalNanos = context.getNanoTime() - OVERLOAD_NANOS;
        resumeNanos = refusalNanos;
    }

    /** Runs task, which is work of large searches, and delays the next slices for its duration. */
    void runCharged(Runnable task) {
        long startNanos = context.getNanoTime();
        task.run();
        long workNanos = Math.min(context.getNanoTime() - startNanos, MAX_WORK_NANOS);
        resumeNanos = startNanos + Math.max(resumeNanos - startNanos, -MAX_CREDIT_NANOS) + TIME_COST_FACTOR * workNanos;
    }

    /** The part of one search, which has one slice at a time. */
    final class Share {
        private final Request<?> request;
        private final long number = shareCount++;
        private final long arrivalNanos = context.getNanoTime();
        private NavigableSet<Share> queue = newShares;
        private Consumer<Runnable> slice = _ -> {};
        private int sliceCount;
        private int heldCount;

        Share(Request<?> request) {
            this.request = request;
        }

        /** newSlice starts count reads later, and runs its argument when they have ended. */
        void submitSlice(int count, Consumer<Runnable> newSlice) {
            slice = newSlice;
            sliceCount = count;
            queue.add(this);
            startTask.runSoon();
        }

        /** Must also run when the request ends. */
        void release() {
            queue.remove(this);
            readCount -= heldCount;
            heldCount = 0;
            startTask.runSoon();
        }

        private void startSlice() {
            queue = startedShares;
            heldCount = sliceCount;
            readCount += heldCount;
            slice.accept(this::release);
        }
    }

    private void startSlices() {
        while (readCount < maxReadCount && !(startedShares.isEmpty() && newShares.isEmpty())) {
            long pauseNanos = resumeNanos - context.getNanoTime();
            if (pauseNanos > 0) {
                startTask.runWithin(pauseNanos);
                break;
            }
            runCharged((startedShares.isEmpty() ? newShares : startedShares).removeFirst()::startSlice);
        }
        refuseLateSearches();
    }

    private void refuseLateSearches() {
        long nowNanos = context.getNanoTime();
        while (!newShares.isEmpty()) {
            long timeoutNanos = nowNanos - refusalNanos < OVERLOAD_NANOS ? OVERLOAD_TIMEOUT_NANOS : BURST_TIMEOUT_NANOS;
            long remainingNanos = newShares.getFirst().arrivalNanos + timeoutNanos - nowNanos;
            if (remainingNanos > 0) {
                startTask.runWithin(remainingNanos);
                return;
            }
            refusalNanos = nowNanos;
            newShares
                    .removeFirst()
                    .request
                    .fail(
                            ErrorCode.RESOURCE_EXHAUSTED,
                            "server " + context.serverId()
                                    + " has too many large searches in flight; lower maxHops or maxDegree");
        }
    }
}
