package io.stitchgraph.importer.write;

import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.read.InputReader;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the edges of one part of a bulk load, with a parser and an uploader for each of several sources, and waits for the labeling.
 * Its bans are written once every part has accepted its input, and before the labeling. Unbans and nodes follow the load
 * through the {@link ClusterWriter}.
 */
public final class BulkImport {
    private static final Duration HEARTBEAT_PERIOD = Duration.ofSeconds(30);
    private static final int EDGES_PER_CLOCK_READ = 4096;
    private static final int EDGES_PER_BATCH = 1024;
    /** For a pipe, each of these costs one write of the checkpoint. */
    private static final int EDGES_PER_SENT_PREFIX = 4 * EDGES_PER_CLOCK_READ;
    /** A checkpoint waits for the batches of its thread. */
    private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final StitchgraphClient client;
    private final BulkLoad load;
    private final int partNumber;
    private final BulkCheckpoint checkpoint;
    private final ClusterWriter clusterWriter;
    private final PrintWriter errorWriter;
    /** True if an earlier run has finished this part. The input is then read only for its digest and its bans. */
    private final boolean isPartFinished;

    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private long blockedEdgeCount;

    public BulkImport(
            StitchgraphClient client,
            BulkLoad load,
            int partNumber,
            BulkCheckpoint checkpoint,
            ClusterWriter clusterWriter,
            PrintWriter errorWriter) {
        this.client = client;
        this.load = load;
        this.partNumber = partNumber;
        this.checkpoint = checkpoint;
        this.clusterWriter = clusterWriter;
        this.errorWriter = errorWriter;
        isPartFinished = load.getInitialStatus().finishedParts().containsKey(partNumber);
    }

    /**
     * Adds the input's records to sink, and returns the version that has its edges. Bad input cancels the load.
     *
     * @param skipsBadRows whether the rows that sink tolerates may be left out
     */
    public long loadEdges(InputReader.Plan plan, RecordSink sink, boolean skipsBadRows) throws IOException {
        checkNotFailed(load.getInitialStatus());
        long skippedCount = checkpoint.bindOperation(load.getOperationId());
        load.addReceipts(checkpoint.getReceipts());
        long earlierBlockedCount = checkpoint.getBlockedCount();
        errorWriter.println("operation " + load.getOperationId()
                + (isPartFinished
                        ? " has this part's edges already"
                        : skippedCount > 0 ? " resumes after " + formatCount(skippedCount, "edge") : " is uploading"));
        Consumer<OperationStatus> progressListener =
                new ProgressPrinter(errorWriter).andThen(this::requireFinishedPart);
        try {
            long edgeDigest = readSources(plan, sink);
            if (sink.getBadRowCount() > 0 && !skipsBadRows) {
                throw new IOException("the input has " + formatCount(sink.getBadRowCount(), "bad row")
                        + ", which an explicit --max-bad-rows would skip");
            }
            EndedBlocks.dropBlocks(plan, sink, errorWriter);
            clusterWriter.getSession().admitExports(sink); // A pipe shows its exports only now.
            clusterWriter.checkBanLists(sink);
            finishPart(sink, computeDigest(edgeDigest, sink), progressListener);
        } catch (IOException | IllegalArgumentException e) {
            throw cancelLoad(e);
        } catch (StitchgraphException e) {
            if (e.getCode() == ErrorCode.INVALID_ARGUMENT || e.getCode() == ErrorCode.PAYLOAD_TOO_LARGE) {
                checkNotFailed(client.getOperation(load.getOperationId()));
                IOException cancellation = cancelLoad(e);
                clusterWriter.verifyAfterFailure(e);
                throw cancellation;
            }
            throw e;
        }
        OperationStatus end = client.awaitOperation(load.getOperationId(), progressListener);
        checkNotFailed(end);
        countBlockedEdges(sink.getEdgeCount(), earlierBlockedCount + load.getSkippedCount(), end);
        clusterWriter.pinBasedOnVersion(
                Objects.requireNonNull(end.finishVersions().get(partNumber)));
        return Objects.requireNonNull(end.version());
    }

    /**
     * For the nodes that were blocked during the upload, the cluster knows only the distinct edges of all parts. That is a
     * count of this part's rows only if the load has no other part and no repeated edge.
     */
    private void countBlockedEdges(long rowCount, long unstagedCount, OperationStatus end) {
        blockedEdgeCount = Math.min(rowCount, unstagedCount);
        long excludedCount = end.counts().getOrDefault("skippedEdgeCount", 0L);
        long distinctCount = excludedCount + end.counts().getOrDefault("edgeCount", 0L);
        if (end.finishVersions().size() == 1 && distinctCount == rowCount - blockedEdgeCount) {
            blockedEdgeCount += excludedCount;
        } else if (excludedCount > 0) {
            errorWriter.println("the whole load has skipped " + formatCount(excludedCount, "distinct edge")
                    + " of nodes that were blocked during its upload; the count of imported edges includes their rows");
        }
    }

