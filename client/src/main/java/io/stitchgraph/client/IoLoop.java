package io.stitchgraph.client;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * One I/O thread, and the state that only it touches. New calls start in rounds. Under load the thread alternates between
 * a pause of {@link CallPacer}, a round with its writes, and a poll of its sockets, and no caller has to wake it.
 */
final class IoLoop {
    /** A longer round would keep responses and timers waiting. */
    private static final int MAX_ROUND_CALL_COUNT = 1024;

    final EventLoop eventLoop;
    final CallTimers timers;
    final CallPacer pacer = new CallPacer(System.nanoTime());
    final Map<Endpoint, HttpPool> httpPools = new HashMap<>();

    private final Queue<Call<?>> newCalls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRoundScheduled = new AtomicBoolean();
    private final Runnable roundTask = this::runRound;
    private long roundNanos = System.nanoTime();

    IoLoop(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        timers = new CallTimers(eventLoop);
    }

    /** Runs task at once on this thread, and otherwise like {@link #submit}. */
    void run(Runnable task) {
        if (eventLoop.inEventLoop()) {
            task.run();
        } else {
            submit(task);
        }
    }

    /** Queues task. Returns false if the client is closed, which has failed all calls. */
    boolean submit(Runnable task) {
        try {
            eventLoop.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    /** The caller must fail call itself if the client is closed when this returns. Thread-safe. */
    void submitCall(Call<?> call) {
        newCalls.add(call);
        scheduleRound();
    }

    /** Fails every call of a client that is closed. */
    void failCalls() {
        for (Call<?> call = newCalls.poll(); call != null; call = newCalls.poll()) {
            call.fail(Transport.createClosedError());
        }
        timers.listCalls().forEach(call -> call.fail(Transport.createClosedError()));
    }

    /** An exception in the step of one call must not keep those of the others from running. */
    static void logFailure(RuntimeException failure) {
        Transport.logWarning("A step of a call threw an exception", failure);
    }

    private void scheduleRound() {
        if (!isRoundScheduled.get() && isRoundScheduled.compareAndSet(false, true)) {
            submit(roundTask);
        }
    }

    private void runRound() {
        long nowNanos = System.nanoTime();
        long intervalNanos = pacer.computeIntervalNanos(nowNanos);
        if (nowNanos - roundNanos < intervalNanos) {
            // The selector's timeout has a resolution of 1 ms.
            LockSupport.parkNanos(roundNanos + intervalNanos - nowNanos);
            nowNanos = System.nanoTime();
        }
        roundNanos = nowNanos;
        int callCount = 0;
        for (Call<?> call; callCount < MAX_ROUND_CALL_COUNT && (call = newCalls.poll()) != null; callCount++) {
            try {
                call.start(nowNanos);
            } catch (RuntimeException e) {
                logFailure(e);
            }
        }
        if (callCount == MAX_ROUND_CALL_COUNT || (intervalNanos > 0 && callCount > 0)) {
            // Unlike a submitted task, a scheduled one runs after the next poll of the sockets.
            eventLoop.schedule(roundTask, 0, TimeUnit.NANOSECONDS);
            return;
        }
        isRoundScheduled.set(false);
        if (!newCalls.isEmpty()) {
            scheduleRound();
        }
    }
}
