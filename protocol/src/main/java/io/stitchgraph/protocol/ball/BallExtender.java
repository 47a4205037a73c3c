package io.stitchgraph.protocol.ball;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallCoverage;
import io.stitchgraph.protocol.message.BallMessage;
import io.stitchgraph.protocol.message.Bytes;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Extends a complete copy to later versions, with one job for new edges and one for new bans at a time. Searches wait for the
 * bans, so their job does not wait for the other. It reads the version at which that one ends, and the next job for edges
 * starts only after it. So every node of the table has been expanded at its edgeVersion or later. Owned by the event loop.
 */
final class BallExtender {
    private static final int SEGMENT_BYTES = 128 << 10;

    /** A job for edges makes about five calls to each shard. */
    private static final long EDGE_INTERVAL_NANOS_PER_SHARD = 2 * MILLISECOND;

    private static final long MIN_EDGE_INTERVAL_NANOS = 50 * MILLISECOND;

    /** While fresh searches wait, jobs are this much more frequent, and have no minimum interval. */
    private static final int REQUESTED_INTERVAL_DIVISOR = 4;

    /** Each segment is a message to every server. */
    private static final long BAN_INTERVAL_NANOS_PER_SHARD = MILLISECOND / 20;

    /** Leaves the loop time for other work while a large job is logged. */
    private static final long SEGMENT_INTERVAL_NANOS = 4 * MILLISECOND;

    /** Degrees are read at a version of this age, because the filter covers no earlier one, and searches of it are running. */
    private static final int DEGREE_LAG_MILLIS = 3000;

    private record Round(long edgeVersion, long endNanos) {}

    private final ServerContext context;
    private final GroupCaller caller;
    private final Executor worker;
    private final PendingChanges changes;
    private final BallCopy copy;
    private final Runnable onChange;
    private final CoalescingTask task;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private @Nullable BallJob edgeJob;
    private @Nullable BallJob banJob;

    /** The job whose nodes are in the log up to loggedBucketIndex. */
    private @Nullable BallJob loggedJob;

    private int loggedBucketIndex;
    private long segmentNanos;
    private long edgeJobNanos;
    private long banJobNanos;

    /** onChange runs after each segment, and when {@link #hasGap} has become true. */
    BallExtender(
            ServerContext context,
            GroupCaller caller,
            Executor worker,
            PendingChanges changes,
            BallCopy copy,
            Runnable onChange) {
        this.context = context;
        this.caller = caller;
        this.worker = worker;
        this.changes = changes;
        this.copy = copy;
        this.onChange = onChange;
        task = new CoalescingTask(context, this::advanceJobs);
        edgeJobNanos = context.getNanoTime();
        banJobNanos = edgeJobNanos;
        if (copy.getCoverage().readVersion() > copy.getCoverage().edgeVersion()) {
            startEdgeJob(copy.getCoverage().readVersion());
        }
        task.runSoon();
    }

    boolean hasGap() {
        return edgeJob != null && edgeJob.hasGap();
    }

    /** Returns the memory of the table with the nodes of the running jobs. */
    long getByteCount() {
        return copy.getTable().getByteCount()
                + (edgeJob == null ? 0 : edgeJob.getAdded().getByteCount())
                + (banJob == null ? 0 : banJob.getAdded().getByteCount());
    }

    void handleVersionUpdate() {
        task.runSoon();
    }

    void close() {
        task.close();
        if (edgeJob != null) {
            edgeJob.cancel();
        }
        if (banJob != null) {
            banJob.cancel();
        }
    }

    private void advanceJobs() {
        boolean hasLogged = logSegment();
        BallCoverage coverage = copy.getCoverage();
        long shardCount = context.settings().shardCount();
        long edgeIntervalNanos = changes.getRequestedVersion() > coverage.edgeVersion()
                ? shardCount * EDGE_INTERVAL_NANOS_PER_SHARD / REQUESTED_INTERVAL_DIVISOR
                : Math.max(MIN_EDGE_INTERVAL_NANOS, shardCount * EDGE_INTERVAL_NANOS_PER_SHARD);
        if (edgeJob == null
                && banJob == null
                && changes.getShippedVersion() > coverage.edgeVersion()
                && awaitInterval(edgeJobNanos, edgeIntervalNanos)) {
            startEdgeJob(changes.limitRange(coverage.edgeVersion(), changes.getShippedVersion()));
        }
        if (banJob == null
                && !copy.isInsideJob()
                && changes.hasBanChangeAfter(coverage.banVersion())
                && awaitInterval(banJobNanos, shardCount * BAN_INTERVAL_NANOS_PER_SHARD)) {
            startBanJob(coverage);
        }
        if (hasLogged || hasGap()) {
            onChange.run();
        }
    }

