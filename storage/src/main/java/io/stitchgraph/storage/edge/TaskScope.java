package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Worker tasks that are cancelled together and report damage to one listener. Called on the event loop. */
final class TaskScope {
    private final EventLoop loop;
    private final Consumer<String> onCorruption;
    private volatile boolean isCancelled;
    private boolean isDamaged;

    TaskScope(EventLoop loop, Consumer<String> onCorruption) {
        this.loop = loop;
        this.onCorruption = onCorruption;
    }

    /** Skips the tasks that have not started, and drops the results of the others. */
    void cancelTasks() {
        isCancelled = true;
    }

    /** Thread-safe. */
    boolean isCancelled() {
        return isCancelled;
    }

    boolean isDamaged() {
        return isDamaged;
    }

    <T extends @Nullable Object> void submitTask(Executor worker, Supplier<T> task, Consumer<T> onResult) {
        submitTask(worker, task, onResult, () -> {});
    }

    /** Runs task on worker, then on the loop either onResult, or onFailure after damage or cancellation. */
    <T extends @Nullable Object> void submitTask(
            Executor worker, Supplier<T> task, Consumer<T> onResult, Runnable onFailure) {
        worker.execute(() -> loop.execute(isCancelled ? onFailure : runTask(task, onResult, onFailure)));
    }

    /** Runs on a worker. After cancellation, the work directory belongs to the next restore. */
    void deleteFile(Directory workDirectory, String name) {
        if (!isCancelled) {
            workDirectory.deleteEntry(name);
        }
    }

    /** Returns the continuation for the loop. */
    private <T extends @Nullable Object> Runnable runTask(Supplier<T> task, Consumer<T> onResult, Runnable onFailure) {
        try {
            T result = task.get();
            return () -> {
                if (isCancelled) {
                    onFailure.run();
                } else {
                    onResult.accept(result);
                }
            };
        } catch (CorruptDataException damage) {
            return () -> {
                reportDamage(String.valueOf(damage.getMessage()));
                onFailure.run();
            };
        } catch (UncheckedIOException failure) {
            // The owner of a closed store may delete its directories while a task is still running.
            if (isCancelled) {
                return onFailure;
            }
            throw failure;
        }
    }

    void reportDamage(String reason) {
        if (!isCancelled && !isDamaged) {
            isDamaged = true;
            onCorruption.accept(reason);
        }
    }
}
