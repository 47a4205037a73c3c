package io.stitchgraph.replication.checkpoint;

import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.archive.ArchiveStore;
import io.stitchgraph.replication.archive.LogArchive;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.FileInfo;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies committed entries to the {@link StateMachine}, takes its checkpoints and restores them. Owned by the event
 * loop.
 *
 * <p>The state machine is <em>running</em>, <em>restoring</em> or <em>damaged</em>. A checkpoint from a peer enters the
 * log only after the state machine has accepted it. Damage discards nothing: the log stays valid, and the replica's own
 * checkpoint stays on disk until another has replaced it, or until {@link #discardState}.
 */
public final class StateMachineDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineDriver.class);

    /** Bounds the replay at a restart when entries are small. */
    private static final int MAX_ENTRIES_BETWEEN_CHECKPOINTS = 50_000;

    /** See {@code Replica.extendBacklog}. */
    private static final long EXTENDED_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A few seconds of a download, so that it does not reach the margin at which writes are refused. */
    private static final long MIN_SPARE_BYTES = 128 << 20;

    private static final String DISCARDED = "the state has been discarded to make room for a newer one";
    private static final int MAX_ENTRIES_PER_STEP = 32;
    private static final int MAX_BYTES_PER_STEP = 128 << 10;

    /** Learns the outcome of restoring a checkpoint from a peer. */
    interface RestoreListener {
        void handleRestored(boolean isDamaged);
    }

    private record Restore(Checkpoint checkpoint, RestoreListener listener) {}

    /** The progress of {@link #discardState}. */
    private enum Discard {
        NONE,
        REQUESTED,
        RESETTING_MACHINE,
        DONE
    }

    final CheckpointStore checkpoints;

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final StateMachine machine;
    private final CheckpointScrubber scrubber;
    private final LogArchive archive;

    /** Reads checkpoints to seal or verify them, which must not delay other groups. */
    private final Executor worker;

    /** The files of the log's checkpoint, once it has been restored or written. */
    private @Nullable CheckpointFiles checkpointFiles;

    private long checkpointSize;
    private Discard discard = Discard.NONE;
    private @Nullable Restore restore;
    private boolean isRestoreStarted;
    private boolean hasFinishedFirstRestore;
    private boolean isWritingCheckpoint;
    private @Nullable String damage;

    /** Whether {@link #rebuildFromPeers} has been called since the last successful restore. */
    private boolean isStateRejected;

    private boolean isApplyingEntry;
    private long restoreCount;
    private long appliedIndex;
    private long appliedBytes;
    private long checkpointStartNanos;

    /** The share of the configured interval after which the next checkpoint is due. */
    private double intervalShare;

    /** The term of the last entry that the state machine has received, or of the checkpoint that it has restored. */
    private int lastPayloadTerm;

    public StateMachineDriver(
            GroupContext context,
            CheckpointStore checkpoints,
            ArchiveStore archives,
            RaftCore core,
            StateMachine machine) {
        this.context = context;
        this.checkpoints = checkpoints;
        this.core = core;
        this.machine = machine;
        log = context.log;
        scrubber = new CheckpointScrubber(context, this);
        archive = new LogArchive(context, archives, () -> checkpointSize);
        worker = context.loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
        checkpointStartNanos = context.getNanoTime() - EXTENDED_INTERVAL_NANOS;
        intervalShare = drawIntervalShare();
        restoreOwnCheckpoint();
    }

    public boolean isRunning() {
        return restore == null && damage == null;
    }

    public boolean isIntact() {
        return isRunning() && !scrubber.hasDamage();
    }

    /** Returns whether the state was intact and has been discarded to make room for a peer's checkpoint. */
    public boolean isAwaitingReplacement() {
        return DISCARDED.equals(damage);
    }

    public LogArchive getArchive() {
        return archive;
    }

    public long getRestoreCount() {
        return restoreCount;
    }

    public boolean isRestoring() {
        return restore != null;
    }

    public boolean hasFinishedFirstRestore() {
        return hasFinishedFirstRestore;
    }

    /** Returns why the state cannot be used until a checkpoint has been restored, or null. */
    public @Nullable String getDamage() {
        return damage;
    }

    /** Returns whether the state is unusable for a reason that a repair or another read of its files can remove. */
    boolean hasFileDamage() {
        return damage != null && !isStateRejected;
    }

    /** Returns the files of the log's checkpoint, or null if that is the initial state or the state is not running. */
    @Nullable
    CheckpointFiles getCheckpointFiles() {
        return isRunning() ? checkpointFiles : null;
    }

    @Nullable
    CheckpointRepairer createRepairer() {
        return machine.createRepairer();
    }

    CheckpointScrubber getScrubber() {
        return scrubber;
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the size of all entries that have been applied since this replica started. */
    public long getAppliedBytes() {
        return appliedBytes;
    }

    public Recovery findRecoverySinceLastPayload(int term) {
        return Recovery.findBetween(lastPayloadTerm, term);
    }

    /** Like {@link #reportFileDamage}, for a state that is wrong although its files may pass their checksums. */
    public void rebuildFromPeers(String reason) {
        isStateRejected |= isRunning();
        reportFileDamage(reason);
    }

    /**
     * Stops leading and applying entries until a checkpoint has been restored. If the log still begins at the
     * initial state, the state is rebuilt from the log, unless it has rejected an entry, which a replay would reach again.
     */
    public void reportFileDamage(String reason) {
        if (isRunning()) {
            damage = reason;
            scrubber.recordState(reason);
            LOGGER.warn("groupId={} has a damaged state: {}", log.getGroupId(), reason);
            if (log.getCheckpoint().isInitial() && !(isStateRejected && isApplyingEntry)) {
                restoreOwnCheckpoint();
            }
        }
        core.becomeFollower(log.getTerm());
        context.scheduleStep();
    }

    /**
     * Frees the disk space of the state and of its checkpoint. The replica then keeps its log and its vote, and needs a
     * peer's checkpoint, also after a crash. It reports no damage.
     *
     * <p>A damaged checkpoint stays while the disk has spare space. The peers may have damage that they have not found yet,
     * and it may then be the only source for a {@link CheckpointRepair}.
     */
    void discardState() {
        if (damage != null && !isAwaitingReplacement() && checkpoints.getSpareBytes() > MIN_SPARE_BYTES) {
            return;
        }
        if (discard == Discard.NONE && restore == null && !log.getCheckpoint().isInitial()) {
            LOGGER.info(
                    "groupId={} discards {} to make room for a peer's checkpoint",
                    log.getGroupId(),
                    log.getCheckpoint().name());
            discard = Discard.REQUESTED;
            damage = damage == null ? DISCARDED : damage;
        }
    }

    public void restoreOwnCheckpoint() {
        checkpoints.retainDirectory(log.getCheckpoint().name());
        restoreCheckpoint(log.getCheckpoint(), _ -> {});
    }

    /** Restores checkpoint, which must not be older than the log's, and takes over a reference to its directory. */
    void restoreCheckpoint(Checkpoint checkpoint, RestoreListener listener) {
        restoreCount++;
        restore = new Restore(checkpoint, listener);
        context.scheduleStep();
    }

    /** A directory that the log does not name holds nothing unique once a majority, without this replica, is intact. */
    public void deleteOrphans() {
        if (checkpoints.hasOrphans() && log.getMembership().hasMajority(id -> context.peers.hasIntactState(id, 0))) {
            checkpoints.deleteOrphans(log.getGroupId());
        }
    }

    /** Called when the replica stops. A restore that has started releases its directory when it ends. */
    public void cancelPendingRestore() {
        if (restore != null && !isRestoreStarted) {
            checkpoints.releaseDirectory(restore.checkpoint().name());
            restore = null;
        }
    }

    /** Does the next bounded piece of work. */
    public void advanceState() {
        if (restore != null && !isRestoreStarted && !isWritingCheckpoint && discard != Discard.RESETTING_MACHINE) {
            isRestoreStarted = true;
            startRestore(restore);
        }
        if (discard == Discard.REQUESTED
                && restore == null
                && !isWritingCheckpoint
                && checkpoints.deleteIfUnshared(log.getCheckpoint().name())) {
            discard = Discard.RESETTING_MACHINE;
            appliedIndex = 0;
            machine.restoreCheckpoint(null, _ -> {
                discard = Discard.DONE;
                context.scheduleStep();
            });
        }
        applyEntries();
        scrubber.advanceRepair();
        if (isRunning() && !isWritingCheckpoint && !context.isStopped() && isCheckpointDue()) {
            startCheckpoint();
        }
    }

    private void applyEntries() {
        long startIndex = appliedIndex;
        while (appliedIndex < log.getCommitIndex() && isRunning() && !context.isStopped() && machine.canApplyEntry()) {
            if (appliedIndex - startIndex >= MAX_ENTRIES_PER_STEP
                    || log.countBytes(startIndex, appliedIndex) >= MAX_BYTES_PER_STEP) {
                // A timer lets the loop read from the network first, which a plain task does not.
                context.loop.schedule(0, context::scheduleStep);
                return;
            }
            Entry entry = log.getEntry(++appliedIndex);
            appliedBytes += log.countBytes(appliedIndex - 1, appliedIndex);
            if (entry.payload() != null) {
                lastPayloadTerm = entry.term();
                isApplyingEntry = true;
                machine.applyEntry(appliedIndex, entry.term(), entry.payload());
                isApplyingEntry = false;
            }
        }
    }

    private boolean isCheckpointDue() {
        long checkpointIndex = log.getCheckpoint().getIndex();
        long index = chooseCheckpointIndex();
        if (context.isBacklogExtended()
                && context.getNanoTime() - checkpointStartNanos < EXTENDED_INTERVAL_NANOS
                && log.countBytes(checkpointIndex, index) < context.getMaxBacklogBytes() / 2) {
            return false;
        }
        return log.isCheckpointRequested()
                || machine.needsCheckpoint()
                || index - checkpointIndex >= intervalShare * MAX_ENTRIES_BETWEEN_CHECKPOINTS
                || log.countBytes(checkpointIndex, index) >= intervalShare * context.getCheckpointBytes();
    }

    /**
     * Returns appliedIndex, unless a checkpoint there would hide a recovery from the next restore. It then returns the
     * last index before the recovery, which has the same state because no payload follows it.
     */
    private long chooseCheckpointIndex() {
        long index = appliedIndex;
        while (index > log.getCheckpoint().getIndex()
                && findRecoverySinceLastPayload(log.getPosition(index).term()) != Recovery.NONE) {
            index--;
        }
        return index;
    }

    /** Random intervals keep the replicas of a group, and the groups of a server, from loading their disks together. */
    private double drawIntervalShare() {
        return context.random.nextDouble(0.5, 1.25);
    }

    private void startCheckpoint() {
        isWritingCheckpoint = true;
        intervalShare = drawIntervalShare();
        checkpointStartNanos = context.getNanoTime();
        long index = chooseCheckpointIndex();
        Checkpoint checkpoint = log.createCheckpoint(checkpoints.reserveName(log.getGroupId(), index), index);
        StateMachine.CheckpointWriter writer = machine.captureCheckpoint();
        checkpoints.runWrite(
                root -> root.openDirectory(checkpoint.name()),
                target -> writer.writeTo(target, () -> sealCheckpoint(checkpoint, target)));
    }

    private void sealCheckpoint(Checkpoint checkpoint, Directory directory) {
        if (!isRunning() || context.isStopped()) {
            finishCheckpoint(checkpoint, null);
            return;
        }
        Map<String, FileChecksums> knownChecksums = new HashMap<>(machine.getWrittenChecksums());
        if (checkpointFiles != null) {
            checkpointFiles.files().stream()
                    .filter(FileInfo::isShared)
                    .forEach(file -> knownChecksums.put(file.name(), file.checksums()));
        }
        long binding = checkpoints.computeBinding(checkpoint.name());
        checkpoints.<Runnable>runTask(
                worker,
                _ -> {
                    try {
                        var files =
                                CheckpointFiles.sealDirectory(checkpoint.name(), binding, directory, knownChecksums);
                        return () -> archive.archiveEntries(
                                checkpoint.getIndex(), () -> finishCheckpoint(checkpoint, files));
                    } catch (CorruptDataException failure) {
                        return () -> {
                            if (!context.isStopped()) {
                                reportFileDamage(String.valueOf(failure.getMessage()));
                            }
                            finishCheckpoint(checkpoint, null);
                        };
                    }
                },
                Runnable::run);
    }

    private void finishCheckpoint(Checkpoint checkpoint, @Nullable CheckpointFiles files) {
        if (files != null && isRunning() && !context.isStopped()) {
            checkpointFiles = files;
            checkpointSize = files.countBytes();
            adoptCheckpoint(checkpoint);
        } else {
            checkpoints.releaseDirectory(checkpoint.name());
        }
        log.runWhenDurable(() -> {
            isWritingCheckpoint = false;
            context.scheduleStep();
        });
    }

    private void adoptCheckpoint(Checkpoint checkpoint) {
        String previousName = log.getCheckpoint().name();
        log.setCheckpoint(checkpoint);
        log.runWhenDurable(() -> checkpoints.releaseDirectory(previousName));
    }

    private void startRestore(Restore started) {
        String name = started.checkpoint().name();
        if (started.checkpoint().isInitial()) {
            machine.restoreCheckpoint(null, reason -> finishRestore(started, null, reason));
            return;
        }
        if (checkpoints.isDiscarded(name)) {
            machine.restoreCheckpoint(null, _ -> finishRestore(started, null, DISCARDED));
            return;
        }
        long binding = checkpoints.computeBinding(name);
        checkpoints.<Runnable>runTask(
                worker,
                root -> {
                    try {
                        // A missing directory is created empty, and then lacks its manifest.
                        CheckpointFiles files = CheckpointFiles.readManifest(name, binding, root.openDirectory(name));
                        files.verifyIdentity();
                        return () -> machine.restoreCheckpoint(
                                files.directory(), reason -> finishRestore(started, files, reason));
                    } catch (CorruptDataException failure) {
                        // A restore must be the state machine's first call, even if there is nothing to restore.
                        return () -> machine.restoreCheckpoint(
                                null, _ -> finishRestore(started, null, String.valueOf(failure.getMessage())));
                    }
                },
                restoreMachine -> {
                    if (context.isStopped()) {
                        finishRestore(started, null, null);
                    } else {
                        restoreMachine.run();
                    }
                });
    }

    private void finishRestore(Restore finished, @Nullable CheckpointFiles files, @Nullable String reason) {
        Checkpoint checkpoint = finished.checkpoint();
        restore = null;
        isRestoreStarted = false;
        hasFinishedFirstRestore = true;
        damage = reason;
        isStateRejected &= reason != null;
        discard = Discard.NONE;
        checkpointFiles = files;
        checkpointSize = files == null ? 0 : files.countBytes();
        if (!context.isStopped() && !isAwaitingReplacement()) {
            scrubber.recordState(reason);
        }
        if (isAwaitingReplacement()) {
            LOGGER.info("groupId={} needs a peer's checkpoint: {}", log.getGroupId(), reason);
        } else if (reason != null) {
            LOGGER.warn("groupId={} cannot restore checkpoint {}: {}", log.getGroupId(), checkpoint.name(), reason);
        } else {
            appliedIndex = checkpoint.getIndex();
            lastPayloadTerm = checkpoint.position().term();
        }
        if (reason != null || context.isStopped() || checkpoint.equals(log.getCheckpoint())) {
            checkpoints.releaseDirectory(checkpoint.name());
        } else {
            boolean isAheadOfLog = checkpoint.getIndex() > log.getCommitIndex();
            adoptCheckpoint(checkpoint);
            if (isAheadOfLog) {
                core.reloadNode();
            }
        }
        finished.listener().handleRestored(reason != null);
        context.scheduleStep();
    }
}
