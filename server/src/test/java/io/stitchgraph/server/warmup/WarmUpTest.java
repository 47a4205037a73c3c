package io.stitchgraph.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @TempDir
    Path path;

    @Test
    void servesRequestsAndLeavesOtherFilesUnchanged() throws IOException {
        Path realFile = Files.writeString(path.resolve("identity"), "real");
        Files.writeString(Files.createDirectory(path.resolve("warm-up")).resolve("server-0"), "from a killed process");
        // A refusal of any synthetic request throws. A slow machine needs more time to reach every kind of request.
        int requestCount = 0;
        for (int seconds = 2; seconds <= 32 && requestCount < 1000; seconds *= 2) {
            requestCount = WarmUp.runRequests(path, Duration.ofSeconds(seconds), () -> false);
        }
        assertThat(requestCount).isGreaterThanOrEqualTo(1000);
        assertThat(path.toFile().list()).containsExactly("identity");
        assertThat(realFile).hasContent("real");
    }

    @Test
    void endsWhenCancelled() throws IOException {
        assertThat(WarmUp.runRequests(path, Duration.ofMinutes(1), () -> true)).isZero();
        assertThat(path).isEmptyDirectory();
    }

    @Test
    void preallocatesTheHeapAndFreesItAgain() throws InterruptedException {
        long byteCount = 128 << 20;
        System.gc();
        long usedBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        long allocatedBytes = measureBytesOfEndedThreads();
        HeapPreallocation.startThread(byteCount).join();
        // The JVM adds a thread's bytes to the total only after join has returned.
        long deadlineNanos = System.nanoTime() + 10_000_000_000L;
        while (measureBytesOfEndedThreads() - allocatedBytes <= byteCount * 9 / 10
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(100);
        }
        assertThat(measureBytesOfEndedThreads() - allocatedBytes).isGreaterThan(byteCount * 9 / 10);
        assertThat(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed())
                .isLessThan(usedBytes + byteCount / 2);
    }

    /** Leaves out the live threads, so that their allocations cannot stand in for those of the joined one. */
    private static long measureBytesOfEndedThreads() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return threads.getTotalThreadAllocatedBytes()
                - LongStream.of(threads.getThreadAllocatedBytes(threads.getAllThreadIds()))
                        .filter(byteCount -> byteCount > 0)
                        .sum();
    }

    @Test
    void suppressesOnlyTheLinesOfItsOwnThreads() throws InterruptedException {
        PrintStream original = System.err;
        var log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            var realThread = new Thread(() -> System.err.println("real"));
            try (var _ = new LogSuppression()) {
                Thread.ofPlatform().start(() -> System.err.println("temporary")).join();
                realThread.start();
                realThread.join();
            }
            System.err.println("later");
        } finally {
            System.setErr(original);
        }
        assertThat(log.toString(UTF_8).lines()).containsExactly("real", "later");
    }
}
