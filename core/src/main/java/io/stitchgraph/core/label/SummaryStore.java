package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.SHORT;
import static io.stitchgraph.core.memory.Segments.UINT40_BYTES;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.StoredSummary;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.SummaryRotation;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The summary histories of the labels whose home is one shard, by sequence number. Single-threaded.
 *
 * <p>An array element holds the newest history entry and the newest shard set. An encoded set of up to 5 bytes is
 * stored in the element. A longer one is in a buffer that is overwritten in place, and replaced when it is too small.
 *
 * <p>An entry of size 0 is a marker: the banned count says which delta history has the totals, or that the label has ended.
 */
final class SummaryStore {
    private static final int SHARDS_OFFSET = UINT40_BYTES;

    /** Set beside the history entry if the shard set field is the address of a buffer: a capacity and the bytes. */
    private static final long HAS_BUFFER = 1L << 39;

    private static final long MARKER_SIZE = 0;

    /** The totals are on the shard of each period, until the next entry. */
    private static final long ROTATED = 0;

    /** The totals are on this shard, in the marker's period. */
    private static final long ON_HOME_SHARD = 1;

    /** A removal has left the label without a member. */
    private static final long ENDED = 2;

    private static final byte[] NO_SHARDS = {};

    private final SummaryRotation rotation;
    private final int heavyThreshold;
    private final PagedArray elements;
    private final HistoryStore history;
    private final PagedArena buffers;
    private final SummarySlots slots;
    private int labelCount;

    /** Whether labels that were reserved before the base may precede the next one. */
    private boolean maySkipLabels;

    SummaryStore(int shardCount, int heavyThreshold, Memory memory) {
        this.rotation = SummaryRotation.create(shardCount, heavyThreshold);
        this.heavyThreshold = heavyThreshold;
        this.elements = new PagedArray(memory, 2 * UINT40_BYTES);
        this.history = new HistoryStore(memory);
        this.slots = new SummarySlots(memory);
        this.buffers = new PagedArena(memory::allocate);
    }

    /** Appends a summary. Labels must first appear in sequence order, unless they are reserved. A shardsLength of 0 keeps the shard set. */
    void appendSummary(
            long label, long version, long size, long bannedCount, byte[] array, int shardsOffset, int shardsLength) {
        if (getSlot(label) == SummarySlots.NO_SLOT) {
            return; // The label was not live at the base, so no read can ask for it.
        }
        skipLabelsBefore(Labels.getSequence(label));
        if (Labels.getSequence(label) == labelCount + 1L) {
            elements.ensureCapacity(slots.countSlots(++labelCount));
        } else if (!containsLabel(label)) {
            throw new IllegalStateException("label=%d does not follow sequence=%d".formatted(label, labelCount));
        }
        long offset = elements.getOffset(getSlot(label));
        MemorySegment page = elements.prepareWrite(getSlot(label), offset, 2 * UINT40_BYTES);
        long head = Segments.getUint40(page, offset);
        long bufferFlag = head & HAS_BUFFER;
        if (shardsLength > UINT40_BYTES || (shardsLength > 0 && bufferFlag != 0)) {
            long buffer = bufferFlag == 0 ? NULL : Segments.getUint40(page, offset + SHARDS_OFFSET);
            Segments.setUint40(
                    page, offset + SHARDS_OFFSET, writeBuffer(buffer, version, array, shardsOffset, shardsLength));
            bufferFlag = HAS_BUFFER;
        } else {
            Segments.writeBytes(page, offset + SHARDS_OFFSET, array, shardsOffset, shardsLength);
        }
        long newest = head & ~HAS_BUFFER;
        long entry = size == MARKER_SIZE && isSameMarker(newest, version, bannedCount)
                ? newest
                : history.appendEntry(newest, version, size, bannedCount);
        Segments.setUint40(page, offset, entry | bufferFlag);
    }

