package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the cost of one class of requests in flight, and enforces their deadlines. A request above the limit is refused
 * before any work is done for it. Owned by the event loop.
 */
public final class Admission {
    public static final int REQUEST_COST = 8;

    private static final long SWEEP_NANOS = 20 * MILLISECOND;

    private final ServerContext context;
    private final String requestClass;
    private final CoalescingTask sweep;
    private List<Request<?>> admitted = new ArrayList<>();
    private long costInFlight;

    public Admission(ServerContext context, String requestClass) {
        this.context = context;
        this.requestClass = requestClass;
        sweep = new CoalescingTask(context, this::sweepRequests);
    }

    /** Returns a cost in edges or keys. Keys that take a larger share of byteLimit than of costLimit cost that share. */
    public static long computeCost(int itemCount, long keyBytes, long costLimit, long byteLimit) {
        return REQUEST_COST + Math.max(itemCount, keyBytes * costLimit / byteLimit);
    }

    public static long countKeyBytes(List<byte[]> keys) {
        long byteCount = 0;
        for (byte[] key : keys) {
            byteCount += key.length;
        }
        return byteCount;
    }

    public long getCostInFlight() {
        return costInFlight;
    }

    /**
     * A request needs at most half of costLimit to be free, so that a few small ones cannot starve a large one. It takes
     * at most three quarters, so that small ones are still admitted beside it.
     */
    public void startRequest(Request<?> request, long cost, long costLimit, long timeoutMillis) {
        if (costInFlight + Math.min(cost, costLimit / 2) > costLimit) {
            request.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "server " + context.serverId() + " has too many " + requestClass + " in flight");
            return;
        }
        long chargedCost = Math.min(cost, costLimit - costLimit / 4);
        costInFlight += chargedCost;
        request.setOnDone(() -> costInFlight -= chargedCost);
        long timeoutNanos = Math.min(timeoutMillis, Integer.MAX_VALUE) * MILLISECOND;
        request.setTimeout(context.getNanoTime(), timeoutNanos);
        admitted.add(request);
        sweep.runWithin(Math.min(timeoutNanos, context.getTimeouts().extendTimeout(SWEEP_NANOS)));
        request.start();
    }

    private void sweepRequests() {
        long nowNanos = context.getNanoTime();
        long delayNanos = context.getTimeouts().extendTimeout(SWEEP_NANOS);
        List<Request<?>> swept = admitted;
        admitted = new ArrayList<>();
        for (Request<?> request : swept) {
            long remainingNanos = request.computeRemainingNanos(nowNanos);
            if (remainingNanos <= 0) {
                request.failForTimeout();
            } else if (!request.isDone()) {
                admitted.add(request);
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        if (!admitted.isEmpty()) {
            sweep.runWithin(delayNanos);
        }
    }
}
