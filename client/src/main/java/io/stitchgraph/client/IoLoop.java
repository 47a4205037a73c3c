package io.stitchgraph.client;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;

/** One I/O thread, and the state that only it touches. */
final class IoLoop {
    final EventLoop eventLoop;
    /** The unfinished calls whose timers run here. */
    final Set<Call<?>> calls = new HashSet<>();

    final Map<Endpoint, HttpPool> httpPools = new HashMap<>();

    IoLoop(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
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
}
