package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the label snapshots of a server one at a time, in order, with a pause after each. So the disk holds only one
 * unfinished snapshot, and snapshots take a bounded share of its time under any load. Owned by the event loop.
 */
public final class SnapshotLimiter {
    /** The pause after a snapshot, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 2;

    /** A snapshot's duration includes any suspension of the process. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final EventLoop loop;
    private final ArrayDeque<Consumer<Runnable>> jobs = new ArrayDeque<>();
    private boolean isJobRunning;

    SnapshotLimiter(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts job in its turn, with a task that it must run once when it has ended. */
    public void submitJob(Consumer<Runnable> job) {
        jobs.addLast(job);
        if (jobs.size() == 1) {
            loop.execute(this::startJob);
        }
    }

    public boolean isJobRunning() {
        return isJobRunning;
    }

    private void startJob() {
        long startNanos = loop.getNanoTime();
        isJobRunning = true;
        jobs.getFirst().accept(() -> {
            isJobRunning = false;
            loop.schedule(
                    Math.min(PAUSE_FACTOR * (loop.getNanoTime() - startNanos), MAX_PAUSE_NANOS), this::startNextJob);
        });
    }

    private void startNextJob() {
        jobs.removeFirst();
        if (!jobs.isEmpty()) {
            startJob();
        }
    }
}
