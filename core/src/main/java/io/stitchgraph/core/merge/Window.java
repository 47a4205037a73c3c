package io.stitchgraph.core.merge;

import static io.stitchgraph.core.memory.Segments.INT;
import static io.stitchgraph.core.memory.Segments.LONG;
import static io.stitchgraph.core.merge.WindowGeneration.BODY_OFFSET;
import static io.stitchgraph.core.merge.WindowGeneration.HEADER_OFFSET;
import static io.stitchgraph.core.merge.WindowGeneration.KEY_FLAG;
import static io.stitchgraph.core.merge.WindowGeneration.LABEL_OFFSET;

import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The keys and labels that changed after the floor version, in two generations of append-only entries.
 * Single-threaded.
 *
 * <p>One fixed table of hash chains covers both generations. A chain runs from newer to older entries, and a reference
 * to an entry includes its generation number. Dropping a generation therefore touches neither the table nor any entry:
 * a reference to a dropped generation ends its chain.
 *
 * <p>A reference has 64 bits: a generation number, a Bloom filter of the hashes in the rest of the chain, and an
 * address. The filter lets most lookups of an absent key end at the table. {@link WindowGeneration} has the layout of
 * an entry.
 *
 * <p>The first state of a label for two new nodes is in a {@link NewPairTable} instead. An entry overrides it.
 */
final class Window {
    static final long NO_ENTRY = 0;
    static final int MAX_BODY_BYTES = 32 + MutableShardSet.MAX_ENCODED_BYTES;

    private static final int ADDRESS_BITS = 35;
    private static final int FILTER_BITS = 16;
    private static final int GENERATION_SHIFT = ADDRESS_BITS + FILTER_BITS;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final long FILTER_MASK = ((1L << FILTER_BITS) - 1) << ADDRESS_BITS;
    private static final long GENERATION_MASK = -1L >>> GENERATION_SHIFT;
    private static final int MIN_CHAIN_COUNT = 1024;
    /** A checkpoint captures two generations. */
    private static final int MAX_DROPPED_GENERATIONS = 2;

    /**
     * Generation numbers wrap around. Each rotation therefore clears the dead references in one of this many parts of
     * the table, which removes every one before its number is used again.
     */
    private static final int SWEEP_PART_COUNT = MIN_CHAIN_COUNT;

    /** Bounds the time for which {@link #proveNoNewKey} delays the next version. */
    private static final int MAX_SCANNED_ENTRY_COUNT = 1 << 18;

    private final Memory memory;
    private final int generationEntryCount;
    private final int shardCount;
    private final MemorySegment chainHeads;
    private final int hashShift;
    /** Receives the prefetched values, so that the compiler keeps their loads. */
    private final long[] scratch = new long[EntryBatch.CAPACITY];

    private final long[] replacedLabels = new long[EntryBatch.CAPACITY];
    /** Kept for their pages, because a new page costs a page fault for every 4 KiB. */
    private final List<WindowGeneration> droppedGenerations = new ArrayList<>();

    private WindowGeneration previous;
    private WindowGeneration current;
    private long generationNumber = 2;

    Window(int generationEntryCount, int shardCount, Memory memory) {
        this.shardCount = shardCount;
        this.memory = memory;
        this.generationEntryCount = generationEntryCount;
        // The lower bound keeps the chains short when one version has more entries than a generation.
        long chainCount = HashCommon.nextPowerOfTwo(Math.max(4L * generationEntryCount, MIN_CHAIN_COUNT));
        this.chainHeads = memory.allocate(chainCount * Long.BYTES);
        // Random writes would soon touch every page. Taking the page faults now keeps them out of the first versions.
        chainHeads.fill((byte) 0);
        this.hashShift = Long.numberOfLeadingZeros(chainCount - 1);
        this.previous = new WindowGeneration(new PagedArena(memory::allocate), shardCount, 0);
        this.current = new WindowGeneration(new PagedArena(memory::allocate), shardCount, 0);
    }

    static long hashLabel(long label) {
        return HashCommon.murmurHash3(label);
    }

    long getFloor() {
        return previous.baseVersion;
    }

    long getUsedBytes() {
        return chainHeads.byteSize() + previous.byteCount + current.byteCount;
    }

