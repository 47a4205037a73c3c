package io.stitchgraph.protocol.load;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.Job;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates one attempt to label an uploaded load and to switch to it. Nothing is visible before the switch, and the
 * root refuses a switch whose version or attempt is outdated, so any fault only needs another attempt.
 * docs/internals/restitch.md describes the phases. Owned by the event loop.
 */
final class BulkLoadJob implements OperationJob {
    private static final Logger LOGGER = LoggerFactory.getLogger(BulkLoadJob.class);
    private static final long PROGRESS_PERIOD_NANOS = 250 * MILLISECOND;
    private static final long READ_TIMEOUT_MILLIS = 5_000;
    private static final long READ_RETRY_NANOS = 100 * MILLISECOND;

    /** A replica applies this many chunks in a few milliseconds, so the switch need not wait for them. */
    private static final int MAX_UNAWAITED_CHUNK_COUNT = 16;

    /** Each has the share of the attempt's time at which it begins. */
    private enum Phase {
        SEALING("sealing the upload", 0),
        LABELING("labeling", 0.01),
        FINDING("finding existing nodes", 0.6),
        STAGING("staging labels", 0.68),
        CATCHING_UP("catching up with writes", 0.95),
        SWITCHING("switching", 0.99);

        final String description;
        final double startFraction;

        Phase(String description, double startFraction) {
            this.description = description;
            this.startFraction = startFraction;
        }
    }

    private final ServerContext context;
    private final Gateway gateway;
    private final StageCalls calls;
    private final JobHost jobs;
    private final OperationRecord record;
    private final Listener listener;
    private final SequencedSet<Integer> suspectIds;
    private final CoalescingTask progressTask;
    private final SwitchPolicy policy = new SwitchPolicy();
    private final int[] awaitedChunkCounts;
    private @Nullable Job job;
    private Phase phase = Phase.SEALING;
    private long phaseStartNanos;
    private Map<String, Long> usage = Map.of();
    private long edgeCount;
    private long nodeCount;
    private long stageId;
    private boolean isClosed;

