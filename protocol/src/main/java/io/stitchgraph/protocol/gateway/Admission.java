package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the cost of one class of requests in flight, and enforces their deadlines. A request above the limit is refused
 * before any work is done for it. Owned by the event loop.
 */
final class Admission {
    private static final long SWEEP_NANOS = 20 * MILLISECOND;

    private record Admitted(Request<?> request, long deadlineNanos, long timeoutMillis) {}

    private final ServerContext context;
    private final String requestClass;
    private final Trigger sweep;
    private List<Admitted> admitted = new ArrayList<>();
    private long costInFlight;

    Admission(ServerContext context, String requestClass) {
        this.context = context;
        this.requestClass = requestClass;
        sweep = new Trigger(context, this::sweepRequests);
    }

    long getCostInFlight() {
        return costInFlight;
    }

    /**
     * A request needs at most half of costLimit to be free, so that a few small ones cannot starve a large one. It takes
     * at most three quarters, so that single payments are still admitted during a bulk load.
     */
    void startRequest(Request<?> request, long cost, long costLimit, long timeoutMillis) {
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
        admitted.add(new Admitted(request, context.getNanoTime() + timeoutNanos, timeoutMillis));
        sweep.runWithin(Math.min(timeoutNanos, SWEEP_NANOS + context.getSlackNanos()));
        request.start();
    }

    private void sweepRequests() {
        long nowNanos = context.getNanoTime();
        long delayNanos = SWEEP_NANOS + context.getSlackNanos();
        List<Admitted> swept = admitted;
        admitted = new ArrayList<>();
        for (Admitted entry : swept) {
            long remainingNanos = entry.deadlineNanos() - nowNanos;
            if (remainingNanos <= 0) {
                entry.request().fail(ErrorCode.DEADLINE_EXCEEDED, "timeoutMillis=" + entry.timeoutMillis() + " passed");
            } else if (!entry.request().isDone()) {
                admitted.add(entry);
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        if (!admitted.isEmpty()) {
            sweep.runWithin(delayNanos);
        }
    }
}
