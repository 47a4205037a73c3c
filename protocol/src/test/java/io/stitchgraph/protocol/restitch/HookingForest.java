package io.stitchgraph.protocol.restitch;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Randomized contraction, for comparison with {@link DistributedForest}. Pairs stay on their worker. In each round every
 * root hooks to its lowest neighbor, pointer jumping flattens the new trees, and the pairs are relabeled.
 */
final class HookingForest {
    private final Worker worker;
    /** parent + 1, or 0 for a root. */
    private final LongArray parents;

    private final LongArray pairs;
    private final LongArray hookedIndexes;
    private final LongArray scratch;
    private int elementCount;
    private int hookedCount;
    private int keptCount;
    private boolean hasMerged;

    HookingForest(Worker worker) {
        this.worker = worker;
        parents = new LongArray(worker.getMemory());
        pairs = new LongArray(worker.getMemory());
        hookedIndexes = new LongArray(worker.getMemory());
        scratch = new LongArray(worker.getMemory());
    }

    void addPair(long first, long second) {
        if (first != second) {
            pairs.set(elementCount++, first);
            pairs.set(elementCount++, second);
        }
    }

    long getRoot(int index) {
        long entry = parents.get(index);
        return entry == 0 ? Vertices.createVertex(worker.getWorkerId(), index) : entry - 1;
    }

    void mergePairs(Runnable next) {
        if (!hasMerged) {
            hasMerged = true;
            hookRoots(next);
        } else {
            relabelPairs(next);
        }
    }

    private void relabelPairs(Runnable next) {
        int pairCount = elementCount / 2;
        VertexLookup.replaceVertices(worker, pairs, elementCount, this::getRoot, () -> {
            elementCount = 0;
            worker.forEachIndex(
                    pairCount, index -> addPair(pairs.get(2 * index), pairs.get(2 * index + 1)), () -> hookRoots(next));
        });
    }

    private void hookRoots(Runnable next) {
        hookedCount = 0;
        worker.runExchange(new HookExchange(), new long[] {elementCount}, counts -> {
            if (Worker.sumValues(counts, 0) > 0) {
                jumpPointers(() -> relabelPairs(next));
            } else {
                worker.forEachIndex(
                        parents.getLength(),
                        index -> {
                            if (parents.get(index) != 0) {
                                hookedIndexes.set(hookedCount++, index);
                            }
                        },
                        () -> jumpPointers(next));
            }
        });
    }

    private void jumpPointers(Runnable next) {
        keptCount = 0;
        Runnable repeat = () -> worker.gatherValues(new long[] {keptCount}, counts -> {
            hookedCount = keptCount;
            if (Worker.sumValues(counts, 0) > 0) {
                jumpPointers(next);
            } else {
                next.run();
            }
        });
        worker.forEachIndex(
                hookedCount,
                position -> scratch.set(position, getRoot((int) hookedIndexes.get(position))),
                () -> VertexLookup.replaceVertices(
                        worker,
                        scratch,
                        hookedCount,
                        this::getRoot,
                        () -> worker.forEachIndex(hookedCount, this::adoptGrandparent, repeat)));
    }

    private void adoptGrandparent(int position) {
        int index = (int) hookedIndexes.get(position);
        if (scratch.get(position) != getRoot(index)) {
            parents.set(index, scratch.get(position) + 1);
            hookedIndexes.set(keptCount++, index);
        }
    }

    private static boolean isLower(long first, long second) {
        return HashCommon.murmurHash3(first + 1) < HashCommon.murmurHash3(second + 1);
    }

    /** A sender drops a proposal if it has sent a lower one for the same root. */
    private final class HookExchange implements Exchange {
        private final long[] sentProposals = new long[2 * CacheSlots.countSlots(worker, elementCount)];
        private int position;

        HookExchange() {
            Arrays.fill(sentProposals, -1);
        }

        @Override
        public boolean produceRecords(Outbox outbox) {
            for (int count = 0; count < SLICE_SIZE && position < elementCount; count++, position += 2) {
                long first = pairs.get(position);
                long second = pairs.get(position + 1);
                long low = isLower(first, second) ? first : second;
                long high = first ^ second ^ low;
                int offset = 2 * CacheSlots.getSlot(high, sentProposals.length / 2);
                if (sentProposals[offset] != high || isLower(low, sentProposals[offset + 1])) {
                    sentProposals[offset] = high;
                    sentProposals[offset + 1] = low;
                    ByteWriter writer =
                            outbox.beginRecord(Vertices.getOwner(high)).writeInt(Vertices.getIndex(high));
                    Vertices.writeVertex(writer, low, worker.getWorkerCount());
                }
            }
            return position < elementCount;
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                int index = records.readInt();
                long low = Vertices.readVertex(records, worker.getWorkerCount());
                if (parents.get(index) == 0) {
                    hookedIndexes.set(hookedCount++, index);
                }
                if (isLower(low, getRoot(index))) {
                    parents.set(index, low + 1);
                }
            }
        }
    }
}
