package io.stitchgraph.server.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class DiskReserveTest {
    /** An exceeded quota shows in neither the free blocks nor the free inodes, so only the waiting call reveals it. */
    @Test
    void reportsNoFreeSpaceWhileCallWaitsForQuota(@TempDir Path path) throws Exception {
        DiskReserve reserve = DiskReserve.install(path, 1);
        var isOverQuota = new AtomicBoolean(true);
        var remainingFailures = new CountDownLatch(2);
        try {
            CompletableFuture<String> call = CompletableFuture.supplyAsync(() -> DiskReserve.callWithSpace(
                    path,
                    /* isUrgent= */ false,
                    () -> {
                        if (isOverQuota.get()) {
                            remainingFailures.countDown();
                            throw new UncheckedIOException(new IOException("Disk quota exceeded"));
                        }
                        return "written";
                    }));
            remainingFailures.await();
            assertThat(measureFreeBytes(path)).isZero();

            isOverQuota.set(false);
            assertThat(call.get()).isEqualTo("written");
            assertThat(measureFreeBytes(path)).isPositive();
        } finally {
            isOverQuota.set(false);
            reserve.uninstall();
        }
    }

    @Test
    void keepsPartOfTheReserveForAStart(@TempDir Path path) throws Exception {
        DiskReserve reserve = DiskReserve.install(path, 1);
        var isFull = new AtomicBoolean(true);
        Thread logWriter = Thread.ofPlatform()
                .start(() -> DiskReserve.callWithSpace(
                        path,
                        /* isUrgent= */ true,
                        () -> {
                            if (isFull.get()) {
                                throw new UncheckedIOException(new IOException("No space left on device"));
                            }
                            return "written";
                        }));
        try {
            while (logWriter.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(10);
            }

            assertThat(DiskReserve.getInstalledBytes()).isPositive();
        } finally {
            isFull.set(false);
            logWriter.join();
            reserve.uninstall();
        }
    }

    /** Opens the directory again, because each one keeps its last sample. */
    private static long measureFreeBytes(Path path) {
        return FileDirectory.open(path).getSpace().freeBytes() - DiskReserve.getSpendableBytes();
    }
}
