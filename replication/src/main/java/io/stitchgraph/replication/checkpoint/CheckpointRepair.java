package io.stitchgraph.replication.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.message.Message.RepairRequest;
import io.stitchgraph.replication.message.Message.RepairResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a damaged replica's own checkpoint while no peer has an intact one that is as new. A {@link CheckpointRepairer} builds a copy
 * at the same index, with parts of the peers' checkpoints at that index or later. The replica with the oldest checkpoint
 * can therefore use every peer, and the others then fetch its result. The copy is restored and verified like a peer's
 * checkpoint, and the damaged one stays until that has succeeded. Meanwhile a {@link CheckpointReverifier} tests
 * whether the damage was transient. Owned by the event loop.
 */
public final class CheckpointRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointRepair.class);

    /** A repair reads the whole checkpoint, so it first lets peers that are starting report their state. */
    private static final long START_DELAY_NANOS = SECONDS.toNanos(3);

    private static final long MIN_ATTEMPT_DELAY_NANOS = SECONDS.toNanos(15);
    private static final long MAX_ATTEMPT_DELAY_NANOS = SECONDS.toNanos(600);
    private static final long MIN_RETRY_NANOS = SECONDS.toNanos(1);
    private static final long MAX_RETRY_NANOS = SECONDS.toNanos(8);

    private final GroupContext context;
    private final StateMachineDriver driver;
    private final CheckpointStore checkpoints;
    private @Nullable Executor worker;
    private @Nullable Attempt attempt;
    private @Nullable CheckpointReverifier reverifier;
    private long lastUnneededNanos;

    private long nextAttemptNanos;
    private long attemptDelayNanos;

    /** The last checkpoint whose repair has ended. Another attempt differs only if a read error has ended, so it waits. */
    private String attemptedName = "";

    public CheckpointRepair(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
        checkpoints = driver.checkpoints;
        lastUnneededNanos = context.getNanoTime();
    }

    /** Starts, continues or cancels the repair. */
    public void advanceRepair(boolean isAllowed) {
        Checkpoint own = context.log.getCheckpoint();
        boolean isNeeded = isAllowed
                && driver.hasFileDamage()
                && !context.isStopped()
                && !own.isInitial()
                && !checkpoints.isDiscarded(own.name());
        if (attempt != null && !(isNeeded && attempt.source.equals(own))) {
            attempt.endAttempt();
        }
        if (reverifier != null && !(isNeeded && reverifier.isForCheckpoint(own.name()))) {
            reverifier = null;
        }
        // An attempt outlasts a failed restore of its source, so that the reverifier cannot keep it from finishing.
        if (attempt != null && !driver.isRestoring()) {
            attempt.advanceAttempt();
        }
        if (!isNeeded || driver.isRestoring() || hasIntactPeer()) {
            lastUnneededNanos = context.getNanoTime();
            return;
        }
        if (attempt == null
                && context.getNanoTime() - lastUnneededNanos >= START_DELAY_NANOS
                && (!own.name().equals(attemptedName) || context.getNanoTime() - nextAttemptNanos >= 0)) {
            startAttempt(own);
        }
        reverifier = reverifier == null ? new CheckpointReverifier(context, driver) : reverifier;
        reverifier.advanceVerification();
    }

    public void handleResponse(RepairResponse response) {
        if (attempt != null) {
            attempt.storeResponse(response);
        }
    }

    private boolean hasIntactPeer() {
        return context.peers.getContacts().keySet().stream()
                .anyMatch(id -> context.peers.hasIntactState(
                        id, context.log.getCheckpoint().getIndex()));
    }

    private long computeNextDelay(Checkpoint source) {
        return source.name().equals(attemptedName)
                ? Math.min(2 * attemptDelayNanos, MAX_ATTEMPT_DELAY_NANOS)
                : MIN_ATTEMPT_DELAY_NANOS;
    }

    private void delayNextAttempt(Checkpoint source) {
        attemptDelayNanos = computeNextDelay(source);
        attemptedName = source.name();
        nextAttemptNanos = context.getNanoTime() + attemptDelayNanos;
    }

    private void startAttempt(Checkpoint source) {
        CheckpointRepairer repairer = driver.createRepairer();
        if (repairer != null) {
            worker = worker == null ? context.loop.createWorker(EventLoop.WorkerKind.BACKGROUND) : worker;
            attempt = new Attempt(source, repairer, worker);
            attempt.runStep(attempt::startRepairer);
        }
    }

    /** Holds a reference to the source's and the target's directory until it has ended and has no step on the worker. */
    private final class Attempt {
        private final Checkpoint source;
        private final CheckpointRepairer repairer;
        private final Executor stepWorker;
        private final String targetName;
        private final long sourceBinding;
        private final long targetBinding;
        private @Nullable RepairRequest request;
        private boolean isStepPending;
        private boolean isSealed;
        private long requestNanos;
        private long nextSendNanos;
        private long retryNanos;

        Attempt(Checkpoint source, CheckpointRepairer repairer, Executor stepWorker) {
            this.source = source;
            this.repairer = repairer;
            this.stepWorker = stepWorker;
            checkpoints.retainDirectory(source.name());
            targetName = checkpoints.reserveName(context.log.getGroupId(), source.getIndex());
            sourceBinding = checkpoints.computeBinding(source.name());
            targetBinding = checkpoints.computeBinding(targetName);
            LOGGER.info(
                    "groupId={} repairs {}, because no peer has an intact checkpoint",
                    context.log.getGroupId(),
                    source.name());
        }

        void advanceAttempt() {
            RepairRequest pending = request;
            if (isSealed) {
                delayNextAttempt(source);
                checkpoints.retainDirectory(targetName);
                driver.restoreCheckpoint(
                        new Checkpoint(targetName, source.position(), source.membership(), source.termEnds()), _ -> {});
                endAttempt();
            } else if (pending != null && context.getNanoTime() - requestNanos >= computeNextDelay(source)) {
                // A read error may have passed for a lost range that no peer has, so the next attempt begins at once.
                delayNextAttempt(source);
                nextAttemptNanos = context.getNanoTime();
                endAttempt();
            } else if (pending != null && context.getNanoTime() - nextSendNanos >= 0) {
                nextSendNanos = context.getNanoTime() + retryNanos;
                retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
                context.peers.getContacts().keySet().forEach(peerId -> context.sendMessage(peerId, pending));
            }
        }

        void storeResponse(RepairResponse response) {
            if (request != null
                    && request.requestId() == response.requestId()
                    && source.equals(context.log.getCheckpoint())
                    && !response.checkpoint()
                            .conflictsWith(context.log.getPosition(Math.clamp(
                                    response.checkpoint().getIndex(),
                                    source.getIndex(),
                                    context.log.getCommitIndex())))) {
                runStep(_ -> repairer.storeResponse(response.content()));
            }
        }

        void endAttempt() {
            attempt = null;
            if (!isStepPending) {
                releaseDirectories();
            }
        }

        /** Runs step on the worker, and then continues with the next request or the complete checkpoint. */
        void runStep(Consumer<Directory> step) {
            request = null;
            isStepPending = true;
            checkpoints.<Runnable>runTask(
                    stepWorker,
                    root -> {
                        try {
                            step.accept(root);
                            return prepareNextStep(root);
                        } catch (CorruptDataException | DamagedEntryException failure) {
                            return () -> {
                                LOGGER.warn("Cannot repair {}: {}", source.name(), failure.getMessage());
                                delayNextAttempt(source);
                                endAttempt();
                            };
                        }
                    },
                    continuation -> {
                        isStepPending = false;
                        if (equals(attempt)) {
                            continuation.run();
                            context.scheduleStep();
                        } else {
                            releaseDirectories();
                        }
                    });
        }

        /** Runs on the worker. */
        void startRepairer(Directory root) {
            CheckpointFiles files =
                    CheckpointFiles.readManifest(source.name(), sourceBinding, root.openDirectory(source.name()));
            Map<String, FileChecksums> checksumsByName = new HashMap<>();
            files.files().forEach(file -> checksumsByName.put(file.name(), file.checksums()));
            Directory target = root.openDirectory(targetName);
            boolean hasCorrectedFile = files.copyCorrectedFiles(target);
            if (!repairer.startRepair(target, checksumsByName) && !hasCorrectedFile) {
                LOGGER.info(
                        "{} has no damaged run, as after a transient read error, so it is restored again",
                        source.name());
            }
        }

        /** Runs on the worker, and returns the continuation for the loop. */
        private Runnable prepareNextStep(Directory root) {
            byte[] content = repairer.createRequest();
            if (content == null) {
                CheckpointFiles.sealDirectory(
                        targetName, targetBinding, root.openDirectory(targetName), repairer.finishRepair());
                return () -> isSealed = true;
            }
            return () -> {
                request = new RepairRequest(context.random.nextLong(), source.getIndex(), content);
                requestNanos = context.getNanoTime();
                nextSendNanos = requestNanos;
                retryNanos = MIN_RETRY_NANOS;
            };
        }

        private void releaseDirectories() {
            checkpoints.releaseDirectory(source.name());
            checkpoints.releaseDirectory(targetName);
        }
    }
}
