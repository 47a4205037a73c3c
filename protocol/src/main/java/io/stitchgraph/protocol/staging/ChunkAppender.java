package io.stitchgraph.protocol.staging;

import io.stitchgraph.core.delta.ChunkWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import java.util.List;
import java.util.function.IntConsumer;

/** Writes one shard's chunks of a stage, and appends them to its log. Owned by the worker's thread. */
public final class ChunkAppender {
    private static final int SLICE_SIZE = 1024;

    private final Worker worker;
    private final StageCalls calls;
    private final long stageId;
    private final ChunkWriter writer;
    private int chunkCount;

    public ChunkAppender(Worker worker, StageCalls calls, long stageId) {
        this.worker = worker;
        this.calls = calls;
        this.stageId = stageId;
        writer = new ChunkWriter(worker.getBlockBytes());
    }

    public ChunkWriter getWriter() {
        return writer;
    }

    /** Returns the number of committed chunks. */
    public int getChunkCount() {
        return chunkCount;
    }

    /** Calls writeRecord for each index from startIndex to endIndex - 1, and appends as the records accumulate. */
    public void writeRecords(int startIndex, int endIndex, IntConsumer writeRecord, Runnable next) {
        int[] nextIndex = {startIndex};
        worker.runSlices(
                () -> {
                    for (int count = 0; count < SLICE_SIZE && nextIndex[0] < endIndex && !isFull(); count++) {
                        writeRecord.accept(nextIndex[0]++);
                    }
                    return nextIndex[0] < endIndex && !isFull();
                },
                () -> {
                    if (nextIndex[0] == endIndex) {
                        next.run();
                    } else {
                        appendChunks(() -> writeRecords(nextIndex[0], endIndex, writeRecord, next));
                    }
                });
    }

    private boolean isFull() {
        return writer.getByteCount() >= worker.getBufferBytes();
    }

    /** Runs next once all records so far are committed. */
    public void appendChunks(Runnable next) {
        List<byte[]> chunks = writer.drainChunks();
        if (chunks.isEmpty()) {
            next.run();
            return;
        }
        int firstIndex = chunkCount;
        worker.<Integer>callOnLoop(
                onDone -> calls.appendChunks(
                        stageId,
                        worker.getShardId(),
                        firstIndex,
                        chunks,
                        worker::isClosed,
                        Callback.create(onDone, (_, message) -> worker.failJob(JobFailure.Cause.UNAVAILABLE, message))),
                nextIndex -> {
                    chunkCount = nextIndex;
                    next.run();
                });
    }
}
