package io.stitchgraph.storage.edge;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finishes a restore in the background: verifies the blocks of its files, once and at a
 * low rate. The checkpoint's manifest, against which the server scrubs them from then on, vouches for any damage that a
 * file of release 0.3.0 had at the upgrade. On the event loop.
 */
final class RestoredFileReader {
    /** A step only reads, so it can be larger than a merge's. */
    private static final long STEP_SCALE = 4;

    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final StoreContext context;
    private final TaskScope scope;
    private final StoreContent content;
    private final List<RunFile> files;

    RestoredFileReader(StoreContext context, TaskScope scope, StoreContent content, List<RunFile> files) {
        this.context = context;
        this.scope = scope;
        this.content = content;
        this.files = new ArrayList<>(files);
    }

    void verifyFiles() {
        verifyLastFile(0);
    }

    private void verifyLastFile(int blockIndex) {
        if (files.isEmpty() || scope.isCancelled()) {
            return;
        }
        context.loop.schedule(STEP_DELAY_NANOS, () -> {
            RunFile file = files.getLast();
            boolean isDone = blockIndex == file.index.getBlockCount();
            if (isDone) {
                files.removeLast();
            }
            boolean hasLostFile = files.retainAll(content.listFiles()) && !files.contains(file);
            if (isDone || hasLostFile) {
                verifyLastFile(0);
            } else {
                scope.submitTask(
                        context.mergeWorker,
                        () -> file.verifyBlocks(blockIndex, STEP_SCALE * context.limits.stepBytes()),
                        this::verifyLastFile);
            }
        });
    }
}
