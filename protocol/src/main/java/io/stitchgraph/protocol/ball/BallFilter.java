package io.stitchgraph.protocol.ball;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallCoverage;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.BallMessage.Answer;
import io.stitchgraph.protocol.message.BallMessage.Poll;
import io.stitchgraph.protocol.message.BallMessage.Status;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's part of the filter of the nodes near bans (docs/internals/ball-filter.md). While searches need it, the server polls its
 * parent in the {@link CopyTree} for the log, and answers its children. The tree's root polls its children instead, until none has
 * anything newer, and then becomes the builder. Owned by the protocol loop.
 */
public final class BallFilter {
    /** A source answers a poll after at most this long, even without news. */
    private static final long HOLD_NANOS = 100 * MILLISECOND;

    private static final long POLL_TIMEOUT_NANOS = 400 * MILLISECOND;

    /** The pages of a copy may queue behind those for other children. */
    private static final long COPY_TIMEOUT_NANOS = 2000 * MILLISECOND;

    /** A server that has left its parent tries it again after this long. */
    private static final long DETOUR_NANOS = 5000 * MILLISECOND;

    /** Without a search that needs the filter for this long, the server drops it. */
    private static final long IDLE_NANOS = 3_600_000 * MILLISECOND;

    /** The pause after a copy has exceeded this server's memory. */
    private static final long OVERFLOW_PAUSE_NANOS = 600_000 * MILLISECOND;

    private record HeldPoll(Poll poll, long arrivalNanos) {}

    private final ServerContext context;
    private final GroupCaller caller;
    private final Runnable recordChanges;
    private final Consumer<@Nullable Ball> onBall;
    private final CopyTree tree;
    private final CoalescingTask pollTask;
    private final CoalescingTask answerTask;
    private final Map<Integer, HeldPoll> heldPolls = new LinkedHashMap<>();
    private final DegreeCounts unsentCounts = new DegreeCounts();
    private @Nullable Executor worker;
    private StreamMessage.@Nullable VersionUpdate lastUpdate;
    private @Nullable BallCopy copy;
    private @Nullable BallBuilder builder;
    private @Nullable BallCoverage publishedCoverage;
    private boolean isActive;
    private long demandNanos;
    private long resumeNanos;

    // The poll in flight.
    private boolean isPolling;
    private long pollNumber;
    private long pollDeadlineNanos;

    /** The index of the polled server in {@link CopyTree#listSources}. */
    private int sourceIndex;

    private boolean isParentSilent;
    private long detourNanos;

    /**
     * @param recordChanges makes this server's replicas record their changes for the builder, for a while
     * @param onBall receives each new state of the filter, or null if there is none
     */
    public BallFilter(
            ServerContext context, GroupCaller caller, Runnable recordChanges, Consumer<@Nullable Ball> onBall) {
        this.context = context;
        this.caller = caller;
        this.recordChanges = recordChanges;
        this.onBall = onBall;
        tree = new CopyTree(context);
        pollTask = new CoalescingTask(context, this::updateRole);
        answerTask = new CoalescingTask(context, this::answerPolls);
    }

    public void registerHandlers(MessageRouter router) {
        router.addHandler(Poll.class, this::handlePoll);
        router.addHandler(Answer.class, (_, answer) -> handleAnswer(answer));
    }