    /**
     * Like {@link #appendSummary}, for a record that the delta history keeps. Release 0.3.0 sent every summary of a heavy
     * component to its home shard, so all but the first of a period are left to the history.
     */
    void appendRecordedSummary(
            long label, long version, long size, long bannedCount, byte[] array, int shardsOffset, int shardsLength) {
        if (size >= heavyThreshold && hasEntry(label) && isInPeriod(getNewestEntry(label), version)) {
            appendSummary(label, version, MARKER_SIZE, ON_HOME_SHARD, array, shardsOffset, shardsLength);
        } else {
            appendSummary(label, version, size, bannedCount, array, shardsOffset, shardsLength);
        }
    }

    void appendRotationMarker(long label, long version, byte[] array, int shardsOffset, int shardsLength) {
        appendSummary(label, version, MARKER_SIZE, ROTATED, array, shardsOffset, shardsLength);
    }

    void endLabel(long label, long version) {
        appendSummary(label, version, MARKER_SIZE, ENDED, NO_SHARDS, 0, 0);
    }

    /** Lets the next count labels get their first summaries in any order, or never. Those may be hidden. */
    void reserveLabels(int firstSequence, int count) {
        skipLabelsBefore(firstSequence);
        labelCount += count;
        elements.addHole(slots.countSlots(labelCount));
    }

    /** Adds the next live label of a base. A size of 0 stands for a rotation marker. */
    void addBaseSummary(long label, long version, long size, long bannedCount, byte[] shards) {
        labelCount = (int) Labels.getSequence(label);
        slots.addBaseLabel(labelCount);
        elements.ensureCapacity(slots.countSlots(labelCount));
        appendSummary(label, version, size, size == MARKER_SIZE ? ROTATED : bannedCount, shards, 0, shards.length);
    }

    void endBase(int lastSequence) {
        slots.skipThrough(lastSequence);
        labelCount = lastSequence;
        maySkipLabels = true;
    }

    /** Returns whether a reference that {@link #findSummary} has returned is to the shard of each period. */
    boolean isRotated(long label, long version) {
        return history.getBannedCount(history.findEntry(getNewestEntry(label), version)) == ROTATED;
    }

    private void skipLabelsBefore(long sequence) {
        if (maySkipLabels && sequence > labelCount) {
            maySkipLabels = false;
            labelCount = (int) sequence - 1;
            elements.addHole(slots.countSlots(labelCount));
        }
    }

    private int getSlot(long label) {
        return slots.findSlot(Labels.getSequence(label));
    }

    void activateHiddenSummaries(long version) {
        history.activateHiddenEntries(version);
        buffers.activateHiddenPages(version);
    }

    /** The hidden summaries must all belong to the count labels from firstSequence on. */
    void dropHiddenSummaries(int firstSequence, int count) {
        elements.clearElements(slots.findSlot(firstSequence), slots.findSlot(firstSequence) + count);
        history.dropHiddenEntries();
        buffers.dropHiddenPages();
    }

    @Nullable
    StoredSummary findSummary(long label, long version) {
        long entry = hasEntry(label) ? history.findEntry(getNewestEntry(label), version) : NULL;
        if (entry == NULL) {
            return null;
        }
        ShardSet shards = readShards(getSlot(label));
        long size = history.getSize(entry);
        if (size != MARKER_SIZE) {
            return new Summary(size, history.getBannedCount(entry), shards);
        }
        if (history.getBannedCount(entry) == ENDED) {
            return null;
        }
        if (history.getBannedCount(entry) == ROTATED) {
            return new SummaryReference(rotation.getShard(label, version), version, shards);
        }
        long lastVersion = rotation.getFirstVersion(rotation.getPeriod(history.getVersion(entry)) + 1) - 1;
        return new SummaryReference(Labels.getHomeShard(label), Math.min(version, lastVersion), shards);
    }

    /** The first step of prefetching for {@link #appendSummary} with the first count labels. */
    void prefetchElements(long[] labels, int count, Prefetcher prefetcher) {
        for (int index = 0; index < count; index++) {
            if (containsLabel(labels[index])) {
                prefetcher.addElement(elements, getSlot(labels[index]));
            }
        }
    }

