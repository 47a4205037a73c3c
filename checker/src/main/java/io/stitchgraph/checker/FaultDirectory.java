package io.stitchgraph.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Synchronizes the recorder with an operator who injects faults on other machines. For each fault, in this order:
 *
 * <ol>
 *   <li>The operator creates {@code fault.json}, injects the fault, and creates {@code active}.
 *   <li>The recorder probes the cluster, and creates {@code probed}.
 *   <li>The operator repairs the fault, and creates {@code repaired}.
 *   <li>The recorder waits for the recovery, and deletes the four files.
 * </ol>
 */
record FaultDirectory(Path path) {
    /** The content of fault.json. The fields are as in {@link Event.Fault}. */
    record Announcement(
            String name, List<Integer> serverIds, @Nullable List<List<Integer>> sides, boolean isSigterm) {}

    private static final String ANNOUNCEMENT_FILE = "fault.json";
    private static final Duration OPERATOR_TIMEOUT = Duration.ofMinutes(10);

    /** Returns at once if no fault is announced. */
    void runAnnouncedFault(FaultRunner runner) throws IOException, InterruptedException {
        Path file = path.resolve(ANNOUNCEMENT_FILE);
        if (!Files.exists(file)) {
            return;
        }
        Announcement fault;
        try {
            fault = Json.MAPPER.readValue(file.toFile(), Announcement.class);
        } catch (IOException e) {
            throw new Recorder.StallException(file + " is not a valid announcement: " + e.getMessage());
        }
        runner.runFault(
                fault.name(), fault.serverIds(), fault.sides(), fault.isSigterm(), () -> waitForFile("active"), () -> {
                    Files.createFile(path.resolve("probed"));
                    waitForFile("repaired");
                });
        for (String name : List.of("active", "probed", "repaired", ANNOUNCEMENT_FILE)) {
            Files.delete(path.resolve(name));
        }
    }

    private void waitForFile(String name) throws InterruptedException {
        Path file = path.resolve(name);
        Recorder.waitUntil(OPERATOR_TIMEOUT, () -> file + " does not exist", () -> Files.exists(file));
    }
}
