package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingFileCallsTest {
    private static final long READ_NANOS = 5_000_000;

    /** The cache's lock stands for a disk on which the call blocks. */
    @ParameterizedTest
    @ValueSource(strings = {"open", "write", "truncate", "sync"})
    @Timeout(60)
    void reportsCallInProgress(String operation, @TempDir Path directory) throws InterruptedException {
        var cache = new ChannelCache(8);
        ChannelFile file = ChannelFile.open(directory.resolve("file"), cache);
        var caller = new Thread(() -> {
            switch (operation) {
                case "open" ->
                    ChannelFile.open(directory.resolve("other"), cache).close();
                case "write" -> file.write(0, ByteBuffer.allocate(1));
                case "truncate" -> file.truncate(0);
                default -> file.sync();
            }
        });
        synchronized (cache) {
            caller.start();
            while (caller.getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            assertThat(PendingFileCalls.measureOldestNanos()).isPositive();
        }
        caller.join();
        file.close();
    }

    @Test
    void reportsAgeOfReadInProgress() {
        int byteCount = PendingFileCalls.trackCall(() -> {
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < READ_NANOS) {
                LockSupport.parkNanos(READ_NANOS);
            }
            assertThat(FileDirectory.open(Path.of(".")).measureOldestCallNanos())
                    .isGreaterThanOrEqualTo(READ_NANOS);
            return 7;
        });
        assertThat(byteCount).isEqualTo(7);
    }
}
