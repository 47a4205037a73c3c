package io.stitchgraph.server.platform;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each busy event loop on the core that it has to itself. The kernel otherwise moves such a thread behind another
 * busy one now and then, which stalls every request for milliseconds (journal/latency.md). The other threads keep off that core: in a
 * virtual machine the kernel would queue those that the loop wakes behind it, beside idle cores (journal/event-loops.md). A loop is released as soon as
 * it is mostly idle or has to share that core, so pinning needs no configuration and never holds it on a contended core.
 * Owned by a thread of its own.
 */
public final class CorePinning {
    private static final Logger LOGGER = LoggerFactory.getLogger(CorePinning.class);
    private static final Path TASKS_DIRECTORY = Path.of("/proc/self/task");
    private static final long PERIOD_NANOS = 100_000_000;
    private static final long IDLE_PERIOD_NANOS = 1_000_000_000;
    private static final int MAX_IDLE_PERIODS = 20;
    private static final int UNPINNED = -1;
    private static final int MIN_UNPINNED_COUNT = 2;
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
        int pinnedProcessor = UNPINNED;
        /** The mask that was last set. A new thread has inherited an unknown one. */
        BitSet processors = new BitSet();

        Sample sample = new Sample(System.nanoTime(), 0, 0);

        Task(Path directory) {
            this.directory = directory;
            id = Integer.parseInt(directory.getFileName().toString());
        }
    }

    private final List<String> loopNamePrefixes;
    private Map<Path, Task> tasks = Map.of();
    private int idlePeriodCount;

    CorePinning(List<String> loopNamePrefixes) {
        this.loopNamePrefixes = loopNamePrefixes;
    }

    /** Does nothing unless the loops have cores to spare and the kernel reports their waiting time. */
    public static void start(String... loopNamePrefixes) {
        if (BusyPolling.isEnabled() && Files.isReadable(Path.of("/proc/self/schedstat"))) {
            Thread.ofPlatform().name("pinning").daemon().start(new CorePinning(List.of(loopNamePrefixes))::run);
        }
    }

    /** The calling thread's mask stands for the processors of the whole process, and stays as it is. */
    void updateTasks() throws IOException {
        Path ownId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        Map<Path, Task> liveTasks = new HashMap<>();
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(TASKS_DIRECTORY, directory -> !directory.endsWith(ownId))) {
            directories.forEach(directory -> liveTasks.put(
                    directory, tasks.containsKey(directory) ? tasks.get(directory) : new Task(directory)));
        }
        tasks = liveTasks;
        BitSet allProcessors = Libc.readAffinity();
        idlePeriodCount++;
        var unpinnedProcessors = (BitSet) allProcessors.clone();
        for (Task task : tasks.values()) {
            if (task.isLoop) {
                sampleLoop(task);
            } else if (++task.periodCount == 2) { // At first a thread has its creator's name.
                String name = Files.readString(task.directory.resolve("comm"));
                task.isLoop = loopNamePrefixes.stream().anyMatch(name::startsWith);
            }
            if (task.pinnedProcessor != UNPINNED) {
                unpinnedProcessors.clear(task.pinnedProcessor);
            }
        }
        for (Task task : tasks.values()) {
            BitSet processors =
                    unpinnedProcessors.cardinality() >= MIN_UNPINNED_COUNT ? unpinnedProcessors : allProcessors;
            if (task.pinnedProcessor != UNPINNED) {
                processors = new BitSet();
                processors.set(task.pinnedProcessor);
            }
            if (!processors.equals(task.processors)) {
                task.processors = processors;
                Libc.setAffinity(task.id, processors);
            }
        }
    }

    private void run() {
        while (true) {
            LockSupport.parkNanos(idlePeriodCount < MAX_IDLE_PERIODS ? PERIOD_NANOS : IDLE_PERIOD_NANOS);
            try {
                updateTasks();
            } catch (IOException exception) {
                LOGGER.debug("skipped a period", exception); // A thread has ended since the listing.
            }
        }
    }

    private void sampleLoop(Task task) throws IOException {
        String[] fields = Files.readString(task.directory.resolve("schedstat")).split(" ", -1);
        var sample = new Sample(System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        if (!sample.hasOwnedCoreSince(task.sample)) {
            task.pinnedProcessor = UNPINNED;
        } else {
            idlePeriodCount = 0;
            if (task.pinnedProcessor == UNPINNED) {
                String status = Files.readString(task.directory.resolve("stat"));
                task.pinnedProcessor = Integer.parseInt(
                        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[PROCESSOR_FIELD]);
            }
        }
        task.sample = sample;
    }
}
