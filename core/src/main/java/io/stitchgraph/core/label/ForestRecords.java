package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * The record layout of {@link LabelForest}. A record is identified by its address.
 *
 * <pre>
 * 40 bits   pointer (37 bits), GROUP flag, ABSORBED flag, MARKED flag
 * 48 bits   address of the next record in the member list (37 bits), key length (0 in a link record),
 *           SUCCESSOR flag, SHADOWED flag
 *           key
 * compact   version, minus the base version of the page
 * compact   label, only in a group record
 * 40 bits   attachment, only if the forest has attachments
 * 40 bits   predecessor, only with the SUCCESSOR flag
 * long      the node's first version, only if a base has dropped its predecessors
 * </pre>
 *
 * <p>A tombstone has the pointer NULL. SHADOWED means that another record may hold the key's state, and in a record without a key that it is no link.
 */
final class ForestRecords {
    static final long ADDRESS_MASK = (1L << PagedArena.ADDRESS_BITS) - 1;
    static final long GROUP = 1L << PagedArena.ADDRESS_BITS;
    static final long ABSORBED = GROUP << 1;
    static final long MARKED = GROUP << 2;

    private static final int NEXT_OFFSET = Segments.UINT40_BYTES;
    private static final int KEY_OFFSET = 11;
    private static final int KEY_LENGTH_BITS = 9;
    private static final int FLAGS_OFFSET = KEY_OFFSET - 1;
    private static final int SHADOWED_FLAG = 0x80;
    private static final int SUCCESSOR_FLAG = 0x40;

    /** The value of the predecessor field that the first version follows. It is above every address. */
    private static final long HAS_FIRST_VERSION = 1L << PagedArena.ADDRESS_BITS;

    private final PagedArena arena;
    private final boolean hasAttachments;

    ForestRecords(Memory memory, boolean hasAttachments) {
        this.arena = new PagedArena(memory::allocate);
        this.hasAttachments = hasAttachments;
    }

    PagedArena getArena() {
        return arena;
    }

    /**
     * Appends a record that points to group. If group is NULL, it is a group record of label that points to itself, or a
     * tombstone if label is NONE.
     */
    long appendRecord(
            byte[] key, int keyOffset, int keyLength, long version, long group, long label, boolean isSuccessor) {
        int predecessorBytes = isSuccessor ? Segments.UINT40_BYTES : 0;
        boolean isGroup = group == NULL && label != Labels.NONE;
        long record = arena.reserveRecord(
                KEY_OFFSET + keyLength + 3 * Long.BYTES + predecessorBytes + (isSuccessor ? Long.BYTES : 0), version);
        MemorySegment page = arena.getPage(record);
        long offset = PagedArena.getOffset(record);
        Segments.setUint40(page, offset, isGroup ? record | GROUP : group);
        long flags = isSuccessor ? (long) SUCCESSOR_FLAG << ((FLAGS_OFFSET - NEXT_OFFSET) * Byte.SIZE) : 0;
        page.set(LONG, offset + NEXT_OFFSET, (long) keyLength << PagedArena.ADDRESS_BITS | flags);
        Segments.writeBytes(page, offset + KEY_OFFSET, key, keyOffset, keyLength);
        offset = Segments.appendCompact(page, offset + KEY_OFFSET + keyLength, version - arena.getBaseVersion(record));
        if (isGroup) {
            offset = Segments.appendCompact(page, offset, label);
        }
        arena.commitRecord(offset + (hasAttachments ? Segments.UINT40_BYTES : 0) + predecessorBytes);
        return record;
    }

    /** Returns the pointer and the flags. */
    long getHeader(long record) {
        return Segments.getUint40(arena.getPage(record), PagedArena.getOffset(record));
    }

    /** Replaces the pointer, keeps the flags and adds the flags that are set in pointerAndFlags. */
    void updateHeader(long record, long pointerAndFlags) {
        long header = (getHeader(record) & ~ADDRESS_MASK) | pointerAndFlags;
        Segments.setUint40(arena.prepareWrite(record, Segments.UINT40_BYTES), PagedArena.getOffset(record), header);
    }

    long getNext(long record) {
        return Segments.getUint40(arena.getPage(record), PagedArena.getOffset(record) + NEXT_OFFSET) & ADDRESS_MASK;
    }

    /** Sets the next record, which must still be NULL. */
    void setNext(long record, long next) {
        MemorySegment page = arena.prepareWrite(record + NEXT_OFFSET, Segments.UINT40_BYTES);
        long offset = PagedArena.getOffset(record) + NEXT_OFFSET;
        page.set(LONG, offset, page.get(LONG, offset) | next);
    }

    boolean isGroup(long record) {
        return (getHeader(record) & GROUP) != 0;
    }

    /** The next record of a link is the group record of the absorbed label. */
    boolean isLink(long record) {
        return getKeyLength(record) == 0 && !isShadowed(record);
    }

    /** Records that a record without a key is no link. */
    void markEmpty(long record) {
        markShadowed(record);
    }

    boolean isMarked(long record) {
        return (getHeader(record) & MARKED) != 0;
    }

    boolean isTombstone(long record) {
        return (getHeader(record) & ADDRESS_MASK) == NULL;
    }

    boolean isSuccessor(long record) {
        return (getFlags(record) & SUCCESSOR_FLAG) != 0;
    }

