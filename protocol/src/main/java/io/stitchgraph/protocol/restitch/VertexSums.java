package io.stitchgraph.protocol.restitch;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Counts items at the owners of their vertices, in one barrier. The items of one vertex are combined. */
public final class VertexSums implements Exchange {
    /** Receives partial sums, possibly several for one vertex from one sender. */
    public interface Receiver {
        void addCounts(int senderId, int vertexIndex, int count, int markedCount);
    }

    private final int itemCount;
    private final IntToLongFunction getVertex;
    private final IntPredicate isMarked;
    private final Receiver receiver;
    private final long[] vertices;
    private final int[] counts;
    private final int[] markedCounts;
    private int nextItem;

    private VertexSums(
            Worker worker, int itemCount, IntToLongFunction getVertex, IntPredicate isMarked, Receiver receiver) {
        this.itemCount = itemCount;
        this.getVertex = getVertex;
        this.isMarked = isMarked;
        this.receiver = receiver;
        vertices = new long[CacheSlots.countSlots(worker, itemCount)];
        counts = new int[vertices.length];
        markedCounts = new int[vertices.length];
    }

    /** Counts the items from 0 to itemCount - 1, and those that are marked. getVertex returns -1 to skip an item. */
    public static void countItems(
            Worker worker,
            int itemCount,
            IntToLongFunction getVertex,
            IntPredicate isMarked,
            Receiver receiver,
            Runnable next) {
        worker.runExchange(new VertexSums(worker, itemCount, getVertex, isMarked, receiver), next);
    }

    @Override
    public boolean produceRecords(Outbox outbox) {
        int end = nextItem + Math.min(SLICE_SIZE, itemCount - nextItem);
        for (; nextItem < end; nextItem++) {
            long vertex = getVertex.applyAsLong(nextItem);
            if (vertex < 0) {
                continue;
            }
            int slot = CacheSlots.getSlot(vertex, vertices.length);
            if (vertices[slot] != vertex) {
                flushSlot(slot, outbox);
                vertices[slot] = vertex;
            }
            counts[slot]++;
            markedCounts[slot] += isMarked.test(nextItem) ? 1 : 0;
        }
        if (end < itemCount) {
            return true;
        }
        for (int slot = 0; slot < vertices.length; slot++) {
            flushSlot(slot, outbox);
        }
        return false;
    }

    @Override
    public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
        while (records.hasRemaining()) {
            receiver.addCounts(senderId, records.readInt(), records.readVarint32(), records.readVarint32());
        }
    }

    private void flushSlot(int slot, Outbox outbox) {
        if (counts[slot] > 0) {
            outbox.beginRecord(Vertices.getOwner(vertices[slot]))
                    .writeInt(Vertices.getIndex(vertices[slot]))
                    .writeVarint(counts[slot])
                    .writeVarint(markedCounts[slot]);
            counts[slot] = 0;
            markedCounts[slot] = 0;
        }
    }
}
