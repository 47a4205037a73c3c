package io.stitchgraph.protocol.load;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Job;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.staging.StagingAttempt;
import io.stitchgraph.protocol.staging.StagingAttempt.Phase;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Coordinates one attempt to label an uploaded load and to switch to it. docs/internals/restitch.md describes the phases. Owned by the event loop. */
final class BulkLoadJob implements OperationJob, StagingAttempt.Rounds {
    /** Bounds the keys that a load excludes, which every replica keeps. */
    static final int MAX_EXCLUDED_BYTES = 1 << 20;

    static final String EXCLUSION_REFUSAL = "the nodes of the load that were blocked during its upload have over "
            + MAX_EXCLUDED_BYTES + " bytes of keys; start the load again, which skips their edges";

    private static final Phase SEALING = new Phase("sealing the upload", 0, 0.01);
    private static final Phase LABELING = new Phase("labeling", 0.01, 0.6);
    private static final Phase FINDING = new Phase("finding existing nodes", 0.6, 0.68);
    private static final Phase STAGING = new Phase("staging labels", 0.68, 0.95);

    private final ServerContext context;
    private final StageCalls calls;
    private final JobHost jobs;
    private final OperationRecord record;
    private final Listener listener;
    private final SequencedSet<Integer> suspectIds;
    private final StagingAttempt attempt;

    /** The nodes that were blocked after some of their edges had been staged. */
    private final List<byte[]> excludedKeys = new ArrayList<>();

    private @Nullable Job job;
    private Map<String, Long> usage = Map.of();
    private long stagedEdgeCount;
    private long edgeCount;
    private long nodeCount;
    private long stageId;

    /** The load's keys have been compared with the blocks of this version. */
    private long keysVersion;

    /** @param suspectIds the servers that this attempt should avoid; it appends to them if it fails */
    BulkLoadJob(
            ServerContext context,
            Gateway gateway,
            JobHost jobs,
            OperationRecord record,
            Listener listener,
            SequencedSet<Integer> suspectIds) {
        this.context = context;
        this.jobs = jobs;
        this.record = record;
        this.listener = listener;
        this.suspectIds = suspectIds;
        calls = gateway.getStageCalls();
        attempt = new StagingAttempt(
                context, gateway, record, listener, SEALING, () -> job == null ? 0 : job.getProgress());
    }

    void sealEdges() {
        attempt.callEachShard(this::sealShard, this::labelEdges);
    }

    @Override
    public void close() {
        attempt.close();
        if (job != null) {
            job.close();
        }
    }

    @Override
    public void runRound(long version, Consumer<int[]> next) {
        runCatchUp(version, List.of(), results -> next.accept(listChunkCounts(results)));
    }

    @Override
    public void runPausedRound(long version, List<Long> rankedLabels, Consumer<StageRequest.AnySwitch> next) {
        runCatchUp(version, rankedLabels, results -> {
            StitcherSwitch changes =
                    RoundResult.combineResults(results, context.settings().heavyThreshold());
            Map<String, Long> counts = new TreeMap<>(usage);
            counts.putAll(
                    Map.of("edgeCount", edgeCount, "nodeCount", nodeCount, "newNodeCount", changes.nodeCountChange()));
            if (stagedEdgeCount > edgeCount) {
                counts.put("skippedEdgeCount", stagedEdgeCount - edgeCount);
            }
            next.accept(new StageRequest.Switch(stageId, version, listChunkCounts(results), changes, counts));
        });
    }

    /**
     * An import can add a block while this job runs, and the load may have its key. That change takes a version, so the switch
     * at version follows no block that this has not seen.
     */
    private void runCatchUp(long version, List<Long> rankedLabels, Consumer<List<RoundResult>> next) {
        runRound(
                new LoadCommand.CatchUp(version, rankedLabels),
                results -> attempt.readBlocks(version, blocks -> {
                    if (blocks.hasBlockAfter(keysVersion)) {
                        listener.retry("an import has added blocks, whose nodes the load must skip");
                    } else {
                        next.accept(results);
                    }
                }));
    }

    private void sealShard(int shardId, Callback<Boolean> callback) {
        calls.sealEdges(record, shardId, attempt::isClosed, attempt.createCallback(isComplete -> {
            if (isComplete) {
                callback.handleSuccess(true);
            } else {
                listener.fail(
                        "shardId=%d lacks acknowledged edges of this load, because disks were restored from older copies; start the load again"
                                .formatted(shardId));
            }
        }));
    }

