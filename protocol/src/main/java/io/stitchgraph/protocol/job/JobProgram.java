package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.ByteReader;

/** The code and state of one worker, from the start of its job to the end. */
public interface JobProgram {
    /** Runs on the worker's thread. The last continuation must call {@link Worker#finishCommand}. */
    void runCommand(ByteReader command);

    /** Runs on the event loop after the job has ended and the worker's last task has returned. */
    default void close() {}

    /** Creates programs on the event loop. */
    interface Factory {
        JobProgram createProgram(Worker worker, ByteReader parameters);
    }
}
