package io.stitchgraph.server.benchmark;

import com.sun.management.OperatingSystemMXBean;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Measurements of this process, on Linux. */
final class Meters {
    private static final int LOG_BLOCK_COUNT = 1024;

    private Meters() {}

    /** Returns the user and system time of all threads but the caller, which generates the load. */
    static long getOtherThreadsCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static long readWrittenBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }

    /** Times action on a new thread, with a pause between calls, until isDone. Returns the percentiles as text. */
    static CompletableFuture<String> sampleLatency(Runnable action, Duration pause, BooleanSupplier isDone) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Double> millis = new ArrayList<>();
                    while (!isDone.getAsBoolean()) {
                        long startNanos = System.nanoTime();
                        action.run();
                        millis.add((System.nanoTime() - startNanos) / 1e6);
                        LockSupport.parkNanos(pause.toNanos());
                    }
                    millis.sort(null);
                    int count = millis.size();
                    return "count=%d p50=%.2f p99=%.2f p99.9=%.2f max=%.2f ms"
                            .formatted(
                                    count,
                                    millis.get(count / 2),
                                    millis.get(count * 99 / 100),
                                    millis.get((int) (count * 0.999)),
                                    millis.getLast());
                },
                task -> Thread.ofPlatform().start(task));
    }

    /** Imitates a write-ahead log: overwrites one block of an allocated file and syncs it, about once a millisecond. */
    static CompletableFuture<String> sampleLogSyncs(Directory directory, BooleanSupplier isDone) {
        DiskFile log = directory.openLogFile("log");
        log.write(0, ByteBuffer.allocate(LOG_BLOCK_COUNT * Directory.BLOCK_SIZE));
        log.sync();
        long[] writeCount = {0};
        Runnable appendBlock = () -> {
            long position = (writeCount[0]++ % LOG_BLOCK_COUNT) * Directory.BLOCK_SIZE;
            log.write(position, ByteBuffer.allocate(Directory.BLOCK_SIZE));
            log.sync();
        };
        return sampleLatency(appendBlock, Duration.ofMillis(1), isDone).whenComplete((_, _) -> log.close());
    }
}
