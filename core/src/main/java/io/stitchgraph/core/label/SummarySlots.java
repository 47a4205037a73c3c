package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.Segments.INT;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * Maps the sequence numbers of a home shard to consecutive array indexes, without the labels that had ended or were
 * absorbed at its {@link LabelBase}. Each of those costs 1.5 bits. Single-threaded, except for {@link #findSlot}.
 */
final class SummarySlots {
    static final int NO_SLOT = -1;

    /** An element has a bit for each of 64 sequence numbers, and the slot of the first whose bit is set. */
    private final PagedArray words;

    private int baseSequence;
    private int baseSlotCount;

    SummarySlots(Memory memory) {
        words = new PagedArray(memory, Long.BYTES + Integer.BYTES);
    }

    /** Returns the highest sequence number that the base covers, or 0. */
    int getBaseSequence() {
        return baseSequence;
    }

    int findSlot(long sequence) {
        if (sequence > baseSequence) {
            return (int) (sequence - baseSequence - 1) + baseSlotCount;
        }
        if (sequence == 0) {
            return NO_SLOT;
        }
        int word = (int) (sequence / Long.SIZE);
        long bits = words.getPage(word).get(LONG, words.getOffset(word));
        return (bits & 1L << sequence) == 0
                ? NO_SLOT
                : words.getPage(word).get(INT, words.getOffset(word) + Long.BYTES)
                        + Long.bitCount(bits & ((1L << sequence) - 1));
    }

    /** Returns the number of slots of the labels up to sequence, which must be at least the base's. */
    int countSlots(int sequence) {
        return sequence - baseSequence + baseSlotCount;
    }

    /** Gives the next slot to sequence, and none to the numbers since the last call. */
    void addBaseLabel(int sequence) {
        skipThrough(sequence);
        int word = sequence / Long.SIZE;
        long offset = words.getOffset(word);
        MemorySegment page = words.prepareWrite(word, offset, Long.BYTES + Integer.BYTES);
        long bits = page.get(LONG, offset);
        if (bits == 0) {
            page.set(INT, offset + Long.BYTES, baseSlotCount);
        }
        page.set(LONG, offset, bits | 1L << sequence);
        baseSlotCount++;
    }

    /** Gives no slot to the numbers from the last call up to sequence. */
    void skipThrough(int sequence) {
        words.addHole(sequence / Long.SIZE + 1L);
        baseSequence = sequence;
    }

    long getAllocatedBytes() {
        return words.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        image.getFields().writeVarint(baseSequence).writeVarint(baseSlotCount);
        words.saveImage(image);
    }

    void loadImage(ImageReader image) {
        baseSequence = image.getFields().readVarint32();
        baseSlotCount = image.getFields().readVarint32();
        words.loadImage(image);
    }
}
