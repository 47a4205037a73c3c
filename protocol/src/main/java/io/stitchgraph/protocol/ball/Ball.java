package io.stitchgraph.protocol.ball;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.protocol.message.BallCoverage;
import it.unimi.dsi.fastutil.longs.LongList;

/** A table that is complete for coverage, and stays so while it grows. Thread-safe. */
public record Ball(BallTable table, BallCoverage coverage, Partitioner partitioner) {
    /** Returns a lower bound of the hops to a ban from the node with keyHash, if that node is banned or is no hub. */
    public int boundDistance(long keyHash) {
        return Math.min(
                table.getDistance(partitioner.getShard(keyHash), Partitioner.getFingerprint(keyHash)),
                coverage.radius() + 1);
    }

    /** Makes the next lookups of up to {@link BallTable#PREFETCH_COUNT} of keyHashes, from startIndex on, cheaper. */
    public void prefetchNodes(LongList keyHashes, int startIndex) {
        table.prefetchNodes(
                Math.min(BallTable.PREFETCH_COUNT, keyHashes.size() - startIndex),
                index -> partitioner.getShard(keyHashes.getLong(startIndex + index)),
                index -> Partitioner.getFingerprint(keyHashes.getLong(startIndex + index)));
    }

    /** Like {@link #boundDistance}, for a node of any degree. */
    public int boundStartDistance(long keyHash) {
        return Math.min(
                table.getHubDistance(partitioner.getShard(keyHash), Partitioner.getFingerprint(keyHash)),
                boundDistance(keyHash));
    }
}
