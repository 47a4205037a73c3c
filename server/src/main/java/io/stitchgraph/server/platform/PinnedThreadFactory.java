package io.stitchgraph.server.platform;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates a fixed number of daemon threads, each alone on one of this process's processors. Linux only. Thread-safe. */
public final class PinnedThreadFactory extends DefaultThreadFactory {
    private static final int CURRENT_THREAD = 0;

    private final Queue<Integer> reservedProcessors = new ConcurrentLinkedQueue<>();

    /**
     * Reserves the first threadCount processors of the calling thread's affinity mask, and confines every existing thread
     * of the process to the others. Later threads inherit that mask. Create at most one instance in a process.
     */
    public PinnedThreadFactory(String poolName, int threadCount) throws IOException {
        super(poolName, true);
        BitSet sharedProcessors = Libc.readAffinity();
        if (sharedProcessors.cardinality() <= threadCount) {
            throw new IllegalArgumentException("pinning threadCount=%d needs %d processors, but this process has %s"
                    .formatted(threadCount, threadCount + 1, sharedProcessors));
        }
        while (reservedProcessors.size() < threadCount) {
            int processor = sharedProcessors.nextSetBit(0);
            sharedProcessors.clear(processor);
            reservedProcessors.add(processor);
        }
        // A thread that is not yet confined can start another, so repeat until a listing has no new thread.
        Set<Integer> confinedIds = new HashSet<>();
        for (Set<Integer> ids = listThreadIds(); confinedIds.addAll(ids); ids = listThreadIds()) {
            // The call fails only for a thread that has ended since the listing.
            ids.forEach(id -> Libc.setAffinity(id, sharedProcessors));
        }
    }

    private static Set<Integer> listThreadIds() throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            return tasks.map(task -> Integer.valueOf(task.getFileName().toString()))
                    .collect(Collectors.toSet());
        }
    }

    @Override
    public Thread newThread(Runnable task) {
        BitSet processors = new BitSet();
        processors.set(reservedProcessors.remove());
        return super.newThread(() -> {
            Libc.setAffinity(CURRENT_THREAD, processors);
            task.run();
        });
    }
}
