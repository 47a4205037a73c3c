package io.stitchgraph.server.platform;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The calls of the file system in progress in this process, which tell a stalled disk from a busy one. Thread-safe. */
final class PendingFileCalls {
    private static final Map<Thread, Long> START_NANOS_BY_THREAD = new ConcurrentHashMap<>();

    private PendingFileCalls() {}

    /** Runs call and returns its result. A nested call counts as part of the outer one. */
    static <T> T trackCall(Supplier<T> call) {
        if (START_NANOS_BY_THREAD.putIfAbsent(Thread.currentThread(), System.nanoTime()) != null) {
            return call.get();
        }
        try {
            return call.get();
        } finally {
            START_NANOS_BY_THREAD.remove(Thread.currentThread());
        }
    }

    /** Resets the age of this thread's call, because one of its system calls has returned. */
    static void recordProgress() {
        START_NANOS_BY_THREAD.replace(Thread.currentThread(), System.nanoTime());
    }

    /** Returns the age of the oldest call in progress, or 0. */
    static long measureOldestNanos() {
        long nowNanos = System.nanoTime();
        return START_NANOS_BY_THREAD.values().stream()
                .mapToLong(startNanos -> nowNanos - startNanos)
                .reduce(0, Math::max);
    }
}
