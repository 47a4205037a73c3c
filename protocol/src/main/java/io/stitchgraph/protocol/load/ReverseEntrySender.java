package io.stitchgraph.protocol.load;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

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
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the reverse entries of one shard's edges of a load to the stages of their targets' shards, so that the load's
 * commit makes both directions readable. It uses no barrier, and so can run beside the labeling. Owned by the worker's thread.
 *
 * <p>Each destination has a window of calls in flight, and the windows of all workers together fit its leader's queue. Further
 * batches wait here, within one budget for all destinations. So a slow destination stops the reading only once it has
 * used up that budget. journal/long-loads.md has the measurements.
 */
final class ReverseEntrySender {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReverseEntrySender.class);
    private static final int MIN_CALL_BYTES = 256;
    private static final long LOG_PERIOD_NANOS = 20_000 * MILLISECOND;

    /** The records of one call. */
    private record Batch(Bytes records, long firstEdgeIndex) {}

    private static final class Destination {
        final int shardId;
        final ByteWriter openRecords = new ByteWriter();
        final ArrayDeque<Batch> queuedBatches = new ArrayDeque<>();

        /** The index of the first edge in openRecords. */
        long firstEdgeIndex;

        int callCount;

        Destination(int shardId) {
            this.shardId = shardId;
        }
    }

    private final Worker worker;
    private final StageCalls calls;
    private final Partitioner partitioner;
    private final ReverseProgress progress;
    private final long skippedEdgeCount;
    private final EdgeCursor edges;
    private final DoubleConsumer onProgress;
    private final Runnable onDone;
    private final int callBytes;
    private final long maxCallCount;
    private final List<Destination> destinations;
    private final long startNanos;

    /** The index of the first edge of each unacknowledged batch, and of each destination's open records. */
    private final LongSortedSet pendingEdgeIndexes = new LongRBTreeSet();

    private long readEdgeCount;

    /** The size of the batches that are queued or in flight. */
    private long pendingBytes;

    private long acknowledgedBytes;
    private long logNanos;
    private boolean isPaused;
    private boolean hasReadAll;

    /** @param stageQueueBytes the capacity of a leader's queue, which is assumed to be that of this server's */
    ReverseEntrySender(
            Worker worker,
            StageCalls calls,
            Partitioner partitioner,
            long stageQueueBytes,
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
        long windowBytes = Math.min(stageQueueBytes * 3 / 4, worker.getHeapShareBytes()) / partitioner.getShardCount();
        callBytes = Math.clamp(windowBytes, MIN_CALL_BYTES, StageCalls.CALL_BYTES);
        maxCallCount = Math.max(1, windowBytes / callBytes);
        destinations = IntStream.range(0, partitioner.getShardCount())
                .mapToObj(Destination::new)
                .toList();
        startNanos = worker.getNanoTime();
        logNanos = startNanos;
    }

    /** Runs onDone once all entries are durable. */
    void sendEntries() {
        worker.runSlices(this::readSlice, () -> {});
    }

    private boolean readSlice() {
        for (int count = 0; count < Exchange.SLICE_SIZE && !isPaused; count++) {
            if (skippedEdgeCount == ReverseProgress.ALL_EDGES || !edges.advanceEdge()) {
                hasReadAll = true;
                onProgress.accept(1);
                destinations.forEach(this::sealBatch);
                finishIfIdle();
                return false;
            }
            long edgeIndex = readEdgeCount++;
            if (edgeIndex >= skippedEdgeCount && !edges.isSelfLoop()) {
                addEntry(edgeIndex);
            }
        }
        return !isPaused;
    }

    private void addEntry(long edgeIndex) {
        Destination destination = destinations.get(partitioner.getShard(
                partitioner.hashKey(edges.getArray(), edges.getTargetOffset(), edges.getTargetLength())));
        if (destination.openRecords.getLength() == 0) {
            destination.firstEdgeIndex = edgeIndex;
            pendingEdgeIndexes.add(edgeIndex);
        }
        edges.writeReverseRecord(destination.openRecords);
        if (destination.openRecords.getLength() >= callBytes) {
            // Edges are in the order of their sources' hashes.
            long sourceHash = partitioner.hashKey(edges.getArray(), edges.getSourceOffset(), edges.getSourceLength());
            onProgress.accept(0.5 + sourceHash / 0x1p64);
            sealBatch(destination);
            isPaused = pendingBytes >= worker.getHeapShareBytes();
        }
    }

    private void sealBatch(Destination destination) {
        if (destination.openRecords.getLength() > 0) {
            Bytes records = Bytes.wrap(destination.openRecords.toByteArray());
            destination.openRecords.truncate(0);
            destination.queuedBatches.add(new Batch(records, destination.firstEdgeIndex));
            pendingBytes += records.length();
            sendNextBatch(destination);
        }
    }

    private void sendNextBatch(Destination destination) {
        if (destination.callCount == maxCallCount || destination.queuedBatches.isEmpty()) {
            return;
        }
        Batch batch = destination.queuedBatches.remove();
        destination.callCount++;
        worker.<Boolean>sendOnLoop(
                batch.records().length(),
                onResult -> calls.appendReverseEntries(
                        progress.getOperationId(),
                        destination.shardId,
                        batch.records(),
                        worker::isClosed,
                        Callback.create(
                                onResult, (_, message) -> worker.failJob(JobFailure.Cause.UNAVAILABLE, message))),
                isStaged -> handleResult(destination, batch, isStaged));
    }

    private void handleResult(Destination destination, Batch batch, boolean isStaged) {
        if (!isStaged) {
            throw new JobException(
                    JobFailure.Cause.UNAVAILABLE, "the load is not sealed on shardId=" + destination.shardId);
        }
        pendingEdgeIndexes.remove(batch.firstEdgeIndex());
        progress.raiseEdgeCount(pendingEdgeIndexes.isEmpty() ? readEdgeCount : pendingEdgeIndexes.firstLong());
        pendingBytes -= batch.records().length();
        acknowledgedBytes += batch.records().length();
        destination.callCount--;
        sendNextBatch(destination);
        if (worker.getNanoTime() - logNanos >= LOG_PERIOD_NANOS) {
            logProgress();
        }
        if (hasReadAll) {
            finishIfIdle();
        } else if (isPaused && pendingBytes < worker.getHeapShareBytes()) {
            isPaused = false;
            sendEntries();
        }
    }

    private void finishIfIdle() {
        if (pendingBytes == 0) {
            progress.raiseEdgeCount(ReverseProgress.ALL_EDGES);
            LOGGER.info(
                    "Staged the reverse entries: shardId={} acknowledgedBytes={} elapsedMillis={}",
                    worker.getShardId(),
                    acknowledgedBytes,
                    (worker.getNanoTime() - startNanos) / MILLISECOND);
            onDone.run();
        }
    }

    private void logProgress() {
        logNanos = worker.getNanoTime();
        Destination slowest =
                Collections.max(destinations, Comparator.comparingInt(destination -> destination.queuedBatches.size()));
        LOGGER.info(
                "Staging the reverse entries: shardId={} readEdgeCount={} acknowledgedBytes={} pendingBytes={}"
                        + " maxPendingBytes={} slowestShardId={} slowestQueuedBytes={}",
                worker.getShardId(),
                readEdgeCount,
                acknowledgedBytes,
                pendingBytes,
                worker.getHeapShareBytes(),
                slowest.shardId,
                (long) slowest.queuedBatches.size() * callBytes);
    }
}
