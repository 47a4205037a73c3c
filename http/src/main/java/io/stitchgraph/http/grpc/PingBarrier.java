package io.stitchgraph.http.grpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/**
 * Delays tasks until the server has read every frame that a client had sent when they were added. Those frames precede
 * the acknowledgement of a later PING. One PING is in flight at a time. Owned by the connection's HTTP thread.
 */
final class PingBarrier {
    private final LongConsumer pingSender;
    private Map<StreamCall, List<Runnable>> sentTasks = new LinkedHashMap<>();
    private Map<StreamCall, List<Runnable>> unsentTasks = new LinkedHashMap<>();
    private boolean isPingInFlight;
    private long pingData;

    PingBarrier(LongConsumer pingSender) {
        this.pingSender = pingSender;
    }

    void addTask(StreamCall call, Runnable task) {
        unsentTasks.computeIfAbsent(call, _ -> new ArrayList<>()).add(task);
        if (!isPingInFlight) {
            sendPing();
        }
    }

    /** Keeps a client that acknowledges no PING from holding the memory of ended calls. */
    void removeTasks(StreamCall call) {
        sentTasks.remove(call);
        unsentTasks.remove(call);
    }

    /** Returns the tasks that are due. */
    List<Runnable> handleAck(long data) {
        if (!isPingInFlight || data != pingData) {
            return List.of();
        }
        isPingInFlight = false;
        List<Runnable> tasks = takeTasks(sentTasks);
        if (!unsentTasks.isEmpty()) {
            sendPing();
        }
        return tasks;
    }

    /** Returns all tasks, because no frame follows. */
    List<Runnable> handleClose() {
        List<Runnable> tasks = takeTasks(sentTasks);
        tasks.addAll(takeTasks(unsentTasks));
        return tasks;
    }

    private void sendPing() {
        isPingInFlight = true;
        pingData = ThreadLocalRandom.current().nextLong();
        sentTasks = unsentTasks;
        unsentTasks = new LinkedHashMap<>();
        pingSender.accept(pingData);
    }

    private static List<Runnable> takeTasks(Map<StreamCall, List<Runnable>> tasksByCall) {
        List<Runnable> tasks = new ArrayList<>();
        tasksByCall.values().forEach(tasks::addAll);
        tasksByCall.clear();
        return tasks;
    }
}
