package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Job;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.staging.StagingAttempt;
import java.util.Arrays;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Plans a removal by labeling the whole graph without its edges, with a {@link RemovalProgram} on each shard. Owned by the event loop. */
public final class FullPlanner implements RemovalPlanner {
    /** For the parts that writes add after the reservation. Each takes 15 bytes for good. */
    private static final int MIN_SPARE_LABEL_COUNT = 64;

    private static final int MAX_SPARE_DOUBLINGS = 12;

    private final StagingAttempt attempt;
    private final Job job;
    private final int ruleCount;
    private final int attemptNumber;
    private final int heavyThreshold;
    private final Consumer<int[]> onLabelsUsedUp;
    private int[] plannedCounts = {};
    private int[] labelCounts = {};

    /**
     * Starts the workers. It avoids the servers in suspectIds, and appends to those if it fails.
     *
     * @param onLabelsUsedUp runs in place of a round's continuation, with the label counts of the stage that the next round needs
     */
    public FullPlanner(
            ServerContext context,
            JobHost jobs,
            StagingAttempt attempt,
            int attemptNumber,
            RemovalSet removals,
            SequencedSet<Integer> suspectIds,
            Consumer<int[]> onLabelsUsedUp) {
        this.onLabelsUsedUp = onLabelsUsedUp;
        this.attempt = attempt;
        this.attemptNumber = attemptNumber;
        heavyThreshold = context.settings().heavyThreshold();
        ruleCount = removals.rules().size();
        var parameters = new ByteWriter();
        removals.encode(parameters);
        if (context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070) {
            parameters.writeBoolean(true);
        }
        job = jobs.startJob(
                JobKind.REMOVAL,
                WorkerPlanner.assignShards(context.view(), suspectIds),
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
        runCommand(new RemovalCommand.Plan(version), (_, firstResults) -> {
            plannedCounts = readUnitCounts(firstResults);
            attempt.readFreshVersion(newVersion -> runCommand(new RemovalCommand.Plan(newVersion), (_, results) -> {
                updateLabelCounts(readUnitCounts(results));
                checkCapacity(results, () -> next.accept(labelCounts));
            }));
        });
    }

    @Override
    public void runRound(
            StageCalls.Reservation reservation, long version, List<Long> rankedLabels, Consumer<Round> next) {
        var command = new RemovalCommand.Stage(
                version, reservation.stageId(), reservation.firstSequences(), labelCounts, rankedLabels);
        runCommand(command, (edgeCounts, results) -> {
            List<ShardSwitch> shares = results.stream().map(ShardSwitch::decode).toList();
            if (results.stream().allMatch(ByteReader::hasRemaining)) {
                int[] unitCounts = readUnitCounts(results);
                if (IntStream.range(0, unitCounts.length)
                        .anyMatch(shardId -> unitCounts[shardId] > labelCounts[shardId])) {
                    updateLabelCounts(unitCounts);
                    onLabelsUsedUp.accept(labelCounts);
                    return;
                }
            }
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

    private static int[] readUnitCounts(List<ByteReader> results) {
        return results.stream().mapToInt(ByteReader::readVarint32).toArray();
    }

    private void updateLabelCounts(int[] unitCounts) {
        labelCounts = new int[unitCounts.length];
        Arrays.setAll(labelCounts, shardId -> addSpareLabels(plannedCounts[shardId], unitCounts[shardId]));
    }

    private int addSpareLabels(int plannedCount, int unitCount) {
        long spareCount = MIN_SPARE_LABEL_COUNT + 2L * (unitCount - plannedCount) + plannedCount / 64;
        return Math.clamp(
                unitCount + (spareCount << Math.min(attemptNumber - 1, MAX_SPARE_DOUBLINGS)), 0, Integer.MAX_VALUE);
    }

    /** Each node that moves or is removed gets a second record. A small removal fits the servers' reserve, so it works on a full cluster too. */
    private void checkCapacity(List<ByteReader> results, Runnable next) {
        long nodeCount = results.stream().mapToLong(ByteReader::readVarint).sum();
        long keyBytes = results.stream().mapToLong(ByteReader::readVarint).sum();
        if (nodeCount < heavyThreshold) {
            next.run();
            return;
        }
        long labelCount = Arrays.stream(labelCounts).asLongStream().sum();
        attempt.callRoot(new OperationRequest.CheckCapacity(nodeCount, keyBytes, labelCount), answer -> {
            if (answer.hasRemaining()) {
                attempt.failOperation(
                        ("the new records of the %d nodes that it moves or removes do not fit the memory or the disk of a server."
                                        + " Add servers or memory, or remove less")
                                .formatted(nodeCount));
            } else {
                next.run();
            }
        });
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
