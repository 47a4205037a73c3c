package io.stitchgraph.core.label;

import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the last totals of each heavy component in a shard's deltas, which a {@link LabelBase} keeps. Single-threaded. */
public final class HeavyTotalsCollector {
    private final DeltaBatch batch;
    private final int heavyThreshold;
    private final Map<Long, LabelBase.HeavyTotals> totalsByLabel = new TreeMap<>();

    /** The deltas must be those that follow previousBase. */
    public HeavyTotalsCollector(int shardCount, int heavyThreshold, LabelBase previousBase) {
        batch = new DeltaBatch(shardCount);
        this.heavyThreshold = heavyThreshold;
        previousBase.heavyTotals().forEach(totals -> totalsByLabel.put(totals.label(), totals));
    }

    /** Takes the versions in order. */
    public void addDeltas(long version, byte[] deltas) {
        batch.beginVersion();
        for (var reader = new ByteReader(deltas); reader.hasRemaining(); ) {
            int count = batch.readRecords(reader);
            for (int index = 0; index < count; index++) {
                int kind = batch.kinds[index];
                if (kind == DeltaBatch.ROTATED_SUMMARY
                        || (kind == DeltaWriter.SUMMARY && batch.values[index] >= heavyThreshold)) {
                    long label = batch.labels[index];
                    totalsByLabel.put(
                            label,
                            new LabelBase.HeavyTotals(label, version, batch.values[index], batch.bannedCounts[index]));
                }
            }
        }
    }

    public List<LabelBase.HeavyTotals> listTotals() {
        return List.copyOf(totalsByLabel.values());
    }
}