    /**
     * Prefetches the heads of up to {@link EntryBatch#CAPACITY} hashes from start to end, and the first entries of the
     * chains that may contain them.
     */
    void prefetchChains(long[] hashes, int start, int end) {
        prefetchHeads(hashes, start, end);
        int candidateCount = 0;
        for (int index = start; index < end; index++) {
            long head = scratch[index - start];
            scratch[candidateCount] = head;
            candidateCount += mayContain(head, hashes[index]) ? 1 : 0;
        }
        prefetchEntries(candidateCount);
    }

    long findKey(byte[] key, int offset, int length, long hash) {
        for (long entry = chainHeads.get(LONG, getHeadOffset(hash)); mayContain(entry, hash); entry = getNext(entry)) {
            MemorySegment page = getPage(entry);
            long entryOffset = PagedArena.getOffset(entry);
            if (page.get(INT, entryOffset + HEADER_OFFSET) == (length << 1 | KEY_FLAG)
                    && Segments.equalsBytes(page, entryOffset + BODY_OFFSET, key, offset, length)) {
                return entry;
            }
        }
        return NO_ENTRY;
    }

    long findLabel(long label, long hash) {
        for (long entry = chainHeads.get(LONG, getHeadOffset(hash)); mayContain(entry, hash); entry = getNext(entry)) {
            if (isEntryOfLabel(entry, label)) {
                return entry;
            }
        }
        return NO_ENTRY;
    }

    long getLabel(long entry) {
        return getPage(entry).get(LONG, PagedArena.getOffset(entry) + LABEL_OFFSET);
    }

    /** Replaces the label of a key entry of the version that is being stitched. */
    void setLabel(long entry, long label) {
        current.arena.getPage(entry & ADDRESS_MASK).set(LONG, PagedArena.getOffset(entry) + LABEL_OFFSET, label);
    }

    /** Appends the body to target, and returns its length. */
    int copyBody(long entry, ByteWriter target) {
        MemorySegment page = getPage(entry);
        long offset = PagedArena.getOffset(entry);
        int length = page.get(INT, offset + HEADER_OFFSET) >>> 1;
        byte[] array = target.reserveBytes(length + Long.BYTES);
        int index = 0;
        do {
            Segments.ARRAY_LONG.set(array, target.getLength() + index, page.get(LONG, offset + BODY_OFFSET + index));
            index += Long.BYTES;
        } while (index < length);
        target.truncate(target.getLength() + length);
        return length;
    }

    /** Like {@link #copyBody}, for the first state of a new pair. Returns 0 if the window lacks that. */
    int copyNewPairBody(long label, ByteWriter target) {
        int secondShard = Math.max(current.newPairs.findSecondShard(label), previous.newPairs.findSecondShard(label));
        if (secondShard == NewPairTable.ABSENT) {
            return 0;
        }
        int length = NewPairTable.writeBody(label, secondShard, target.reserveBytes(Long.BYTES), target.getLength());
        target.truncate(target.getLength() + length);
        return length;
    }

    /** Adds the newest label of a home shard, which has two nodes and no ban. It counts as the entry that a restore makes of it. */
    void addNewPair(long label, int secondShard, int bodyLength) {
        current.newPairs.addPair(label, secondShard);
        current.entryCount++;
        current.byteCount += BODY_OFFSET + bodyLength;
    }

    /** Adds an absent key, and returns its entry. */
    long addKey(byte[] key, int offset, int length, long hash, long label) {
        return appendEntry(hash, label, length << 1 | KEY_FLAG, key, offset);
    }

    /**
     * Adds the keys of batch from index start on, for as long as the filter shows that they are absent. Returns the
     * index of the first key that it did not add.
     */
    int addAbsentKeys(EntryBatch batch, byte[] array, int start) {
        return appendEntries(batch, array, start, KEY_FLAG);
    }

    /** Adds the state of a label that has no entry. */
    void addLabel(long label, byte[] body, int offset, int length) {
        appendEntry(hashLabel(label), label, length << 1, body, offset);
    }

