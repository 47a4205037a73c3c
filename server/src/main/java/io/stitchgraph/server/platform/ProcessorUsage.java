package io.stitchgraph.server.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The idle time of each processor of the machine since it booted.
 *
 * @param idleNanosByProcessor lacks the processors that are offline
 */
record ProcessorUsage(long timeNanos, Map<Integer, Long> idleNanosByProcessor) {
    private static final Path STAT_FILE = Path.of("/proc/stat");
    /** The unit of that file, USER_HZ. */
    private static final long TICK_NANOS = 10_000_000;

    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final double MAX_SATURATED_IDLE_SHARE = 0.15;

    static ProcessorUsage read() throws IOException {
        return parseStatLines(System.nanoTime(), Files.readAllLines(STAT_FILE));
    }

    static ProcessorUsage parseStatLines(long timeNanos, List<String> lines) {
        Map<Integer, Long> idleNanosByProcessor = new HashMap<>();
        for (String line : lines) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] fields = line.split(" ", -1);
                idleNanosByProcessor.put(
                        Integer.parseInt(fields[0].substring("cpu".length())),
                        (Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD])) * TICK_NANOS);
            }
        }
        return new ProcessorUsage(timeNanos, idleNanosByProcessor);
    }

    /** Returns the processors that have hardly been idle since start. */
    BitSet findSaturatedSince(ProcessorUsage start) {
        var saturated = new BitSet();
        idleNanosByProcessor.forEach((processor, idleNanos) -> {
            Long startIdleNanos = start.idleNanosByProcessor.get(processor);
            if (startIdleNanos != null
                    && idleNanos - startIdleNanos < MAX_SATURATED_IDLE_SHARE * (timeNanos - start.timeNanos)) {
                saturated.set(processor);
            }
        });
        return saturated;
    }
}
