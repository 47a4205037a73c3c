package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;

/**
 * The last link and the last summary that a stage's deferred chunks have for each label, outside the heap. Entries are
 * visited in the order in which their labels first occurred, which is equal on all replicas. Single-threaded.
 */
final class DeferredRecords {
    // An entry: the label, the label that it is mapped to or NONE, and the address of its summary or NULL.
    private static final int TARGET_OFFSET = Long.BYTES;
    private static final int SUMMARY_OFFSET = 2 * Long.BYTES;
    private static final int ENTRY_BYTES = 3 * Long.BYTES;

    // A summary: the size, the banned count, the length of the shard set and its bytes.
    private static final int SHARDS_LENGTH_OFFSET = 2 * Long.BYTES;
    private static final int SHARDS_OFFSET = SHARDS_LENGTH_OFFSET + Short.BYTES;

    private final PagedArena entries;
    private final PagedArena summaries;
    private final HashIndex entriesByLabel;
    private final byte[] shardsBuffer = new byte[MutableShardSet.MAX_ENCODED_BYTES];
    private final Prefetcher prefetcher;
    private final long[] hashes = new long[DeltaBatch.CAPACITY];
    private long entryCount;

    DeferredRecords(Memory memory, Prefetcher prefetcher) {
        this.prefetcher = prefetcher;
        entries = new PagedArena(memory::allocate);
        summaries = new PagedArena(memory::allocate);
        entriesByLabel = new HashIndex(memory, prefetcher, entries, entry -> HashCommon.murmurHash3(getLabel(entry)));
    }

    void putLink(long absorbedLabel, long label) {
        setField(findOrAddEntry(absorbedLabel), TARGET_OFFSET, label == absorbedLabel ? Labels.NONE : label);
    }

    /** A size of 0 ends the label. */
    void putSummary(long label, long size, long bannedCount, byte[] array, int shardsOffset, int shardsLength) {
        long summary = summaries.reserveRecord(SHARDS_OFFSET + shardsLength, 0);
        MemorySegment page = summaries.getPage(summary);
        long offset = PagedArena.getOffset(summary);
        page.set(LONG, offset, size);
        page.set(LONG, offset + Long.BYTES, bannedCount);
        page.set(Segments.SHORT, offset + SHARDS_LENGTH_OFFSET, (short) shardsLength);
        Segments.writeBytes(page, offset + SHARDS_OFFSET, array, shardsOffset, shardsLength);
        summaries.commitRecord(offset + SHARDS_OFFSET + shardsLength);
        setField(findOrAddEntry(label), SUMMARY_OFFSET, summary);
    }

    /** Returns NULL if there is none. */
    long getFirstEntry() {
        return entries.getFirstRecord();
    }

    long getNextEntry(long entry) {
        return entries.getFollowingRecord(entry, PagedArena.getOffset(entry) + ENTRY_BYTES);
    }

    long getLabel(long entry) {
        return getField(entry, 0);
    }

    /** Sets each of the first count targets to the end of the chain of mappings from its entry, or to NONE. */
    void findTargets(long[] batchEntries, int count, long[] targets) {
        for (int index = 0; index < count; index++) {
            hashes[index] = HashCommon.murmurHash3(getField(batchEntries[index], TARGET_OFFSET));
        }
        entriesByLabel.prefetchBuckets(hashes, count, targets);
        prefetcher.loadLines();
        for (int index = 0; index < count; index++) {
            prefetcher.addRecord(entries, entriesByLabel.findFirstCandidate(hashes[index]));
        }
        prefetcher.loadLines();
        for (int index = 0; index < count; index++) {
            targets[index] = findTarget(batchEntries[index]);
        }
    }

    private long findTarget(long entry) {
        long target = Labels.NONE;
        long stepCount = 0;
        for (long current = entry; isMapped(current); current = findEntry(target)) {
            target = getField(current, TARGET_OFFSET);
            if (++stepCount > entryCount) {
                throw new IllegalStateException("the mappings from label=" + getLabel(entry) + " have a cycle");
            }
        }
        // Path compression.
        for (long current = entry; stepCount > 1; stepCount--) {
            long next = findEntry(getField(current, TARGET_OFFSET));
            setField(current, TARGET_OFFSET, target);
            current = next;
        }
        return target;
    }

    /** Appends the summary of entry to store, if it has one. */
    void appendSummary(long entry, long version, SummaryStore store) {
        long summary = getField(entry, SUMMARY_OFFSET);
        if (summary == NULL) {
            return;
        }
        if (summaries.getPage(summary).get(LONG, PagedArena.getOffset(summary)) == 0) {
            store.endLabel(getLabel(entry), version);
        } else {
            MemorySegment page = summaries.getPage(summary);
            long offset = PagedArena.getOffset(summary);
            int shardsLength = page.get(Segments.SHORT, offset + SHARDS_LENGTH_OFFSET);
            Segments.readBytes(page, offset + SHARDS_OFFSET, shardsBuffer, shardsLength);
            store.appendSummary(
                    getLabel(entry),
                    version,
                    page.get(LONG, offset),
                    page.get(LONG, offset + Long.BYTES),
                    shardsBuffer,
                    0,
                    shardsLength);
        }
    }

    long getAllocatedBytes() {
        return entries.getAllocatedBytes() + summaries.getAllocatedBytes() + entriesByLabel.getAllocatedBytes();
    }

    private boolean isMapped(long entry) {
        return entry != NULL && getField(entry, TARGET_OFFSET) != Labels.NONE;
    }

    private long findEntry(long label) {
        long entry = entriesByLabel.findFirstCandidate(HashCommon.murmurHash3(label));
        while (entry != NULL && getLabel(entry) != label) {
            entry = entriesByLabel.findNextCandidate();
        }
        return entry;
    }

    private long findOrAddEntry(long label) {
        long entry = findEntry(label);
        if (entry == NULL) {
            entry = entries.reserveRecord(ENTRY_BYTES, 0);
            setField(entry, 0, label);
            entries.commitRecord(PagedArena.getOffset(entry) + ENTRY_BYTES);
            entriesByLabel.insertEntry(HashCommon.murmurHash3(label), entry);
            entryCount++;
        }
        return entry;
    }

    private long getField(long entry, int fieldOffset) {
        return entries.getPage(entry).get(LONG, PagedArena.getOffset(entry) + fieldOffset);
    }

    private void setField(long entry, int fieldOffset, long value) {
        entries.getPage(entry).set(LONG, PagedArena.getOffset(entry) + fieldOffset, value);
    }
}
