package io.stitchgraph.importer.increment;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.ExportRecord;
import io.stitchgraph.client.IncrementPart;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.ReplicationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies one increment after another from a source cluster to its standby. The standby holds the position, so an instance
 * can be killed at any time. One thread may use it.
 */
public final class Replicator {
    /** After an increment with this many edges, the next one reads the shards' tails in parallel. */
    private static final long MIN_PARALLEL_EDGE_COUNT = 10_000;

    private static final int STREAMS_PER_SERVER = 4;
    private static final int MAX_STREAM_COUNT = 64;
    private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final Duration LAST_REPORT_TIMEOUT = Duration.ofSeconds(2);

    /** None ends while a server of the standby is down, and a cluster refuses more than 16, which would stop the copying. */
    private static final int MAX_RUNNING_RETENTIONS = 8;

    /** The standby's state after an increment, and the edges that this attempt has copied. isFresh is false if an earlier attempt selected the version. */
    public record Progress(ReplicationStatus standby, long edgeCount, boolean isFresh) {}

    private final StitchgraphClient source;
    private final StitchgraphClient target;

    /** The shards whose tails of lastStart are stored, which a further attempt skips. */
    private final Set<Integer> copiedShardIds = ConcurrentHashMap.newKeySet();

    private IncrementRecord.@Nullable Start lastStart;
    private @Nullable ClusterStatus sourceStatus;
    private long statusNanos;
    private long lastImportId;
    private long reportedVersion;
    private long reportNanos;

    /** A version of the standby that has the tails of copiedShardIds. */
    private final AtomicLong copiedVersion = new AtomicLong();

    private boolean expectsLargeIncrement = true;
    private boolean isSourceIdle;

    /** target must allow placeholders. */
    public Replicator(StitchgraphClient source, StitchgraphClient target) {
        this.source = source;
        this.target = target;
    }

    /**
     * Copies what the source has at a fresh version, or else the increment that an earlier attempt has left incomplete.
     *
     * @throws StitchgraphException after which {@link #isRetryable} decides about a further call
     */
    public Progress copyIncrement() {
        ReplicationStatus before = target.readReplication();
        if (before.state() == ReplicationStatus.State.PROMOTED) {
            reportPromotion();
            throw new StitchgraphException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the standby has been promoted, and takes no more increments of cluster " + before.clusterId());
        }
        try {
            return copyAfter(before);
        } catch (StitchgraphException failure) {
            expectsLargeIncrement = true;
            isSourceIdle = false;
            if (!isRetryable(failure) && hasOtherStep(before)) {
                throw new StitchgraphException(
                        ErrorCode.UNAVAILABLE, "another step has changed the standby's state: " + failure.getDetail());
            }
            throw failure;
        }
    }

    /** Tells the source that the standby needs no version before version, which an erasure waits for. */
    public void reportVersion(long version) {
        if (version != reportedVersion) {
            source.recordStandby(Objects.requireNonNull(target.findClusterId()), version);
            reportedVersion = version;
            reportNanos = System.nanoTime();
        }
    }

    private void reportPromotion() {
        try {
            source.withTimeout(LAST_REPORT_TIMEOUT).recordStandby(Objects.requireNonNull(target.findClusterId()), 0);
        } catch (StitchgraphException _) {
            // The loss of the source is the usual reason for a promotion.
        }
    }

    public static boolean isRetryable(StitchgraphException failure) {
        return failure.getCode().isTransient() || failure.getCode() == ErrorCode.INCOMPLETE_EXPORT;
    }

    /** A delayed step of an earlier attempt, another process or a promotion can intervene. */
    private boolean hasOtherStep(ReplicationStatus before) {
        ReplicationStatus now = target.readReplication();
        return now.sourceVersion() != before.sourceVersion()
                || now.state() == ReplicationStatus.State.PROMOTED
                || (now.importId() != before.importId() && now.importId() != lastImportId);
    }

