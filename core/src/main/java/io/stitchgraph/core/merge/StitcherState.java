package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** Everything that the stitcher keeps between versions, and that a checkpoint therefore stores. */
final class StitcherState {
    /**
     * A live heavy component with its encoded {@code Summary}. The array is never modified.
     *
     * @param changeVersion its last change if its summaries are {@link HeavySummaries rotated}, otherwise 0
     * @param recordVersion its last rotated record
     */
    record HeavyComponent(long label, byte[] summary, long changeVersion, long recordVersion) {
        /** For a component whose home shard has its summary. */
        HeavyComponent(long label, byte[] summary) {
            this(label, summary, 0, 0);
        }

        Summary decodeSummary() {
            return Summary.decode(new ByteReader(summary));
        }

        HeavyUpdate decodeTotals() {
            var reader = new ByteReader(summary);
            return new HeavyUpdate(label, reader.readVarint(), reader.readVarint());
        }

        boolean isRotated() {
            return changeVersion != 0;
        }
    }

    final Partitioner partitioner;
    final int windowEntryCount;
    final int heavyThreshold;

    /**
     * The body of a label entry is a varint: the label that absorbed it, or NONE followed by the encoded {@code
     * Summary}. A label in heavyComponents may have an outdated entry.
     */
    final Window window;

    /** No result may depend on the iteration order, which a restore changes. */
    final Long2ObjectOpenHashMap<HeavyComponent> heavyComponents = new Long2ObjectOpenHashMap<>();

    final ComponentRanking largestComponents = new ComponentRanking();

    /** The last sequence number that was assigned, for each home shard. */
    final int[] labelSequences;

    long version;
    long nodeCount;
    long componentCount;

    StitcherState(Partitioner partitioner, int windowEntryCount, int heavyThreshold, Memory memory) {
        if (windowEntryCount < 1 || heavyThreshold < 1) {
            throw new IllegalArgumentException("windowEntryCount=%d and heavyThreshold=%d must be positive"
                    .formatted(windowEntryCount, heavyThreshold));
        }
        this.partitioner = partitioner;
        this.windowEntryCount = windowEntryCount;
        this.heavyThreshold = heavyThreshold;
        this.window = new Window(windowEntryCount, partitioner.getShardCount(), memory);
        this.labelSequences = new int[partitioner.getShardCount()];
    }
}
