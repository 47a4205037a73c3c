package io.stitchgraph.storage;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Verifies all run files over and over at a low rate, so that damage is found without a read. On the event loop. */
final class Scrubber {
    /** A step only reads, so it can be larger than a merge's. */
    private static final long STEP_SCALE = 4;

    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PASS_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final StoreContext context;
    private final TaskScope scope;
    private final Collection<FileRun> liveRuns;
    private final Deque<FileRun> remainingRuns = new ArrayDeque<>();

    /** liveRuns is a view of the open runs. */
    Scrubber(StoreContext context, TaskScope scope, Collection<FileRun> liveRuns) {
        this.context = context;
        this.scope = scope;
        this.liveRuns = liveRuns;
    }

    void startPass() {
        if (!scope.isCancelled()) {
            remainingRuns.addAll(liveRuns);
            scrubNextRun();
        }
    }

    private void scrubNextRun() {
        FileRun run = remainingRuns.poll();
        if (run == null) {
            context.loop.schedule(PASS_DELAY_NANOS, this::startPass);
        } else {
            scrubRun(run, 0);
        }
    }

    private void scrubRun(FileRun run, int blockIndex) {
        context.loop.schedule(STEP_DELAY_NANOS, () -> {
            if (blockIndex == run.getBlockCount() || !liveRuns.contains(run)) {
                scrubNextRun();
            } else {
                scope.submitTask(
                        context.mergeWorker,
                        () -> run.verifyBlocks(blockIndex, STEP_SCALE * context.limits.stepBytes()),
                        nextBlockIndex -> scrubRun(run, nextBlockIndex));
            }
        });
    }
}