    /** Has the effect of {@link #removeLabel} and {@link #addLabel} for each element of batch. */
    void replaceLabels(EntryBatch batch, byte[] array) {
        prefetchHeads(batch.hashes, 0, batch.count);
        int replacedCount = 0;
        for (int index = 0; index < batch.count; index++) {
            scratch[replacedCount] = batch.entries[index];
            replacedLabels[replacedCount] = batch.labels[index];
            replacedCount += Math.abs(Long.signum(batch.entries[index]));
        }
        prefetchEntries(replacedCount);
        for (int index = 0; index < replacedCount; index++) {
            removeLabel(replacedLabels[index]);
        }
        for (int index = appendEntries(batch, array, 0, 0);
                index < batch.count;
                index = appendEntries(batch, array, index + 1, 0)) {
            addLabel(batch.labels[index], array, batch.offsets[index], batch.lengths[index]);
        }
    }

    /** Unlinks the entry of label, if it has one, so that a label that changes often does not lengthen its chain. */
    void removeLabel(long label) {
        MemorySegment referencePage = chainHeads;
        long hash = hashLabel(label);
        long referenceOffset = getHeadOffset(hash);
        for (long entry = chainHeads.get(LONG, referenceOffset); mayContain(entry, hash); entry = getNext(entry)) {
            if (isEntryOfLabel(entry, label)) {
                referencePage.set(LONG, referenceOffset, keepIfLive(getNext(entry)));
                return;
            }
            referencePage = getPage(entry);
            referenceOffset = PagedArena.getOffset(entry);
        }
    }

    /** Must follow the last change of each version. */
    void finishVersion(long version) {
        if (current.entryCount >= generationEntryCount) {
            startGeneration(version);
        }
    }

    /** Drops the older generation, and starts one for the versions after baseVersion. */
    void startGeneration(long baseVersion) {
        droppedGenerations.add(previous);
        PagedArena arena = acquireArena();
        previous = current;
        current = new WindowGeneration(arena, shardCount, baseVersion);
        generationNumber = (generationNumber + 1) & GENERATION_MASK;
        long partBytes = chainHeads.byteSize() / SWEEP_PART_COUNT;
        long partOffset = generationNumber % SWEEP_PART_COUNT * partBytes;
        for (long offset = partOffset; offset < partOffset + partBytes; offset += Long.BYTES) {
            chainHeads.set(LONG, offset, keepIfLive(chainHeads.get(LONG, offset)));
        }
    }

    /** See {@link Stitcher#proveNoNewKey}. version is the newest one. */
    boolean proveNoNewKey(long afterVersion, long version, Predicate<byte[]> condition) {
        if (current.entryCount > MAX_SCANNED_ENTRY_COUNT) {
            startGeneration(version);
        }
        return current.baseVersion <= afterVersion && !current.containsKey(condition);
    }

    /** Returns both generations, the older one first. */
    List<WindowGeneration.Snapshot> captureGenerations() {
        return List.of(previous.captureSnapshot(), current.captureSnapshot());
    }

    /** Returns an empty arena. Its addresses do not depend on whether its pages are reused. */
    private PagedArena acquireArena() {
        for (int index = droppedGenerations.size() - 1; index >= 0; index--) {
            if (!droppedGenerations.get(index).isCaptured()) {
                PagedArena arena = droppedGenerations.remove(index).arena;
                arena.clear();
                return arena;
            }
        }
        if (droppedGenerations.size() > MAX_DROPPED_GENERATIONS) {
            droppedGenerations.removeFirst();
        }
        return new PagedArena(memory::allocate);
    }

    private void prefetchHeads(long[] hashes, int start, int end) {
        for (int index = start; index < end; index++) {
            scratch[index - start] = chainHeads.get(LONG, getHeadOffset(hashes[index]));
        }
    }

    /** Prefetches the entries whose references are at the start of scratch. */
    private void prefetchEntries(int count) {
        for (int index = 0; index < count; index++) {
            scratch[index] = getArena(scratch[index]).prefetchRecord(scratch[index] & ADDRESS_MASK);
        }
    }

