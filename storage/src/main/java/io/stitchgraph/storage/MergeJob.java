package io.stitchgraph.storage;

import io.stitchgraph.platform.DiskFile;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives one {@link RunWriter} to its end, one worker task per step. The file and the writer belong to the worker. */
final class MergeJob {
    private final StoreContext context;
    private final TaskScope scope;
    private final Executor worker;
    private final Supplier<List<? extends Run>> inputs;
    private final String name;
    private final JobPacer pacer;
    private @Nullable DiskFile file;
    private @Nullable RunWriter writer;

    /** inputs is called on worker. */
    MergeJob(
            StoreContext context,
            TaskScope scope,
            Executor worker,
            JobPacer pacer,
            Supplier<List<? extends Run>> inputs) {
        this.context = context;
        this.scope = scope;
        this.worker = worker;
        this.inputs = inputs;
        this.name = context.createFileName();
        this.pacer = pacer;
    }

    /** Calls onDone on the loop, unless an input is damaged or the scope is cancelled. */
    void startJob(Consumer<FileRun> onDone) {
        pacer.runWhenDue(() -> {
            // A job that is behind its schedule saves syncs, which are what a slow disk lacks.
            boolean shouldSync = pacer.isAheadOfSchedule();
            scope.submitTask(worker, () -> writeStep(shouldSync), run -> {
                if (run == null) {
                    startJob(onDone);
                } else {
                    onDone.accept(run);
                }
            });
        });
    }

    /** Closes the output of a job that has not called onDone. No step may be pending. */
    void closeFile() {
        if (file != null) {
            file.close();
        }
    }

    private @Nullable FileRun writeStep(boolean shouldSync) {
        if (writer == null) {
            file = context.workDirectory.openFile(name);
            writer = new RunWriter(inputs.get(), name, file, context);
        }
        return writer.writeStep(shouldSync);
    }
}
