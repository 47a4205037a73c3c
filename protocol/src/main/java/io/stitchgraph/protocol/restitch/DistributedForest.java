package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * One worker's part of a union-find over the {@link Vertices} of all workers.
 *
 * <p>Vertices are ordered by a bijective hash, and a parent is lower than its child, so trees are shallow on any graph.
 * A pair travels to the owner of its higher vertex. That vertex takes the lower one as its parent. If it had a parent
 * already, it keeps the lower of the two, and those two form a new pair. The higher vertex of a pair thus falls with
 * each hop, and the root of a component is its lowest vertex, whatever the order of arrival.
 *
 * <p>A sender applies the same rule to a cache of the parents that it has proposed for remote vertices. So the pairs of
 * a hub become pairs of its neighbors, and repeated pairs of the giant are dropped. journal/restitch-algorithm.md has
 * the comparison with other algorithms.
 */
public final class DistributedForest {
    private static final long NO_VERTEX = -1;

    private final Worker worker;
    private final int workerId;
    private final Prefetcher prefetcher = new Prefetcher();

    /** 0 for a root. Otherwise (parent + 1) * 2, plus 1 if pointer jumping has found that the parent is a root. */
    private final LongArray parents;

    private final LongArray scratch;

    /** Pairs whose higher vertex, the first, is remote. */
    private final PairQueue pendingPairs;

    /** A remote vertex and its proposed parent in each slot. */
    private final long[] proposals;

    private long unresolvedCount;

    public DistributedForest(Worker worker) {
        this.worker = worker;
        workerId = worker.getWorkerId();
        parents = new LongArray(worker.getMemory());
        scratch = new LongArray(worker.getMemory());
        pendingPairs = new PairQueue(worker.getMemory());
        proposals = new long[2 * CacheSlots.countSlots(worker, Long.MAX_VALUE)];
        Arrays.fill(proposals, NO_VERTEX);
    }

    /** Connects any two vertices, by the end of the next {@link #mergePairs}. */
    public void addPair(long first, long second) {
        long high = first;
        long low = second;
        while (high != low) {
            if (isLower(high, low)) {
                long vertex = high;
                high = low;
                low = vertex;
            }
            long parent = proposeParent(high, low);
            if (parent == NO_VERTEX) {
                return;
            }
            high = parent;
        }
    }

    /** Runs rounds with all workers until no pair is left. {@link #getRoot} is then valid until the next pair. */
    public void mergePairs(Runnable next) {
        long pairCount = pendingPairs.getCount();
        worker.runExchange(new PairExchange(pairCount), new long[] {pairCount}, counts -> {
            if (Worker.sumValues(counts, 0) > 0) {
                mergePairs(next);
            } else {
                worker.forEachIndex(
                        parents.getLength(),
                        index -> parents.set(index, parents.get(index) & ~1L),
                        () -> jumpPointers(next));
            }
        });
    }

    /** Returns the root of a local vertex. After a later {@link #addPair} it is only a connected vertex. */
    public long getRoot(int index) {
        long entry = parents.get(index);
        return entry == 0 ? Vertices.createVertex(workerId, index) : decodeParent(entry);
    }

    /** Returns the root of a local vertex in a forest whose pairs are all local, without {@link #mergePairs}. */
    int findLocalRoot(int index) {
        return Vertices.getIndex(findLastLocalAncestor(Vertices.createVertex(workerId, index)));
    }

    void prefetchParent(int index, Prefetcher batchPrefetcher) {
        parents.prefetchElement(index, batchPrefetcher);
    }

    /** Returns the previous parent of child, or NO_VERTEX. The lower of the two becomes the parent. */
    private long proposeParent(long child, long parent) {
        if (Vertices.getOwner(child) == workerId) {
            int index = Vertices.getIndex(child);
            long oldParent = decodeParent(parents.get(index));
            if (oldParent == NO_VERTEX || isLower(parent, oldParent)) {
                parents.set(index, encodeParent(parent));
            }
            return oldParent;
        }
        int offset = 2 * CacheSlots.getSlot(child, proposals.length / 2);
        if (proposals[offset] != child) {
            long ancestor = findLastLocalAncestor(parent);
            proposals[offset] = child;
            proposals[offset + 1] = ancestor;
            pendingPairs.addPair(child, ancestor);
            return NO_VERTEX;
        }
        long oldParent = proposals[offset + 1];
        if (isLower(parent, oldParent)) {
            proposals[offset + 1] = parent;
        }
        return oldParent;
    }