    /**
     * Appends the entries from index start on, and returns the index of the first that does not fit into the page or is
     * a key that may be present. For short bodies the loop makes no call, which keeps its variables in registers.
     */
    private int appendEntries(EntryBatch batch, byte[] array, int start, int keyFlag) {
        MemorySegment heads = chainHeads;
        long address = reserveEntry(BODY_OFFSET);
        MemorySegment page = current.arena.getPage(address);
        long offset = PagedArena.getOffset(address);
        long pageAddress = address - offset;
        int maxOffset = PagedArena.getPageLimit(address) - BODY_OFFSET;
        int index = start;
        for (; index < batch.count; index++) {
            long hash = batch.hashes[index];
            long next = keepIfLive(heads.get(LONG, getHeadOffset(hash)));
            int length = batch.lengths[index];
            if (offset + length > maxOffset || (keyFlag == KEY_FLAG && (~next & getFilterBits(hash)) == 0)) {
                break;
            }
            batch.entries[index] = createReference(pageAddress + offset, hash, next);
            writeHeader(page, offset, next, batch.labels[index], length << 1 | keyFlag);
            if (length <= Segments.SHORT_COPY_BYTES) {
                Segments.writeShortBytes(page, offset + BODY_OFFSET, array, batch.offsets[index]);
            } else {
                Segments.writeBytes(page, offset + BODY_OFFSET, array, batch.offsets[index], length);
            }
            heads.set(LONG, getHeadOffset(hash), batch.entries[index]);
            offset += BODY_OFFSET + length;
        }
        commitEntries(address, offset, index - start);
        return index;
    }

    private long appendEntry(long hash, long label, int header, byte[] body, int bodyOffset) {
        int length = header >>> 1;
        long address = reserveEntry(BODY_OFFSET + length);
        MemorySegment page = current.arena.getPage(address);
        long offset = PagedArena.getOffset(address);
        long next = keepIfLive(chainHeads.get(LONG, getHeadOffset(hash)));
        long entry = createReference(address, hash, next);
        writeHeader(page, offset, next, label, header);
        Segments.writeBytes(page, offset + BODY_OFFSET, body, bodyOffset, length);
        chainHeads.set(LONG, getHeadOffset(hash), entry);
        commitEntries(address, offset + BODY_OFFSET + length, 1);
        return entry;
    }

    private long createReference(long address, long hash, long next) {
        return generationNumber << GENERATION_SHIFT | (next & FILTER_MASK) | getFilterBits(hash) | address;
    }

    private long reserveEntry(int entryBytes) {
        long address = current.arena.reserveRecord(entryBytes, 0);
        if (address > ADDRESS_MASK) {
            throw new IllegalStateException("a window generation is full at byteCount=" + current.byteCount);
        }
        return address;
    }

    private static void writeHeader(MemorySegment page, long offset, long next, long label, int header) {
        page.set(LONG, offset, next);
        page.set(LONG, offset + LABEL_OFFSET, label);
        page.set(INT, offset + HEADER_OFFSET, header);
    }

    private void commitEntries(long firstAddress, long endOffset, int entryCount) {
        current.arena.commitRecord(endOffset);
        current.entryCount += entryCount;
        current.byteCount += endOffset - PagedArena.getOffset(firstAddress);
    }

    private long getHeadOffset(long hash) {
        return (hash >>> hashShift) * Long.BYTES;
    }

    /** Uses bits that choose neither the shard nor the chain. */
    private static long getFilterBits(long hash) {
        return (1L << (hash & (FILTER_BITS - 1)) | 1L << (hash >>> 4 & (FILTER_BITS - 1))) << ADDRESS_BITS;
    }

    private boolean mayContain(long chain, long hash) {
        return (~keepIfLive(chain) & getFilterBits(hash)) == 0;
    }

    /** Returns NO_ENTRY for a reference to a dropped generation, without a branch, which would be unpredictable. */
    private long keepIfLive(long entry) {
        long age = (generationNumber - (entry >>> GENERATION_SHIFT)) & GENERATION_MASK;
        return entry & ((age - 2) >> (Long.SIZE - 1));
    }

    private boolean isEntryOfLabel(long entry, long label) {
        return getLabel(entry) == label
                && (getPage(entry).get(INT, PagedArena.getOffset(entry) + HEADER_OFFSET) & KEY_FLAG) == 0;
    }

    private long getNext(long entry) {
        return getPage(entry).get(LONG, PagedArena.getOffset(entry));
    }

    private MemorySegment getPage(long entry) {
        return getArena(entry).getPage(entry & ADDRESS_MASK);
    }

    private PagedArena getArena(long entry) {
        return entry >>> GENERATION_SHIFT == generationNumber ? current.arena : previous.arena;
    }
}
