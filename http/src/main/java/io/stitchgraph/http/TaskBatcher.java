package io.stitchgraph.http;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Collects the tasks of one iteration of the source loop and hands them to the target loop as one task, so that the
 * target wakes at most once per iteration. Owned by the source thread. Source and target may be the same thread.
 */
final class TaskBatcher implements Executor {
    private final Executor afterIteration;
    private final Executor target;
    private List<Runnable> tasks = new ArrayList<>();

    /** afterIteration runs a task on the source thread once the events that are ready have been handled. */
    TaskBatcher(Executor afterIteration, Executor target) {
        this.afterIteration = afterIteration;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            afterIteration.execute(this::flush);
        }
    }

    private void flush() {
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        try {
            target.execute(() -> batch.forEach(Runnable::run));
        } catch (RejectedExecutionException _) {
            // The target loop has shut down, so the server is stopping and no response is owed.
        }
    }
}
