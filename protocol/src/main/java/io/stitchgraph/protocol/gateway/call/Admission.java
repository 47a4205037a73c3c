package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the cost of one class of requests in flight, and enforces their deadlines. A request above the limit is refused
 * before any work is done for it. Owned by the event loop.
 */
public final class Admission {
    public static final int REQUEST_COST = 8;

    private static final long SWEEP_NANOS = 20 * MILLISECOND;
    private static final int INITIAL_SLOT_COUNT = 16;

    /** An edge without a pair still takes memory and space in a log, so this many of them cost as much as one pair. */
    private static final int REDUNDANT_EDGES_PER_COST = 8;

    /** An estimate admits up to this many edges that are not looked up, or costLimit if that is higher. */
    private static final int MAX_ESTIMATED_EDGES = 12_288;

    /** A small costLimit is a share of the root's window, so it still admits this many edges without pairs. */
    private static final int MIN_REDUNDANT_EDGE_LIMIT = 65_536;

    private final ServerContext context;
    private final String requestClass;
    private final CoalescingTask sweep;

    // The admitted requests by slot. A sweep reads only the deadlines.
    private @Nullable Request<?>[] requests = new Request<?>[INITIAL_SLOT_COUNT];
    private long[] deadlineNanos = new long[INITIAL_SLOT_COUNT];
    private long[] costs = new long[INITIAL_SLOT_COUNT];

    /** The part of each cost that {@link #releaseItems} leaves. */
    private long[] minCosts = new long[INITIAL_SLOT_COUNT];

    private final IntArrayList freeSlots = new IntArrayList();
    private int slotCount;
    private boolean isSweepScheduled;
    private long sweepNanos;
    private long costInFlight;
    private long lastCostLimit;
    private long redundantEdgesPerCost = REDUNDANT_EDGES_PER_COST;

    /** The cost of an edge in the last resolved writes. It rises at once, and falls slowly. */
    private double edgeCost = 1;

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

    /** Returns the cost of edgeCount edges until their keys are looked up, which is at most edgeCount. */
    public int estimateEdgeCost(int edgeCount, long costLimit) {
        return (int) Math.ceil(edgeCount * Math.min(1, Math.max(edgeCost, (double) costLimit / MAX_ESTIMATED_EDGES)));
    }

    public long getCostInFlight() {
        return costInFlight;
    }

    /**
     * A request needs at most half of costLimit to be free, so that a few small ones cannot starve a large one. It takes
     * at most three quarters, so that small ones are still admitted beside it.
     */
    public void startRequest(Request<?> request, long cost, long costLimit, long timeoutMillis) {
        startRequest(request, cost, cost, costLimit, timeoutMillis);
    }

    /** minCost is that of the request without its pairs. */
    public void startRequest(Request<?> request, long cost, long minCost, long costLimit, long timeoutMillis) {
        if (costInFlight + Math.min(cost, costLimit / 2) > costLimit) {
            request.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "server " + context.serverId() + " has too many " + requestClass + " in flight");
            return;
        }
        long chargedCost = Math.min(cost, costLimit - costLimit / 4);
        costInFlight += chargedCost;
        lastCostLimit = costLimit;
        redundantEdgesPerCost = Math.max(REDUNDANT_EDGES_PER_COST, MIN_REDUNDANT_EDGE_LIMIT / costLimit);
        long nowNanos = context.getNanoTime();
        long timeoutNanos = Math.min(timeoutMillis, Integer.MAX_VALUE) * MILLISECOND;
        int slot = freeSlots.isEmpty() ? addSlot() : freeSlots.popInt();
        requests[slot] = request;
        deadlineNanos[slot] = nowNanos + timeoutNanos;
        costs[slot] = chargedCost;
        minCosts[slot] = Math.min(minCost, chargedCost);
        request.setAdmission(this, slot);
        request.setTimeout(nowNanos, timeoutNanos);
        scheduleSweep(nowNanos, Math.min(timeoutNanos, context.getTimeouts().extendTimeout(SWEEP_NANOS)));
        request.start();
    }

    /** Returns true if the requests other than that in slot take over half of the limit. */
    boolean isHalfFullWithout(int slot) {
        return costInFlight - costs[slot] > lastCostLimit / 2;
    }

    /** The limit of writes protects the root's window, which only pairs enter. The cost may exceed its estimate. */
    void releaseItems(int slot, int edgeCount, int pairCount) {
        long pairCost = pairCount + (edgeCount - pairCount) / redundantEdgesPerCost;
        double sample = (double) pairCost / edgeCount;
        edgeCost = Math.max(sample, edgeCost + (sample - edgeCost) / 4);
        long cost = Math.max(minCosts[slot], REQUEST_COST + pairCost);
        costInFlight -= costs[slot] - cost;
        costs[slot] = cost;
    }

    int countRequests() {
        return slotCount - freeSlots.size();
    }

    void releaseSlot(int slot) {
        costInFlight -= costs[slot];
        requests[slot] = null;
        freeSlots.add(slot);
    }

    private int addSlot() {
        if (slotCount == requests.length) {
            requests = Arrays.copyOf(requests, 2 * slotCount);
            deadlineNanos = Arrays.copyOf(deadlineNanos, 2 * slotCount);
            costs = Arrays.copyOf(costs, 2 * slotCount);
            minCosts = Arrays.copyOf(minCosts, 2 * slotCount);
        }
        return slotCount++;
    }

    private void scheduleSweep(long nowNanos, long delayNanos) {
        if (!isSweepScheduled || nowNanos + delayNanos - sweepNanos < 0) {
            isSweepScheduled = true;
            sweepNanos = nowNanos + delayNanos;
            sweep.runWithin(delayNanos);
        }
    }

    private void sweepRequests() {
        isSweepScheduled = false;
        long nowNanos = context.getNanoTime();
        long delayNanos = context.getTimeouts().extendTimeout(SWEEP_NANOS);
        for (int slot = 0; slot < slotCount; slot++) {
            Request<?> request = requests[slot];
            long remainingNanos = deadlineNanos[slot] - nowNanos;
            if (request != null && remainingNanos <= 0) {
                request.failForTimeout();
            } else if (request != null) {
                delayNanos = Math.min(delayNanos, remainingNanos);
            }
        }
        if (freeSlots.size() < slotCount) {
            scheduleSweep(nowNanos, delayNanos);
        } else {
            freeSlots.clear();
            slotCount = 0;
        }
    }
}
