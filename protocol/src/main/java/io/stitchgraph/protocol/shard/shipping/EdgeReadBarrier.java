package io.stitchgraph.protocol.shard.shipping;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.ShippingStatus.Coverage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.log.ShardLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds a read of edges until this replica has stored every shipment through its version, in both directions. The root
 * publishes the version through which all origins have handed over, together with this shard's cut, which includes those
 * shipments. The replica has them once it has logged the assignment of that cut. Owned by the event loop.
 */
public final class EdgeReadBarrier {
    private static final int MAX_WAITERS = 256;

    /** A gateway repeats a call several times in this period. */
    private static final long WAITER_TIMEOUT_NANOS = 2000 * MILLISECOND;

    /** Longer than the interval of requested rounds. */
    private static final long PROGRESS_TIMEOUT_NANOS = 1000 * MILLISECOND;

    private record Waiter(long version, long startNanos, Runnable task) {}

    private final ServerContext context;
    private final int shardId;
    private final ShardLog log;
    private final RootLink rootLink;
    private final Runnable logAssignments;
    private final SequencedMap<Caller, Waiter> waiters = new LinkedHashMap<>();

    // The log has reached applied. Under load it never reaches newest, so next stays fixed until it is reached.
    private Coverage applied = Coverage.NONE;
    private Coverage next = applied;
    private Coverage newest = applied;

    private ShippingStatus status = ShippingStatus.NONE;
    private long progressVersion;
    private long progressNanos;

    /** logAssignments makes this replica, if it leads, log its assignments without delay. */
    public EdgeReadBarrier(
            ServerContext context, int shardId, ShardLog log, RootLink rootLink, Runnable logAssignments) {
        this.context = context;
        this.shardId = shardId;
        this.log = log;
        this.rootLink = rootLink;
        this.logAssignments = logAssignments;
        progressNanos = context.getNanoTime() - PROGRESS_TIMEOUT_NANOS;
    }

    /** Returns a version whose shipped edges are all in the edge store. A restore can move the log back. */
    public long getEdgeVersion() {
        return log.isRestored()
                ? Math.max(log.getShipping().getEdgeVersion(), isApplied(applied) ? applied.version() : 0)
                : 0;
    }

    /** Takes the status and this shard's update from one version update. */
    public void handleStatus(ShippingStatus newStatus, ShardUpdate update) {
        status = newStatus;
        Coverage coverage = status.computeCoverage(update);
        if (coverage.version() > newest.version()) {
            newest = coverage;
            // The read that has requested a version may wait on a follower.
            if (!waiters.isEmpty() || getEdgeVersion() < status.requestedVersion()) {
                logAssignments.run();
            }
            handleLogProgress();
        }
    }

    /** Runs the reads whose edges have now all reached the edge store. */
    public void handleLogProgress() {
        if (isApplied(next)) {
            applied = isApplied(newest) ? newest : next;
            next = newest;
        }
        long version = getEdgeVersion();
        if (version > progressVersion) {
            progressVersion = version;
            progressNanos = context.getNanoTime();
        }
        if (!waiters.isEmpty()) {
            runWaiters(version);
        }
    }

    /** Makes the origins ship through version now, instead of in their next regular round. */
    public void requestVersion(long version) {
        if (version <= newest.version()) {
            logAssignments.run();
        } else if (version > status.requestedVersion()) {
            rootLink.sendCommand(new RootCommand.RequestShipping(version));
        }
    }

    /** Runs task once {@link #getEdgeVersion} has reached version, or never: the caller's gateway asks again. */
    public void runWhenStored(Caller caller, long version, Runnable task) {
        if (getEdgeVersion() >= version) {
            waiters.remove(caller);
            task.run();
            return;
        }
        waiters.putLast(caller, new Waiter(version, context.getNanoTime(), task));
        if (waiters.size() > MAX_WAITERS) {
            waiters.pollFirstEntry();
        }
        requestVersion(version);
        if (context.getNanoTime() - progressNanos < PROGRESS_TIMEOUT_NANOS) {
            caller.sendStatus(CallResponse.Status.IN_PROGRESS, 0);
        } else {
            caller.sendStatus(CallResponse.Status.AWAITING_GROUP, findAwaitedGroup(version));
        }
    }

    private boolean isApplied(Coverage coverage) {
        return log.getCutIndex() >= coverage.cutIndex();
    }

    private void runWaiters(long version) {
        long nowNanos = context.getNanoTime();
        List<Runnable> tasks = new ArrayList<>();
        waiters.values()
                .removeIf(waiter -> nowNanos - waiter.startNanos() > WAITER_TIMEOUT_NANOS
                        || (waiter.version() <= version && tasks.add(waiter.task())));
        tasks.forEach(Runnable::run);
    }

    private int findAwaitedGroup(long version) {
        if (version <= newest.version()
                || context.view().findSuspensionReason(shardId, context.getNanoTime()) != null) {
            return shardId;
        }
        return rootLink.isRootUnavailable() || !rootLink.hasHeardFromRoot()
                ? Placement.ROOT
                : status.getLimit(shardId).originId();
    }
}
