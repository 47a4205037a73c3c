package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.Knobs;

/**
 * The sizes that shape an edge store. Tests shrink them. journal/edge-store.md has the measurements.
 *
 * @param chunkBytes added edges are sorted in chunks of this size, which fit a core's cache
 * @param flushBytes sorted chunks are written as one run at this size, unless a checkpoint comes first
 * @param minFileBytes the size of the files of a run, which grows with the store up to maxFileBytes
 * @param blockBytes the unit of checksumming, indexing and reading in a run file, before compression
 * @param stepBytes what one worker task writes
 * @param syncBytes the unsynced bytes of a run file that trigger a sync; a job that is ahead of its schedule syncs
 *     after each step
 * @param restoreVerifyBytes how much a restore verifies before it leaves the rest to reads and the background
 * @param maxReadCost the number of edges that one read may examine
 */
record StoreLimits(
        int chunkBytes,
        int flushBytes,
        int minFileBytes,
        int maxFileBytes,
        int blockBytes,
        int stepBytes,
        int syncBytes,
        long restoreVerifyBytes,
        int maxReadCost) {
    static final StoreLimits DEFAULT = createFor(32 << 20, Knobs.DEFAULTS);

    /** Files and blocks shrink with checkpointBytes, so that the simulation's small graphs have runs of many files. */
    static StoreLimits createFor(int checkpointBytes, Knobs knobs) {
        return new StoreLimits(
                knobs.getValue("storeChunkBytes", 1 << 10, 1 << 20),
                40 << 20,
                Math.clamp(checkpointBytes / 8, 1 << 10, 4 << 20),
                1 << 30,
                Math.clamp(checkpointBytes / 16, 256, 4 << 10),
                knobs.getValue("storeStepBytes", 1 << 10, 256 << 10),
                2 << 20,
                64 << 20,
                knobs.getValue("storeReadCost", 8, 32_768));
    }
}
