package io.stitchgraph.core.delta;

import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import org.jspecify.annotations.Nullable;

/** Searches the deltas of a shard for the totals of one label. Single-threaded. */
public final class SummaryFinder {
    private final DeltaBatch batch;
    private final long label;
    private @Nullable Summary summary;

    public SummaryFinder(int shardCount, long label) {
        batch = new DeltaBatch(shardCount);
        this.label = label;
    }

    /** Returns whether the deltas of one version have the label's totals. */
    public boolean searchDeltas(byte[] deltas) {
        batch.beginVersion();
        for (var reader = new ByteReader(deltas); reader.hasRemaining(); ) {
            int count = batch.readRecords(reader);
            for (int index = 0; index < count; index++) {
                int kind = batch.kinds[index];
                if ((kind == DeltaWriter.SUMMARY || kind == DeltaBatch.ROTATED_SUMMARY)
                        && batch.labels[index] == label) {
                    summary = new Summary(batch.values[index], batch.bannedCounts[index], ShardSet.EMPTY);
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the totals that were found last, without a shard set, or null. */
    public @Nullable Summary getSummary() {
        return summary;
    }
}
