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
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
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
    private final ReverseProgress progress;
    private final long skippedEdgeCount;
    private final EdgeCursor edges;
    private final DoubleConsumer onProgress;
    private final Runnable onDone;
    private final int callBytes;
    private final ByteWriter[] recordsByShard;
    private final int maxCallCount;
    private final int[] callCountsByShard;

    /** For each shard, the index of the first edge in its records. */
    private final long[] firstEdgeIndexesByShard;

    /** The index of the first edge of each call in flight, and of each shard's unsent records. */
    private final LongSortedSet pendingEdgeIndexes = new LongRBTreeSet();

    private long readEdgeCount;
    private int callCount;

    /** The shard whose records are full while it has maxCallCount calls, or -1. No edge is read until one of those ends. */
    private int blockingShardId = -1;

    private boolean hasReadAll;

    ReverseEntrySender(
            Worker worker,
            StageCalls calls,
            Partitioner partitioner,
            ReverseProgress progress,
            EdgeCursor edges,
            DoubleConsumer onProgress,
            Runnable onDone) {
        this.worker = worker;
        this.calls = calls;
        this.partitioner = partitioner;
        this.progress = progress;
        skippedEdgeCount = progress.getEdgeCount();
        this.edges = edges;
        this.onProgress = onProgress;
        this.onDone = onDone;
        callBytes = Math.clamp(
                worker.getBufferBytes() / partitioner.getShardCount(), MIN_CALL_BYTES, StageCalls.CALL_BYTES);
        maxCallCount = Math.max(1, worker.getBufferBytes() / partitioner.getShardCount() / callBytes);
        callCountsByShard = new int[partitioner.getShardCount()];
        firstEdgeIndexesByShard = new long[partitioner.getShardCount()];
        recordsByShard = new ByteWriter[partitioner.getShardCount()];
        Arrays.setAll(recordsByShard, _ -> new ByteWriter());
    }

    /** Runs onDone once all entries are durable. */
    void sendEntries() {
        worker.runSlices(this::readSlice, () -> {});
    }

    private boolean readSlice() {
        for (int count = 0; count < Exchange.SLICE_SIZE; count++) {
            if (skippedEdgeCount == ReverseProgress.ALL_EDGES || !edges.advanceEdge()) {
                hasReadAll = true;
                onProgress.accept(1);
                IntStream.range(0, recordsByShard.length).forEach(this::sendRecords);
                finishIfIdle();
                return false;
            }
            long edgeIndex = readEdgeCount++;
            if (edgeIndex >= skippedEdgeCount && !edges.isSelfLoop() && !addEntry(edgeIndex)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if reading must wait. */
    private boolean addEntry(long edgeIndex) {
        int shardId = partitioner.getShard(
                partitioner.hashKey(edges.getArray(), edges.getTargetOffset(), edges.getTargetLength()));
        if (recordsByShard[shardId].getLength() == 0) {
            firstEdgeIndexesByShard[shardId] = edgeIndex;
            pendingEdgeIndexes.add(edgeIndex);
        }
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
        long firstEdgeIndex = firstEdgeIndexesByShard[shardId];
        callCountsByShard[shardId]++;
        callCount++;
        worker.<Boolean>sendOnLoop(
                records.length(),
                onResult -> calls.appendReverseEntries(
                        progress.getOperationId(),
                        shardId,
                        records,
                        worker::isClosed,
                        Callback.create(
                                onResult, (_, message) -> worker.failJob(JobFailure.Cause.UNAVAILABLE, message))),
                isStaged -> handleResult(shardId, firstEdgeIndex, isStaged));
    }

    private void handleResult(int shardId, long firstEdgeIndex, boolean isStaged) {
        if (!isStaged) {
            throw new JobException(JobFailure.Cause.UNAVAILABLE, "the load is not sealed on shardId=" + shardId);
        }
        pendingEdgeIndexes.remove(firstEdgeIndex);
        progress.raiseEdgeCount(pendingEdgeIndexes.isEmpty() ? readEdgeCount : pendingEdgeIndexes.firstLong());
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
            progress.raiseEdgeCount(ReverseProgress.ALL_EDGES);
            onDone.run();
        }
    }
}
