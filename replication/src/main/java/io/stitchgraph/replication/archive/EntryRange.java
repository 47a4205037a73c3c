package io.stitchgraph.replication.archive;

import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.LogFrame;
import java.util.ArrayList;
import java.util.List;

/** The uncompressed content of a {@link LogFrame}. Immutable. */
record EntryRange(LogPosition previous, List<Entry> entries, long byteCount) {
    /** The entries of a stripe are archived by the same replicas. No range spans two stripes. */
    private static final int STRIPE_ENTRY_COUNT = 32;

    /** A range with one entry may be larger. */
    static final int MAX_BYTES = 256 << 10;

    /** Splits the entries after afterIndex into ranges, until lastIndex or maxBytes is reached. */
    static List<EntryRange> splitLog(GroupLog log, long afterIndex, long lastIndex, long maxBytes) {
        List<EntryRange> ranges = new ArrayList<>();
        long index = afterIndex;
        while (index < lastIndex && log.countBytes(afterIndex, index) < maxBytes) {
            long previousIndex = index;
            List<Entry> entries = new ArrayList<>();
            do {
                entries.add(log.getEntry(++index));
            } while (index < lastIndex
                    && index % STRIPE_ENTRY_COUNT != 0
                    && log.countBytes(previousIndex, index + 1) <= MAX_BYTES);
            ranges.add(new EntryRange(log.getPosition(previousIndex), entries, log.countBytes(previousIndex, index)));
        }
        return ranges;
    }

    static EntryRange decompressFrame(LogFrame frame) {
        return new EntryRange(frame.previous(), frame.decompressEntries(), frame.rawLength());
    }

    LogFrame compressEntries() {
        return LogFrame.compressEntries(previous, entries);
    }

    long getLastIndex() {
        return previous.index() + entries.size();
    }

    long getStripeNumber() {
        return previous.index() / STRIPE_ENTRY_COUNT;
    }

    /** Returns the part of this range that follows index. */
    EntryRange skipThrough(long index) {
        int skippedCount = (int) Math.max(0, index - previous.index());
        LogPosition position = previous;
        for (Entry entry : entries.subList(0, skippedCount)) {
            position = entry.computePosition(position);
        }
        return new EntryRange(position, entries.subList(skippedCount, entries.size()), byteCount);
    }
}
