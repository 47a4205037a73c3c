package io.stitchgraph.protocol.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * Bounds when the ban requests that took effect for a key began, on the clock of a shard's leader. Keys share slots, so a
 * bound can be later than necessary, but never too early. Owned by the event loop.
 */
final class BanStartTimes {
    /** The slots of all shards together. */
    private static final int TOTAL_SLOT_COUNT = 1 << 17;

    private static final int MIN_SLOT_COUNT = 256;

    private final long termStartNanos;
    private final int slotCount;
    private final long inheritedVersion;
    /** Nanoseconds after termStartNanos, or Long.MIN_VALUE. Empty until the first request. */
    private long[] offsetNanos = {};

    /** Every request that an earlier leader decided began before termStartNanos, and has at most inheritedVersion. */
    BanStartTimes(long termStartNanos, long inheritedVersion, int shardCount) {
        this.inheritedVersion = inheritedVersion;
        this.termStartNanos = termStartNanos;
        slotCount = Math.max(MIN_SLOT_COUNT, TOTAL_SLOT_COUNT / shardCount);
    }

    void addRequest(byte[] key, boolean banned, long latestStartNanos) {
        if (offsetNanos.length == 0) {
            offsetNanos = new long[slotCount];
            Arrays.fill(offsetNanos, Long.MIN_VALUE);
        }
        int slot = findSlot(key, banned);
        offsetNanos[slot] = Math.max(offsetNanos[slot], latestStartNanos - termStartNanos);
    }

    /** Returns false if every request for key and banned that took effect after version began before timeNanos. */
    boolean mayHaveRequestSince(byte[] key, boolean banned, long version, long timeNanos) {
        long timeOffsetNanos = timeNanos - termStartNanos;
        return (inheritedVersion > version && timeOffsetNanos <= 0)
                || (offsetNanos.length > 0 && offsetNanos[findSlot(key, banned)] >= timeOffsetNanos);
    }

    private int findSlot(byte[] key, boolean banned) {
        return Math.floorMod(Hashing.komihash5_0().hashBytesToInt(key) ^ (banned ? 1 : 0), slotCount);
    }
}
