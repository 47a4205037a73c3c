package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.platform.EventLoop;
import java.util.ArrayList;
import java.util.List;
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

    /** A retention waits for the rebuild of an index, so a pause before one only lets the collector free the previous index. */
    private static final long MAX_PAUSE_BEFORE_REBUILD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final List<Consumer<Runnable>> jobs = new ArrayList<>();
    private boolean isJobRunning;
    private int waitingRebuildCount;

    /** Identifies the current pause, or else the next one. */
    private long pauseIndex;

    private boolean isPaused;

    SnapshotLimiter(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts job in its turn, with a task that it must run once when it has ended. */
    public void submitJob(Consumer<Runnable> job) {
        insertJob(jobs.size(), job);
    }

    private void insertJob(int index, Consumer<Runnable> job) {
        jobs.add(index, job);
        if (jobs.size() == 1) {
            loop.execute(this::startJob);
        }
    }

    /** Like {@link #submitJob}, ahead of the waiting jobs, and with shorter pauses until job starts. */
    void submitRebuild(Consumer<Runnable> job) {
        waitingRebuildCount++;
        if (isPaused) {
            schedulePauseEnd(MAX_PAUSE_BEFORE_REBUILD_NANOS);
        }
        insertJob(Math.min(1, jobs.size()), onDone -> {
            waitingRebuildCount--;
            job.accept(onDone);
        });
    }

    public boolean isJobRunning() {
        return isJobRunning;
    }

    private void startJob() {
        long startNanos = loop.getNanoTime();
        isJobRunning = true;
        jobs.getFirst().accept(() -> {
            isJobRunning = false;
            isPaused = true;
            schedulePauseEnd(Math.min(
                    PAUSE_FACTOR * (loop.getNanoTime() - startNanos),
                    waitingRebuildCount > 0 ? MAX_PAUSE_BEFORE_REBUILD_NANOS : MAX_PAUSE_NANOS));
        });
    }

    private void schedulePauseEnd(long delayNanos) {
        long index = pauseIndex;
        loop.schedule(delayNanos, () -> {
            if (index == pauseIndex) {
                pauseIndex++;
                isPaused = false;
                startNextJob();
            }
        });
    }

    private void startNextJob() {
        jobs.removeFirst();
        if (!jobs.isEmpty()) {
            startJob();
        }
    }
}