    boolean isShadowed(long record) {
        return (getFlags(record) & SHADOWED_FLAG) != 0;
    }

    void markShadowed(long record) {
        arena.prepareWrite(record + FLAGS_OFFSET, 1)
                .set(Segments.BYTE, PagedArena.getOffset(record) + FLAGS_OFFSET, (byte)
                        (getFlags(record) | SHADOWED_FLAG));
    }

    private int getFlags(long record) {
        return arena.getPage(record).get(Segments.BYTE, PagedArena.getOffset(record) + FLAGS_OFFSET);
    }

    int getKeyLength(long record) {
        return getKeyLength(arena.getPage(record), PagedArena.getOffset(record));
    }

    /** Copies the key to the start of target, and returns its length. */
    int readKey(long record, byte[] target) {
        int keyLength = getKeyLength(record);
        Segments.readBytes(arena.getPage(record), PagedArena.getOffset(record) + KEY_OFFSET, target, keyLength);
        return keyLength;
    }

    byte[] copyKey(long record) {
        byte[] key = new byte[getKeyLength(record)];
        readKey(record, key);
        return key;
    }

    boolean hasKey(long record, byte[] key, int keyOffset, int keyLength) {
        MemorySegment page = arena.getPage(record);
        long offset = PagedArena.getOffset(record);
        return getKeyLength(page, offset) == keyLength
                && Segments.equalsBytes(page, offset + KEY_OFFSET, key, keyOffset, keyLength);
    }

    /** Returns whether {@link #readKey} yields a key at an arbitrary address, which need not start a record. */
    boolean isKeyReadable(long address) {
        return arena.containsRange(address, KEY_OFFSET)
                && Keys.isValidLength(getKeyLength(address))
                && arena.containsRange(address, KEY_OFFSET + getKeyLength(address));
    }

    long getVersion(long record) {
        MemorySegment page = arena.getPage(record);
        return arena.getBaseVersion(record) + Segments.getCompact(page, getVersionOffset(page, record));
    }

    long getLabel(long group) {
        MemorySegment page = arena.getPage(group);
        return Segments.getCompact(page, Segments.skipCompact(page, getVersionOffset(page, group)));
    }

    /** Returns the record that was appended after record, or NULL. */
    long getFollowingRecord(long record) {
        return arena.getFollowingRecord(
                record,
                getPredecessorOffset(record)
                        + (isSuccessor(record) ? Segments.UINT40_BYTES : 0)
                        + (hasFirstVersion(record) ? Long.BYTES : 0));
    }

    /** Returns the previous record of the same key, or NULL. */
    long getPredecessor(long record) {
        return getPredecessorField(record) & ADDRESS_MASK;
    }

    /** Extends the successor that has just been appended, and that has no predecessor. */
    void appendFirstVersion(long record, long firstVersion) {
        long offset = getPredecessorOffset(record);
        Segments.setUint40(arena.getPage(record), offset, HAS_FIRST_VERSION);
        arena.getPage(record).set(LONG, offset + Segments.UINT40_BYTES, firstVersion);
        arena.commitRecord(offset + Segments.UINT40_BYTES + Long.BYTES);
    }

    /** Returns the value of {@link #appendFirstVersion}, or else the record's version. */
    long getFirstVersion(long record) {
        return hasFirstVersion(record)
                ? arena.getPage(record).get(LONG, getPredecessorOffset(record) + Segments.UINT40_BYTES)
                : getVersion(record);
    }

    private boolean hasFirstVersion(long record) {
        return getPredecessorField(record) == HAS_FIRST_VERSION;
    }

    private long getPredecessorField(long record) {
        return isSuccessor(record) ? Segments.getUint40(arena.getPage(record), getPredecessorOffset(record)) : NULL;
    }

    /** The record must be a successor, and either hidden or just appended. */
    void setPredecessor(long record, long predecessor) {
        Segments.setUint40(arena.getPage(record), getPredecessorOffset(record), predecessor);
        if (predecessor != NULL) {
            markShadowed(predecessor);
        }
    }

    private long getPredecessorOffset(long record) {
        return getAttachmentOffset(record) + (hasAttachments ? Segments.UINT40_BYTES : 0);
    }

    long getAttachment(long record) {
        return Segments.getUint40(arena.getPage(record), getAttachmentOffset(record));
    }

    void setAttachment(long record, long attachment) {
        long offset = getAttachmentOffset(record);
        long address = record - PagedArena.getOffset(record) + offset;
        Segments.setUint40(arena.prepareWrite(address, Segments.UINT40_BYTES), offset, attachment);
    }

    private long getAttachmentOffset(long record) {
        MemorySegment page = arena.getPage(record);
        long offset = Segments.skipCompact(page, getVersionOffset(page, record));
        return (getHeader(record) & GROUP) != 0 ? Segments.skipCompact(page, offset) : offset;
    }

    private static long getVersionOffset(MemorySegment page, long record) {
        long offset = PagedArena.getOffset(record);
        return offset + KEY_OFFSET + getKeyLength(page, offset);
    }

    private static int getKeyLength(MemorySegment page, long recordOffset) {
        return (int) (page.get(LONG, recordOffset + KEY_OFFSET - Long.BYTES) << 2 >>> (Long.SIZE - KEY_LENGTH_BITS));
    }
}
