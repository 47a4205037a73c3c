package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Lets the replicas of a server activate a load one at a time, leaders first. Reads need only one replica of each shard,
 * so they resume when the leaders are done. Owned by the event loop.
 */
public final class ActivationLimiter {
    /** The task of each waiting replica, and whether that replica leads its shard. */
    private final Map<CoalescingTask, BooleanSupplier> waiters = new LinkedHashMap<>();

    /** Adds task if it is absent. Returns true if it may run a step now; otherwise it is scheduled when it may. */
    public boolean requestStep(CoalescingTask task, BooleanSupplier isLeader) {
        waiters.putIfAbsent(task, isLeader);
        CoalescingTask first = findFirstTask();
        first.runWithin(0);
        return first == task;
    }

    /** Does nothing if task is absent. */
    public void removeTask(CoalescingTask task) {
        if (waiters.remove(task) != null && !waiters.isEmpty()) {
            findFirstTask().runWithin(0);
        }
    }

    private CoalescingTask findFirstTask() {
        return waiters.entrySet().stream()
                .filter(waiter -> waiter.getValue().getAsBoolean())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(() -> waiters.keySet().iterator().next());
    }
}
