package io.stitchgraph.protocol.restitch;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The connected components of pairs of arbitrary ids, none negative. Each worker adds its pairs, all call {@link
 * #findComponents} once, and each then knows the representatives of the ids in its own pairs.
 *
 * <p>Each worker has a vertex for each of its ids, and first contracts its own pairs. A small input is then finished on
 * worker 0, in 3 barriers. In a large one, the vertices of one id meet at a worker that the id's hash selects.
 */
public final class PairComponents {
    private static final int MAX_CENTRAL_ID_COUNT = 64 << 10;

    private final Worker worker;
    private final int maxCentralIdCount;
    private final LongDictionary ids;
    private final DistributedForest forest;
    private final LongArray representatives;
    private int ownIdCount;

    public PairComponents(Worker worker) {
        this(worker, MAX_CENTRAL_ID_COUNT);
    }

    PairComponents(Worker worker, int maxCentralIdCount) {
        this.worker = worker;
        this.maxCentralIdCount = maxCentralIdCount;
        ids = new LongDictionary(worker.getMemory());
        forest = new DistributedForest(worker);
        representatives = new LongArray(worker.getMemory());
    }

    /** The two ids may be equal. */
    public void addPair(long firstId, long secondId) {
        forest.addPair(addVertex(firstId), addVertex(secondId));
    }

    public void findComponents(Runnable next) {
        ownIdCount = ids.getCount();
        worker.gatherValues(new long[] {ownIdCount}, counts -> {
            if (Worker.sumValues(counts, 0) <= maxCentralIdCount) {
                worker.runExchange(new CentralMerge(), () -> worker.runExchange(new CentralLookup(), next));
            } else {
                worker.runExchange(new IdJoin(), () -> forest.mergePairs(() -> lookUpRootIds(next)));
            }
        });
    }

    /** Returns the number of distinct ids in this worker's pairs, after {@link #findComponents}. */
    public int getIdCount() {
        return ownIdCount;
    }

    public long getId(int index) {
        return ids.getKey(index);
    }

    /** Returns the same member of id's component on every worker. id must be in a pair of this worker. */
    public long getRepresentative(long id) {
        int index = ids.findKey(id);
        if (index == LongDictionary.ABSENT || index >= ownIdCount) {
            throw new IllegalArgumentException("id=" + id + " is in no pair of workerId=" + worker.getWorkerId());
        }
        return representatives.get(index);
    }

    private long addVertex(long id) {
        return Vertices.createVertex(worker.getWorkerId(), ids.addKey(id));
    }

    private long findLocalRepresentative(int index) {
        return ids.getKey(forest.findLocalRoot(index));
    }

    private void lookUpRootIds(Runnable next) {
        worker.forEachIndex(
                ownIdCount,
                index -> representatives.set(index, forest.getRoot(index)),
                () -> VertexLookup.replaceVertices(worker, representatives, ownIdCount, ids::getKey, next));
    }

    /** Sends one record for each id of this worker's pairs. */
    private abstract class IdExchange implements Exchange {
        private int nextIndex;

        abstract void writeRecord(int index, Outbox outbox);

        @Override
        public boolean produceRecords(Outbox outbox) {
            for (int count = 0; count < SLICE_SIZE && nextIndex < ownIdCount; count++) {
                writeRecord(nextIndex++, outbox);
            }
            return nextIndex < ownIdCount;
        }
    }

    private final class CentralMerge extends IdExchange {
        @Override
        void writeRecord(int index, Outbox outbox) {
            outbox.beginRecord(0).writeVarint(ids.getKey(index)).writeVarint(findLocalRepresentative(index));
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                addPair(records.readVarint(), records.readVarint());
            }
        }
    }

    private final class CentralLookup extends IdExchange {
        @Override
        void writeRecord(int index, Outbox outbox) {
            outbox.beginRequest(0, index).writeVarint(ids.getKey(index));
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                reply.writeVarint(findLocalRepresentative(ids.findKey(records.readVarint())));
            }
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int index) -> representatives.set(index, reply.readVarint()));
        }
    }

    private final class IdJoin extends IdExchange {
        @Override
        void writeRecord(int index, Outbox outbox) {
            long id = ids.getKey(index);
            ByteWriter writer = outbox.beginRecord(Math.floorMod(HashCommon.mix(id), worker.getWorkerCount()));
            Vertices.writeVertex(writer.writeVarint(id), forest.getRoot(index), worker.getWorkerCount());
        }

        @Override
        public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
            while (records.hasRemaining()) {
                forest.addPair(addVertex(records.readVarint()), Vertices.readVertex(records, worker.getWorkerCount()));
            }
        }
    }
}
