package io.stitchgraph.storage;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Finishes a restore's verification of its runs, once and at a low rate. The checkpoint's manifest, against which the
 * server scrubs them from then on, vouches for any damage that a run of release 0.3.0 had at the upgrade. On the event
 * loop.
 */
final class RestoredRunVerifier {
    /** A step only reads, so it can be larger than a merge's. */
    private static final long STEP_SCALE = 4;

    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final StoreContext context;
    private final TaskScope scope;
    private final Collection<FileRun> liveRuns;
    private final Deque<FileRun> remainingRuns;

    /** liveRuns is a view of the open runs, which are now the restored ones. */
    RestoredRunVerifier(StoreContext context, TaskScope scope, Collection<FileRun> liveRuns) {
        this.context = context;
        this.scope = scope;
        this.liveRuns = liveRuns;
        remainingRuns = new ArrayDeque<>(liveRuns);
    }

    void verifyNextRun() {
        FileRun run = remainingRuns.poll();
        if (run != null) {
            verifyRun(run, 0);
        }
    }

    private void verifyRun(FileRun run, int blockIndex) {
        context.loop.schedule(STEP_DELAY_NANOS, () -> {
            if (blockIndex == run.getBlockCount() || !liveRuns.contains(run)) {
                verifyNextRun();
            } else {
                scope.submitTask(
                        context.mergeWorker,
                        () -> run.verifyBlocks(blockIndex, STEP_SCALE * context.limits.stepBytes()),
                        nextBlockIndex -> verifyRun(run, nextBlockIndex));
            }
        });
    }
}