    private Progress copyAfter(ReplicationStatus before) {
        long afterVersion = before.sourceVersion();
        boolean isResumed = before.pendingVersion() > afterVersion;
        ClusterStatus status = readSourceStatus();
        if (isSourceIdle && !isResumed && source.readVersion() == afterVersion) {
            var start = new IncrementRecord.Start(before.clusterId(), afterVersion, afterVersion, IncrementPart.ALL);
            return new Progress(
                    finishIncrement(beginIncrement(start, before.timeMillis()), before, status),
                    0,
                    /* isFresh= */ true);
        }
        boolean isParallel = expectsLargeIncrement;
        IncrementWriter writer;
        IncrementRecord.Start start;
        long edgeCount;
        try (ExportReader reader = source.openIncrement(
                afterVersion,
                null,
                isParallel ? IncrementPart.HEAD : IncrementPart.ALL,
                isResumed ? ReadMode.pinned(before.pendingVersion()) : ReadMode.FRESH)) {
            start = (IncrementRecord.Start) reader.next();
            writer = beginIncrement(start, isResumed ? 0 : before.timeMillis());
            writeRecords(reader, writer);
            edgeCount = reader.getEdgeCount();
        }
        if (isParallel) {
            edgeCount = copyTails(start, writer, status);
        }
        expectsLargeIncrement = isResumed || afterVersion == 0 || edgeCount >= MIN_PARALLEL_EDGE_COUNT;
        isSourceIdle = edgeCount == 0;
        return new Progress(finishIncrement(writer, before, status), edgeCount, !isResumed);
    }

    /**
     * After a retention on the source, ends the standby's history too, which purges the erased keys. standby is the state before the
     * current increment, whose afterVersion the source still had. Finishing it records sourceOldestVersion, so a failure in
     * between only repeats the retention. A restored cluster has recorded none, and may have imported an erasure.
     *
     * @return the sourceOldestVersion to record, which stays as it was if a later increment must start the retention
     */
    private long followRetention(ReplicationStatus standby, long sourceOldestVersion) {
        if (standby.sourceVersion() > 0 && sourceOldestVersion > standby.sourceOldestVersion()) {
            if (countRunningRetentions() >= MAX_RUNNING_RETENTIONS) {
                return standby.sourceOldestVersion();
            }
            target.startRetention(standby.version());
        }
        return sourceOldestVersion;
    }

    private long countRunningRetentions() {
        return target.listOperations().stream()
                .filter(operation ->
                        operation.kind().equals("retention") && operation.state() == OperationStatus.State.RUNNING)
                .count();
    }

    private IncrementWriter beginIncrement(IncrementRecord.Start start, long readTimeMillis) {
        var writer = new IncrementWriter(target, start);
        lastImportId = writer.getImportId();
        writer.beginIncrement(/* isStandby= */ true, readTimeMillis);
        if (reportedVersion == 0 || System.nanoTime() - reportNanos > REPORT_INTERVAL_NANOS) {
            reportVersion(start.afterVersion() > 0 ? start.afterVersion() : start.version());
        }
        return writer;
    }

    private ReplicationStatus finishIncrement(IncrementWriter writer, ReplicationStatus before, ClusterStatus status) {
        return writer.finishIncrement(/* continues= */ false, followRetention(before, status.oldestVersion()));
    }

    /** In one stream, the head precedes the tail. */
    private static void writeRecords(ExportReader reader, IncrementWriter writer) {
        boolean isInHead = true;
        while (reader.hasNext()) {
            ExportRecord record = reader.next();
            if (isInHead && IncrementWriter.isTail(record)) {
                writer.finishHead();
                isInHead = false;
            }
            writer.writeRecord(record);
        }
        if (isInHead) {
            writer.finishHead();
        }
    }

    private long copyTails(IncrementRecord.Start start, IncrementWriter writer, ClusterStatus status) {
        // Only the first copy is long. It has no removal, which a further attempt could repeat after those tails.
        if (!start.equals(lastStart) || start.afterVersion() > 0) {
            lastStart = start;
            copiedShardIds.clear();
        } else {
            target.withRequiredVersion(copiedVersion::get).readVersion();
        }
        return IntStream.range(0, status.shards().size())
                .boxed()
                .filter(shardId -> !copiedShardIds.contains(shardId))
                .gather(Gatherers.mapConcurrent(
                        Math.min(
                                MAX_STREAM_COUNT,
                                STREAMS_PER_SERVER * status.servers().size()),
                        shardId -> copyTail(start, shardId, writer)))
                .mapToLong(Long::longValue)
                .sum();
    }

    private long copyTail(IncrementRecord.Start start, int shardId, IncrementWriter writer) {
        try (ExportReader reader = source.openIncrement(
                start.afterVersion(), shardId, IncrementPart.TAIL, ReadMode.pinned(start.version()))) {
            reader.forEachRemaining(writer::writeRecord);
            writer.flushTail();
            copiedVersion.accumulateAndGet(writer.getVersion(), Math::max);
            copiedShardIds.add(shardId);
            return reader.getEdgeCount();
        }
    }

    private ClusterStatus readSourceStatus() {
        if (sourceStatus == null || System.nanoTime() - statusNanos > STATUS_INTERVAL_NANOS) {
            sourceStatus = source.getStatus();
            statusNanos = System.nanoTime();
        }
        return sourceStatus;
    }
}
