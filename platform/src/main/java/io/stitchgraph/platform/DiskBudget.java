package io.stitchgraph.platform;

/**
 * Divides the free space of a server's disk. A margin is kept for the writes that are under way when growth is refused,
 * and the rest is spare: new data and the output of merges may use it. Owned by the event loop.
 */
public final class DiskBudget {
    private static final long MAX_MARGIN_BYTES = 1L << 30;
    private static final int MARGIN_DIVISOR = 5;
    private static final int MIN_FREE_DIVISOR = 4;

    private final Directory directory;
    private final MergeBudget mergeBudget = new MergeBudget();
    private long reservedBytes;

    public DiskBudget(Directory directory) {
        this.directory = directory;
    }

    public static long computeMarginBytes(Directory.Space space) {
        return Math.min(space.totalBytes() / MARGIN_DIVISOR, MAX_MARGIN_BYTES);
    }

    /** Returns the part of the margin that large bans and retentions leave free. */
    public static long computeMinFreeBytes(Directory.Space space) {
        return computeMarginBytes(space) / MIN_FREE_DIVISOR;
    }

    public MergeBudget getMergeBudget() {
        return mergeBudget;
    }

    /** Returns the free bytes beyond the margin and the reservations. */
    public long getSpareBytes() {
        return getSpareBytes(0);
    }

    /** Like {@link #getSpareBytes()}, for a job that has reserved ownBytes. */
    public long getSpareBytes(long ownBytes) {
        Directory.Space space = directory.getSpace();
        return Math.max(0, space.freeBytes() - computeMarginBytes(space) - reservedBytes + ownBytes);
    }

    /** Returns the free bytes that a retention may use, so that it can free a disk that refuses edges. It is negative below that level. */
    public long getRetentionBytes() {
        Directory.Space space = directory.getSpace();
        return space.freeBytes() - computeMinFreeBytes(space);
    }

    /** Keeps other jobs from counting on the space that one job is about to fill. */
    public void reserveBytes(long byteCount) {
        reservedBytes += byteCount;
    }

    public void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }
}