    /** The second step. */
    void prefetchNewestEntries(long[] labels, int count, Prefetcher prefetcher) {
        for (int index = 0; index < count; index++) {
            if (hasEntry(labels[index])) {
                history.prefetchEntry(getNewestEntry(labels[index]), prefetcher);
            }
        }
    }

    int getLabelCount() {
        return labelCount;
    }

    /** labelCount is also the root's sequence number for this shard, which is an int too. */
    double getLimitShare() {
        return Math.max(
                (double) labelCount / Integer.MAX_VALUE, Math.max(history.getLimitShare(), buffers.getLimitShare()));
    }

    long getAllocatedBytes() {
        return elements.getAllocatedBytes()
                + history.getAllocatedBytes()
                + buffers.getAllocatedBytes()
                + slots.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        image.getFields().writeVarint(labelCount);
        elements.saveImage(image);
        history.saveImage(image);
        buffers.saveImage(image);
    }

    void loadImage(ImageReader image) {
        labelCount = image.getFields().readVarint32();
        elements.loadImage(image);
        history.loadImage(image);
        buffers.loadImage(image);
    }

    /** Follows the image of an index that has a base. Returns the base's last sequence number. */
    int loadBaseImage(ImageReader image) {
        slots.loadImage(image);
        maySkipLabels = labelCount == slots.getBaseSequence();
        return slots.getBaseSequence();
    }

    void saveBaseImage(ImageWriter image) {
        slots.saveImage(image);
    }

    private boolean containsLabel(long label) {
        return Labels.getSequence(label) <= labelCount && getSlot(label) != SummarySlots.NO_SLOT;
    }

    /** Returns whether entry is a marker of that kind which holds at version too. */
    private boolean isSameMarker(long entry, long version, long kind) {
        return entry != NULL
                && history.getSize(entry) == MARKER_SIZE
                && history.getBannedCount(entry) == kind
                && (kind == ROTATED || isInPeriod(entry, version));
    }

    private boolean isInPeriod(long entry, long version) {
        return rotation.getPeriod(history.getVersion(entry)) == rotation.getPeriod(version);
    }

    private boolean hasEntry(long label) {
        return containsLabel(label) && getNewestEntry(label) != NULL;
    }

    private long getNewestEntry(long label) {
        int index = getSlot(label);
        return Segments.getUint40(elements.getPage(index), elements.getOffset(index)) & ~HAS_BUFFER;
    }

    private ShardSet readShards(int index) {
        MemorySegment page = elements.getPage(index);
        long offset = elements.getOffset(index) + SHARDS_OFFSET;
        int length = UINT40_BYTES;
        if ((Segments.getUint40(page, offset - SHARDS_OFFSET) & HAS_BUFFER) != 0) {
            long buffer = Segments.getUint40(page, offset);
            length = getCapacity(buffer);
            page = buffers.getPage(buffer);
            offset = PagedArena.getOffset(buffer) + Short.BYTES;
        }
        byte[] encoded = new byte[length];
        Segments.readBytes(page, offset, encoded, length);
        return ShardSet.decode(new ByteReader(encoded));
    }

    private int getCapacity(long buffer) {
        return buffers.getPage(buffer).get(SHORT, PagedArena.getOffset(buffer));
    }

    /** Writes to oldBuffer, or to a new buffer if that is NULL or too small, and returns the buffer. */
    private long writeBuffer(long oldBuffer, long version, byte[] array, int offset, int length) {
        long buffer = oldBuffer;
        if (buffer == NULL || getCapacity(buffer) < length) {
            int capacity = Math.min(length + length / 2, MutableShardSet.MAX_ENCODED_BYTES);
            buffer = buffers.reserveRecord(Short.BYTES + capacity, version);
            buffers.getPage(buffer).set(SHORT, PagedArena.getOffset(buffer), (short) capacity);
            buffers.commitRecord(PagedArena.getOffset(buffer) + Short.BYTES + capacity);
        }
        MemorySegment page = buffers.prepareWrite(buffer + Short.BYTES, length);
        Segments.writeBytes(page, PagedArena.getOffset(buffer) + Short.BYTES, array, offset, length);
        return buffer;
    }
}