    /** Returns true if intervalNanos have passed since startNanos. Otherwise the task runs again when they have. */
    private boolean awaitInterval(long startNanos, long intervalNanos) {
        long remainingNanos = startNanos + intervalNanos - context.getNanoTime();
        if (remainingNanos > 0) {
            task.runWithin(remainingNanos);
        }
        return remainingNanos <= 0;
    }

    private void startEdgeJob(long version) {
        edgeJobNanos = context.getNanoTime();
        BallCoverage coverage = copy.getCoverage();
        long lagNanos = context.getKnob("ballDegreeLagMillis", 0, DEGREE_LAG_MILLIS) * MILLISECOND;
        long minVersion = changes.boundLastRemoval(version);
        while (!rounds.isEmpty() && edgeJobNanos - rounds.getFirst().endNanos() >= lagNanos) {
            minVersion = Math.max(minVersion, rounds.removeFirst().edgeVersion());
        }
        edgeJob = createJob(coverage.raiseVersions(minVersion, version, version, 0));
        edgeJob.addChanges(coverage.edgeVersion(), worker);
    }

    private void startBanJob(BallCoverage coverage) {
        banJobNanos = context.getNanoTime();
        long version = changes.limitRange(coverage.banVersion(), changes.getLastVersion());
        BallCoverage reads = edgeJob == null ? coverage : edgeJob.getResult();
        long minVersion = Math.max(reads.minVersion(), changes.boundUnknownRemoval(coverage.banVersion(), version));
        banJob = createJob(coverage.raiseVersions(minVersion, 0, reads.readVersion(), version));
        changes.addBansTo(banJob, coverage.banVersion());
    }

    private BallJob createJob(BallCoverage result) {
        return new BallJob(context, caller, copy.getTable(), result, task::runSoon);
    }

    /** Logs the next part of a finished job, and returns false if there is none. One job's parts are consecutive. */
    @SuppressWarnings("ReferenceEquality") // A job has no value.
    private boolean logSegment() {
        if (loggedJob != null && !awaitInterval(segmentNanos, SEGMENT_INTERVAL_NANOS)) {
            return false;
        }
        BallJob job = loggedJob != null ? loggedJob : banJob != null && banJob.isDone() ? banJob : edgeJob;
        if (job == null || !job.isDone()) {
            return false;
        }
        segmentNanos = context.getNanoTime();
        var entries = new ByteWriter();
        BallTable added = job.getAdded();
        loggedBucketIndex = added.encodeBuckets(
                loggedBucketIndex,
                added.getBucketCount(),
                context.getKnob("ballSegmentBytes", 32, SEGMENT_BYTES),
                entries);
        BallCoverage coverage = null;
        loggedJob = job;
        if (loggedBucketIndex == added.getBucketCount()) {
            coverage = addResult(job.getResult());
            loggedJob = null;
            loggedBucketIndex = 0;
            if (job == banJob) {
                banJob = null;
            } else {
                edgeJob = null;
                rounds.addLast(new Round(coverage.edgeVersion(), segmentNanos));
            }
        }
        copy.appendSegment(
                new BallMessage.Segment(context.platform().random().nextLong(), Bytes.wrap(entries), coverage));
        task.runSoon();
        return true;
    }

    private BallCoverage addResult(BallCoverage result) {
        long banVersion = Math.max(result.banVersion(), copy.getCoverage().banVersion());
        return copy.getCoverage()
                .raiseVersions(
                        result.minVersion(),
                        result.edgeVersion(),
                        result.readVersion(),
                        changes.hasBanChangeAfter(banVersion)
                                ? banVersion
                                : Math.max(banVersion, changes.getLastVersion()));
    }
}
