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
 * also take at most a third of the loop's time, which the checks need.
 *
 * <p>Of the searches that have not started, the one with the smallest level goes first, because a few large ones would take most
 * of the capacity. With many shards, slices start in <em>rounds</em> while others are in flight, so that their reads share
 * frames. Owned by the event loop.
 */
final class ReadWindow {
    /** For all gateways of a server. It covers 100,000 reads a second at a round trip of 10 ms. */
    private static final int MIN_SERVER_READ_COUNT = 1024;

    /** The window of a large cluster, where a slice waits for its round and for the slowest of many servers. */
    private static final int READ_COUNT_PER_SHARD = 10;

    /** A round lasts 1 ms for this many shards, in which a busy server has about three reads for each of them. */
    private static final int SHARDS_PER_ROUND_MILLI = 6;

    /** With fewer shards, a single slice already has several reads for each. */
    private static final int MIN_ROUND_SHARD_COUNT = 24;

    private static final long MAX_ROUND_NANOS = 40 * MILLISECOND;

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
    private final long roundNanos;
    private final CoalescingTask startTask;
    // Both have the shares with a waiting slice, oldest first.
    private final NavigableSet<Share> startedShares = new TreeSet<>(Comparator.comparingLong(share -> share.number));
    private final NavigableSet<Share> newShares = new TreeSet<>(startedShares.comparator());
    private final NavigableSet<Share> newSharesBySize = new TreeSet<>(
            Comparator.<Share>comparingInt(share -> share.levelSize).thenComparingLong(share -> share.number));

    private long shareCount;
    private int readCount;
    private long refusalNanos;
    /** No slice starts before this time. */
    private long resumeNanos;

    private long nextRoundNanos;

    ReadWindow(ServerContext context) {
        this.context = context;
        int shardCount = context.settings().shardCount();
        maxReadCount = Math.ceilDiv(
                Math.max(MIN_SERVER_READ_COUNT, READ_COUNT_PER_SHARD * shardCount), context.gatewayCount());
        roundNanos = shardCount < MIN_ROUND_SHARD_COUNT
                ? 0
                : Math.min(shardCount * MILLISECOND / SHARDS_PER_ROUND_MILLI, MAX_ROUND_NANOS);
        startTask = new CoalescingTask(context, this::startSlices);
        refusalNanos = context.getNanoTime() - OVERLOAD_NANOS;
        resumeNanos = refusalNanos;
        nextRoundNanos = refusalNanos;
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
        private final int levelSize;
        private boolean hasStarted;
        private Consumer<Runnable> slice = _ -> {};
        private int sliceCount;
        private int heldCount;

        /** levelSize is the number of nodes that have made the search large. */
        Share(Request<?> request, int levelSize) {
            this.request = request;
            this.levelSize = levelSize;
        }

        /** newSlice starts count reads later, and runs its argument when they have ended. */
        void submitSlice(int count, Consumer<Runnable> newSlice) {
            slice = newSlice;
            sliceCount = count;
            if (hasStarted) {
                startedShares.add(this);
            } else {
                newShares.add(this);
                newSharesBySize.add(this);
            }
            startTask.runSoon();
        }

        /** Must also run when the request ends. */
        void release() {
            leaveQueues();
            readCount -= heldCount;
            heldCount = 0;
            startTask.runSoon();
        }

        private void leaveQueues() {
            startedShares.remove(this);
            newShares.remove(this);
            newSharesBySize.remove(this);
        }

        private void startSlice() {
            leaveQueues();
            hasStarted = true;
            heldCount = sliceCount;
            readCount += heldCount;
            slice.accept(this::release);
        }
    }

    private void startSlices() {
        long nowNanos = context.getNanoTime();
        long roundPauseNanos = readCount == 0 ? 0 : nextRoundNanos - nowNanos;
        while (readCount < maxReadCount && !(startedShares.isEmpty() && newShares.isEmpty())) {
            long pauseNanos = Math.max(roundPauseNanos, resumeNanos - context.getNanoTime());
            if (pauseNanos > 0) {
                startTask.runWithin(pauseNanos);
                break;
            }
            nextRoundNanos = nowNanos + roundNanos;
            runCharged((startedShares.isEmpty() ? newSharesBySize : startedShares).getFirst()::startSlice);
        }
        refuseLateSearches();
    }

    private void refuseLateSearches() {
        long nowNanos = context.getNanoTime();
        while (!newShares.isEmpty()) {
            long timeoutNanos = nowNanos - refusalNanos < OVERLOAD_NANOS
                    ? OVERLOAD_TIMEOUT_NANOS + roundNanos
                    : BURST_TIMEOUT_NANOS;
            long remainingNanos = newShares.getFirst().arrivalNanos + timeoutNanos - nowNanos;
            if (remainingNanos > 0) {
                startTask.runWithin(remainingNanos);
                return;
            }
            refusalNanos = nowNanos;
            Share oldest = newShares.getFirst();
            oldest.leaveQueues();
            oldest.request.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "server " + context.serverId()
                            + " has too many large searches in flight; lower maxHops or maxDegree");
        }
    }
}
