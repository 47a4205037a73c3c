package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Job;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.staging.StagingAttempt;
import java.util.Arrays;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Plans a removal by labeling the whole graph without its edges, with a {@link RemovalProgram} on each shard. Owned by the event loop. */
public final class FullPlanner implements RemovalPlanner {
    /** For the parts that writes add after the reservation. Each takes 15 bytes for good. */
    private static final int MIN_SPARE_LABEL_COUNT = 64;

    private static final int MAX_SPARE_DOUBLINGS = 12;

    private final StagingAttempt attempt;
    private final Job job;
    private final int ruleCount;
    private final int attemptNumber;
    private int[] labelCounts = {};

    /** Starts the workers. It avoids the servers in suspectIds, and appends to those if it fails. */
    public FullPlanner(
            ClusterView view,
            JobHost jobs,
            StagingAttempt attempt,
            int attemptNumber,
            RemovalSet removals,
            SequencedSet<Integer> suspectIds) {
        this.attempt = attempt;
        this.attemptNumber = attemptNumber;
        ruleCount = removals.rules().size();
        var parameters = new ByteWriter();
        removals.encode(parameters);
        job = jobs.startJob(
                JobKind.REMOVAL,
                WorkerPlanner.assignShards(view, suspectIds),
                parameters.toByteArray(),
                failure -> attempt.handleFailure(failure, suspectIds));
    }

    @Override
    public void countEdges(long version, Consumer<long[]> next) {
        runCommand(new RemovalCommand.CountEdges(version), (edgeCounts, _) -> next.accept(edgeCounts));
    }

    /** The first catch-up is the longest, so it precedes the reservation, and its units tell how many spares the later ones need. */
    @Override
    public void planRemoval(long version, Consumer<int[]> next) {
        countUnits(
                version,
                plannedCounts -> attempt.readFreshVersion(newVersion -> countUnits(newVersion, unitCounts -> {
                    labelCounts = new int[unitCounts.length];
                    Arrays.setAll(labelCounts, shardId -> {
                        long spareCount = MIN_SPARE_LABEL_COUNT
                                + 2L * (unitCounts[shardId] - plannedCounts[shardId])
                                + plannedCounts[shardId] / 64;
                        return Math.clamp(
                                unitCounts[shardId] + (spareCount << Math.min(attemptNumber - 1, MAX_SPARE_DOUBLINGS)),
                                0,
                                Integer.MAX_VALUE);
                    });
                    next.accept(labelCounts);
                })));
    }

    @Override
    public void runRound(
            StageCalls.Reservation reservation, long version, List<Long> rankedLabels, Consumer<Round> next) {
        var command = new RemovalCommand.Stage(
                version, reservation.stageId(), reservation.firstSequences(), labelCounts, rankedLabels);
        runCommand(command, (edgeCounts, results) -> {
            List<ShardSwitch> shares = results.stream().map(ShardSwitch::decode).toList();
            next.accept(new Round(
                    shares.stream().mapToInt(ShardSwitch::chunkCount).toArray(),
                    ShardSwitch.combineChanges(shares),
                    edgeCounts));
        });
    }

    @Override
    public double getProgress() {
        return job.getProgress();
    }

    @Override
    public void close() {
        job.close();
    }

    private void countUnits(long version, Consumer<int[]> next) {
        runCommand(
                new RemovalCommand.Plan(version),
                (_, results) -> next.accept(
                        results.stream().mapToInt(ByteReader::readVarint32).toArray()));
    }

    /** Passes the sums of the edge counts, and the rest of each result. */
    private void runCommand(RemovalCommand command, BiConsumer<long[], List<ByteReader>> next) {
        job.runCommand(command.encodeBytes(), encodedResults -> {
            List<ByteReader> results =
                    encodedResults.stream().map(ByteReader::new).toList();
            long[] edgeCounts = new long[ruleCount];
            for (ByteReader result : results) {
                Arrays.setAll(edgeCounts, ruleIndex -> edgeCounts[ruleIndex] + result.readVarint());
            }
            next.accept(edgeCounts, results);
        });
    }
}
