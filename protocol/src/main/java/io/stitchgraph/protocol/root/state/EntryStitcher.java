package io.stitchgraph.protocol.root.state;

import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.RemovalTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of applying a log entry that may run off the event loop: it judges the reports and stitches those that it
 * accepts. It has its own copy of the cuts, the version and the operations, which may be ahead of the {@link RootState}. One thread at
 * a time may use it.
 */
final class EntryStitcher {
    /** In versions. A gateway that has missed a version thus regains the giant's summary even while its home shard is down. */
    private static final int HEAVY_REPEAT_PERIOD = 128;

    /** assignments has an element for each command: null unless it is a report that continues its shard's cut. stageEffects replaces the effects in the buffer. mismatch describes the first command so far that was logged for another state. */
    record Result(
            List<@Nullable VersionAssignment> assignments,
            List<RootCommand.MetadataCommand> metadataCommands,
            long version,
            int[] labelSequences,
            long windowBytes,
            OperationTable operations,
            RootStage stage,
            BlockList blocks,
            RemovalTable removals,
            ImportState imports,
            @Nullable StitchResult stageEffects,
            @Nullable String mismatch) {}

    private final Stitcher stitcher;
    private final long[] cutIndexes;
    private final BlockHasher blockHasher = new BlockHasher();
    private long version;
    private OperationTable operations;
    private RootStage stage;
    private BlockList blocks;
    private RemovalTable removals;
    private ImportState imports;

    /** The one that this log has reached, which is the same on every replica. */
    private int clusterVersion;

    private boolean hasAcceptedReport;
    private @Nullable String mismatch;

    EntryStitcher(
            Stitcher stitcher,
            List<ShardBacklog> backlogs,
            long version,
            OperationTable operations,
            RootStage stage,
            BlockList blocks,
            RemovalTable removals,
            ImportState imports,
            int clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.imports = imports;
        this.removals = removals;
        this.stage = stage;
        this.blocks = blocks;
        this.operations = operations;
        this.stitcher = stitcher;
        this.version = version;
        cutIndexes = backlogs.stream().mapToLong(ShardBacklog::getCutIndex).toArray();
    }

    /** Decodes every report, on the assumption that all will be assigned. Needs no state, so it may run ahead. */
    static void decodeReports(List<RootCommand> commands, VersionBuffer buffer) {
        List<ByteReader> changes = new ArrayList<>(commands.size());
        for (RootCommand command : commands) {
            if (command instanceof RootCommand.Report report) {
                changes.add(report.changes().openReader());
            }
        }
        buffer.decodeChanges(changes);
    }

    /** One assigned report makes a version. buffer must have the result of {@link #decodeReports} for commands. */
    Result stitchCommands(List<RootCommand> commands, VersionBuffer buffer) {
        List<@Nullable VersionAssignment> assignments = new ArrayList<>(commands.size());
        List<RootCommand> assignedReports = new ArrayList<>(commands.size());
        long oldRevision = operations.revision();
        List<RootCommand.MetadataCommand> metadataCommands = resolveMetadataCommands(commands);
        int reportCount = 0;
        StitchResult stageEffects = null;
        for (RootCommand command : commands) {
            VersionAssignment assignment = null;
            if (command instanceof RootCommand.Report report) {
                reportCount++;
                assignment = computeAssignment(report);
                if (assignment != null && assignment.version() != VersionAssignment.EXPIRED) {
                    assignedReports.add(report);
                }
            } else if (command instanceof RootCommand.ChangeOperation(OperationChange change)) {
                applyOperationChange(change);
            } else if (command instanceof RootCommand.ChangeStage(StageRequest.ForRoot step)) {
                stageEffects = applyStageStep(step);
            }
            assignments.add(assignment);
        }
        if (!assignedReports.isEmpty()) {
            if (assignedReports.size() < reportCount) {
                decodeReports(assignedReports, buffer);
            }
            imports = imports.recordWrite();
            boolean isReleasedEntry = ((RootCommand.Report) assignedReports.getFirst()).leaderTerm() == 0;
            stitcher.stitchVersion(++version, buffer, /* rotatesSummaries= */ !isReleasedEntry);
            if (version % HEAVY_REPEAT_PERIOD == 0) {
                stitcher.repeatHeavyUpdates(buffer);
            }
        }
        if (operations.revision() != oldRevision) {
            removals = removals.retainUnfinished(operations);
        }
        return new Result(
                assignments,
                metadataCommands,
                version,
                stitcher.copyLabelSequences(),
                stitcher.getWindowBytes(),
                operations,
                stage,
                blocks,
                removals,
                imports,
                stageEffects,
                mismatch);
    }

