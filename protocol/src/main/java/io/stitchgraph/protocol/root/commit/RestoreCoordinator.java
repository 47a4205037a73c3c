package io.stitchgraph.protocol.root.commit;

import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.root.state.RootState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the steps of a restore for one {@link RootLeader}. The first and the last step come with a gap in the versions,
 * so no gateway answers at a later version with older metadata. The last gap also makes the half-restored versions and
 * those of the exported cluster unreadable, apart from the versions of writes that preceded the restore. Owned by the event loop.
 */
final class RestoreCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreCoordinator.class);
    private static final long MAX_ID = 1L << 53;

    private final ServerContext context;
    private final RootState state;
    private final Consumer<RootCommand> commandQueue;
    private final BooleanSupplier hasWriteInFlight;
    /** The count of applied steps at which each caller is answered. */
    private final Map<Caller, Long> waiters = new LinkedHashMap<>();

    // The restore and the count of steps as they will be once every queued command has been applied.
    private @Nullable RestoreState queuedRestore;
    private long queuedStepCount;
    /** The first version after the last restore, or 0. */
    private long lastEndVersion;

    /** @param hasWriteInFlight whether the root has accepted a write that its state does not show yet */
    RestoreCoordinator(
            ServerContext context,
            RootState state,
            Consumer<RootCommand> commandQueue,
            BooleanSupplier hasWriteInFlight) {
        this.hasWriteInFlight = hasWriteInFlight;
        this.context = context;
        this.state = state;
        this.commandQueue = commandQueue;
        queuedRestore = state.getMetadata().restore();
        queuedStepCount = state.getRestoreStepCount();
        lastEndVersion = findLastEndVersion(state.getMetadata().gaps());
    }

    /** Even a step without effect is answered only after a commit, which shows that this leader is current. */
    void handleStep(Caller caller, RestoreStep step) {
        if (waiters.putIfAbsent(caller, Long.MAX_VALUE) != null) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else {
            state.readStitcher(Stitcher::getNodeCount, nodeCount -> enqueueStep(caller, step, nodeCount == 0));
        }
    }

    /** Returns true if a restore is in progress, or its beginning is logged and not yet applied. */
    boolean hasRestore() {
        return queuedRestore != null || state.getMetadata().restore() != null;
    }

    void answerAppliedSteps() {
        if (waiters.isEmpty()) {
            return;
        }
        Bytes payload =
                Bytes.wrap(RestoreState.encodeNullable(state.getMetadata().restore(), new ByteWriter()));
        waiters.entrySet().removeIf(waiter -> {
            boolean isApplied = waiter.getValue() <= state.getRestoreStepCount();
            if (isApplied) {
                waiter.getKey().sendResult(state.getVersion(), payload);
            }
            return isApplied;
        });
    }

    private void enqueueStep(Caller caller, RestoreStep step, boolean isGraphEmpty) {
        RestoreState previous = queuedRestore;
        RestoreState restore = applyStep(step, isGraphEmpty);
        if (restore != null && restore.exceedsLimits()) {
            waiters.remove(caller);
            caller.sendInvalid("the restore has files of too many versions");
            return;
        }
        VersionGap gap = null;
        if (restore != null && (step instanceof RestoreStep.End || restore.isComplete())) {
            LOGGER.info("restore {} ends {}", restore.id(), restore.isComplete() ? "with all files" : "by request");
            RestoreState.Export export = restore.findBaseExport();
            boolean isExact = restore.findOnlyExport() != null;
            if (export != null && (isExact || state.getClusterVersion() >= ClusterVersionRange.RELEASE_070)) {
                commandQueue.accept(new RootCommand.ChangeImport(
                        new ImportStep.RecordRestore(export.clusterId(), export.version(), isExact)));
            }
            gap = VersionGap.createAfter(
                    findLastReadableVersion(restore),
                    Math.max(state.getVersion(), restore.newestVersion()),
                    context.platform());
            restore = null;
            lastEndVersion = gap.nextVersion();
        } else if (restore != null && previous == null) {
            LOGGER.info("restore {} begins; checks and reads are refused until it ends", restore.id());
            gap = VersionGap.createAfter(VersionGap.NOTHING_LOST, state.getVersion(), context.platform());
        }
        queuedRestore = restore;
        waiters.put(caller, ++queuedStepCount);
        commandQueue.accept(new RootCommand.SetRestore(restore));
        if (gap != null) {
            commandQueue.accept(new RootCommand.SkipVersions(gap));
        }
        if (step instanceof RestoreStep.Begin && restore != null && restore.mayBeExact()) {
            // A write that was admitted before the restore must ask the WriteFence again.
            commandQueue.accept(new RootCommand.ChangeImport(ImportStep.Finish.FENCE));
        }
    }

    private @Nullable RestoreState applyStep(RestoreStep step, boolean isGraphEmpty) {
        RestoreState restore = queuedRestore;
        if (restore == null
                && step instanceof RestoreStep.Begin begin
                && (isGraphEmpty || begin.isForced())
                && begin.basedOnVersion() >= lastEndVersion) {
            restore = RestoreState.createEmpty(
                    context.platform().random().nextLong(1, MAX_ID), isGraphEmpty ? 0 : state.getVersion());
            if (!state.getBlocks().isEmpty() || hasWriteInFlight.getAsBoolean()) {
                restore = restore.withOtherWrites();
            }
        }
        return restore == null ? null : restore.applyStep(step);
    }

    /**
     * The entries that were in flight when restore was queued precede its first gap, so their versions were served. The versions of an
     * empty cluster stay readable only for its standbys, whose next increment follows one of them.
     */
    private long findLastReadableVersion(RestoreState restore) {
        long queuedVersion = restore.lastReadableVersion() != 0
                ? restore.lastReadableVersion()
                : state.getRemovals().retention().findNewestStandbyVersion();
        return queuedVersion == 0
                ? 0
                : state.getMetadata().gaps().stream()
                        .mapToLong(VersionGap::lastReadableVersion)
                        .filter(version -> version >= queuedVersion)
                        .findFirst()
                        .orElse(restore.lastReadableVersion());
    }

    /** The gap at the end of a restore contains an earlier gap, which is the one at its beginning. */
    private static long findLastEndVersion(List<VersionGap> gaps) {
        return IntStream.range(1, gaps.size())
                .filter(index -> gaps.get(index).lastReadableVersion()
                        <= gaps.get(index - 1).lastReadableVersion())
                .mapToLong(index -> gaps.get(index).nextVersion())
                .max()
                .orElse(0);
    }
}
