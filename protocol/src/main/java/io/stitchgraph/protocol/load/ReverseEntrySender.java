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
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Appends the reverse entries of one shard's edges of a load to the stages of their targets' shards, so that the load's
 * commit makes both directions readable. It uses no barrier, and so can run beside the labeling. Each destination has one
 * call in flight while the next is filled. Owned by the worker's thread.
 */
final class ReverseEntrySender {
    private static final int MIN_CALL_BYTES = 256;

    private final Worker worker;
    private final StageCalls calls;
    private final Partitioner partitioner;
    private final long operationId;
    private final EdgeCursor edges;
    private final Runnable onDone;
    private final int callBytes;
    private final ByteWriter[] recordsByShard;
    private final BitSet busyShardIds = new BitSet();

    /** The shard whose records are full while its call is in flight, or -1. No edge is read until that call ends. */
    private int blockingShardId = -1;

    private boolean hasReadAll;

    ReverseEntrySender(
            Worker worker,
            StageCalls calls,
            Partitioner partitioner,
            long operationId,
            EdgeCursor edges,
            Runnable onDone) {
        this.worker = worker;
        this.calls = calls;
        this.partitioner = partitioner;
        this.operationId = operationId;
        this.edges = edges;
        this.onDone = onDone;
        callBytes = Math.clamp(
                worker.getBufferBytes() / partitioner.getShardCount(), MIN_CALL_BYTES, StageCalls.CALL_BYTES);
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
            blockingShardId = busyShardIds.get(shardId) ? shardId : -1;
            sendRecords(shardId);
        }
        return blockingShardId < 0;
    }

    private void sendRecords(int shardId) {
        if (busyShardIds.get(shardId) || recordsByShard[shardId].getLength() == 0) {
            return;
        }
        Bytes records = Bytes.wrap(recordsByShard[shardId].toByteArray());
        recordsByShard[shardId].truncate(0);
        busyShardIds.set(shardId);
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
        busyShardIds.clear(shardId);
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
        if (busyShardIds.isEmpty()) {
            onDone.run();
        }
    }
}
