package io.stitchgraph.cli.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waits for a state of another process. */
final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    interface Condition {
        boolean isMet() throws IOException;
    }

    /** Tests condition at least once. Returns false if it is still not met after timeout. */
    static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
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
