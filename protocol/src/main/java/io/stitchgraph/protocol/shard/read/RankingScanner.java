package io.stitchgraph.protocol.shard.read;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.RankingMessage;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RankingScan} that the root's leader has last requested, in short steps. Owned by the event loop. */
public final class RankingScanner {
    private static final int STEP_LABEL_COUNT = 512;
    private static final long STEP_PAUSE_NANOS = 2 * MILLISECOND;

    private final ServerContext context;
    private final ShardReader reader;
    private final DeltaFollower follower;
    private final CoalescingTask task;
    private @Nullable RankingScan scan;
    private int rootLeaderId;

    public RankingScanner(ServerContext context, ShardReader reader, DeltaFollower follower) {
        this.context = context;
        this.reader = reader;
        this.follower = follower;
        task = new CoalescingTask(context, this::runStep);
    }

    public void close() {
        task.close();
    }

    public void handleRequest(int senderId, RankingScan.Request request) {
        rootLeaderId = senderId;
        if (scan == null || !scan.getRequest().equals(request)) {
            scan = new RankingScan(request);
        }
        scheduleStep();
    }

    /** The shards that one server leads share its rate. */
    private void scheduleStep() {
        long leaderCount = context.view().getOverview().shardLeaders().stream()
                .filter(leaderId -> leaderId == context.serverId())
                .count();
        task.runWithin(Math.max(1, leaderCount) * STEP_PAUSE_NANOS);
    }

    /** A scan that cannot continue resumes with the next copy of its request. */
    private void runStep() {
        if (scan == null || !reader.isServing() || !follower.getGuard().isInRootHistory()) {
            return;
        }
        long startVersion = scan.getRequest().startVersion();
        if (!follower.hasApplied(startVersion)) {
            follower.waitForVersion(startVersion, this::scheduleStep);
            return;
        }
        long version = follower.getLabels().getVersion();
        RankingScan.Result result = scan.runStep(
                follower.getLabels().getIndex(version),
                version,
                context.getKnob("rankingStepLabelCount", 4, STEP_LABEL_COUNT));
        if (result == null) {
            scheduleStep();
        } else {
            context.send(rootLeaderId, new RankingMessage.Answer(result));
        }
    }
}