    /** Returns how many edges the load has not stored, because they name a blocked node. It follows {@link #loadEdges}. */
    public long getBlockedEdgeCount() {
        return blockedEdgeCount;
    }

    /** Returns a hash of everything that the part writes. */
    private static long computeDigest(long edgeDigest, RecordSink sink) {
        long digest = edgeDigest;
        for (Edge edge : sink.getExports().getPlaceholderEdges()) {
            digest = Checkpoint.extendDigest(digest, edge);
        }
        HashStream64 hash = Hashing.komihash5_0().hashStream().putLong(digest);
        for (List<String> nodes : List.of(
                sink.getBans().getBannedNodes(),
                sink.getBans().selectNodes(state -> !state.banned()),
                sink.getBareNodes())) {
            nodes.forEach(hash::putString);
            hash.putInt(nodes.size());
        }
        return BulkStarter.truncateHash(hash.getAsLong());
    }

    private void finishPart(RecordSink sink, long digest, Consumer<OperationStatus> progressListener) {
        if (!isPartFinished) {
            BulkLoad.Writer writer = load.createWriter(true);
            sink.getExports()
                    .getPlaceholderEdges()
                    .forEach(edge -> writer.write(edge.source(), edge.target(), edge.type()));
            writer.flush();
        }
        if (!sink.getBans().selectNodes(state -> !state.isFromExport()).isEmpty()) {
            findEarlierFinishVersion(digest).ifPresent(clusterWriter::pinBasedOnVersion);
        }
        // The end of the part releases its edges, which must not outlive its bans or the beginning of its restore.
        clusterWriter.verifyWrites();
        load.setRequiredVersion(clusterWriter::getRequiredVersion);
        load.setRestore(clusterWriter.getSession()::getExactRestoreId);
        if (sink.getBans().getBannedNodes().isEmpty() && sink.getBlocks().isEmpty()) {
            load.finishPart(sink.getEdgeCount(), digest);
            return;
        }
        load.finishPartWithBans(sink.getEdgeCount(), digest, progressListener, () -> {
            try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
                scheduleHeartbeats(timer, HEARTBEAT_PERIOD, load::sendHeartbeat);
                clusterWriter.writeBans(sink);
            }
        });
    }

    /**
     * Returns the finish version of the first run that may have written the bans of this input: one of this part, or of a
     * part with digest in an earlier load that is not done. A load that is done has completed all runs before it.
     */
    private Optional<Long> findEarlierFinishVersion(long digest) {
        List<Long> versions = new ArrayList<>();
        for (OperationStatus earlier : client.listOperations()) {
            if (earlier.operationId().equals(load.getOperationId())) {
                break;
            }
            earlier.digests().forEach((number, earlierDigest) -> {
                if (earlierDigest == digest && earlier.state() == OperationStatus.State.DONE) {
                    versions.clear();
                } else if (earlierDigest == digest && earlier.finishedParts().size() == earlier.partCount()) {
                    versions.add(earlier.finishVersions().get(number));
                }
            });
        }
        if (isPartFinished) {
            versions.add(load.getInitialStatus().finishVersions().get(partNumber));
        }
        return versions.stream().min(Long::compare);
    }

    /** Unlike a plain periodic task, the heartbeats continue after one has thrown. */
    static void scheduleHeartbeats(ScheduledExecutorService timer, Duration period, Runnable heartbeat) {
        timer.scheduleAtFixedRate(
                () -> new FutureTask<>(heartbeat, true).run(),
                period.toNanos(),
                period.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    /** Takes each status after the end of this part's upload. */
    private void requireFinishedPart(OperationStatus status) {
        if (status.state() == OperationStatus.State.RUNNING
                && !status.finishedParts().containsKey(partNumber)) {
            throw new IllegalStateException("the cluster has lost the upload of part " + partNumber
                    + " in a recovery; delete any --checkpoint file, and import it again");
        }
    }

    private void checkNotFailed(OperationStatus status) throws IOException {
        if (status.state() == OperationStatus.State.FAILED) {
            checkpoint.deleteFile();
            throw new IOException("operation " + status.operationId() + " has failed and left "
                    + describeRemains(status) + ": " + status.error());
        }
    }

    /**
     * A load that was done when this run began takes no edge, so the run cannot replace what a removal, such as the load's undo, has
     * taken since. It follows the run's bans, which a killed run may have left unwritten.
     */
    public void checkNoLaterRemoval() throws IOException {
        OperationStatus status = load.getInitialStatus();
        Long loadVersion = status.version();
        OperationStatus removal = loadVersion == null
                ? null
                : clusterWriter.findRemovalOfEdges(loadVersion).orElse(null);
        if (removal != null) {
            throw new IOException(
                    "the load is complete, with its bans, but this run has written no edge: operation "
                            + status.operationId() + " has loaded this name in version " + loadVersion
                            + ", and the removal " + removal.operationId()
                            + " has removed edges since. Only if they are this load's, and are to return, pass another --load-name");
        }
    }

    /** No loader writes a ban before all parts are finished. */
    private static String describeRemains(OperationStatus failed) {
        return failed.finishedParts().size() < failed.partCount() ? "nothing" : "no edges";
    }

    private IOException cancelLoad(Exception cause) throws IOException {
        if (isPartFinished) {
            return new IOException(cause.getMessage(), cause);
        }
        OperationStatus status = client.cancelOperation(load.getOperationId(), "part " + partNumber + " has bad input");
        checkpoint.deleteFile();
        return new IOException(
                cause.getMessage()
                        + (status.state() == OperationStatus.State.FAILED
                                ? "; the load is cancelled and has left " + describeRemains(status)
                                : "; another run has completed the load, which may include edges of this input"),
                cause);
    }

    /** Returns a hash of the edges of all sources. */
    private long readSources(InputReader.Plan plan, RecordSink sink) throws IOException {
        int sourceCount = plan.files().getSourceCount();
        List<RecordSink> sourceSinks = new ArrayList<>();
        List<SourceUpload> uploads = new ArrayList<>();
        long startNanos = System.nanoTime();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            scheduleHeartbeats(timer, HEARTBEAT_PERIOD, load::sendHeartbeat);
            if (!isPartFinished) {
                timer.scheduleAtFixedRate(
                        () -> printProgress(plan.files().getTotalSize(), startNanos),
                        ProgressPrinter.INTERVAL_SECONDS,
                        ProgressPrinter.INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
            }
            // The writers pass from one source to the next, so that small files share batches.
            List<Writers> allWriters = Collections.synchronizedList(new ArrayList<>());
            ThreadLocal<Writers> threadWriters = ThreadLocal.withInitial(() -> {
                var writers = new Writers();
                allWriters.add(writers);
                return writers;
            });
            try (ExecutorService uploaders = Executors.newCachedThreadPool();
                    ExecutorService parsers =
                            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
                for (int index = 0; index < sourceCount; index++) {
                    var upload = new SourceUpload(index, plan.files().getSize(index) == 0, uploaders);
                    uploads.add(upload);
                    RecordSink sourceSink = sink.createSibling(upload);
                    sourceSinks.add(sourceSink);
                    parsers.execute(() -> upload.uploadSource(plan, sourceSink, threadWriters.get()));
                }
            }
            switch (failure.get()) {
                case null -> allWriters.forEach(Writers::flushEdges);
                case IOException e -> throw e;
                case RuntimeException e -> throw e;
                case Throwable e -> throw new IllegalStateException("a parser has stopped: " + e, e);
            }
        }
        for (RecordSink sourceSink : sourceSinks) {
            sink.addRecords(sourceSink);
        }
        HashStream64 hash = Hashing.komihash5_0().hashStream();
        uploads.forEach(upload -> hash.putLong(upload.digest));
        return hash.getAsLong();
    }

    /** totalBytes is 0 if it is unknown. */
    private void printProgress(long totalBytes, long startNanos) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double share = totalBytes == 0 ? 0 : Math.min(1, (double) readBytes.get() / totalBytes);
        long edgeCount = load.getAcknowledgedCount();
        errorWriter.printf(
                "%s uploaded in %.0f s (%s/s)%s%n",
                formatCount(edgeCount, "edge"),
                seconds,
                formatNumber(Math.round(edgeCount / seconds)),
                share < 0.01
                        ? ""
                        : ProgressPrinter.formatShare(
                                (int) (100 * share), (long) (1000 * seconds * (1 - share) / share)));
    }

    /** One thread's writers. Only an export's records may have placeholder keys. */
    private final class Writers {
        final BulkLoad.Writer plain = load.createWriter(false);
        final BulkLoad.Writer export = load.createWriter(true);

        private long takenSkippedCount;

        /** Returns the edges with a blocked node that were acknowledged since the last call. */
        long takeSkippedCount() {
            long previousCount = takenSkippedCount;
            takenSkippedCount = plain.getSkippedCount() + export.getSkippedCount();
            return takenSkippedCount - previousCount;
        }

        void flushEdges() {
            plain.flush();
            export.flush();
        }
    }

    /**
     * Sends those edges of one source that follow its prefix in the checkpoint. A pipe may deliver other edges in the next
     * run, so its edges are buffered until the checkpoint has their digest, or until they match an earlier run's.
     */
    private final class SourceUpload implements RecordSink.EdgeConsumer {
        private final int sourceIndex;

        private final BulkCheckpoint.Prefix skipped;
        private final boolean recordsSentEdges;
        private final Queue<BulkCheckpoint.Prefix> unverifiedPrefixes;
        private final List<Runnable> bufferedWrites = new ArrayList<>();
        private final BatchPipeline<Edge> pipeline;

        // These belong to the pipeline's consumer, except before its first item and after a flush.
        private @Nullable Writers writers;
        private boolean isInsideExport;
        private long edgeCount;
        private long digest;
        private long savedNanos;

        SourceUpload(int sourceIndex, boolean isPipe, Executor uploaders) {
            this.sourceIndex = sourceIndex;
            pipeline = new BatchPipeline<>(EDGES_PER_BATCH, uploaders, this::uploadEdge);
            skipped = checkpoint.getPrefix(sourceIndex);
            recordsSentEdges = isPipe && checkpoint.isEnabled() && !isPartFinished;
            unverifiedPrefixes =
                    new ArrayDeque<>(recordsSentEdges ? checkpoint.getSentPrefixes(sourceIndex) : List.of());
        }

        void uploadSource(InputReader.Plan plan, RecordSink sink, Writers threadWriters) {
            writers = threadWriters;
            try {
                stopAfterFailure();
                savedNanos = System.nanoTime();
                try {
                    plan.readSource(sourceIndex, sink, readBytes);
                } finally {
                    // An error of an earlier edge replaces the reader's.
                    pipeline.flushItems();
                }
                if (edgeCount < skipped.edgeCount() || !unverifiedPrefixes.isEmpty()) {
                    throw checkpoint.createMismatchError();
                }
                saveCheckpoint();
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        }

        @Override
        public void beginExport() {
            pipeline.flushItems();
            isInsideExport = true;
        }

        @Override
        public void endExport() {
            pipeline.flushItems();
            isInsideExport = false;
        }

        @Override
        public void acceptEdge(Edge edge) {
            pipeline.addItem(edge);
        }

        private void uploadEdge(Edge edge) {
            digest = Checkpoint.extendDigest(digest, edge);
            if (++edgeCount == skipped.edgeCount() && digest != skipped.digest()) {
                throw checkpoint.createMismatchError();
            }
            if (edgeCount > skipped.edgeCount() && !isPartFinished) {
                BulkLoad.Writer writer = isInsideExport ? getWriters().export : getWriters().plain;
                if (recordsSentEdges) {
                    bufferWrite(() -> writer.write(edge.source(), edge.target(), edge.type()));
                } else {
                    writer.write(edge.source(), edge.target(), edge.type());
                }
            }
            if (edgeCount % EDGES_PER_CLOCK_READ == 0) {
                stopAfterFailure();
                if (unverifiedPrefixes.isEmpty() && System.nanoTime() - savedNanos >= CHECKPOINT_NANOS) {
                    saveCheckpoint();
                }
            }
        }

        private void bufferWrite(Runnable write) {
            bufferedWrites.add(write);
            BulkCheckpoint.Prefix expected = unverifiedPrefixes.peek();
            if (expected == null && bufferedWrites.size() == EDGES_PER_SENT_PREFIX) {
                recordBufferedWrites();
            } else if (expected != null && edgeCount == expected.edgeCount()) {
                if (digest != unverifiedPrefixes.remove().digest()) {
                    throw checkpoint.createMismatchError();
                }
                runBufferedWrites();
            }
        }

        private void recordBufferedWrites() {
            if (!bufferedWrites.isEmpty()) {
                checkpoint.saveSentPrefix(sourceIndex, new BulkCheckpoint.Prefix(edgeCount, digest));
                runBufferedWrites();
            }
        }

        private void runBufferedWrites() {
            bufferedWrites.forEach(Runnable::run);
            bufferedWrites.clear();
        }

        private Writers getWriters() {
            return Objects.requireNonNull(writers);
        }

        private void stopAfterFailure() {
            if (failure.get() != null) {
                throw new CancellationException();
            }
        }

        private void saveCheckpoint() {
            if (checkpoint.isEnabled() && edgeCount > skipped.edgeCount() && !isPartFinished) {
                recordBufferedWrites();
                getWriters().flushEdges();
                checkpoint.savePrefix(
                        sourceIndex,
                        new BulkCheckpoint.Prefix(edgeCount, digest),
                        load.getReceipts(),
                        getWriters().takeSkippedCount());
            }
            savedNanos = System.nanoTime();
        }
    }
}
