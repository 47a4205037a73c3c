package io.stitchgraph.workload.load;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.graph.KeyCodec;
import io.stitchgraph.workload.graph.Payment;
import io.stitchgraph.workload.graph.Slice;
import io.stitchgraph.workload.graph.SyntheticEdge;
import io.stitchgraph.workload.graph.SyntheticGraph;
import io.stitchgraph.workload.report.BenchmarkReport.Transfer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Loads a range of one slice as one part of a bulk load, with a thread for each processor, and writes its bans before the labeling. The
 * load's name follows from the graph, so all slices join one load, and running a slice again resumes it.
 */
final class BulkPreload {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration FAILOVER_DELAY = Duration.ofSeconds(5);
    private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int PAYMENTS_PER_CLAIM = 1 << 14;
    private static final int BANS_PER_REQUEST = 5000;
    /** The shortest type, and the three lengths. */
    private static final int MIN_EDGE_OVERHEAD_BYTES = 7;

    private final SyntheticGraph graph;
    private final long startPosition;
    private final long endPosition;
    private final Consumer<String> progressListener;
    private final AtomicLong nextPosition;
    private final long edgeCount;
    private final long startNanos = System.nanoTime();
    private long reportNanos = startNanos;

    /** The positions are at the ends of rounds. */
    BulkPreload(SyntheticGraph graph, long startPosition, long endPosition, Consumer<String> progressListener) {
        this.graph = graph;
        this.startPosition = startPosition;
        this.endPosition = endPosition;
        this.progressListener = progressListener;
        nextPosition = new AtomicLong(startPosition);
        edgeCount = Slice.WHOLE.countTotalEdges(endPosition - startPosition);
    }

    /** The result's duration ends when the edges are visible, and so includes the bans and the wait for the other slices. */
    Transfer loadGraph(ClusterAccess access, int concurrency)
            throws IOException, InterruptedException, ExecutionException {
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount);
                var client = new StitchgraphClient(
                        access.createClientOptions().setTimeout(TIMEOUT).setFailoverDelay(FAILOVER_DELAY))) {
            LoadPart part = describePart();
            BulkLoad load = client.startLoad(part, concurrency);
            checkNotFailed(load.getInitialStatus());
            boolean isUploaded = load.getInitialStatus().finishedParts().containsKey(part.number());
            List<Future<LongList>> uploads = new ArrayList<>();
            for (int index = 0; index < threadCount; index++) {
                uploads.add(threads.submit(() -> generatePayments(load.createWriter(), isUploaded)));
            }
            LongList bannedIds = new LongArrayList();
            for (Future<LongList> upload : uploads) {
                bannedIds.addAll(awaitUpload(upload, load));
            }
            reportPhase("uploaded");
            // A rerun must not undo an unban that followed the first run's upload.
            Long finishVersion = load.getInitialStatus().finishVersions().get(part.number());
            load.finishPartWithBans(edgeCount, 0, _ -> {}, () -> {
                writeBans(
                        client, load, bannedIds, finishVersion != null ? finishVersion : client.readVersion(), threads);
                reportPhase(String.format(Locale.ROOT, "have their %,d bans", bannedIds.size()));
            });
            OperationStatus end = client.awaitOperation(load.getOperationId(), this::reportLabeling);
            checkNotFailed(end);
            var transfer = new Transfer(edgeCount, getElapsedSeconds(), 0);
            reportPhase("labeled in attempt " + end.attempt() + " and visible at version " + end.version());
            return transfer;
        }
    }

    private LoadPart describePart() {
        Slice slice = graph.getSlice();
        String input = graph.getParameters() + " " + startPosition + " " + endPosition + " " + slice.count();
        long inputId = Hashing.komihash5_0().hashCharsToLong(input) >>> (Long.SIZE - 53);
        // Each merging payment adds at least one edge of a spanning forest.
        long nodeCount = (graph.countMerges(endPosition) - graph.countMerges(startPosition)) * slice.count();
        return new LoadPart(
                "bench-" + Long.toHexString(inputId),
                slice.index() + 1,
                slice.count(),
                inputId,
                edgeCount * (2L * graph.getParameters().keyLength() + MIN_EDGE_OVERHEAD_BYTES),
                nodeCount);
    }

    /** Returns the ids of the banned nodes. */
    private LongList generatePayments(BulkLoad.Writer writer, boolean isUploaded) {
        KeyCodec keys = graph.getKeyCodec();
        LongList bannedIds = new LongArrayList();
        for (long start = nextPosition.getAndAdd(PAYMENTS_PER_CLAIM);
                start < endPosition;
                start = nextPosition.getAndAdd(PAYMENTS_PER_CLAIM)) {
            for (long position = start; position < Math.min(start + PAYMENTS_PER_CLAIM, endPosition); position++) {
                Payment payment = graph.getPayment(position);
                payment.bans().forEach(node -> bannedIds.add(node.getId()));
                for (SyntheticEdge edge : isUploaded ? List.<SyntheticEdge>of() : payment.edges()) {
                    writer.write(keys.formatKey(edge.source()), keys.formatKey(edge.target()), edge.getType());
                }
            }
        }
        writer.flush();
        return bannedIds;
    }

    private LongList awaitUpload(Future<LongList> upload, BulkLoad load)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                return upload.get(PROGRESS_NANOS, TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                long count = load.getAcknowledgedCount();
                double rate = count / getElapsedSeconds();
                progressListener.accept(String.format(
                        Locale.ROOT,
                        "uploading: %,d of %,d edges, %,.0f a second, about %.0f s left",
                        count,
                        edgeCount,
                        rate,
                        (edgeCount - count) / rate));
            }
        }
    }

    private void writeBans(
            StitchgraphClient client, BulkLoad load, LongList bannedIds, long basedOnVersion, ExecutorService threads) {
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int start = 0; start < bannedIds.size(); start += BANS_PER_REQUEST) {
            LongList ids = bannedIds.subList(start, Math.min(start + BANS_PER_REQUEST, bannedIds.size()));
            writes.add(CompletableFuture.runAsync(
                    () -> {
                        var _ = load.sendHeartbeat();
                        client.changeBans(
                                ids.longStream()
                                        .mapToObj(graph.getKeyCodec()::formatKey)
                                        .toList(),
                                true,
                                basedOnVersion);
                    },
                    threads));
        }
        writes.forEach(CompletableFuture::join);
    }

    private void reportLabeling(OperationStatus status) {
        if (System.nanoTime() - reportNanos >= PROGRESS_NANOS) {
            reportNanos = System.nanoTime();
            OperationStatus.Progress progress = Objects.requireNonNull(status.progress());
            Long remainingMillis = progress.remainingMillis();
            progressListener.accept(progress.phase() + ": " + progress.percent() + "%"
                    + (remainingMillis == null ? "" : ", about " + remainingMillis / 1000 + " s left")
                    + (status.error() == null ? "" : "; attempt " + status.attempt() + " follows: " + status.error()));
        }
    }

    private void reportPhase(String state) {
        progressListener.accept(
                String.format(Locale.ROOT, "after %.1f s: %,d edges %s", getElapsedSeconds(), edgeCount, state));
    }

    private double getElapsedSeconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static void checkNotFailed(OperationStatus status) throws IOException {
        if (status.state() == OperationStatus.State.FAILED) {
            throw new IOException("the bulk load " + status.operationId() + " has failed: " + status.error());
        }
    }
}
