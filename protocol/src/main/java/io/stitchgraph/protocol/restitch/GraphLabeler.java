package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.storage.edge.EdgeCursor;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;

/**
 * Computes the connected components of the edges of all shards. Worker ids must be shard ids. A node is the vertex
 * whose index is that of its key in its shard's {@link KeyDictionary}.
 *
 * <p>Each edge travels once, as its target's key and a vertex that is connected to its source, to the target's shard.
 * The first pass sends only the first two edges of each source, which connect most of a large component. In the second
 * pass both ends of most edges have one root, so the receiver drops them. Memory therefore follows the nodes, and only
 * the edges that still connect two trees are queued.
 */
public final class GraphLabeler {
    private static final int SAMPLE_EDGE_COUNT = 2;

    /** The dictionary's record, address and hash entry, the parent and its copy, and one queued pair. */
    private static final int BYTES_PER_NODE = 6 + 8 + 10 + 2 * 8 + 16;

    // The shares of the time at which the first pass, the first merge and the second pass end.
    private static final double SAMPLE_PROGRESS = 0.3;
    private static final double MERGE_PROGRESS = 0.45;
    private static final double SCAN_PROGRESS = 0.9;

    private final Worker worker;
    private final Partitioner partitioner;
    private final KeyDictionary keys;
    private final DistributedForest forest;
    private long edgeCount;

    public GraphLabeler(Worker worker, Partitioner partitioner) {
        this.worker = worker;
        this.partitioner = partitioner;
        keys = new KeyDictionary(worker.getMemory(), partitioner);
        forest = new DistributedForest(worker);
    }

    /** Estimates the memory of a worker whose shard has nodeCount nodes with keys of keyBytes in all. */
    public static long estimateMemoryBytes(long nodeCount, long keyBytes) {
        return BYTES_PER_NODE * nodeCount + keyBytes;
    }

    /** Returns this shard's nodes. Keys of nodes without edges may be added at any time. */
    public KeyDictionary getKeys() {
        return keys;
    }

    /**
     * Labels the graph, together with all other workers.
     *
     * @param openCursor returns this shard's edges, in the same order each time
     * @param onProgress receives a fraction from 0 to 1
     */
    public void labelEdges(Supplier<EdgeCursor> openCursor, DoubleConsumer onProgress, Runnable next) {
        var samplePass = new EdgePass(openCursor.get(), true, share -> onProgress.accept(share * SAMPLE_PROGRESS));
        worker.runExchange(
                samplePass,
                () -> forest.mergePairs(() -> {
                    edgeCount = samplePass.scannedCount;
                    DoubleConsumer onScan =
                            share -> onProgress.accept(MERGE_PROGRESS + share * (SCAN_PROGRESS - MERGE_PROGRESS));
                    worker.runExchange(new EdgePass(openCursor.get(), false, onScan), () -> forest.mergePairs(next));
                }));
    }

    /** Returns the number of this shard's edges. */
    public long getEdgeCount() {
        return edgeCount;
    }

    /** Returns the component of a key by its index: the {@link Vertices vertex} of one member, the same on all workers. */
    public long getComponent(int keyIndex) {
        return forest.getRoot(keyIndex);
    }

    /** A record is the key's length, a bit for "the vertex of the previous record", the key, and else the vertex. */
    private final class EdgePass implements Exchange {
        private static final long NO_VERTEX = -1;

        private final EdgeReader reader;
        private final DoubleConsumer onProgress;
        private final int workerCount = worker.getWorkerCount();
        private final HotKeyCache hotTargets =
                new HotKeyCache(CacheSlots.countSlots(worker, Long.MAX_VALUE), worker.getBufferBytes());
        private final long[] lastSentVertices = new long[workerCount];
        private final KeyBatch batch = new KeyBatch();
        private final long[] batchVertices = new long[KeyBatch.CAPACITY];
        private final Prefetcher prefetcher = new Prefetcher();
        private long scannedCount;
        private long sourceVertex = NO_VERTEX;

        EdgePass(EdgeCursor cursor, boolean isSample, DoubleConsumer onProgress) {
            reader =
                    new EdgeReader(worker, partitioner, cursor, position -> (position < SAMPLE_EDGE_COUNT) == isSample);
            this.onProgress = onProgress;
        }

        @Override
        public boolean hasInput() {
            return reader.hasBatch();
        }

        @Override
        public boolean produceRecords(Outbox outbox) {
            EdgeReader.Batch edges = reader.removeBatch();
            byte[] array = edges.keys.getArray();
            int offset = 0;
            for (int index = 0; index < edges.count; index++) {
                if (edges.sourceLengths[index] > 0) {
                    sourceVertex = forest.getRoot(keys.addKey(array, offset, edges.sourceLengths[index]));
                    offset += edges.sourceLengths[index];
                }
                sendEdge(array, offset, edges.targetLengths[index], edges.targetHashes[index], outbox);
                offset += edges.targetLengths[index];
            }
            scannedCount += edges.scannedCount;
            onProgress.accept(edges.progress);
            if (edges.isLast) {
                return false;
            }
            reader.refillBatch(edges);
            return true;
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            long vertex = NO_VERTEX;
            while (records.hasRemaining()) {
                batch.clear();
                while (!batch.isFull() && records.hasRemaining()) {
                    long header = records.readVarint();
                    int length = Keys.checkLength(header >>> 1);
                    int offset = records.skipBytes(length);
                    vertex = (header & 1) != 0 ? vertex : Vertices.readVertex(records, workerCount);
                    batchVertices[batch.getCount()] = vertex;
                    batch.addKey(offset, length);
                }
                keys.addKeys(records.getArray(), batch);
                addBatchPairs();
            }
        }

        private void addBatchPairs() {
            for (int position = 0; position < batch.getCount(); position++) {
                forest.prefetchParent(batch.getIndex(position), prefetcher);
            }
            prefetcher.loadLines();
            for (int position = 0; position < batch.getCount(); position++) {
                forest.addPair(forest.getRoot(batch.getIndex(position)), batchVertices[position]);
            }
        }

        private void sendEdge(byte[] array, int offset, int length, long hash, Outbox outbox) {
            long neighbor = hotTargets.offerKey(array, offset, length, hash, sourceVertex);
            if (neighbor != HotKeyCache.MISS) {
                forest.addPair(neighbor, sourceVertex);
                return;
            }
            int shardId = partitioner.getShard(hash);
            ByteWriter writer = outbox.beginRecord(shardId);
            boolean isRepeat = writer.getLength() > 0 && lastSentVertices[shardId] == sourceVertex;
            writer.writeVarint((long) length << 1 | (isRepeat ? 1 : 0)).writeRaw(array, offset, length);
            if (!isRepeat) {
                Vertices.writeVertex(writer, sourceVertex, workerCount);
                lastSentVertices[shardId] = sourceVertex;
            }
        }
    }
}
