package io.stitchgraph.protocol.removal.plan;

import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Computes and stages what a {@link RemovalSet} does to the labels. Its job calls either {@link #countEdges}, or {@link
 * #planRemoval} and then {@link #runRound} until the switch, with versions that never decrease. All calls are on the event loop.
 */
public interface RemovalPlanner {
    /**
     * The switch that would follow a round's version.
     *
     * @param chunkCounts for each shard, the chunks of all rounds so far, which are committed in its log
     * @param edgeCounts for each rule, the edges that it takes
     * @param inlineChunks for each shard, further chunks, which the switch carries
     */
    @SuppressWarnings("ArrayRecordComponent") // No round is compared or modified.
    record Round(int[] chunkCounts, StitcherSwitch changes, long[] edgeCounts, List<List<byte[]>> inlineChunks) {
        public Round(int[] chunkCounts, StitcherSwitch changes, long[] edgeCounts) {
            this(chunkCounts, changes, edgeCounts, Collections.nCopies(chunkCounts.length, List.of()));
        }
    }

    /** Passes, for each rule, the number of the edges of version that it takes. */
    void countEdges(long version, Consumer<long[]> next);

    /** Passes the number of labels to reserve on each home shard. */
    void planRemoval(long version, Consumer<int[]> next);

    /**
     * Makes the stage exact for version.
     *
     * @param rankedLabels the root's largest components, of which the result must name those that change
     */
    void runRound(StageCalls.Reservation reservation, long version, List<Long> rankedLabels, Consumer<Round> next);

    /** Returns the progress of the call that is running, from 0 to 1. */
    double getProgress();

    /** No callback runs afterwards. */
    void close();
}
