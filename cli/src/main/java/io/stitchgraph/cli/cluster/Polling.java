package io.stitchgraph.cli.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waits for a state of another process. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    public interface Condition {
        boolean isMet() throws IOException;
    }

    /** Tests condition at least once. Returns false if it is still not met after timeout. */
    public static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                return false;
            }
            Thread.sleep(INTERVAL);
        }
        return true;
    }
}