    private void applyOperationChange(OperationChange change) {
        if (change instanceof OperationChange.RecordStandby(String clusterId, long standbyVersion)) {
            removals = removals.withRetention(removals.retention().withStandby(clusterId, standbyVersion));
            return;
        }
        OperationRecord failed = change instanceof OperationChange.Fail fail ? operations.findRecord(fail.id()) : null;
        if (failed != null && removals.retention().hasStarted(failed)) {
            return;
        }
        if (change instanceof OperationChange.StartRemoval start
                && (!removals.hasCapacity(start.removal()) || removals.findEnded(start) != null)) {
            return;
        }
        long oldRevision = operations.revision();
        operations = operations
                .applyChange(change, version)
                .failExpiredAudits(removals.retention().oldestVersion(), version);
        if (change instanceof OperationChange.StartRemoval start && operations.revision() != oldRevision) {
            removals = removals.withPending(new RemovalTable.Pending(operations.revision(), version, start.removal()));
        }
        removals = removals.retainUnfinished(operations);
    }

    /** No attempt is current, so the version drops whatever stage is open. That also gives every shard a block. */
    private @Nullable StitchResult startRetention(long operationId) {
        if (!operations.canStartRetention(operationId, removals.retention()) || stage.isAlive(operations)) {
            return null;
        }
        removals = removals.withRetention(
                removals.retention().withStart(Objects.requireNonNull(operations.findRecord(operationId)), ++version));
        long oldestVersion = removals.retention().oldestVersion();
        operations = operations.withoutKeys(oldestVersion, version).failExpiredAudits(oldestVersion, version);
        if (clusterVersion >= ClusterVersionRange.RELEASE_070) {
            blocks = blocks.withRetention(oldestVersion, version);
        }
        stage = stage.isOpen() ? RootStage.NONE : stage;
        return RootStage.createEffects(cutIndexes.length, _ -> new StageDelta.Drop(), List.of());
    }

    private @Nullable StitchResult applyStageStep(StageRequest.ForRoot step) {
        if (step instanceof StageRequest.StartRetention(long operationId)) {
            return startRetention(operationId);
        }
        if (step instanceof StageRequest.EnforceFence(long stageId)) {
            stage = stageId == stage.stageId() ? stage.withFence(stage.fence().withEnforcement()) : stage;
            return null;
        }
        if (step instanceof StageRequest.SwitchFenced request) {
            StageRequest.SwitchRemoval resolved = request.labels().stageId() == stage.stageId() && stage.isOpen()
                    ? stage.fence().resolveSwitch(request, version, stitcher)
                    : null;
            return resolved == null ? null : applyStageStep(resolved);
        }
        RootStage.Change change = stage.applyCommand(step, version, operations, stitcher);
        if (change == null) {
            return null;
        }
        version++;
        stage = change.stage();
        imports = step instanceof StageRequest.AnySwitch ? imports.recordWrite() : imports;
        operations = change.operations();
        if (step instanceof StageRequest.SwitchRemoval removal) {
            removals = removals.withLastVersion(version);
            BlockChange newBlocks = blocks.selectEffective(removal.blocks());
            blocks = newBlocks.countHashes() == 0 ? blocks : blocks.withChange(version, newBlocks);
        }
        return change.effects();
    }

