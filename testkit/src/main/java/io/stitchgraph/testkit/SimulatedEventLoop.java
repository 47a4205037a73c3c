package io.stitchgraph.testkit;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop and the workers of one process. An iteration runs the due timers, the tasks that were queued when it
 * began, and then the after-batch tasks. Iterations are a few microseconds apart, so a task that resubmits itself does
 * not stop virtual time. A worker task runs in one step, at the end of its latency.
 */
final class SimulatedEventLoop implements EventLoop {
    private static final long MIN_WAKE_NANOS = 2_000;
    private static final long MAX_WAKE_NANOS = 30_000;

    /** One in this many iterations of a further loop waits for up to MAX_PREEMPTION_NANOS, so that its inputs age. */
    private static final int PREEMPTION_PERIOD = 50;

    private static final long MAX_PREEMPTION_NANOS = 3_000_000;
    private static final long MAX_TIMER_NANOS = Long.MAX_VALUE / 8;
    private static final int MAX_AFTER_BATCH_TASKS = 1_000_000;

    private final Scheduler scheduler;
    private final SimulatedClock clock;
    private final SimulatedDisk disk;
    private final SplittableRandom random;
    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> dueTimers = new ArrayDeque<>();
    private final Queue<Runnable> afterBatchTasks = new ArrayDeque<>();
    private final PriorityQueue<LoopTimer> timers = new PriorityQueue<>();

    /** All loops of this process, in the order of their creation. */
    private List<SimulatedEventLoop> processLoops = new ArrayList<>(List.of(this));

    private final List<Runnable> suspendedWorkers = new ArrayList<>();
    private long timerCount;
    private long wakeNanos = Long.MAX_VALUE;
    private boolean isIterating;
    private boolean isPaused;
    private boolean isStopped;

    SimulatedEventLoop(
            Scheduler scheduler,
            SimulatedClock clock,
            SimulatedDisk disk,
            SplittableRandom random,
            Consumer<Throwable> failureHandler) {
        this.scheduler = scheduler;
        this.clock = clock;
        this.disk = disk;
        this.random = random;
        this.failureHandler = failureHandler;
    }

    @Override
    public long getNanoTime() {
        return clock.getNanoTime();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        scheduleIteration();
    }

    @Override
    public boolean hasOwnCore() {
        return processLoops.size() > 2;
    }

    @Override
    public void requireOwnership() {
        for (SimulatedEventLoop loop : processLoops) {
            if (loop.isIterating && !isIterating) {
                throw new IllegalStateException("loopIndex=%d has used the state of loopIndex=%d"
                        .formatted(processLoops.indexOf(loop), processLoops.indexOf(this)));
            }
        }
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        requireOwnership();
        var timer = new LoopTimer(getNanoTime() + Math.clamp(delayNanos, 0, MAX_TIMER_NANOS), timerCount++, task);
        timers.add(timer);
        scheduleIteration();
        return timer;
    }

    @Override
    public void runAfterBatch(Runnable task) {
        requireOwnership();
        afterBatchTasks.add(task);
        scheduleIteration();
    }

    @Override
    public Executor createWorker(WorkerKind kind) {
        return new Worker(kind);
    }

    /** Returns a further loop of this process. */
    SimulatedEventLoop addLoop() {
        var loop = new SimulatedEventLoop(scheduler, clock, disk, random.split(), failureHandler);
        loop.processLoops = processLoops;
        loop.isPaused = isPaused;
        processLoops.add(loop);
        return loop;
    }

