package io.stitchgraph.protocol.gateway.search;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.ball.Ball;
import io.stitchgraph.protocol.ball.BanTimeline;
import io.stitchgraph.protocol.ball.DegreeCounts;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions.Confirmation;
import io.stitchgraph.protocol.gateway.read.Services;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one gateway knows of its server's ball filter, and the searches that wait for it to advance. Owned by the event loop. */
final class BallView {
    private static final long REPORT_NANOS = 100 * MILLISECOND;

    /** Longer than a requested round of shipping and a job of the builder in a large cluster. */
    private static final long MAX_WAIT_NANOS = 2000 * MILLISECOND;

    /** A pruned search may wait for new bans, so searches in heavy components start pruned only if this share would become large. */
    private static final double MIN_LARGE_SHARE = 1.0 / 8;

    private static final double SAMPLE_WEIGHT = 1.0 / 32;

    /** One in this many of them still starts without the filter, to measure that share. */
    private static final int SAMPLE_INTERVAL = 256;

    private record Waiter(
            Request<?> request, long deadlineNanos, Predicate<Ball> isReady, Consumer<@Nullable Ball> onEnd) {}

    private final Services gateway;
    private final ServerContext context;
    private final BanTimeline timeline = new BanTimeline();
    private final DegreeCounts counts = new DegreeCounts();
    private final CoalescingTask reportTask;
    private final CoalescingTask waitTask;
    private List<Waiter> waiters = new ArrayList<>();
    private @Nullable Ball ball;

    /** Selects among the versions that the filter covers. */
    private @Nullable EdgeVersions versions;

    /** True if a search has waited in vain since the filter last advanced. */
    private boolean isStalled;

    private double largeShare;
    private int heavySearchCount;

    BallView(Services gateway, Consumer<List<BallMessage.Demand>> onDemands) {
        this.gateway = gateway;
        context = gateway.context();
        reportTask = new CoalescingTask(context, () -> onDemands.accept(counts.drainDemands()));
        waitTask = new CoalescingTask(context, this::runWaiters);
    }

    void handleVersionUpdate(StreamMessage.VersionUpdate update) {
        timeline.handleVersionUpdate(update);
        if (versions != null) {
            versions.handleVersionUpdate(update);
        }
    }

    void setBall(@Nullable Ball newBall) {
        ball = newBall;
        isStalled = false;
        if (newBall == null) {
            versions = null;
        } else {
            versions = versions == null ? new EdgeVersions(gateway) : versions;
            versions.setMaxVersion(newBall.coverage().edgeVersion());
        }
        runWaiters();
    }

    /** Counts a search that needs the filter, whether or not it can use it. */
    void recordDemand(long maxDegree) {
        if (context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070) {
            counts.addSearches(maxDegree, 1);
            reportTask.runWithin(REPORT_NANOS);
        }
    }

    /** Returns true if a search in a heavy component should start pruned. If not, it must call {@link #recordLargeSample} when it becomes large. */
    boolean startsPruned(long maxDegree) {
        if (servesDegree(maxDegree) && largeShare >= MIN_LARGE_SHARE && ++heavySearchCount % SAMPLE_INTERVAL != 0) {
            return true;
        }
        largeShare *= 1 - SAMPLE_WEIGHT;
        return false;
    }

    void recordLargeSample() {
        largeShare += SAMPLE_WEIGHT;
    }

    /** Returns true if the filter is for at least maxDegree, at whatever versions. */
    boolean servesDegree(long maxDegree) {
        return ball != null && maxDegree <= ball.coverage().maxDegree();
    }

    /** Like {@link EdgeVersions#selectVersionSinceRemoval}, for a version that the filter covers or soon will. */
    @Nullable
    Confirmation selectVersion(long maxDegree, ReadMode mode) {
        return versions != null && servesDegree(maxDegree) ? versions.selectVersionSinceRemoval(mode) : null;
    }

    /**
     * Returns true only if candidate is complete for every ban of one component at version.
     *
     * @param heavyLabel the component's label at version, or NONE
     */
    boolean coversBans(Ball candidate, long version, long heavyLabel, long bannedCount) {
        long banVersion = candidate.coverage().banVersion();
        if (timeline.keepsBans(banVersion, version)) {
            return true;
        }
        // Without an unban or a removal a component only gains bans, so an equal count means equal bans.
        Summary earlier = heavyLabel != Labels.NONE && timeline.onlyAddsBans(banVersion, version)
                ? gateway.heavyCache().findSummary(heavyLabel, banVersion)
                : null;
        return earlier != null && earlier.bannedCount() == bannedCount;
    }

    /** Passes the first filter that isReady accepts, possibly at once, or null if none comes in time. Does neither if request ends. */
    void awaitBall(Request<?> request, Predicate<Ball> isReady, Consumer<@Nullable Ball> onEnd) {
        long nowNanos = context.getNanoTime();
        long waitNanos = isStalled ? 0 : Math.min(MAX_WAIT_NANOS, request.computeRemainingNanos(nowNanos) / 2);
        runWaiter(new Waiter(request, nowNanos + waitNanos, isReady, onEnd), nowNanos);
    }

    private void runWaiters() {
        if (!waiters.isEmpty()) {
            List<Waiter> previousWaiters = waiters;
            waiters = new ArrayList<>();
            long nowNanos = context.getNanoTime();
            previousWaiters.forEach(waiter -> runWaiter(waiter, nowNanos));
        }
    }

    private void runWaiter(Waiter waiter, long nowNanos) {
        long remainingNanos = waiter.deadlineNanos() - nowNanos;
        if (waiter.request().isDone()) {
            return;
        }
        if (ball == null || waiter.isReady().test(ball)) {
            waiter.onEnd().accept(ball);
        } else if (remainingNanos <= 0) {
            isStalled = true;
            waiter.onEnd().accept(null);
        } else {
            waiters.add(waiter);
            waitTask.runWithin(Math.max(remainingNanos, 5 * MILLISECOND));
        }
    }
}
