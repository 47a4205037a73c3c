package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.storage.edge.EdgeCursor;
import java.util.Arrays;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/**
 * Appends the reverse entries of one shard's edges of a load to the stages of their targets' shards, so that the load's
 * commit makes both directions readable. It uses no barrier, and so can run beside the labeling. Each destination has
 * calls in flight while the next is filled, and those of all destinations fit the worker's buffer. Owned by the worker's thread.
 */
final class ReverseEntrySender {
    private static final int MIN_CALL_BYTES = 256;

    private final Worker worker;
    private final StageCalls calls;
    private final Partitioner partitioner;
    private final long operationId;
    private final EdgeCursor edges;
    private final DoubleConsumer onProgress;
    private final Runnable onDone;
    private final int callBytes;
    private final ByteWriter[] recordsByShard;
    private final int maxCallCount;
    private final int[] callCountsByShard;
    private int callCount;

    /** The shard whose records are full while it has maxCallCount calls, or -1. No edge is read until one of those ends. */
    private int blockingShardId = -1;

    private boolean hasReadAll;

    ReverseEntrySender(
            Worker worker,
            StageCalls calls,
            Partitioner partitioner,
            long operationId,
            EdgeCursor edges,
            DoubleConsumer onProgress,
            Runnable onDone) {
        this.worker = worker;
        this.calls = calls;
        this.partitioner = partitioner;
        this.operationId = operationId;
        this.edges = edges;
        this.onProgress = onProgress;
        this.onDone = onDone;
        callBytes = Math.clamp(
                worker.getBufferBytes() / partitioner.getShardCount(), MIN_CALL_BYTES, StageCalls.CALL_BYTES);
        maxCallCount = Math.max(1, worker.getBufferBytes() / partitioner.getShardCount() / callBytes);
        callCountsByShard = new int[partitioner.getShardCount()];
        recordsByShard = new ByteWriter[partitioner.getShardCount()];
        Arrays.setAll(recordsByShard, _ -> new ByteWriter());
    }

    /** Runs onDone once all entries are durable. */
    void sendEntries() {
        worker.runSlices(this::readSlice, () -> {});
    }

    private boolean readSlice() {
        for (int count = 0; count < Exchange.SLICE_SIZE; count++) {
            if (!edges.advanceEdge()) {
                hasReadAll = true;
                onProgress.accept(1);
                IntStream.range(0, recordsByShard.length).forEach(this::sendRecords);
                finishIfIdle();
                return false;
            }
            if (!edges.isSelfLoop() && !addEntry()) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if reading must wait. */
    private boolean addEntry() {
        int shardId = partitioner.getShard(
                partitioner.hashKey(edges.getArray(), edges.getTargetOffset(), edges.getTargetLength()));
        edges.writeReverseRecord(recordsByShard[shardId]);
        if (recordsByShard[shardId].getLength() >= callBytes) {
            // Edges are in the order of their sources' hashes.
            long sourceHash = partitioner.hashKey(edges.getArray(), edges.getSourceOffset(), edges.getSourceLength());
            onProgress.accept(0.5 + sourceHash / 0x1p64);
            blockingShardId = callCountsByShard[shardId] == maxCallCount ? shardId : -1;
            sendRecords(shardId);
        }
        return blockingShardId < 0;
    }

    private void sendRecords(int shardId) {
        if (callCountsByShard[shardId] == maxCallCount || recordsByShard[shardId].getLength() == 0) {
            return;
        }
        Bytes records = Bytes.wrap(recordsByShard[shardId].toByteArray());
        recordsByShard[shardId].truncate(0);
        callCountsByShard[shardId]++;
        callCount++;
        worker.<Boolean>sendOnLoop(
                records.length(),
                onResult -> calls.appendReverseEntries(
                        operationId,
                        shardId,
                        records,
                        worker::isClosed,
                        Callback.create(
                                onResult, (_, message) -> worker.failJob(JobFailure.Cause.UNAVAILABLE, message))),
                isStaged -> handleResult(shardId, isStaged));
    }

    private void handleResult(int shardId, boolean isStaged) {
        if (!isStaged) {
            throw new JobException(JobFailure.Cause.UNAVAILABLE, "the load is not sealed on shardId=" + shardId);
        }
        callCountsByShard[shardId]--;
        callCount--;
        if (hasReadAll) {
            sendRecords(shardId);
            finishIfIdle();
        } else if (shardId == blockingShardId) {
            blockingShardId = -1;
            sendRecords(shardId);
            sendEntries();
        }
    }

    private void finishIfIdle() {
        if (callCount == 0) {
            onDone.run();
        }
    }
}
