package io.stitchgraph.server.platform;

import io.stitchgraph.platform.DamagedEntryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs calls of the file system, which count in {@link PendingFileCalls}. An {@link IOException} becomes an unchecked one
 * whose message names the operation and the path. A call that gets no descriptor has had no effect, and is repeated for 30 s.
 */
final class FileCalls {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_RETRY_COUNT = 300;

    private FileCalls() {}

    interface Call<T> {
        T call() throws IOException;
    }

    interface Action extends Call<Boolean> {
        void run() throws IOException;

        @Override
        default Boolean call() throws IOException {
            run();
            return true;
        }
    }

    static <T> T call(String operation, Path path, Call<T> call) {
        return PendingFileCalls.trackCall(() -> callUntracked(operation, path, call));
    }

    private static <T> T callUntracked(String operation, Path path, Call<T> call) {
        for (int retryCount = 0; ; retryCount++) {
            try {
                return call.call();
            } catch (IOException failure) {
                String message = "cannot %s %s: %s".formatted(operation, path, FileErrors.getReason(failure));
                if (FileErrors.isDamage(failure)) {
                    throw new DamagedEntryException(message, failure);
                }
                if (retryCount == MAX_RETRY_COUNT || !FileErrors.isDescriptorShortage(failure)) {
                    throw new UncheckedIOException(message, failure);
                }
                WorkerPool.runBlocking(() -> LockSupport.parkNanos(RETRY_NANOS));
            }
        }
    }

    /** For a repeatable call that needs little space. On a full disk it uses the {@link DiskReserve}, or waits. */
    static <T> T callWithReserve(String operation, Path path, Call<T> call) {
        return DiskReserve.callWithSpace(path, /* isUrgent= */ true, () -> call(operation, path, call));
    }

    static void run(String operation, Path path, Action action) {
        call(operation, path, action);
    }

    /** The duration of action grows with the file count, so it must track each of its calls. */
    static void runTreeWalk(String operation, Path path, Action action) {
        callUntracked(operation, path, action);
    }
}
