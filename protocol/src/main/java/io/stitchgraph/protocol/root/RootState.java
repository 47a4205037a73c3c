package io.stitchgraph.protocol.root;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.StitchResult;
import io.stitchgraph.core.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.storage.DeltaBlock;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The root's replicated state: a deterministic function of its log. Owned by the event loop. */
final class RootState {
    /** What one log entry changed. shardUpdates lacks the shards for which only the version advanced. */
    record Changes(
            long previousVersion,
            List<HeavyUpdate> heavyUpdates,
            Int2ObjectOpenHashMap<ShardUpdate> shardUpdates,
            List<Decision> decisions) {}

    record Decision(RootCommand.Report report, Outcome outcome) {}

    private final Stitcher stitcher;
    private final List<ShardBacklog> backlogs;
    private Placement placement;
    private long version;

    RootState(Stitcher stitcher, List<ShardBacklog> backlogs, Placement placement, long version) {
        this.stitcher = stitcher;
        this.backlogs = backlogs;
        this.placement = placement;
        this.version = version;
    }

    Stitcher getStitcher() {
        return stitcher;
    }

    List<ShardBacklog> getBacklogs() {
        return backlogs;
    }

    ShardBacklog getBacklog(int shardId) {
        return backlogs.get(shardId);
    }

    Placement getPlacement() {
        return placement;
    }

    long getVersion() {
        return version;
    }

    /** Applies one log entry. A report counts only if it continues its shard's cut. One assigned report makes a version. */
    Changes applyCommands(List<RootCommand> commands, ServerContext context) {
        long previousVersion = version;
        List<ByteReader> graphChanges = new ArrayList<>();
        var updates = new Int2ObjectOpenHashMap<ShardUpdate>();
        var outcomes = new Int2ObjectOpenHashMap<List<Outcome>>();
        List<Decision> decisions = new ArrayList<>();
        for (RootCommand command : commands) {
            switch (command) {
                case RootCommand.Report report
                when report.fromIndex() != getBacklog(report.shardId()).getCutIndex() -> {}
                case RootCommand.Report report -> {
                    Outcome outcome = judgeReport(report, previousVersion + 1);
                    decisions.add(new Decision(report, outcome));
                    outcomes.computeIfAbsent(report.shardId(), _ -> new ArrayList<>())
                            .add(outcome);
                    if (outcome.version() == Outcome.EXPIRED) {
                        context.addCount(Counter.EXPIRED_REPORTS, 1);
                    } else {
                        version = outcome.version();
                        graphChanges.add(report.changes().openReader());
                        context.addCount(
                                Counter.ROOT_CHANGE_BYTES, report.changes().length());
                    }
                }
                case RootCommand.ShardProgress progress ->
                    getBacklog(progress.shardId()).trim(progress.retainedVersion(), progress.loggedCutIndex());
                case RootCommand.SetPlacement change -> placement = change.placement();
            }
        }
        List<HeavyUpdate> heavyUpdates = List.of();
        if (version > previousVersion) {
            context.addCount(Counter.ROOT_VERSIONS, 1);
            StitchResult result = stitcher.stitchVersion(version, graphChanges);
            heavyUpdates = result.heavyUpdates();
            for (ShardDeltas deltas : result.shardDeltas()) {
                ShardBacklog backlog = getBacklog(deltas.shardId());
                var block = new DeltaBlock(version, deltas.deltas());
                List<Outcome> shardOutcomes = outcomes.getOrDefault(deltas.shardId(), List.of());
                updates.put(
                        deltas.shardId(),
                        backlog.createUpdate(version, backlog.getCutIndex(), List.of(block), shardOutcomes));
                backlog.addBlock(block);
            }
        }
        outcomes.forEach((shardId, shardOutcomes) -> {
            ShardBacklog backlog = getBacklog(shardId);
            updates.putIfAbsent(
                    shardId, backlog.createUpdate(version, backlog.getCutIndex(), List.of(), shardOutcomes));
        });
        return new Changes(previousVersion, heavyUpdates, updates, decisions);
    }

    private Outcome judgeReport(RootCommand.Report report, long nextVersion) {
        ShardBacklog backlog = getBacklog(report.shardId());
        boolean isExpired = report.resolvedVersion() < stitcher.getWindowFloor();
        var outcome = new Outcome(
                report.fromIndex(), report.toIndex(), report.term(), isExpired ? Outcome.EXPIRED : nextVersion);
        backlog.addOutcome(outcome);
        return outcome;
    }
}