    /** A change of the blocks is an operation that ends in a version of its own. A repeat changes nothing. */
    private void applyBlockChange(OperationChange.ChangeBlocks request) {
        if (operations.findByName(request.definition()) == null
                && (request.change().blocks() ? areNodesAbsent(request) : blocks.isCoveredBy(request.change()))) {
            BlockChange change = blocks.selectEffective(request.change());
            blocks = blocks.withChange(++version, change);
            imports = imports.recordWrite();
            operations = operations.addDoneOperation(
                    request.definition(),
                    new OperationResult(version, Map.of("nodeCount", (long) change.countHashes()), List.of()));
        }
    }

    private boolean areNodesAbsent(OperationChange.ChangeBlocks request) {
        long absentVersion = request.definition().version();
        BlockList added = BlockList.EMPTY.withChange(version + 1, blocks.selectEffective(request.change()));
        return absentVersion == 0
                || added.isEmpty()
                || (absentVersion <= version
                        && stitcher.proveNoNewKey(absentVersion, key -> added.containsKey(key, blockHasher)));
    }

    /** Advances the version past each gap, each step of a restore, each start of a period and each change of the blocks. */
    private List<RootCommand.MetadataCommand> resolveMetadataCommands(List<RootCommand> commands) {
        List<RootCommand.MetadataCommand> resolved = new ArrayList<>();
        for (RootCommand command : commands) {
            if (command instanceof RootCommand.SkipVersions(VersionGap request)) {
                VersionGap gap = request.resolveAt(version);
                if (mismatch == null
                        && request.lastReadableVersion() > version
                        && request.lastReadableVersion() != VersionGap.NOTHING_LOST) {
                    mismatch = request + " does not continue version=" + version;
                }
                version = gap.nextVersion();
                // A gap follows a step of a restore or an import, or else a recovery.
                if (resolved.isEmpty() || !resolved.getLast().mayPrecedeGap()) {
                    operations = operations.applyRecovery(gap.lastReadableVersion(), version);
                }
                resolved.add(new RootCommand.SkipVersions(gap));
            } else if (command instanceof RootCommand.MetadataCommand other) {
                version += other instanceof RootCommand.SetRestore || other instanceof RootCommand.StartPeriod ? 1 : 0;
                if (other instanceof RootCommand.RaiseClusterVersion raise) {
                    clusterVersion = Math.max(clusterVersion, raise.clusterVersion());
                    stitcher.enableFlags();
                }
                if (other instanceof RootCommand.ChangeImport(ImportStep step)) {
                    imports = imports.applyStep(step, ++version, stitcher.getNodeCount() == 0 && blocks.isEmpty());
                }
                resolved.add(other);
            } else if (command instanceof RootCommand.ChangeOperation(OperationChange.ChangeBlocks request)) {
                applyBlockChange(request);
            }
        }
        return resolved;
    }

    private @Nullable VersionAssignment computeAssignment(RootCommand.Report report) {
        long cutIndex = cutIndexes[report.shardId()];
        if (report.fromIndex() != cutIndex) {
            // A leader logs only reports that continue its cuts. A duplicate is harmless once the state has matched the
            // log.
            if (mismatch == null && (report.fromIndex() > cutIndex || !hasAcceptedReport)) {
                mismatch = "the report of shardId=%d with fromIndex=%d does not continue cutIndex=%d"
                        .formatted(report.shardId(), report.fromIndex(), cutIndex);
            }
            return null;
        }
        hasAcceptedReport = true;
        cutIndexes[report.shardId()] = report.toIndex();
        // A blocked node is absent, so any write that names it has its key. The gateway's next attempt skips it.
        boolean isExpired = report.resolvedVersion() < Math.max(stitcher.getWindowFloor(), imports.fenceVersion())
                || report.resolvedVersion() < stage.fence().minResolvedVersion()
                || (!blocks.isEmpty()
                        && GraphChanges.containsNewKey(
                                report.changes().openReader(), key -> blocks.containsKey(key, blockHasher)));
        return new VersionAssignment(
                report.fromIndex(),
                report.toIndex(),
                report.term(),
                isExpired ? VersionAssignment.EXPIRED : version + 1);
    }
}
