package io.stitchgraph.server.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/**
 * Runs calls of the file system, which count in {@link PendingFileCalls}. An {@link IOException} becomes an unchecked one
 * whose message names the operation and the path.
 */
final class FileCalls {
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
        try {
            return call.call();
        } catch (IOException exception) {
            String reason =
                    exception instanceof FileSystemException failure ? failure.getReason() : exception.getMessage();
            throw new UncheckedIOException(
                    "cannot %s %s: %s"
                            .formatted(
                                    operation,
                                    path,
                                    reason == null ? exception.getClass().getSimpleName() : reason),
                    exception);
        }
    }

    /** For a repeatable call that needs little space. On a full disk it uses the {@link DiskReserve}, or waits. */
    static <T> T callWithReserve(String operation, Path path, Call<T> call) {
        return DiskReserve.callWithSpace(/* isUrgent= */ true, () -> call(operation, path, call));
    }

    static void run(String operation, Path path, Action action) {
        call(operation, path, action);
    }

    /** The duration of action grows with the file count, so it must track each of its calls. */
    static void runTreeWalk(String operation, Path path, Action action) {
        callUntracked(operation, path, action);
    }
}
