package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PendingReadsTest {
    private static final long READ_NANOS = 5_000_000;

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
