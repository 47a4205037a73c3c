package io.stitchgraph.core;

import static io.stitchgraph.core.Segments.INT;
import static io.stitchgraph.core.Segments.LONG;

import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys and labels that changed after the floor version, in two generations of append-only entries.
 * Single-threaded.
 *
 * <p>One fixed table of hash chains covers both generations. A chain runs from newer to older entries, and a reference
 * to an entry includes its generation number. Dropping a generation therefore touches neither the table nor any entry:
 * a reference to a dropped generation ends its chain.
 *
 * <p>A reference has 64 bits: a generation number, a Bloom filter of the hashes in the rest of the chain, and an
 * address. The filter lets most lookups of an absent key end at the table. An entry has these fields:
 *
 * <pre>
 * long    next entry in the chain
 * long    label: the subject of a label entry, or the first label of a key entry
 * int     body length &lt;&lt; 1, plus 1 in a key entry
 *         body: the key, or the label's state in the stitcher's encoding
 * </pre>
 */
final class Window {
    static final long NO_ENTRY = 0;
    static final int MAX_BODY_BYTES = 32 + MutableShardSet.MAX_ENCODED_BYTES;

    private static final int LABEL_OFFSET = 8;
    private static final int HEADER_OFFSET = 16;
    private static final int BODY_OFFSET = 20;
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

    private static final class Generation {
        final PagedArena arena;

        /** The generation has the changes of the versions after this one. */
        final long baseVersion;

        long entryCount;
        long byteCount;

        final List<GenerationSnapshot> snapshots = new ArrayList<>();

        Generation(PagedArena arena, long baseVersion) {
            this.arena = arena;
            this.baseVersion = baseVersion;
        }

        /** Returns whether a checkpoint may still read the pages, which then must not be reused. */
        boolean isCaptured() {
            return snapshots.stream().anyMatch(snapshot -> !snapshot.isReleased);
        }
    }

    /** Receives an entry, whose body is at the start of the array. */
    interface EntryVisitor {
        void visitEntry(boolean isKey, long label, byte[] body, int bodyLength);
    }

    /** The entries of a generation. Any thread may read them, because it ignores the chains, which do change. */
    static final class GenerationSnapshot {
        final long baseVersion;
        private final MemorySegment[] slices;
        private volatile boolean isReleased;

        private GenerationSnapshot(long baseVersion, MemorySegment[] slices) {
            this.baseVersion = baseVersion;
            this.slices = slices;
        }

        /** Visits the entries, and then lets the window reuse their pages. */
        void drainEntries(EntryVisitor visitor) {
            if (isReleased) {
                throw new IllegalStateException("the snapshot with baseVersion=" + baseVersion + " was already read");
            }
            byte[] body = new byte[MAX_BODY_BYTES];
            for (MemorySegment slice : slices) {
                for (long offset = 0; offset < slice.byteSize(); ) {
                    int header = slice.get(INT, offset + HEADER_OFFSET);
                    int length = header >>> 1;
                    Segments.readBytes(slice, offset + BODY_OFFSET, body, length);
                    visitor.visitEntry((header & 1) != 0, slice.get(LONG, offset + LABEL_OFFSET), body, length);
                    offset += BODY_OFFSET + length;
                }
            }
            isReleased = true;
        }
    }

    private final Memory memory;
    private final int generationEntryCount;
    private final MemorySegment chainHeads;
    private final int hashShift;
    /** Kept for their pages, because a new page costs a page fault for every 4 KiB. */
    private final List<Generation> droppedGenerations = new ArrayList<>();

    private Generation previous;
    private Generation current;
    private long generationNumber = 2;

