package io.stitchgraph.protocol.root;

import io.stitchgraph.core.StitchResult;
import io.stitchgraph.core.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.RootCommand;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of applying a log entry that may run off the event loop: it judges the reports and stitches those that it
 * accepts. It has its own copy of the cuts and the version, which may be ahead of the {@link RootState}. One thread at
 * a time may use it.
 */
final class EntryStitcher {
    /** outcomes has an element for each command: null unless it is a report that continues its shard's cut. */
    record Result(List<@Nullable Outcome> outcomes, long version, StitchResult effects, long windowBytes) {}

    private static final StitchResult NO_EFFECTS = new StitchResult(List.of(), List.of());

    private final Stitcher stitcher;
    private final long[] cutIndexes;
    private long version;

    EntryStitcher(Stitcher stitcher, List<ShardBacklog> backlogs, long version) {
        this.stitcher = stitcher;
        this.version = version;
        cutIndexes = backlogs.stream().mapToLong(ShardBacklog::getCutIndex).toArray();
    }

    /** One assigned report makes a version. */
    Result stitchCommands(List<RootCommand> commands) {
        List<@Nullable Outcome> outcomes = new ArrayList<>(commands.size());
        List<ByteReader> changes = new ArrayList<>();
        for (RootCommand command : commands) {
            if (command instanceof RootCommand.Report report && report.fromIndex() == cutIndexes[report.shardId()]) {
                boolean isExpired = report.resolvedVersion() < stitcher.getWindowFloor();
                outcomes.add(new Outcome(
                        report.fromIndex(),
                        report.toIndex(),
                        report.term(),
                        isExpired ? Outcome.EXPIRED : version + 1));
                cutIndexes[report.shardId()] = report.toIndex();
                if (!isExpired) {
                    changes.add(report.changes().openReader());
                }
            } else {
                if (command instanceof RootCommand.SkipVersions gap) {
                    version = gap.nextVersion();
                }
                outcomes.add(null);
            }
        }
        StitchResult effects = changes.isEmpty() ? NO_EFFECTS : stitcher.stitchVersion(++version, changes);
        return new Result(outcomes, version, effects, stitcher.getWindowBytes());
    }
}