    /** Follows parents from vertex up to a root or a remote vertex. */
    private long findLastLocalAncestor(long vertex) {
        long ancestor = vertex;
        while (Vertices.getOwner(ancestor) == workerId) {
            long entry = parents.get(Vertices.getIndex(ancestor));
            if (entry == 0) {
                break;
            }
            ancestor = decodeParent(entry);
        }
        return ancestor;
    }

    /** Replaces each parent by its own parent, until all are roots. */
    private void jumpPointers(Runnable next) {
        int count = parents.getLength();
        unresolvedCount = 0;
        worker.forEachIndex(
                count,
                index -> scratch.set(index, isResolved(parents.get(index)) ? VertexLookup.SKIPPED : getRoot(index)),
                () -> VertexLookup.replaceVertices(
                        worker,
                        scratch,
                        count,
                        this::getEntryForChild,
                        () -> worker.forEachIndex(count, this::adoptEntry, () -> repeatJump(next))));
    }

    private void repeatJump(Runnable next) {
        worker.gatherValues(new long[] {unresolvedCount}, counts -> {
            if (Worker.sumValues(counts, 0) > 0) {
                jumpPointers(next);
            } else {
                next.run();
            }
        });
    }

    private long getEntryForChild(int index) {
        long entry = parents.get(index);
        return entry == 0 ? encodeParent(Vertices.createVertex(workerId, index)) | 1 : entry;
    }

    private void adoptEntry(int index) {
        long entry = scratch.get(index);
        if (entry != VertexLookup.SKIPPED) {
            parents.set(index, entry);
            unresolvedCount += isResolved(entry) ? 0 : 1;
        }
    }

    private static boolean isResolved(long entry) {
        return entry == 0 || (entry & 1) != 0;
    }

    private static long encodeParent(long parent) {
        return (parent + 1) << 1;
    }

    private static long decodeParent(long entry) {
        return (entry >>> 1) - 1;
    }

    /** The increment keeps vertex 0, which the hash maps to 0, from having a fixed rank. */
    private static boolean isLower(long first, long second) {
        return HashCommon.murmurHash3(first + 1) < HashCommon.murmurHash3(second + 1);
    }

    /** Sends the pairs that were pending at its start. */
    private final class PairExchange implements Exchange {
        private final int workerCount = worker.getWorkerCount();
        private final int[] indexes = new int[KeyBatch.CAPACITY];
        private final long[] lowVertices = new long[KeyBatch.CAPACITY];
        private long unsentCount;

        PairExchange(long pairCount) {
            unsentCount = pairCount;
        }

        @Override
        public boolean produceRecords(Outbox outbox) {
            for (int count = 0; count < SLICE_SIZE && unsentCount > 0; count++, unsentCount--) {
                long high = pendingPairs.getFirst();
                ByteWriter writer = outbox.beginRecord(Vertices.getOwner(high)).writeInt(Vertices.getIndex(high));
                Vertices.writeVertex(writer, pendingPairs.getSecond(), workerCount);
                pendingPairs.removePair();
            }
            return unsentCount > 0;
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                int count = 0;
                for (; count < indexes.length && records.hasRemaining(); count++) {
                    indexes[count] = records.readInt();
                    lowVertices[count] = Vertices.readVertex(records, workerCount);
                    parents.prefetchElement(indexes[count], prefetcher);
                }
                prefetcher.loadLines();
                for (int position = 0; position < count; position++) {
                    addPair(Vertices.createVertex(workerId, indexes[position]), lowVertices[position]);
                }
            }
        }
    }
}
