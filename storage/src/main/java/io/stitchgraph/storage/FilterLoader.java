package io.stitchgraph.storage;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Builds the {@link EdgeFilter} of each restored run in the background, at a million edges a second. On the event loop. */
final class FilterLoader {
    private static final int STEP_EDGE_COUNT = 4096;
    private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int BUFFER_BYTES = 128 << 10;

    private final StoreContext context;
    private final TaskScope scope;
    private final Collection<FileRun> liveRuns;
    private final Deque<FileRun> remainingRuns;

    /** liveRuns is a view of the open runs. */
    FilterLoader(StoreContext context, TaskScope scope, Collection<FileRun> liveRuns) {
        this.context = context;
        this.scope = scope;
        this.liveRuns = liveRuns;
        remainingRuns = new ArrayDeque<>(liveRuns);
    }

    void loadNextRun() {
        FileRun run = remainingRuns.poll();
        if (run != null) {
            new RunScan(run).scheduleStep();
        }
    }

    /** Its filter and cursor belong to the worker until the scan ends. */
    private final class RunScan {
        private final FileRun run;
        private final RunCursor cursor;
        private final EdgeFilter filter;

        RunScan(FileRun run) {
            this.run = run;
            cursor = run.openCursor(BUFFER_BYTES);
            filter = new EdgeFilter(run.getSummary().edgeCount(), context.memory);
        }

        void scheduleStep() {
            context.loop.schedule(STEP_DELAY_NANOS, () -> {
                if (liveRuns.contains(run)) {
                    scope.submitTask(context.mergeWorker, this::addEdges, this::handleStep);
                } else {
                    loadNextRun();
                }
            });
        }

        /** Returns false if the run has ended. */
        private boolean addEdges() {
            for (int count = 0; count < STEP_EDGE_COUNT; count++) {
                if (!cursor.advanceEdge()) {
                    return false;
                }
                filter.addEdge(cursor.sortKey);
            }
            return true;
        }

        private void handleStep(boolean hasMoreEdges) {
            if (hasMoreEdges) {
                scheduleStep();
            } else {
                run.setEdgeFilter(filter);
                loadNextRun();
            }
        }
    }
}
