package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each busy event loop on the core that it has to itself. The kernel otherwise moves such a thread behind another
 * busy one now and then, which stalls every request for milliseconds (journal/latency.md). A loop is released as soon as
 * it is mostly idle or has to share that core, so pinning needs no configuration and never holds it on a contended core.
 * Owned by a thread of its own.
 */
public final class CorePinning {
    private static final Logger LOGGER = LoggerFactory.getLogger(CorePinning.class);
    private static final Path TASKS_DIRECTORY = Path.of("/proc/self/task");
    private static final long PERIOD_NANOS = 100_000_000;
    private static final double MIN_RUNNING_SHARE = 0.5;
    private static final double MAX_WAITING_SHARE = 0.1;
    /** The field "processor" of /proc/PID/stat, counted from the one after the thread's name. */
    private static final int PROCESSOR_FIELD = 36;

    /** A thread's totals since it started. */
    record Sample(long timeNanos, long runningNanos, long waitingNanos) {
        boolean hasOwnedCoreSince(Sample start) {
            long periodNanos = timeNanos - start.timeNanos;
            return runningNanos - start.runningNanos >= MIN_RUNNING_SHARE * periodNanos
                    && waitingNanos - start.waitingNanos <= MAX_WAITING_SHARE * periodNanos;
        }
    }

    private static final class Task {
        final Path directory;
        final int id;
        int periodCount;
        boolean isLoop;
        boolean isPinned;
        Sample sample = new Sample(System.nanoTime(), 0, 0);

        Task(Path directory) {
            this.directory = directory;
            id = Integer.parseInt(directory.getFileName().toString());
        }
    }

    private final List<String> loopNamePrefixes;
    private Map<Path, Task> tasks = Map.of();

    CorePinning(List<String> loopNamePrefixes) {
        this.loopNamePrefixes = loopNamePrefixes;
    }

    /** Does nothing unless the loops have cores to spare and the kernel reports their waiting time. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public static void start(String... loopNamePrefixes) {
        if (BusyPolling.isEnabled() && Files.isReadable(Path.of("/proc/self/schedstat"))) {
            var pinning = new CorePinning(List.of(loopNamePrefixes));
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("pinning", true))
                    .scheduleWithFixedDelay(pinning::updateTasks, PERIOD_NANOS, PERIOD_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    void updateTasks() {
        Map<Path, Task> liveTasks = new HashMap<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(TASKS_DIRECTORY)) {
            for (Path directory : directories) {
                Task task = tasks.containsKey(directory) ? tasks.get(directory) : new Task(directory);
                updateTask(task);
                liveTasks.put(directory, task);
            }
            tasks = liveTasks;
        } catch (IOException exception) {
            LOGGER.debug("skipped a period", exception); // A thread has ended since the listing.
        }
    }

    private void updateTask(Task task) throws IOException {
        if (task.isLoop) {
            updateLoop(task);
        } else if (task.periodCount == 0) {
            // A thread inherits its creator's core, and at first also its name.
            Libc.setAffinity(task.id, Libc.readAffinity());
            task.periodCount++;
        } else if (task.periodCount == 1) {
            String name = Files.readString(task.directory.resolve("comm"));
            task.isLoop = loopNamePrefixes.stream().anyMatch(name::startsWith);
            task.periodCount++;
        }
    }

    private static void updateLoop(Task task) throws IOException {
        String[] fields = Files.readString(task.directory.resolve("schedstat")).split(" ", -1);
        var sample = new Sample(System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        boolean shouldPin = sample.hasOwnedCoreSince(task.sample);
        if (shouldPin != task.isPinned) {
            Libc.setAffinity(task.id, shouldPin ? readCurrentProcessor(task) : Libc.readAffinity());
        }
        task.isPinned = shouldPin;
        task.sample = sample;
    }

    private static BitSet readCurrentProcessor(Task task) throws IOException {
        String status = Files.readString(task.directory.resolve("stat"));
        var processors = new BitSet();
        processors.set(
                Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[PROCESSOR_FIELD]));
        return processors;
    }
}
