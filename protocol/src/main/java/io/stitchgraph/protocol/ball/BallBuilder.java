package io.stitchgraph.protocol.ball;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The role of the one server that writes the filter's log. It extends the filter that it has, and builds a new one if it has none,
 * cannot extend it, or the searches need another degree. Two builders at once waste work, but both filters are right. Owned by the event loop.
 */
final class BallBuilder {
    private static final long CHECK_NANOS = 100 * MILLISECOND;

    /** The searches of one period select the degree. */
    private static final int PERIOD_MILLIS = 20_000;

    /** Fewer searches in a period start no build. */
    private static final int MIN_SEARCH_COUNT = 16;

    /** After a build that has not fitted the memory, the next one waits for this many periods. */
    private static final int FAILURE_PERIOD_COUNT = 30;

    private static final long MIN_OUTGROWN_BYTES = 8 << 20;

    /** Above what a build may take, and below the size at which the table is no longer extended. */
    private static final int OUTGROWN_BUDGET_PERCENT = 90;

    private final ServerContext context;
    private final GroupCaller caller;
    private final Executor worker;
    private final Consumer<BallCopy> onChange;
    private final PendingChanges changes = new PendingChanges();
    private final DegreeCounts counts = new DegreeCounts();
    private final CoalescingTask task;
    private @Nullable BallCopy copy;
    private @Nullable BallExtender extender;
    private @Nullable BallBuild build;
    private long startByteCount;
    private long periodEndNanos;
    private long nextBuildNanos;

    /** onChange receives the builder's copy after each segment. firstCopy is one that this server has followed. */
    BallBuilder(
            ServerContext context,
            GroupCaller caller,
            Executor worker,
            StreamMessage.VersionUpdate lastUpdate,
            @Nullable BallCopy firstCopy,
            Consumer<BallCopy> onChange) {
        this.context = context;
        this.caller = caller;
        this.worker = worker;
        this.onChange = onChange;
        task = new CoalescingTask(context, this::updateWork);
        nextBuildNanos = context.getNanoTime();
        periodEndNanos = nextBuildNanos + getPeriodNanos();
        changes.handleVersionUpdate(lastUpdate);
        copy = firstCopy;
        if (firstCopy != null && firstCopy.isComplete() && !firstCopy.isInsideJob()) {
            startExtender(firstCopy);
        }
        task.runSoon();
    }

    /** Returns the bound on the memory of a table. */
    static long getMaxBytes(ServerContext context) {
        return context.platform().memory().getBudget().getBallTableBytes();
    }

    /** Returns the memory of the filter that is being built, or 0. */
    long getBuildBytes() {
        return build == null ? 0 : build.getByteCount();
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        changes.handleVersionUpdate(update);
        if (checkExtender() && extender != null) {
            extender.handleVersionUpdate();
        }
    }

    void addDemands(List<BallMessage.Demand> demands) {
        demands.forEach(demand -> counts.addSearches(demand.maxDegree(), demand.searchCount()));
    }

    void close() {
        task.close();
        closeExtender();
        if (build != null) {
            build.cancel();
        }
    }

    private long getPeriodNanos() {
        return context.getKnob("ballPeriodMillis", 500, PERIOD_MILLIS) * MILLISECOND;
    }

    /** Closes the extender and returns false if it cannot continue. */
    private boolean checkExtender() {
        if (extender != null
                && copy != null
                && (extender.hasGap()
                        || extender.getByteCount() > getMaxBytes(context)
                        || !BallBuild.isReadable(context, changes, copy.getCoverage()))) {
            closeExtender();
        }
        return extender != null;
    }

    private void updateWork() {
        task.runWithin(CHECK_NANOS);
        long nowNanos = context.getNanoTime();
        boolean isPeriodOver = nowNanos - periodEndNanos >= 0;
        boolean isExtending = checkExtender();
        if (build == null
                && nowNanos - nextBuildNanos >= 0
                && counts.getSearchCount() >= context.getKnob("ballMinSearchCount", 1, MIN_SEARCH_COUNT)
                && (!isExtending || (isPeriodOver && (needsOtherDegree() || hasOutgrownBuild())))) {
            context.addCount(Counter.BALL_FILTER_BUILDS, 1);
            build = new BallBuild(
                    context, caller, changes, counts.selectDegree(), counts.findMedianDegree(), task::runSoon);
        }
        if (isPeriodOver) {
            counts.drainDemands();
            periodEndNanos = nowNanos + getPeriodNanos();
        }
        BallCopy built = build == null ? null : build.advanceBuild();
        if (built != null) {
            build = null;
            closeExtender();
            copy = built;
            startExtender(built);
            onChange.accept(built);
        } else if (build != null && build.hasFailed()) {
            build = null;
            nextBuildNanos = nowNanos + FAILURE_PERIOD_COUNT * getPeriodNanos();
        }
    }

    /** The table keeps the nodes of former bans and of removed edges, which only a build drops. */
    private boolean hasOutgrownBuild() {
        long byteCount = copy == null ? 0 : copy.getTable().getByteCount();
        return byteCount > Math.max(MIN_OUTGROWN_BYTES, 2 * startByteCount)
                || 100 * byteCount > OUTGROWN_BUDGET_PERCENT * getMaxBytes(context);
    }

    private boolean needsOtherDegree() {
        long degree = counts.selectDegree();
        return copy != null
                && (degree > copy.getCoverage().requestedDegree()
                        || degree < copy.getCoverage().requestedDegree() / 2);
    }

    private void startExtender(BallCopy extended) {
        startByteCount = extended.getTable().getByteCount();
        extender = new BallExtender(context, caller, worker, changes, extended, () -> {
            onChange.accept(extended);
            task.runSoon();
        });
    }

    private void closeExtender() {
        if (extender != null) {
            extender.close();
            extender = null;
        }
    }
}
