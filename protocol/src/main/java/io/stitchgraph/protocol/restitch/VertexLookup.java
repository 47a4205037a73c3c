package io.stitchgraph.protocol.restitch;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Replaces vertices by values from their owners, in one barrier. Requests for one vertex are combined. */
public final class VertexLookup implements Exchange {
    /** An element that is not looked up. */
    public static final long SKIPPED = -1;

    private final LongArray elements;
    private final int count;
    private final IntToLongFunction getValue;
    private final long[] cachedVertices;
    private final int[] cachedPositions;
    private int nextPosition;

    private VertexLookup(Worker worker, LongArray elements, int count, IntToLongFunction getValue) {
        this.elements = elements;
        this.count = count;
        this.getValue = getValue;
        cachedVertices = new long[CacheSlots.countSlots(worker, count)];
        cachedPositions = new int[cachedVertices.length];
        Arrays.fill(cachedVertices, SKIPPED);
    }

    /**
     * Replaces each of the first count elements, a vertex or {@link #SKIPPED}, by that vertex's value.
     *
     * @param getValue returns the value of a local vertex by its index. It must not be negative, nor read elements.
     */
    public static void replaceVertices(
            Worker worker, LongArray elements, int count, IntToLongFunction getValue, Runnable next) {
        var lookup = new VertexLookup(worker, elements, count, getValue);
        worker.runExchange(lookup, () -> worker.forEachIndex(count, lookup::resolveReference, next));
    }

    @Override
    public boolean produceRecords(Outbox outbox) {
        int end = nextPosition + Math.min(SLICE_SIZE, count - nextPosition);
        for (int position = nextPosition; position < end; position++) {
            long vertex = elements.get(position);
            if (vertex == SKIPPED) {
                continue;
            }
            int slot = CacheSlots.getSlot(vertex, cachedVertices.length);
            if (cachedVertices[slot] == vertex) {
                elements.set(position, SKIPPED - 1 - cachedPositions[slot]);
            } else {
                cachedVertices[slot] = vertex;
                cachedPositions[slot] = position;
                outbox.beginRequest(Vertices.getOwner(vertex), position).writeInt(Vertices.getIndex(vertex));
            }
        }
        nextPosition = end;
        return end < count;
    }

    @Override
    public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
        // A loop of its own, so that the cache misses overlap.
        long[] values = new long[records.getRemaining() / Integer.BYTES];
        for (int index = 0; index < values.length; index++) {
            values[index] = getValue.applyAsLong(records.readInt());
        }
        for (long value : values) {
            reply.writeVarint(value);
        }
    }

    @Override
    public void handleReply(IntList tags, ByteReader reply) {
        for (int index = 0; index < tags.size(); index++) {
            elements.set(tags.getInt(index), reply.readVarint());
        }
    }

    /** An element below SKIPPED refers to an earlier position with the same vertex. */
    private void resolveReference(int position) {
        long element = elements.get(position);
        if (element < SKIPPED) {
            elements.set(position, elements.get((int) (SKIPPED - 1 - element)));
        }
    }
}
