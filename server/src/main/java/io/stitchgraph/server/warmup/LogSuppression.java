package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;

/**
 * Until it is closed, drops the log lines of the creating thread and of the threads that descend from it. An operator
 * could not tell the temporary cluster's elections and disconnections from real ones, and the logger has no filters.
 */
final class LogSuppression implements AutoCloseable {
    private static final ThreadLocal<Boolean> IS_SUPPRESSED = new InheritableThreadLocal<>();

    private final PrintStream original = System.err;

    LogSuppression() {
        IS_SUPPRESSED.set(true);
        var filter = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (IS_SUPPRESSED.get() == null) {
                    original.write(bytes, offset, length);
                }
            }
        };
        System.setErr(new PrintStream(filter, true, UTF_8));
    }

    @Override
    public void close() {
        System.setErr(original);
        IS_SUPPRESSED.remove();
    }
}
