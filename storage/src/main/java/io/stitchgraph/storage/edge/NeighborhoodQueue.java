package io.stitchgraph.storage.edge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The neighborhood queries of one priority that wait for their worker. Those of one loop iteration share a task, because
 * handoffs and separate frames cost more than a few reads. Only a few tasks are in flight, so the results that the loop has
 * yet to send are bounded however many queries wait. Owned by the event loop.
 */
final class NeighborhoodQueue {
    /** The worker has a task to continue with while the loop takes the results of another. */
    private static final int MAX_TASK_COUNT = 4;

    private static final int MAX_QUERIES_PER_TASK = 128;

    private final StoreContext context;
    private final BiConsumer<List<NeighborhoodQuery>, IntConsumer> taskRunner;
    private final Consumer<NeighborhoodQuery> onUnfinished;
    private final ArrayDeque<NeighborhoodQuery> queries = new ArrayDeque<>();
    private int taskCount;
    private boolean isScheduled;

    /**
     * @param taskRunner passes the result of {@link NeighborhoodQuery#readSteps} later, or a negative number if the store cannot be read
     * @param onUnfinished receives each query that needs another step
     */
    NeighborhoodQueue(
            StoreContext context,
            BiConsumer<List<NeighborhoodQuery>, IntConsumer> taskRunner,
            Consumer<NeighborhoodQuery> onUnfinished) {
        this.context = context;
        this.taskRunner = taskRunner;
        this.onUnfinished = onUnfinished;
    }

    void addQuery(NeighborhoodQuery query) {
        queries.addLast(query);
        scheduleTasks();
    }

    private void scheduleTasks() {
        if (!isScheduled && !queries.isEmpty()) {
            isScheduled = true;
            context.loop.runAfterBatch(this::submitTasks);
        }
    }

    private void submitTasks() {
        isScheduled = false;
        while (taskCount < MAX_TASK_COUNT && !queries.isEmpty()) {
            List<NeighborhoodQuery> taskQueries = new ArrayList<>();
            while (taskQueries.size() < MAX_QUERIES_PER_TASK && !queries.isEmpty()) {
                taskQueries.add(queries.removeFirst());
            }
            taskCount++;
            taskRunner.accept(taskQueries, readCount -> finishTask(taskQueries, readCount));
        }
    }

    private void finishTask(List<NeighborhoodQuery> taskQueries, int readCount) {
        taskCount--;
        if (readCount < 0) {
            taskQueries.forEach(NeighborhoodQuery::fail);
        } else {
            taskQueries.subList(readCount, taskQueries.size()).reversed().forEach(queries::addFirst);
            for (NeighborhoodQuery query : taskQueries.subList(0, readCount)) {
                if (!query.finishIfComplete()) {
                    onUnfinished.accept(query);
                }
            }
        }
        scheduleTasks();
    }
}
