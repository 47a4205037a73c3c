package io.stitchgraph.protocol.restitch;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.job.JobMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;

/**
 * A first-in, first-out queue of pairs of longs. Full pages spill to disk if memory is short. Each is copied back and verified
 * before its first pair is returned, so a read throws {@link CorruptDataException} if the disk has damaged it.
 */
final class PairQueue {
    private static final int PAIR_BYTES = 2 * Long.BYTES;
    private static final int PAGE_BYTES = JobMemory.SPILL_PAGE_BYTES;

    private record FullPage(MemorySegment bytes, long checksum) {}

    private final JobMemory memory;
    private final ArrayDeque<FullPage> fullPages = new ArrayDeque<>();
    /** The pairs that follow fullPages. */
    private MemorySegment writePage = MemorySegment.NULL;

    /** The first of fullPages if isReadPageLoaded. */
    private MemorySegment readPage = MemorySegment.NULL;

    private boolean isReadPageLoaded;
    private int writeOffset;
    private int readOffset;
    private long count;

    PairQueue(JobMemory memory) {
        this.memory = memory;
    }

    long getCount() {
        return count;
    }

    void addPair(long first, long second) {
        if (writePage.byteSize() == 0) {
            writePage = memory.allocate(PAGE_BYTES);
        }
        writePage.set(Segments.LONG, writeOffset, first);
        writePage.set(Segments.LONG, writeOffset + Long.BYTES, second);
        writeOffset += PAIR_BYTES;
        count++;
        if (writeOffset == PAGE_BYTES) {
            fullPages.addLast(new FullPage(memory.allocateSpillPage().copyFrom(writePage), computeChecksum(writePage)));
            writeOffset = 0;
        }
    }

    /** Returns the first element of the oldest pair. */
    long getFirst() {
        return loadFirstPage().get(Segments.LONG, readOffset);
    }

    long getSecond() {
        return loadFirstPage().get(Segments.LONG, readOffset + Long.BYTES);
    }

    void removePair() {
        count--;
        readOffset += PAIR_BYTES;
        if (readOffset == PAGE_BYTES) {
            memory.recycleSpillPage(fullPages.removeFirst().bytes());
            isReadPageLoaded = false;
            readOffset = 0;
        }
    }

    private MemorySegment loadFirstPage() {
        FullPage page = fullPages.peekFirst();
        if (page == null) {
            return writePage;
        }
        if (!isReadPageLoaded) {
            if (readPage.byteSize() == 0) {
                readPage = memory.allocate(PAGE_BYTES);
            }
            if (computeChecksum(readPage.copyFrom(page.bytes())) != page.checksum()) {
                throw new CorruptDataException("a page of the job's scratch file has a wrong checksum");
            }
            isReadPageLoaded = true;
        }
        return readPage;
    }

    private static long computeChecksum(MemorySegment page) {
        HashStream64 stream = Hashing.komihash5_0().hashStream();
        for (int offset = 0; offset < PAGE_BYTES; offset += Long.BYTES) {
            stream.putLong(page.get(Segments.LONG, offset));
        }
        return stream.getAsLong();
    }
}
