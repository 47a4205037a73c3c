package io.stitchgraph.http.call;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Runs the service's completions on an HTTP thread in order, a few at a time, and lets it read new requests in between.
 * Otherwise it would write a whole batch of responses while the protocol loop has nothing to do, and then wait for that
 * loop in turn. journal/http-threads.md has the measurements. Its state is owned by the HTTP thread.
 */
public final class CompletionQueue {
    /** About 0.1 ms of work. */
    static final int MIN_SLICE_COUNT = 8;

    /** A slice grows with the backlog, so that new requests cannot starve the completions. */
    private static final int BACKLOG_DIVISOR = 8;

    /** A task whose connection has left the cache while the service ran. */
    interface Completion extends Runnable {
        /** Loads the cache lines that run needs, and returns a meaningless value that depends on them. */
        long prefetchResponse();
    }

    private final EventExecutor httpLoop;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isSliceScheduled;

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    public CompletionQueue(EventExecutor httpLoop) {
        this.httpLoop = httpLoop;
    }

    /** Called on the protocol loop. If that is the HTTP thread, nothing could run in parallel, so batch is not split. */
    public void submitBatch(List<Runnable> batch) {
        if (httpLoop.inEventLoop()) {
            httpLoop.execute(() -> batch.forEach(Runnable::run));
            return;
        }
        httpLoop.execute(() -> {
            tasks.addAll(batch);
            if (!isSliceScheduled) {
                runSlice();
            }
        });
    }

    private void runSlice() {
        int count = Math.max(MIN_SLICE_COUNT, tasks.size() / BACKLOG_DIVISOR);
        isSliceScheduled = count < tasks.size();
        if (isSliceScheduled) {
            // A scheduled task runs after the loop has polled its sockets; a task passed to execute would run before.
            httpLoop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
        }
        for (int index = 0; index < count && !tasks.isEmpty(); index++) {
            if (index % MIN_SLICE_COUNT == 0) {
                prefetchCompletions();
            }
            tasks.remove().run();
        }
    }

    /** The cache misses of the next MIN_SLICE_COUNT tasks overlap here, while system calls would separate them in run. */
    private void prefetchCompletions() {
        Iterator<Runnable> iterator = tasks.iterator();
        for (int index = 0; index < MIN_SLICE_COUNT && iterator.hasNext(); index++) {
            if (iterator.next() instanceof Completion completion) {
                sink += completion.prefetchResponse();
            }
        }
    }
}
