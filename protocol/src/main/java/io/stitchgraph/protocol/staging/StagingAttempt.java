package io.stitchgraph.protocol.staging;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.replication.Replica;
import java.util.Arrays;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the coordinators of a bulk load and of a removal share: it reserves labels, repeats the rounds that catch up with the writes,
 * pauses those for the last round, and switches. Nothing is visible before the switch, and the root refuses a switch whose version or
 * attempt is outdated, so any fault only needs another attempt. Owned by the event loop.
 */
public final class StagingAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(StagingAttempt.class);
    private static final long PROGRESS_PERIOD_NANOS = 250 * MILLISECOND;
    private static final long READ_TIMEOUT_MILLIS = 5_000;
    private static final long RETRY_NANOS = 100 * MILLISECOND;

    /** A replica applies this many chunks in a few milliseconds, so the switch need not wait for them. */
    private static final int MAX_UNAWAITED_CHUNK_COUNT = 16;

    /** Leaves room for the other fields of the switch, which has a chunk count for each shard. */
    private static final int MAX_SWITCH_BYTES = Replica.MAX_ENTRY_BYTES - (1 << 20);

    /** A part of an attempt, with the shares of its time at which it begins and ends. */
    public record Phase(String description, double startFraction, double endFraction) {
        static final Phase CATCHING_UP = new Phase("catching up with writes", 0.95, 0.95);
        static final Phase CATCHING_UP_SLOWLY = new Phase(
                "catching up with writes, in rounds of over %d ms".formatted(SwitchPolicy.NORMAL_TIMEOUT_MILLIS),
                0.95,
                0.95);
        static final Phase WAITING = new Phase(
                "waiting for fewer writes or faster servers, because a round of catching up takes over %d ms"
                        .formatted(SwitchPolicy.MAX_ROUND_MILLIS),
                0.95,
                0.95);
        static final Phase RECOVERING = new Phase("waiting after an aborted pause of the writes", 0.95, 0.95);
        static final Phase SWITCHING = new Phase("switching", 0.99, 0.99);
        static final Phase SWITCHING_FENCED =
                new Phase("switching, while writes to the affected nodes wait", 0.99, 0.99);
        static final Phase SWITCHING_SLOWLY = new Phase(
                "switching, with writes paused for over %d ms".formatted(SwitchPolicy.NORMAL_TIMEOUT_MILLIS),
                0.99,
                0.99);
    }

    /** The part that differs between operations. */
    public interface Rounds {
        /** Makes the stage exact for version, and passes each shard's number of chunks. */
        void runRound(long version, Consumer<int[]> next);

        /** Like {@link #runRound}, and passes the switch. It may end the attempt instead. */
        void runPausedRound(long version, List<Long> rankedLabels, Consumer<StageRequest.AnySwitch> next);
    }

    private final ServerContext context;
    private final Gateway gateway;
    private final StageCalls calls;
    private final OperationRecord record;
    private final OperationJob.Listener listener;
    private final DoubleSupplier phaseProgress;
    private final CoalescingTask progressTask;
    private final int[] awaitedChunkCounts;
    private SwitchPolicy policy = new SwitchPolicy();
    private Phase phase;
    private long phaseStartNanos;
    private long reservationStartNanos;
    private long stageId;
    private @Nullable WritePause pause;
    private @Nullable String waitReason;
    private boolean isPausedRoundRunning;
    private boolean isClosed;

    /** phaseProgress returns a fraction from 0 to 1. */
    public StagingAttempt(
            ServerContext context,
            Gateway gateway,
            OperationRecord record,
            OperationJob.Listener listener,
            Phase firstPhase,
            DoubleSupplier phaseProgress) {
        this.context = context;
        this.gateway = gateway;
        this.record = record;
        this.listener = listener;
        this.phaseProgress = phaseProgress;
        calls = gateway.getStageCalls();
        awaitedChunkCounts = new int[context.settings().shardCount()];
        phase = firstPhase;
        phaseStartNanos = context.getNanoTime();
        progressTask = new CoalescingTask(context, this::reportProgress);
        progressTask.runSoon();
    }

    public static boolean fitsLogEntry(StitcherSwitch changes) {
        var writer = new ByteWriter();
        changes.encode(writer);
        return writer.getLength() <= MAX_SWITCH_BYTES;
    }

    public void close() {
        isClosed = true;
        progressTask.close();
        resumeWrites();
        if (isPausedRoundRunning) {
            context.addCount(Counter.ABORTED_SWITCHES, 1);
        }
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void enterPhase(Phase newPhase) {
        if (!newPhase.equals(phase)) {
            long nowNanos = context.getNanoTime();
            LOGGER.info(
                    "{} {} took {} ms for {}",
                    record.getKind(),
                    record.formatPublicId(),
                    (nowNanos - phaseStartNanos) / MILLISECOND,
                    phase.description());
            phaseStartNanos = nowNanos;
            phase = newPhase;
            listener.reportProgress(phase.description(), phase.startFraction());
        }
    }

    /** Adds reason to the phase that the operation shows, until the next call. */
    public void setWaitReason(@Nullable String reason) {
        waitReason = reason;
    }

    /** Ends the attempt or the operation. The next attempts avoid suspectIds. */
    public void handleFailure(JobFailure failure, SequencedSet<Integer> suspectIds) {
        if (failure.cause() == JobFailure.Cause.UNAVAILABLE) {
            suspectIds.addLast(failure.serverId());
            listener.retry(failure.message());
        } else {
            listener.fail(failure.message());
        }
    }

    public void failOperation(String reason) {
        listener.fail(reason);
    }

    /** Passes a list with every change up to version, or ends this attempt. */
    public void readBlocks(long version, Consumer<BlockList> next) {
        gateway.getOperations().readBlocks(version, READ_TIMEOUT_MILLIS, createCallback(next));
    }

    public void readFreshVersion(LongConsumer next) {
        gateway.readComponents(
                List.of(),
                ReadMode.FRESH,
                READ_TIMEOUT_MILLIS,
                Callback.create(
                        ignoreIfClosed(
                                components -> next.accept(components.stamp().version())),
                        (_, _) -> retryLater(() -> readFreshVersion(next))));
    }

    /** Repeats request until the root answers. */
    public void callRoot(OperationRequest request, Consumer<ByteReader> next) {
        gateway.getOperations().callRoot(request, answer -> {
            if (answer == null) {
                retryLater(() -> callRoot(request, next));
            } else if (!isClosed) {
                next.accept(answer);
            }
        });
    }

    public void reserveLabels(int[] labelCounts, Consumer<StageCalls.Reservation> next) {
        reservationStartNanos = context.getNanoTime();
        calls.reserveLabels(
                record, record.attempt().number(), stageId, labelCounts, this::isClosed, createCallback(reservation -> {
                    stageId = reservation.stageId();
                    next.accept(reservation);
                }));
    }

    /** Like {@link #reserveLabels}, in place of the open stage, whose chunks are dropped. It ends the current round and its pause. */
    public void replaceStage(int[] labelCounts, Consumer<StageCalls.Reservation> next) {
        resumeWrites();
        pause = null;
        isPausedRoundRunning = false;
        policy = new SwitchPolicy();
        Arrays.fill(awaitedChunkCounts, 0);
        enterPhase(Phase.CATCHING_UP);
        reserveLabels(labelCounts, next);
    }

    public void awaitChunks(int[] chunkCounts, Runnable next) {
        this.<Integer>callEachShard(
                (shardId, callback) -> {
                    int chunkCount = chunkCounts[shardId];
                    if (chunkCount - awaitedChunkCounts[shardId] > MAX_UNAWAITED_CHUNK_COUNT) {
                        awaitedChunkCounts[shardId] = chunkCount;
                        calls.awaitChunks(stageId, shardId, chunkCount, this::isClosed, callback);
                    } else {
                        callback.handleSuccess(chunkCount);
                    }
                },
                next);
    }

    /** Runs rounds until the switch. */
    public void catchUp(Rounds rounds) {
        runRound(Phase.CATCHING_UP, rounds);
    }

    public <T> void callEachShard(BiConsumer<Integer, Callback<T>> call, Runnable next) {
        int[] remainingCount = {awaitedChunkCounts.length};
        IntStream.range(0, awaitedChunkCounts.length)
                .forEach(shardId -> call.accept(shardId, createCallback(_ -> {
                    if (--remainingCount[0] == 0) {
                        next.run();
                    }
                })));
    }

    /** {@link StageCalls} retries by itself, so a failure means that this attempt cannot go on. */
    public <T> Callback<T> createCallback(Consumer<T> onSuccess) {
        return Callback.create(ignoreIfClosed(onSuccess), (_, message) -> listener.retry(message));
    }

    public void retryLater(Runnable task) {
        runLater(RETRY_NANOS, task);
    }

    /**
     * Like {@link #catchUp}, for rounds whose length does not follow the writes. It pauses at once if the steps since {@link
     * #reserveLabels}, which must include such a round, were fast.
     */
    public void switchStagedPlan(Rounds rounds) {
        if (policy.recordStaging(context.getNanoTime() - reservationStartNanos)) {
            runPausedRound(rounds);
        } else {
            catchUp(rounds);
        }
    }

    /** Must follow {@link #reserveLabels}. The parameters are those of the constructor of {@link KeyFence}. */
    public KeyFence createFence(long planNanos, long appendNanos) {
        enterPhase(Phase.SWITCHING_FENCED);
        return new KeyFence(context, calls, this, stageId, record.attempt().number(), planNanos, appendNanos);
    }

    /** Ends the attempt, whose stage takes its fence with it. */
    void abortSwitch(String reason) {
        context.addCount(Counter.ABORTED_SWITCHES, 1);
        listener.retry(reason);
    }

    /** Sends request. If it has no effect, it continues with {@link #catchUp}. */
    public void switchLabels(StageRequest.AnySwitch request, Rounds rounds) {
        long roundNanos = pause == null ? 0 : pause.getElapsedNanos();
        sendSwitch(request, () -> {
            context.addCount(Counter.ABORTED_SWITCHES, 1);
            enterPhase(Phase.RECOVERING);
            runLater(policy.recordAbort(roundNanos), () -> catchUp(rounds));
        });
    }

    /** Runs onRefused if request has no effect. */
    public void sendSwitch(StageRequest.AnySwitch request, Runnable onRefused) {
        if (!fitsLogEntry(request.labels().changes())) {
            listener.fail(
                    "the operation changes too many components of heavyThreshold=%d nodes or more for one version; split it into several"
                            .formatted(context.settings().heavyThreshold()));
            return;
        }
        if (pause != null) {
            pause.stopRenewing();
        }
        isPausedRoundRunning = false;
        calls.switchLabels(request, this::isClosed, createCallback(newVersion -> {
            pause = null;
            if (newVersion.isEmpty()) {
                onRefused.run();
            }
        }));
    }

    /** Ends the current pause, if any. The attempt must end afterwards. */
    public void resumeWrites() {
        if (pause != null) {
            pause.resumeWrites();
        }
    }

    /** A round's duration includes the wait for its chunks, because the next round has the changes of both. */
    private void runRound(Phase roundPhase, Rounds rounds) {
        enterPhase(roundPhase);
        long startNanos = context.getNanoTime();
        Runnable continueRounds = () -> {
            switch (policy.recordRound(context.getNanoTime() - startNanos)) {
                case PAUSE -> runPausedRound(rounds);
                case CATCH_UP -> runRound(Phase.CATCHING_UP, rounds);
                case CONFIRM_SLOW_ROUND -> runRound(Phase.CATCHING_UP_SLOWLY, rounds);
                case WAIT -> runRound(Phase.WAITING, rounds);
            }
        };
        calls.pauseReports(
                stageId,
                0,
                this::isClosed,
                createCallback(current ->
                        rounds.runRound(current.version(), chunkCounts -> awaitChunks(chunkCounts, continueRounds))));
    }

    /** Pauses the writes for one round and switches. If the pause ends first, it continues with {@link #catchUp}. */
    private void runPausedRound(Rounds rounds) {
        int timeoutMillis = policy.startPause();
        enterPhase(timeoutMillis > SwitchPolicy.NORMAL_TIMEOUT_MILLIS ? Phase.SWITCHING_SLOWLY : Phase.SWITCHING);
        isPausedRoundRunning = true;
        pause = new WritePause(context, calls, stageId, timeoutMillis);
        pause.startPause(
                this::isClosed,
                createCallback(paused -> rounds.runPausedRound(
                        paused.version(),
                        Arrays.stream(paused.rankedLabels()).boxed().toList(),
                        request -> switchLabels(request, rounds))));
    }

    private void reportProgress() {
        listener.reportProgress(
                waitReason == null ? phase.description() : phase.description() + ", but " + waitReason,
                phase.startFraction() + phaseProgress.getAsDouble() * (phase.endFraction() - phase.startFraction()));
        progressTask.runWithin(PROGRESS_PERIOD_NANOS);
    }

    private <T> Consumer<T> ignoreIfClosed(Consumer<T> action) {
        return value -> {
            if (!isClosed) {
                action.accept(value);
            }
        };
    }

    void runLater(long delayNanos, Runnable task) {
        context.platform().loop().schedule(delayNanos, () -> {
            if (!isClosed) {
                task.run();
            }
        });
    }
}
