package io.stitchgraph.testkit;

/**
 * Unwinds the task during which its process crashed or lost power. Every later disk call of that process throws it too,
 * so a {@code finally} block cannot change the disk.
 */
public final class ProcessStoppedError extends Error {
    ProcessStoppedError() {
        super("the simulated process has stopped");
    }
}
