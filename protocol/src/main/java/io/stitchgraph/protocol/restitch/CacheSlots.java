package io.stitchgraph.protocol.restitch;

import io.stitchgraph.protocol.job.Worker;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Sizes the direct-mapped caches in which a sender combines its records for one vertex. With S slots, a vertex receives
 * about 1 / S of a sender's records at most, however many name it, so the owner of a hub or of the giant is no hot spot.
 */
final class CacheSlots {
    private CacheSlots() {}

    /** Returns a power of 2. */
    static int countSlots(Worker worker, long recordCount) {
        return Integer.highestOneBit(
                Math.clamp(4 * Math.min(recordCount, Integer.MAX_VALUE), 2, worker.getBlockBytes() / 2));
    }

    static int getSlot(long vertex, int slotCount) {
        return (int) HashCommon.mix(vertex) & (slotCount - 1);
    }
}
