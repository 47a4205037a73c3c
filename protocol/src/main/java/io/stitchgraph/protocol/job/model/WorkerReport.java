package io.stitchgraph.protocol.job.model;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * What one worker has used so far.
 *
 * @param busyNanos the time in its tasks, on its thread and on the event loop
 * @param sentBytes the blocks and replies to other workers
 * @param memoryBytes its memory outside the heap, which only grows
 * @param progressPermille the last value of {@code Worker#setProgress}
 */
public record WorkerReport(
        int workerId,
        long busyNanos,
        long sentBytes,
        long receivedBytes,
        long memoryBytes,
        long spilledBytes,
        int progressPermille) {
    public static WorkerReport decode(ByteReader reader) {
        return new WorkerReport(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(workerId)
                .writeVarint(busyNanos)
                .writeVarint(sentBytes)
                .writeVarint(receivedBytes);
        writer.writeVarint(memoryBytes).writeVarint(spilledBytes).writeVarint(progressPermille);
    }
}
