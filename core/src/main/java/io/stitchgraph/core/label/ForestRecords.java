package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import java.lang.foreign.MemorySegment;

/**
 * The record layout of {@link LabelForest}. A record is identified by its address.
 *
 * <pre>
 * 40 bits   pointer (37 bits), GROUP flag, ABSORBED flag, MARKED flag
 * 48 bits   address of the next record in the member list (37 bits), key length (0 in a link record), VOID flag
 *           key
 * compact   version, minus the base version of the page
 * compact   label, only in a group record
 * 40 bits   attachment, only if the forest has attachments
 * </pre>
 */
final class ForestRecords {
    static final long ADDRESS_MASK = (1L << PagedArena.ADDRESS_BITS) - 1;
    static final long GROUP = 1L << PagedArena.ADDRESS_BITS;
    static final long ABSORBED = GROUP << 1;
    static final long MARKED = GROUP << 2;

    private static final int NEXT_OFFSET = Segments.UINT40_BYTES;
    private static final int KEY_OFFSET = 11;
    private static final int KEY_LENGTH_BITS = 10;
    private static final int VOID_FLAG = 0x80;

    private final PagedArena arena;
    private final boolean hasAttachments;

    ForestRecords(Memory memory, boolean hasAttachments) {
        this.arena = new PagedArena(memory::allocate);
        this.hasAttachments = hasAttachments;
    }

    PagedArena getArena() {
        return arena;
    }

    /** Appends a record that points to group or, if group is NULL, a group record of label that points to itself. */
    long appendRecord(byte[] key, int keyOffset, int keyLength, long version, long group, long label) {
        long record = arena.reserveRecord(KEY_OFFSET + keyLength + 3 * Long.BYTES, version);
        MemorySegment page = arena.getPage(record);
        long offset = PagedArena.getOffset(record);
        Segments.setUint40(page, offset, group == PagedArena.NULL ? record | GROUP : group);
        page.set(LONG, offset + NEXT_OFFSET, (long) keyLength << PagedArena.ADDRESS_BITS);
        Segments.writeBytes(page, offset + KEY_OFFSET, key, keyOffset, keyLength);
        offset = Segments.appendCompact(page, offset + KEY_OFFSET + keyLength, version - arena.getBaseVersion(record));
        if (group == PagedArena.NULL) {
            offset = Segments.appendCompact(page, offset, label);
        }
        arena.commitRecord(hasAttachments ? offset + Segments.UINT40_BYTES : offset);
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

    /** Returns false for a link record, and for a staged node whose key exists elsewhere. */
    boolean isNode(long record) {
        return getKeyLength(record) != 0
                && (arena.getPage(record).get(Segments.BYTE, PagedArena.getOffset(record) + KEY_OFFSET - 1) & VOID_FLAG)
                        == 0;
    }

    /** The record must be hidden. */
    void markVoid(long record) {
        MemorySegment page = arena.getPage(record);
        long offset = PagedArena.getOffset(record) + KEY_OFFSET - 1;
        page.set(Segments.BYTE, offset, (byte) (page.get(Segments.BYTE, offset) | VOID_FLAG));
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
                record, getAttachmentOffset(record) + (hasAttachments ? Segments.UINT40_BYTES : 0));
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
        return (int) (page.get(LONG, recordOffset + KEY_OFFSET - Long.BYTES) << 1 >>> (Long.SIZE - KEY_LENGTH_BITS));
    }
}
