package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.storage.edge.EdgeCursor;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/** Decodes and hashes edges on a worker's second thread, a few batches ahead of the exchange that sends them. */
final class EdgeReader {
    private static final int READ_AHEAD_COUNT = 4;

    /** The selected edges among some of a cursor's. */
    static final class Batch {
        /** For each edge its source, unless sourceLengths has 0 for "that of the previous edge", and its target. */
        final ByteWriter keys;

        final short[] sourceLengths;
        final short[] targetLengths;
        final long[] targetHashes;
        int count;
        int scannedCount;

        /** The share of the cursor's edges that have been read, from 0 to 1. */
        double progress = 1;

        boolean isLast;

        private Batch(int capacity) {
            keys = new ByteWriter(16 * capacity);
            sourceLengths = new short[capacity];
            targetLengths = new short[capacity];
            targetHashes = new long[capacity];
        }
    }

    private final Worker worker;
    private final Partitioner partitioner;
    private final ArrayDeque<Batch> readyBatches = new ArrayDeque<>();

    // Owned by the second thread.
    private final EdgeCursor cursor;
    private final LongPredicate isSelected;
    private long sourceEdgeCount;
    private boolean hasListedSource;
    private boolean hasEnded;

    /** isSelected receives the position of an edge among those of its source. */
    EdgeReader(Worker worker, Partitioner partitioner, EdgeCursor cursor, LongPredicate isSelected) {
        this.worker = worker;
        this.partitioner = partitioner;
        this.cursor = cursor;
        this.isSelected = isSelected;
        for (int count = 0; count < READ_AHEAD_COUNT; count++) {
            refillBatch(new Batch(worker.getBlockBytes() / Long.BYTES));
        }
    }

    boolean hasBatch() {
        return !readyBatches.isEmpty();
    }

    Batch removeBatch() {
        return readyBatches.remove();
    }

    /** Takes back a batch that has been consumed. */
    void refillBatch(Batch batch) {
        worker.callOnSecondThread(() -> fillBatch(batch), () -> {
            readyBatches.add(batch);
            worker.resumeExchange();
        });
    }

    private void fillBatch(Batch batch) {
        batch.keys.truncate(0);
        batch.count = 0;
        int maxKeyBytes = worker.getBufferBytes() / READ_AHEAD_COUNT;
        for (batch.scannedCount = 0;
                batch.scannedCount < batch.targetHashes.length && batch.keys.getLength() < maxKeyBytes;
                batch.scannedCount++) {
            if (hasEnded || !cursor.advanceEdge()) {
                hasEnded = true;
                batch.isLast = true;
                batch.progress = 1;
                return;
            }
            if (cursor.isNewSource()) {
                sourceEdgeCount = 0;
                hasListedSource = false;
            }
            if (isSelected.test(sourceEdgeCount++)) {
                addEdge(batch);
            }
        }
        // A cursor ascends in the signed hash of the source.
        long sourceHash = partitioner.hashKey(cursor.getArray(), cursor.getSourceOffset(), cursor.getSourceLength());
        batch.progress = 0.5 + sourceHash / 0x1p64;
    }

    private void addEdge(Batch batch) {
        byte[] array = cursor.getArray();
        int sourceLength = hasListedSource ? 0 : cursor.getSourceLength();
        hasListedSource = true;
        batch.keys.writeRaw(array, cursor.getSourceOffset(), sourceLength);
        batch.keys.writeRaw(array, cursor.getTargetOffset(), cursor.getTargetLength());
        batch.sourceLengths[batch.count] = (short) sourceLength;
        batch.targetLengths[batch.count] = (short) cursor.getTargetLength();
        batch.targetHashes[batch.count++] =
                partitioner.hashKey(array, cursor.getTargetOffset(), cursor.getTargetLength());
    }
}
