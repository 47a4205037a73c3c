package io.stitchgraph.core.label;

import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.Prefetcher;

/**
 * One thread's lookups in any {@link LabelIndex}. They write nothing to the index, so other threads than its owner may run
 * them, and {@link LabelIndex#findSummary}, while they hold {@link LabelIndex#tryLockForReading its lock}.
 */
public final class LabelReader {
    final Prefetcher prefetcher = new Prefetcher();
    final HashIndex.Probe probe = new HashIndex.Probe();
    final long[] keyHashes = new long[LabelIndex.BATCH_SIZE];
    final long[] nodes = new long[LabelIndex.BATCH_SIZE];
    final long[] scratch = new long[LabelIndex.BATCH_SIZE];

    /** Sets the label and ban state of each key of batch, at that key's version. */
    public void findNodes(LabelIndex index, NodeBatch batch) {
        for (int start = 0; start < batch.getCount(); start += LabelIndex.BATCH_SIZE) {
            index.findNodeRange(this, batch, start, Math.min(LabelIndex.BATCH_SIZE, batch.getCount() - start));
        }
    }

    /** Loads what {@link LabelIndex#findSummary} reads for those of the first count labels whose home is the shard of index. */
    public void prefetchSummaries(LabelIndex index, long[] labels, int count) {
        index.prefetchSummaries(this, labels, count);
    }
}