    public void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        if (lastUpdate == null || update.version() >= lastUpdate.version()) {
            lastUpdate = update;
        }
        if (builder != null) {
            builder.handleVersionUpdate(update);
        }
    }

    /** Counts searches that have needed the filter. The cluster version must be at least 7. */
    public void addDemands(List<BallMessage.Demand> demands) {
        if (demands.isEmpty()) {
            return;
        }
        demandNanos = context.getNanoTime();
        if (builder != null) {
            builder.addDemands(demands);
        } else {
            demands.forEach(demand -> unsentCounts.addSearches(demand.maxDegree(), demand.searchCount()));
        }
        if (!isActive) {
            isActive = true;
            resumeNanos = demandNanos;
            pollNumber = context.platform().random().nextLong();
            pollTask.runSoon();
        }
    }

    public void addGauges(Map<String, Long> gauges) {
        BallCoverage coverage = publishedCoverage;
        long lagVersions = coverage == null ? 0 : context.view().getLatestVersion() - coverage.edgeVersion();
        gauges.put("ball_filter_radius", coverage == null ? 0L : coverage.radius());
        gauges.put("ball_filter_max_degree", coverage == null ? 0 : coverage.maxDegree());
        gauges.put("ball_filter_lag_versions", Math.max(0, lagVersions));
        gauges.put("ball_filter_nodes", copy == null ? 0 : copy.getTable().getEntryCount());
        gauges.put("ball_filter_bytes", copy == null ? 0 : copy.getTable().getByteCount());
        gauges.put("ball_filter_build_bytes", builder == null ? 0 : builder.getBuildBytes());
        gauges.put("ball_filter_builder", builder == null ? 0L : 1L);
    }

    private void updateRole() {
        long nowNanos = context.getNanoTime();
        isActive = nowNanos - demandNanos < IDLE_NANOS;
        if (tree.updateOrder()) {
            isPolling = false;
            sourceIndex = 0;
            isParentSilent = false;
        }
        if (builder != null && (!isActive || !tree.isRoot())) {
            builder.close();
            builder = null;
        }
        if (!isActive) {
            isPolling = false;
            setCopy(null);
            return;
        }
        pollTask.runWithin(HOLD_NANOS);
        recordChanges.run();
        if (isPolling && nowNanos - pollDeadlineNanos >= 0) {
            isPolling = false;
            isParentSilent |= sourceIndex == 0;
            selectNextSource();
        }
        if (builder == null && !isPolling && nowNanos - resumeNanos >= 0) {
            sendPoll();
        }
    }

    private void selectNextSource() {
        detourNanos = context.getNanoTime();
        sourceIndex++;
    }

    private void sendPoll() {
        long nowNanos = context.getNanoTime();
        List<Integer> sourceIds = tree.listSources();
        if (tree.isRoot() && sourceIndex >= sourceIds.size()) {
            startBuilder();
            return;
        }
        boolean isComplete = copy != null && copy.isComplete();
        if (!tree.isRoot()
                && (sourceIndex >= sourceIds.size()
                        || ((isComplete || copy == null) && nowNanos - detourNanos > DETOUR_NANOS))) {
            sourceIndex = 0;
        }
        // The root takes only a complete and newer copy. All children of a server that is copying must not copy from
        // its parent.
        long minProgress = copy != null && isComplete ? copy.getCoverage().getProgress() : 0;
        if (tree.isRoot()) {
            minProgress++;
        } else if (sourceIndex > 0 && !isParentSilent) {
            minProgress = Long.MAX_VALUE;
        }
        isPolling = true;
        pollDeadlineNanos = nowNanos
                + context.getTimeouts()
                        .extendTimeout(copy == null || isComplete ? POLL_TIMEOUT_NANOS : COPY_TIMEOUT_NANOS);
        context.send(
                sourceIds.get(sourceIndex),
                new Poll(
                        ++pollNumber,
                        copy == null ? 0 : copy.getSegmentId(),
                        copy == null ? 0 : copy.getNextBucketIndex(),
                        minProgress,
                        !tree.isRoot(),
                        tree.isRoot() ? List.of() : unsentCounts.drainDemands()));
    }

    private void startBuilder() {
        // Its jobs must know every removal up to the versions of its copy.
        if (lastUpdate == null
                || (copy != null
                        && lastUpdate.shipping().markers().version()
                                < copy.getCoverage().readVersion())) {
            return;
        }
        if (worker == null) {
            worker = context.platform().loop().createWorker(EventLoop.WorkerKind.FOREGROUND);
        }
        builder = new BallBuilder(context, caller, worker, lastUpdate, copy, this::setCopy);
        builder.addDemands(unsentCounts.drainDemands());
    }

    private void handleAnswer(Answer answer) {
        if (!isPolling || answer.pollNumber() != pollNumber) {
            return;
        }
        isPolling = false;
        isParentSilent &= sourceIndex > 0;
        boolean hasNews = !answer.segments().isEmpty() || answer.nextBucketIndex() > 0;
        if (answer.status() == Status.RESTARTED) {
            BallMessage.Segment start = answer.segments().getFirst();
            context.addCount(Counter.BALL_FILTER_COPIES, 1);
            setCopy(BallCopy.createEmpty(context, start.id(), requireNonNull(start.coverage())));
        } else if (hasNews && copy != null) {
            copy.applyAnswer(answer);
            boolean fits = copy.getTable().getByteCount() <= BallBuilder.getMaxBytes(context) * 5 / 4;
            resumeNanos = context.getNanoTime() + (fits ? 0 : OVERFLOW_PAUSE_NANOS);
            setCopy(fits ? copy : null);
        } else if (tree.isRoot() || (answer.status() == Status.DECLINED && copy != null && copy.isComplete())) {
            selectNextSource();
        }
        if (context.getNanoTime() - resumeNanos >= 0) {
            sendPoll();
        }
    }

    private void setCopy(@Nullable BallCopy newCopy) {
        copy = newCopy;
        BallCoverage coverage = newCopy != null && newCopy.isComplete() ? newCopy.getCoverage() : null;
        if (!Objects.equals(coverage, publishedCoverage)) {
            publishedCoverage = coverage;
            onBall.accept(
                    newCopy == null || coverage == null
                            ? null
                            : new Ball(newCopy.getTable(), coverage, context.partitioner()));
        }
        answerTask.runSoon();
    }

    private void handlePoll(int senderId, Poll poll) {
        addDemands(poll.demands());
        heldPolls.put(senderId, new HeldPoll(poll, context.getNanoTime()));
        answerTask.runSoon();
    }

    private void answerPolls() {
        heldPolls.entrySet().removeIf(entry -> tryAnswer(entry.getKey(), entry.getValue()));
    }

    /** A source that is behind a poll may soon have its segment, so it also holds a poll that it would decline. */
    private boolean tryAnswer(int serverId, HeldPoll held) {
        Poll poll = held.poll();
        Answer answer = copy == null ? BallCopy.createEmptyAnswer(poll, Status.DECLINED) : copy.answerPoll(poll);
        long remainingNanos = held.arrivalNanos() + HOLD_NANOS - context.getNanoTime();
        if ((answer == null || answer.status() == Status.DECLINED) && poll.mayWait() && remainingNanos > 0) {
            answerTask.runWithin(remainingNanos);
            return false;
        }
        context.send(serverId, answer == null ? BallCopy.createEmptyAnswer(poll, Status.CONTINUED) : answer);
        return true;
    }
}
