package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.protocol.job.JobMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;

/** A first-in, first-out queue of pairs of longs. It spills to disk if memory is short. */
final class PairQueue {
    private static final int PAIR_BYTES = 2 * Long.BYTES;

    private final JobMemory memory;
    private final ArrayDeque<MemorySegment> pages = new ArrayDeque<>();
    private int writeOffset = JobMemory.SPILL_PAGE_BYTES;
    private int readOffset;
    private long count;

    PairQueue(JobMemory memory) {
        this.memory = memory;
    }

    long getCount() {
        return count;
    }

    void addPair(long first, long second) {
        if (writeOffset == JobMemory.SPILL_PAGE_BYTES) {
            pages.addLast(memory.allocateSpillPage());
            writeOffset = 0;
        }
        MemorySegment page = pages.getLast();
        page.set(Segments.LONG, writeOffset, first);
        page.set(Segments.LONG, writeOffset + Long.BYTES, second);
        writeOffset += PAIR_BYTES;
        count++;
    }

    /** Returns the first element of the oldest pair. */
    long getFirst() {
        return pages.getFirst().get(Segments.LONG, readOffset);
    }

    long getSecond() {
        return pages.getFirst().get(Segments.LONG, readOffset + Long.BYTES);
    }

    void removePair() {
        count--;
        readOffset += PAIR_BYTES;
        if (readOffset == JobMemory.SPILL_PAGE_BYTES) {
            memory.recycleSpillPage(pages.removeFirst());
            readOffset = 0;
        }
    }
}
