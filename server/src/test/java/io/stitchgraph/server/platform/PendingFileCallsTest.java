package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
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

    /** Each method of Files asks its path for the file system, which stands for the start of the call. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tracksAttributeReads(boolean isDeletion) {
        var path = (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Path.class},
                (proxy, method, _) -> switch (method.getName()) {
                    case "getParent" -> null;
                    case "getFileSystem" -> {
                        Thread.sleep(1);
                        throw new IllegalStateException("isTracked=" + (PendingFileCalls.measureOldestNanos() > 0));
                    }
                    default -> proxy;
                });
        FileDirectory directory = FileDirectory.open(path);

        assertThatThrownBy(isDeletion ? () -> directory.deleteEntry("file") : directory::measureUsage)
                .hasMessage("isTracked=true");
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
