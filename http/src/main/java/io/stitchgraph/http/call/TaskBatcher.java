package io.stitchgraph.http.call;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Collects the tasks of one iteration of the source loop and hands them to the target loop together, so that the target
 * wakes rarely. A full batch leaves at once, so that both loops work in parallel during a long iteration. Owned by the
 * source thread. Source and target may be the same thread.
 */
public final class TaskBatcher implements Executor {
    private final Executor afterIteration;
    private final int maxBatchSize;
    private final Consumer<List<Runnable>> target;
    private List<Runnable> tasks = new ArrayList<>();

    /** afterIteration runs a task on the source thread once the events that are ready have been handled. */
    public TaskBatcher(Executor afterIteration, int maxBatchSize, Consumer<List<Runnable>> target) {
        this.afterIteration = afterIteration;
        this.maxBatchSize = maxBatchSize;
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == maxBatchSize) {
            flush();
        } else if (tasks.size() == 1) {
            afterIteration.execute(this::flush);
        }
    }

    private void flush() {
        if (tasks.isEmpty()) {
            return;
        }
        List<Runnable> batch = tasks;
        tasks = new ArrayList<>();
        try {
            target.accept(batch);
        } catch (RejectedExecutionException _) {
            // The target loop has shut down, so the server is stopping and no response is owed.
        }
    }
}
