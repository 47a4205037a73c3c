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
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

    /** None ends while a server of the standby is down, and a cluster refuses more than 16, which would stop the copying. */
    private static final int MAX_RUNNING_RETENTIONS = 8;

    /** The standby's state after an increment, and the edges that this attempt has copied. isFresh is false if an earlier attempt selected the version. */
    public record Progress(ReplicationStatus standby, long edgeCount, boolean isFresh) {}

    private final StitchgraphClient source;
    private final StitchgraphClient target;
    private final SourceLink link;
    private final Consumer<String> noteListener;

    /** The shards whose tails of lastStart are stored, which a further attempt skips. */
    private final Set<Integer> copiedShardIds = ConcurrentHashMap.newKeySet();

    private IncrementRecord.@Nullable Start lastStart;
    private @Nullable ClusterStatus sourceStatus;
    private long statusNanos;
    private long lastImportId;

    /** The afterVersion of the last finished increment, which the source has as the standby's version. */
    private long reportedVersion;

    /** A version of the standby that has the tails of copiedShardIds. */
    private final AtomicLong copiedVersion = new AtomicLong();

    private boolean expectsLargeIncrement = true;
    private boolean isSourceIdle;

    /** target must allow placeholders. noteListener gets lines for the operator. */
    public Replicator(StitchgraphClient source, StitchgraphClient target, Consumer<String> noteListener) {
        this.noteListener = noteListener;
        this.source = source;
        this.target = target;
        link = new SourceLink(source, target, noteListener);
    }

    /**
     * Copies what the source has at a fresh version, or else the increment that an earlier attempt has left incomplete.
     *
     * @throws StitchgraphException after which {@link #isRetryable} decides about a further call
     */
    public Progress copyIncrement() {
        ReplicationStatus before = target.readReplication();
        if (before.state() == ReplicationStatus.State.PROMOTED) {
            link.reportPromotion();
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
        link.startReport(version);
        link.awaitReport();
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
        link.startSettingsRead();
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
            writeRecords(reader, start, writer);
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
        var writer = new IncrementWriter(target, start, noteListener);
        lastImportId = writer.getImportId();
        writer.beginIncrement(/* isStandby= */ true, readTimeMillis);
        if (reportedVersion != start.version()) {
            link.startReport(start.afterVersion() > 0 ? start.afterVersion() : start.version());
        }
        if (reportedVersion == 0) {
            link.awaitReport(); // The source may not know this standby yet, and the increment may take hours.
        }
        return writer;
    }

    private ReplicationStatus finishIncrement(IncrementWriter writer, ReplicationStatus before, ClusterStatus status) {
        link.awaitReport();
        reportedVersion = before.sourceVersion();
        link.copySettings();
        return writer.finishIncrement(/* continues= */ false, followRetention(before, status.oldestVersion()));
    }

    /** In one stream, the head precedes the tail. */
    private static void writeRecords(ExportReader reader, IncrementRecord.Start start, IncrementWriter writer) {
        ExportRecord firstOfTail = null;
        try (var removals = new RemovalSpool()) {
            while (firstOfTail == null && reader.hasNext()) {
                ExportRecord record = reader.next();
                if (IncrementWriter.isTail(record)) {
                    firstOfTail = record;
                } else if (!removals.addRecord(record)) {
                    writer.writeRecord(record);
                }
            }
            removals.readRecords(start.version(), writer::writeRecord);
        } catch (IOException failure) {
            throw new IllegalStateException(
                    "cannot keep the increment's removals in %s: %s; set TMPDIR"
                            .formatted(System.getProperty("java.io.tmpdir"), failure.getMessage()),
                    failure);
        }
        writer.finishHead();
        if (firstOfTail != null) {
            writer.writeRecord(firstOfTail);
            reader.forEachRemaining(writer::writeRecord);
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