    /** @param suspectIds the servers that this attempt should avoid; it appends to them if it fails */
    BulkLoadJob(
            ServerContext context,
            Gateway gateway,
            JobHost jobs,
            OperationRecord record,
            Listener listener,
            SequencedSet<Integer> suspectIds) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.record = record;
        this.listener = listener;
        this.suspectIds = suspectIds;
        calls = gateway.getStageCalls();
        progressTask = new CoalescingTask(context, this::reportProgress);
        awaitedChunkCounts = new int[context.settings().shardCount()];
        phaseStartNanos = context.getNanoTime();
    }

    void sealEdges() {
        reportProgress();
        callEachShard(this::sealShard, this::labelEdges);
    }

    private void sealShard(int shardId, Callback<Boolean> callback) {
        calls.sealEdges(record, shardId, this::isClosed, createCallback(isComplete -> {
            if (isComplete) {
                callback.handleSuccess(true);
            } else {
                listener.fail(
                        "shardId=%d lacks acknowledged edges of this load, because disks were restored from older copies; start the load again"
                                .formatted(shardId));
            }
        }));
    }

    @Override
    public void close() {
        isClosed = true;
        progressTask.close();
        if (job != null) {
            job.close();
        }
        if (phase == Phase.SWITCHING) {
            calls.resumeReports(stageId);
        }
    }

    private void labelEdges() {
        job = jobs.startJob(
                JobKind.LOAD,
                WorkerPlanner.assignShards(context.view(), suspectIds),
                new ByteWriter().writeVarint(record.id()).toByteArray(),
                this::handleFailure);
        runCommand(Phase.LABELING, new LoadCommand.LabelEdges(), results -> {
            for (ByteReader result : results) {
                edgeCount += result.readVarint();
                nodeCount += result.readVarint();
            }
            findKeys();
        });
    }

    private void findKeys() {
        Consumer<Components> onVersion = components -> runCommand(
                Phase.FINDING, new LoadCommand.FindKeys(components.stamp().version()), results -> {
                    int[] labelCounts = new int[results.size()];
                    long newNodeCount = 0;
                    long newKeyBytes = 0;
                    for (int shardId = 0; shardId < labelCounts.length; shardId++) {
                        labelCounts[shardId] = results.get(shardId).readVarint32();
                        newNodeCount += results.get(shardId).readVarint();
                        newKeyBytes += results.get(shardId).readVarint();
                    }
                    checkCapacity(
                            new OperationRequest.CheckCapacity(
                                    newNodeCount,
                                    newKeyBytes,
                                    Arrays.stream(labelCounts).asLongStream().sum()),
                            () -> reserveLabels(labelCounts));
                });
        gateway.readComponents(
                List.of(),
                ReadMode.FRESH,
                READ_TIMEOUT_MILLIS,
                Callback.create(ignoreIfClosed(onVersion), (_, _) -> runLater(READ_RETRY_NANOS, this::findKeys)));
    }

    /** The upload could only estimate the new nodes, and a server without a worker checks nothing itself. */
    private void checkCapacity(OperationRequest.CheckCapacity request, Runnable next) {
        gateway.getOperations().callRoot(request, answer -> {
            if (answer == null) {
                runLater(READ_RETRY_NANOS, () -> checkCapacity(request, next));
            } else if (answer.hasRemaining()) {
                listener.fail(answer.readString());
            } else {
                next.run();
            }
        });
    }

    private void reserveLabels(int[] labelCounts) {
        calls.reserveLabels(
                record, record.attempt().number(), labelCounts, this::isClosed, createCallback(reservation -> {
                    stageId = reservation.stageId();
                    runRound(
                            Phase.STAGING,
                            new LoadCommand.StageLabels(stageId, reservation.firstSequences()),
                            results -> {
                                usage = requireNonNull(job).reportUsage();
                                awaitChunks(results, this::catchUp);
                            });
                }));
    }

    private void awaitChunks(List<RoundResult> results, Runnable next) {
        this.<Integer>callEachShard(
                (shardId, callback) -> {
                    int chunkCount = results.get(shardId).chunkCount();
                    if (chunkCount - awaitedChunkCounts[shardId] > MAX_UNAWAITED_CHUNK_COUNT) {
                        awaitedChunkCounts[shardId] = chunkCount;
                        calls.awaitChunks(stageId, shardId, chunkCount, this::isClosed, callback);
                    } else {
                        callback.handleSuccess(chunkCount);
                    }
                },
                next);
    }

    /** A round's duration includes the wait for its chunks, because the next round has the changes of both. */
    private void catchUp() {
        long startNanos = context.getNanoTime();
        Runnable continueRounds = () -> {
            if (policy.recordRound(context.getNanoTime() - startNanos)) {
                runPausedRound();
            } else {
                catchUp();
            }
        };
        calls.pauseReports(
                stageId,
                0,
                this::isClosed,
                createCallback(current -> runRound(
                        Phase.CATCHING_UP,
                        new LoadCommand.CatchUp(current.version(), List.of()),
                        results -> awaitChunks(results, continueRounds))));
    }

    private void runPausedRound() {
        enterPhase(Phase.SWITCHING);
        calls.pauseReports(
                stageId,
                policy.startPause(),
                this::isClosed,
                createCallback(pause -> runRound(
                        Phase.SWITCHING,
                        new LoadCommand.CatchUp(
                                pause.version(),
                                Arrays.stream(pause.rankedLabels()).boxed().toList()),
                        results -> switchLabels(pause.version(), results))));
    }

    private void switchLabels(long version, List<RoundResult> results) {
        StitcherSwitch changes =
                RoundResult.combineResults(results, context.settings().heavyThreshold());
        if (!RoundResult.fitsLogEntry(changes)) {
            listener.fail(
                    "the load changes too many components of heavyThreshold=%d nodes or more for one version; split it into several loads"
                            .formatted(context.settings().heavyThreshold()));
            return;
        }
        Map<String, Long> counts = new TreeMap<>(usage);
        counts.putAll(
                Map.of("edgeCount", edgeCount, "nodeCount", nodeCount, "newNodeCount", changes.nodeCountChange()));
        int[] chunkCounts = results.stream().mapToInt(RoundResult::chunkCount).toArray();
        calls.switchLabels(
                new StageRequest.Switch(stageId, version, chunkCounts, changes, counts),
                this::isClosed,
                createCallback(newVersion -> {
                    enterPhase(Phase.CATCHING_UP);
                    if (newVersion.isEmpty()) {
                        context.addCount(Counter.ABORTED_SWITCHES, 1);
                        runLater(policy.recordAbort(), this::catchUp);
                    }
                }));
    }

    private void handleFailure(JobFailure failure) {
        if (failure.cause() == JobFailure.Cause.UNAVAILABLE) {
            suspectIds.addLast(failure.serverId());
            listener.retry(failure.message());
        } else {
            listener.fail(failure.message());
        }
    }

    private void runRound(Phase newPhase, LoadCommand command, Consumer<List<RoundResult>> next) {
        runCommand(
                newPhase,
                command,
                results -> next.accept(results.stream().map(RoundResult::decode).toList()));
    }

    private void runCommand(Phase newPhase, LoadCommand command, Consumer<List<ByteReader>> next) {
        enterPhase(newPhase);
        requireNonNull(job)
                .runCommand(
                        command.encodeBytes(),
                        results -> next.accept(
                                results.stream().map(ByteReader::new).toList()));
    }

    private void enterPhase(Phase newPhase) {
        if (newPhase != phase) {
            logPhase();
            phase = newPhase;
            listener.reportProgress(phase.description, phase.startFraction);
        }
    }

    private void logPhase() {
        long nowNanos = context.getNanoTime();
        LOGGER.info(
                "Load {} took {} ms for {}",
                record.formatPublicId(),
                (nowNanos - phaseStartNanos) / MILLISECOND,
                phase.description);
        phaseStartNanos = nowNanos;
    }

    private void reportProgress() {
        double fraction = phase.startFraction;
        if (job != null && phase.compareTo(Phase.CATCHING_UP) < 0) {
            fraction += job.getProgress() * (Phase.values()[phase.ordinal() + 1].startFraction - fraction);
        }
        listener.reportProgress(phase.description, fraction);
        progressTask.runWithin(PROGRESS_PERIOD_NANOS);
    }

    private <T> void callEachShard(BiConsumer<Integer, Callback<T>> call, Runnable next) {
        int[] remainingCount = {awaitedChunkCounts.length};
        IntStream.range(0, awaitedChunkCounts.length)
                .forEach(shardId -> call.accept(shardId, createCallback(_ -> {
                    if (--remainingCount[0] == 0) {
                        next.run();
                    }
                })));
    }

    /** {@link StageCalls} retries by itself, so a failure means that this attempt cannot go on. */
    private <T> Callback<T> createCallback(Consumer<T> onSuccess) {
        return Callback.create(ignoreIfClosed(onSuccess), (_, message) -> listener.retry(message));
    }

    private <T> Consumer<T> ignoreIfClosed(Consumer<T> action) {
        return value -> {
            if (!isClosed) {
                action.accept(value);
            }
        };
    }

    private void runLater(long delayNanos, Runnable task) {
        context.platform().loop().schedule(delayNanos, () -> {
            if (!isClosed) {
                task.run();
            }
        });
    }

    private boolean isClosed() {
        return isClosed;
    }
}