    List<SimulatedEventLoop> getProcessLoops() {
        return processLoops;
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean isStopped() {
        return isStopped;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
        if (!paused) {
            suspendedWorkers.forEach(worker -> scheduler.schedule(drawWakeNanos(), worker));
            suspendedWorkers.clear();
            scheduleIteration();
        }
    }

    /** Discards every task and timer, now and in the future. */
    void stop() {
        isStopped = true;
        tasks.clear();
        afterBatchTasks.clear();
        timers.clear();
    }

    /** Makes sure that an iteration is scheduled for the earliest pending task. */
    void scheduleIteration() {
        if (isIterating || isPaused || isStopped) {
            return;
        }
        long delayNanos;
        if (tasks.isEmpty() && afterBatchTasks.isEmpty()) {
            while (!timers.isEmpty() && timers.element().task == null) {
                timers.remove();
            }
            if (timers.isEmpty()) {
                return;
            }
            delayNanos = clock.computeDelayNanos(timers.element().deadlineNanos);
        } else {
            delayNanos = 0;
        }
        if (wakeNanos - scheduler.getNanoTime() > delayNanos + MAX_WAKE_NANOS) {
            delayNanos += drawWakeNanos();
            wakeNanos = scheduler.getNanoTime() + delayNanos;
            scheduler.schedule(delayNanos, this::runIteration);
        }
    }

    private long drawWakeNanos() {
        boolean isPreempted = !equals(processLoops.getFirst()) && random.nextInt(PREEMPTION_PERIOD) == 0;
        return random.nextLong(MIN_WAKE_NANOS, isPreempted ? MAX_PREEMPTION_NANOS : MAX_WAKE_NANOS);
    }

    private void runIteration() {
        if (wakeNanos != scheduler.getNanoTime()) {
            return; // An earlier iteration superseded this one.
        }
        wakeNanos = Long.MAX_VALUE;
        if (isPaused || isStopped) {
            return;
        }
        isIterating = true;
        try {
            runGuarded(this::runBatch);
        } finally {
            isIterating = false;
        }
        scheduleIteration();
    }

    private void runBatch() {
        long nowNanos = getNanoTime();
        while (!timers.isEmpty() && timers.element().deadlineNanos <= nowNanos) {
            dueTimers.add(timers.remove());
        }
        // After a pause, a real loop may see either the expired timers or the queued frames first.
        boolean areTimersFirst = random.nextBoolean();
        runQueuedTasks(areTimersFirst ? dueTimers : tasks);
        runQueuedTasks(areTimersFirst ? tasks : dueTimers);
        for (int count = 0; !afterBatchTasks.isEmpty() && !isStopped; count++) {
            if (count == MAX_AFTER_BATCH_TASKS) {
                throw new IllegalStateException("livelock: " + count + " after-batch tasks in one iteration");
            }
            afterBatchTasks.remove().run();
        }
    }

    private void runQueuedTasks(Queue<Runnable> queue) {
        for (int count = queue.size(); count > 0 && !isStopped; count--) {
            queue.remove().run();
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | AssertionError | ProcessStoppedError failure) {
            if (!isStopped) {
                failureHandler.accept(failure);
            }
        }
    }

    private static final class LoopTimer implements Timer, Runnable, Comparable<LoopTimer> {
        private final long deadlineNanos;
        private final long sequence;
        private @Nullable Runnable task;

        LoopTimer(long deadlineNanos, long sequence, Runnable task) {
            this.deadlineNanos = deadlineNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public int compareTo(LoopTimer other) {
            return deadlineNanos != other.deadlineNanos
                    ? Long.compare(deadlineNanos, other.deadlineNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final class Worker implements Executor {
        private final WorkerKind kind;
        private final Queue<Runnable> queue = new ArrayDeque<>();

        Worker(WorkerKind kind) {
            this.kind = kind;
        }

        @Override
        public void execute(Runnable task) {
            queue.add(task);
            if (queue.size() == 1) {
                scheduleNextTask();
            }
        }

        private void scheduleNextTask() {
            scheduler.schedule(disk.drawTaskNanos(kind), this::runNextTask);
        }

        private void runNextTask() {
            if (isStopped) {
                return;
            }
            if (isPaused) {
                suspendedWorkers.add(this::runNextTask);
                return;
            }
            disk.setForegroundTaskRunning(kind == WorkerKind.FOREGROUND);
            try {
                runGuarded(queue.element());
            } catch (BlockedWriteError _) {
                return; // The task stays at the head of the queue.
            } finally {
                disk.setForegroundTaskRunning(false);
            }
            queue.remove();
            if (!queue.isEmpty()) {
                scheduleNextTask();
            }
        }
    }
}
