package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class PendingReadsTest {
    private static final long READ_NANOS = 5_000_000;

    /** The cache's lock stands for a disk on which the lookup blocks. */
    @Test
    @Timeout(60)
    void reportsOpenInProgress(@TempDir Path directory) throws InterruptedException {
        var cache = new ChannelCache(8);
        var opener = new Thread(
                () -> ChannelFile.open(directory.resolve("file"), cache).close());
        synchronized (cache) {
            opener.start();
            while (opener.getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            assertThat(PendingReads.measureOldestNanos()).isPositive();
        }
        opener.join();
    }

    @Test
    void reportsAgeOfReadInProgress() {
        int byteCount = PendingReads.trackRead(() -> {
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < READ_NANOS) {
                LockSupport.parkNanos(READ_NANOS);
            }
            assertThat(FileDirectory.open(Path.of(".")).measureOldestReadNanos())
                    .isGreaterThanOrEqualTo(READ_NANOS);
            return 7;
        });
        assertThat(byteCount).isEqualTo(7);
    }
}
