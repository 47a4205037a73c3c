package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.query.TerminalText.formatCount;
import static io.stitchgraph.cli.query.TerminalText.formatNumber;

import io.stitchgraph.cli.query.ProgressPrinter;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the edges of one part of a bulk load, with a thread for each of several sources, and waits for the labeling.
 * Bans and nodes follow through the {@link ClusterWriter}, so that a load that fails has left nothing.
 */
final class BulkImport {
    private static final long HEARTBEAT_SECONDS = 30;
    private static final int EDGES_PER_CLOCK_READ = 4096;
    /** A checkpoint waits for the batches of its thread. */
    private static final long CHECKPOINT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final StitchgraphClient client;
    private final BulkLoad load;
    private final int partNumber;
    private final BulkCheckpoint checkpoint;
    private final ClusterWriter clusterWriter;
    private final PrintWriter errorWriter;
    /** Null unless an earlier run has finished this part. The input is then read only for its bans. */
    private final @Nullable Long finishedEdgeCount;

    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    BulkImport(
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
        finishedEdgeCount = load.getInitialStatus().finishedParts().get(partNumber);
    }

    /**
     * Adds the input's records to sink, and returns the version that has its edges. Bad input cancels the load.
     *
     * @param skipsBadRows whether the rows that sink tolerates may be left out
     */
    long loadEdges(InputReader.Plan plan, RecordSink sink, boolean skipsBadRows) throws IOException {
        checkNotFailed(load.getInitialStatus());
        long skippedCount = checkpoint.bindOperation(load.getOperationId());
        load.addReceipts(checkpoint.getReceipts());
        errorWriter.println("operation " + load.getOperationId()
                + (finishedEdgeCount != null
                        ? " has this part's edges already"
                        : skippedCount > 0 ? " resumes after " + formatCount(skippedCount, "edge") : " is uploading"));
        try {
            readSources(plan, sink);
            if (sink.getBadRowCount() > 0 && !skipsBadRows) {
                throw new IOException("the input has " + formatCount(sink.getBadRowCount(), "bad row")
                        + ", which an explicit --max-bad-rows would skip");
            }
            finishPart(sink);
        } catch (IOException e) {
            throw cancelLoad(e);
        } catch (StitchgraphException e) {
            if (e.getCode().isRejection()) {
                checkNotFailed(client.getOperation(load.getOperationId()));
                throw cancelLoad(e);
            }
            throw e;
        }
        OperationStatus end = client.awaitOperation(load.getOperationId(), new ProgressPrinter(errorWriter));
        checkNotFailed(end);
        return Objects.requireNonNull(end.version());
    }

    private void finishPart(RecordSink sink) {
        if (finishedEdgeCount == null) {
            BulkLoad.Writer writer = load.createWriter(true);
            sink.getExports()
                    .getPlaceholderEdges()
                    .forEach(edge -> writer.write(edge.source(), edge.target(), edge.type()));
            writer.flush();
            load.finishPart(sink.getEdgeCount());
        } else if (finishedEdgeCount != sink.getEdgeCount()) {
            throw new IllegalStateException("operation " + load.getOperationId() + " has loaded another input of "
                    + formatCount(finishedEdgeCount, "edge") + " as this part; choose another --load-name");
        }
    }

    private void checkNotFailed(OperationStatus status) throws IOException {
        if (status.state() == OperationStatus.State.FAILED) {
            checkpoint.deleteFile();
            throw new IOException(
                    "operation " + status.operationId() + " has failed and left nothing: " + status.error());
        }
    }

    private IOException cancelLoad(Exception cause) throws IOException {
        if (finishedEdgeCount != null) {
            return new IOException(cause.getMessage(), cause);
        }
        client.cancelOperation(load.getOperationId(), "part " + partNumber + " has bad input");
        checkpoint.deleteFile();
        return new IOException(cause.getMessage() + "; the load is cancelled and has left nothing", cause);
    }

    private void readSources(InputReader.Plan plan, RecordSink sink) throws IOException {
        int sourceCount = plan.files().getSourceCount();
        List<RecordSink> sourceSinks = new ArrayList<>();
        long startNanos = System.nanoTime();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            if (finishedEdgeCount == null) {
                timer.scheduleAtFixedRate(load::sendHeartbeat, HEARTBEAT_SECONDS, HEARTBEAT_SECONDS, TimeUnit.SECONDS);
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
            try (ExecutorService parsers =
                    Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
                for (int index = 0; index < sourceCount; index++) {
                    var upload = new SourceUpload(index, threadWriters);
                    RecordSink sourceSink = sink.createSibling(upload);
                    sourceSinks.add(sourceSink);
                    parsers.execute(() -> upload.uploadSource(plan, sourceSink));
                }
            }
            switch (failure.get()) {
                case null -> allWriters.forEach(Writers::flushEdges);
                case IOException e -> throw e;
                case RuntimeException e -> throw e;
                case Throwable e -> throw new IllegalStateException("a parser has stopped: " + e, e);
            }
        }
        sourceSinks.forEach(sink::addRecords);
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

        void flushEdges() {
            plain.flush();
            export.flush();
        }
    }

    /** Sends those edges of one source that follow its prefix in the checkpoint. */
    private final class SourceUpload implements RecordSink.EdgeConsumer {
        private final int sourceIndex;
        private final ThreadLocal<Writers> writers;
        private final BulkCheckpoint.Prefix skipped;
        private boolean isInsideExport;
        private long edgeCount;
        private long digest;
        private long savedNanos;

        SourceUpload(int sourceIndex, ThreadLocal<Writers> writers) {
            this.sourceIndex = sourceIndex;
            this.writers = writers;
            skipped = checkpoint.getPrefix(sourceIndex);
        }

        void uploadSource(InputReader.Plan plan, RecordSink sink) {
            try {
                stopAfterFailure();
                savedNanos = System.nanoTime();
                plan.readSource(sourceIndex, sink, readBytes);
                if (edgeCount < skipped.edgeCount()) {
                    throw checkpoint.createMismatchError();
                }
                saveCheckpoint();
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        }

        @Override
        public void beginExport(long fileId) {
            isInsideExport = true;
            synchronized (clusterWriter) {
                clusterWriter.beginExport(fileId);
            }
        }

        @Override
        public void endExport() {
            isInsideExport = false;
        }

        @Override
        public void acceptEdge(Edge edge) {
            if (checkpoint.isEnabled()) {
                digest = Checkpoint.extendDigest(digest, edge);
            }
            if (++edgeCount == skipped.edgeCount() && digest != skipped.digest()) {
                throw checkpoint.createMismatchError();
            }
            if (edgeCount > skipped.edgeCount() && finishedEdgeCount == null) {
                (isInsideExport ? writers.get().export : writers.get().plain)
                        .write(edge.source(), edge.target(), edge.type());
            }
            if (edgeCount % EDGES_PER_CLOCK_READ == 0) {
                stopAfterFailure();
                if (System.nanoTime() - savedNanos >= CHECKPOINT_NANOS) {
                    saveCheckpoint();
                }
            }
        }

        private void stopAfterFailure() {
            if (failure.get() != null) {
                throw new CancellationException();
            }
        }

        private void saveCheckpoint() {
            if (checkpoint.isEnabled() && edgeCount > skipped.edgeCount()) {
                writers.get().flushEdges();
                checkpoint.savePrefix(sourceIndex, new BulkCheckpoint.Prefix(edgeCount, digest), load.getReceipts());
            }
            savedNanos = System.nanoTime();
        }
    }
}