    private void labelEdges() {
        job = jobs.startJob(
                JobKind.LOAD,
                WorkerPlanner.assignShards(context.view(), suspectIds),
                new ByteWriter()
                        .writeVarint(record.id())
                        .writeVarint(record.recoveryRevision())
                        .toByteArray(),
                failure -> attempt.handleFailure(failure, suspectIds));
        attempt.enterPhase(LABELING);
        runCommand(new LoadCommand.LabelEdges(List.copyOf(excludedKeys)), results -> {
            edgeCount = 0;
            nodeCount = 0;
            for (ByteReader result : results) {
                edgeCount += result.readVarint();
                nodeCount += result.readVarint();
            }
            stagedEdgeCount = excludedKeys.isEmpty() ? edgeCount : stagedEdgeCount;
            attempt.readFreshVersion(this::findKeys);
        });
    }

    private void findKeys(long version) {
        keysVersion = version;
        attempt.enterPhase(FINDING);
        runCommand(new LoadCommand.FindKeys(version), results -> {
            int[] labelCounts = new int[results.size()];
            long newNodeCount = 0;
            long newKeyBytes = 0;
            List<byte[]> blockedKeys = new ArrayList<>();
            for (int shardId = 0; shardId < labelCounts.length; shardId++) {
                labelCounts[shardId] = results.get(shardId).readVarint32();
                newNodeCount += results.get(shardId).readVarint();
                newKeyBytes += results.get(shardId).readVarint();
                blockedKeys.addAll(results.get(shardId).readList(ByteReader::readBytes));
            }
            if (!blockedKeys.isEmpty()) {
                labelWithout(blockedKeys);
                return;
            }
            // The upload could only estimate the new nodes, and a server without a worker checks nothing itself.
            long labelCount = Arrays.stream(labelCounts).asLongStream().sum();
            attempt.callRoot(new OperationRequest.CheckCapacity(newNodeCount, newKeyBytes, labelCount), answer -> {
                if (answer.hasRemaining()) {
                    listener.fail(answer.readString());
                } else {
                    attempt.reserveLabels(
                            labelCounts,
                            reservation -> stageExclusion(reservation.stageId(), () -> stageLabels(reservation)));
                }
            });
        });
    }

    /** The components that a blocked node has joined are wrong, so a new job labels the edges again. */
    private void labelWithout(List<byte[]> blockedKeys) {
        excludedKeys.addAll(blockedKeys);
        if (excludedKeys.stream().mapToLong(key -> key.length).sum() > MAX_EXCLUDED_BYTES) {
            listener.fail(EXCLUSION_REFUSAL);
        } else {
            requireNonNull(job).close();
            labelEdges();
        }
    }

    /** Staged edges cannot be taken back, so the edge stores get a rule that hides them. */
    private void stageExclusion(long reservedStageId, Runnable next) {
        if (excludedKeys.isEmpty()) {
            next.run();
            return;
        }
        List<RemovalRule> rules = List.of(new RemovalRule.LoadExclusion(excludedKeys));
        var append = new StageRequest.AppendRules(
                reservedStageId, Bytes.wrap(new ByteWriter().writeList(rules, RemovalRule::encode)));
        attempt.<Boolean>callEachShard(
                (shardId, callback) -> calls.appendRules(shardId, append, attempt::isClosed, callback), next);
    }

    private void stageLabels(StageCalls.Reservation reservation) {
        stageId = reservation.stageId();
        attempt.enterPhase(STAGING);
        runRound(new LoadCommand.StageLabels(stageId, reservation.firstSequences()), results -> {
            usage = requireNonNull(job).reportUsage();
            attempt.awaitChunks(listChunkCounts(results), () -> attempt.catchUp(this));
        });
    }

    private static int[] listChunkCounts(List<RoundResult> results) {
        return results.stream().mapToInt(RoundResult::chunkCount).toArray();
    }

    private void runRound(LoadCommand command, Consumer<List<RoundResult>> next) {
        runCommand(
                command,
                results -> next.accept(results.stream().map(RoundResult::decode).toList()));
    }

    private void runCommand(LoadCommand command, Consumer<List<ByteReader>> next) {
        requireNonNull(job)
                .runCommand(
                        command.encodeBytes(),
                        results -> next.accept(
                                results.stream().map(ByteReader::new).toList()));
    }
}