    Window(int generationEntryCount, Memory memory) {
        this.memory = memory;
        this.generationEntryCount = generationEntryCount;
        // The lower bound keeps the chains short when one version has more entries than a generation.
        long chainCount = HashCommon.nextPowerOfTwo(Math.max(4L * generationEntryCount, MIN_CHAIN_COUNT));
        this.chainHeads = memory.allocate(chainCount * Long.BYTES);
        // Random writes would soon touch every page. Taking the page faults now keeps them out of the first versions.
        chainHeads.fill((byte) 0);
        this.hashShift = Long.numberOfLeadingZeros(chainCount - 1);
        this.previous = new Generation(new PagedArena(memory::allocate), 0);
        this.current = new Generation(new PagedArena(memory::allocate), 0);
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

    /** Prefetches the chain heads of the first count hashes by loading them into scratch. */
    void prefetchHeads(long[] hashes, int count, long[] scratch) {
        for (int index = 0; index < count; index++) {
            scratch[index] = chainHeads.get(LONG, getHeadOffset(hashes[index]));
        }
    }

    /** Prefetches the heads, and the first entries of the chains that may contain the hashes. Overwrites scratch. */
    void prefetchChains(long[] hashes, int count, long[] scratch) {
        prefetchHeads(hashes, count, scratch);
        int candidateCount = 0;
        for (int index = 0; index < count; index++) {
            scratch[candidateCount] = scratch[index];
            candidateCount += mayContain(scratch[index], hashes[index]) ? 1 : 0;
        }
        for (int index = 0; index < candidateCount; index++) {
            scratch[index] = getArena(scratch[index]).prefetchRecord(scratch[index] & ADDRESS_MASK);
        }
    }

    long findKey(byte[] key, int offset, int length, long hash) {
        for (long entry = chainHeads.get(LONG, getHeadOffset(hash)); mayContain(entry, hash); entry = getNext(entry)) {
            MemorySegment page = getPage(entry);
            long entryOffset = PagedArena.getOffset(entry);
            if (page.get(INT, entryOffset + HEADER_OFFSET) == (length << 1 | 1)
                    && Segments.equalsBytes(page, entryOffset + BODY_OFFSET, key, offset, length)) {
                return entry;
            }
        }
        return NO_ENTRY;
    }

    long findLabel(long label) {
        long hash = hashLabel(label);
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
        getPage(entry).set(LONG, PagedArena.getOffset(entry) + LABEL_OFFSET, label);
    }

    /** Copies the body to the start of target, and returns its length. */
    int readBody(long entry, byte[] target) {
        MemorySegment page = getPage(entry);
        int length = page.get(INT, PagedArena.getOffset(entry) + HEADER_OFFSET) >>> 1;
        Segments.readBytes(page, PagedArena.getOffset(entry) + BODY_OFFSET, target, length);
        return length;
    }

    /** Adds an absent key, and returns its entry. */
    long addKey(byte[] key, int offset, int length, long hash, long label) {
        return appendEntry(hash, label, length << 1 | 1, key, offset);
    }

    /**
     * Adds the keys of batch from index start on, for as long as they are short and the filter shows that they are
     * absent. Returns the index at which it stopped. The labels of the new entries count down from firstLabel.
     *
     * @param array has {@link Segments#SHORT_COPY_BYTES} from the start of each key
     * @param entries receives each entry at the index of its key
     */
    int addAbsentKeys(
            ChangeBatch batch, byte[] array, long[] hashes, int start, int end, long firstLabel, long[] entries) {
        long[] labels = batch.labels;
        int[] keyOffsets = batch.keyOffsets;
        int[] keyLengths = batch.keyLengths;
        MemorySegment heads = chainHeads;
        long address = reserveEntry(BODY_OFFSET + Segments.SHORT_COPY_BYTES);
        MemorySegment page = current.arena.getPage(address);
        long offset = PagedArena.getOffset(address);
        long pageAddress = address - offset;
        int maxOffset = PagedArena.getPageLimit(address) - BODY_OFFSET - Segments.SHORT_COPY_BYTES;
        int index = start;
        for (; index < end && offset <= maxOffset; index++) {
            long hash = hashes[index];
            long next = keepIfLive(heads.get(LONG, getHeadOffset(hash)));
            int length = keyLengths[index];
            if (labels[index] != Labels.NONE
                    || length > Segments.SHORT_COPY_BYTES
                    || (~next & getFilterBits(hash)) == 0) {
                break;
            }
            entries[index] = createReference(pageAddress + offset, hash, next);
            writeHeader(page, offset, next, firstLabel - (index - start), length << 1 | 1);
            Segments.writeShortBytes(page, offset + BODY_OFFSET, array, keyOffsets[index]);
            heads.set(LONG, getHeadOffset(hash), entries[index]);
            offset += BODY_OFFSET + length;
        }
        commitEntries(address, offset, index - start);
        return index;
    }

    /** Adds the state of a label that has no entry. */
    void addLabel(long label, byte[] body, int offset, int length) {
        appendEntry(hashLabel(label), label, length << 1, body, offset);
    }

    /**
     * Like {@link #addLabel} for each index from start on, with a body of up to 8 bytes in little-endian order. Returns
     * the index at which the page was full, or end.
     */
    int addShortLabels(long[] labels, long[] hashes, long[] bodies, int[] lengths, int start, int end) {
        MemorySegment heads = chainHeads;
        long address = reserveEntry(BODY_OFFSET + Long.BYTES);
        MemorySegment page = current.arena.getPage(address);
        long offset = PagedArena.getOffset(address);
        long pageAddress = address - offset;
        int maxOffset = PagedArena.getPageLimit(address) - BODY_OFFSET - Long.BYTES;
        int index = start;
        for (; index < end && offset <= maxOffset; index++) {
            long hash = hashes[index];
            long next = keepIfLive(heads.get(LONG, getHeadOffset(hash)));
            writeHeader(page, offset, next, labels[index], lengths[index] << 1);
            page.set(LONG, offset + BODY_OFFSET, bodies[index]);
            heads.set(LONG, getHeadOffset(hash), createReference(pageAddress + offset, hash, next));
            offset += BODY_OFFSET + lengths[index];
        }
        commitEntries(address, offset, index - start);
        return index;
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
        current = new Generation(arena, baseVersion);
        generationNumber = (generationNumber + 1) & GENERATION_MASK;
        long partBytes = chainHeads.byteSize() / SWEEP_PART_COUNT;
        long partOffset = generationNumber % SWEEP_PART_COUNT * partBytes;
        for (long offset = partOffset; offset < partOffset + partBytes; offset += Long.BYTES) {
            chainHeads.set(LONG, offset, keepIfLive(chainHeads.get(LONG, offset)));
        }
    }

    /** Returns both generations, the older one first. */
    List<GenerationSnapshot> captureGenerations() {
        return List.of(captureGeneration(previous), captureGeneration(current));
    }

    private static GenerationSnapshot captureGeneration(Generation generation) {
        var snapshot = new GenerationSnapshot(generation.baseVersion, generation.arena.getCommittedSlices());
        generation.snapshots.removeIf(older -> older.isReleased);
        generation.snapshots.add(snapshot);
        return snapshot;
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
                && (getPage(entry).get(INT, PagedArena.getOffset(entry) + HEADER_OFFSET) & 1) == 0;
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
