package io.stitchgraph.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one part of a bulk load. Its edges stay invisible until every part is finished and the cluster has labeled
 * them, and then appear in one version. Sending an edge twice is harmless. Thread-safe: give each thread a {@link Writer}.
 *
 * <p>A batch is retried until the client's timeout. After a failure every method throws, and the load can be resumed by
 * starting the same part again within 10 minutes.
 */
public final class BulkLoad {
    /** One log entry of a shard. */
    private static final int BATCH_BYTES = 128 << 10;

    /** Bounds a writer's memory in a cluster with very many shards. */
    private static final int MAX_WRITER_BYTES = 32 << 20;

    private static final long POLL_MILLIS = 500;
    private static final int MIN_REQUESTS_PER_SHARD = 4;
    private static final int MAX_TEXT_BYTES = 256;
    private static final int MAX_EDGE_BYTES = 3 * (2 + MAX_TEXT_BYTES);

    private final Transport transport;
    private final AsyncStitchgraphClient client;
    private final OperationStatus start;
    private final int partNumber;
    private final boolean allowsPlaceholdersByDefault;
    private final int maxConcurrentRequests;
    private final Semaphore requestPermits;
    private final BatchLimiter gate;
    /** These keep the requests from overloading the slowest shard. Its further batches wait here, and hold requestPermits. */
    private final Map<Integer, RequestWindow> windowsByShard = new ConcurrentHashMap<>();

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final Queue<AtomicLong> skippedCounts = new ConcurrentLinkedQueue<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Map<Long, Long> receipts = new ConcurrentHashMap<>();
    private final AtomicLong pendingBatchCount = new AtomicLong();
    private volatile AsyncStitchgraphClient finishingClient;

    BulkLoad(
            Transport transport,
            AsyncStitchgraphClient client,
            OperationStatus start,
            int partNumber,
            int maxConcurrentRequests) {
        this.transport = transport;
        this.client = client;
        finishingClient = client;
        this.start = start;
        this.partNumber = partNumber;
        allowsPlaceholdersByDefault = client.allowsPlaceholders();
        this.maxConcurrentRequests = maxConcurrentRequests;
        gate = client.createBatchGate();
        requestPermits = new Semaphore(maxConcurrentRequests, true);
    }

    /** Returns the load as it was when this part started. It may have been refused, or have this part finished. */
    public OperationStatus getInitialStatus() {
        return start;
    }

    public String getOperationId() {
        return start.operationId();
    }

    /** Returns the number of edges of this object's writers that are durable. */
    public long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    /** Returns how many of the acknowledged edges name a blocked node, and so are not stored. */
    public long getSkippedCount() {
        return skippedCounts.stream().mapToLong(AtomicLong::get).sum();
    }

    /**
     * Returns the receipts of the acknowledged batches. After a power loss they show that the cluster still has those.
     * A loader that skips acknowledged edges when it resumes must save them, and pass them to {@link #addReceipts}.
     */
    public Map<Long, Long> getReceipts() {
        return Map.copyOf(receipts);
    }

    /** Adds receipts that an earlier process had for this part of the same operation. */
    public void addReceipts(Map<Long, Long> newReceipts) {
        newReceipts.forEach((id, count) -> receipts.merge(id, count, Math::max));
    }

    public Writer createWriter() {
        return createWriter(allowsPlaceholdersByDefault);
    }

    /** allowPlaceholders is for keys that a cluster has stored before, such as those of an export. */
    public Writer createWriter(boolean allowPlaceholders) {
        return new Writer(allowPlaceholders);
    }

    /** Keeps the load from failing as silent while this loader has nothing to send. It does not block or throw. */
    public CompletableFuture<Long> sendHeartbeat() {
        return client.stageEdges(getOperationId(), new byte[0], null, false, new AtomicLong())
                .thenApply(noReceipts -> 0L);
    }

    /** Makes the calls that finish this part like those of {@link StitchgraphClient#withRequiredVersion}. */
    public void setRequiredVersion(LongSupplier version) {
        finishingClient = finishingClient.withRequiredVersion(version);
    }

    /** Makes the calls that finish this part like those of {@link StitchgraphClient#withRestore}. */
    public void setRestore(LongSupplier restoreId) {
        finishingClient = finishingClient.withRestore(restoreId);
    }

    /**
     * States that this part is complete. Every writer must have been flushed.
     *
     * @param edgeCount the edges of the whole part, also those that an earlier process has sent
     */
    public OperationStatus finishPart(long edgeCount) {
        return finishPart(edgeCount, 0);
    }

    /**
     * Finishes a part that an earlier process may have finished. Throws INVALID_ARGUMENT if that gave another digest.
     *
     * @param digest a hash of the part's content from 1 to 2^53 - 1, or 0 for none
     */
    public OperationStatus finishPart(long edgeCount, long digest) {
        return sendPartEnd(edgeCount, digest, false);
    }

    /**
     * Finishes a part that has bans, so that no version has the load's edges without them. It waits until all parts are
     * finished, runs banWriter unless the load has failed, and only then allows the labeling. A banWriter that may take
     * minutes needs calls of {@link #sendHeartbeat}.
     *
     * @param progressListener receives each status while other parts are unfinished
     */
    public OperationStatus finishPartWithBans(
            long edgeCount, long digest, Consumer<OperationStatus> progressListener, Runnable banWriter) {
        OperationStatus status = sendPartEnd(edgeCount, digest, true);
        while (status.state() == OperationStatus.State.RUNNING
                && status.finishedParts().size() < status.partCount()) {
            progressListener.accept(status);
            transport.await(
                    () -> new CompletableFuture<Boolean>().completeOnTimeout(true, POLL_MILLIS, TimeUnit.MILLISECONDS));
            status = transport.await(() -> client.getOperation(getOperationId()));
        }
        if (status.state() == OperationStatus.State.FAILED) {
            return status;
        }
        banWriter.run();
        return finishPart(edgeCount, digest);
    }

    private OperationStatus sendPartEnd(long edgeCount, long digest, boolean hasPendingBans) {
        throwIfFailed();
        if (pendingBatchCount.get() != 0) {
            throw new IllegalStateException("a writer has edges that are not flushed");
        }
        return transport.await(() -> finishingClient.finishLoadPart(
                getOperationId(), partNumber, edgeCount, getReceipts(), digest, hasPendingBans));
    }

    private void throwIfFailed() {
        Throwable cause = failure.get();
        if (cause != null) {
            transport.await(() -> CompletableFuture.failedFuture(cause));
        }
    }

    private static void acquirePermit(Semaphore permits) {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StitchgraphException(ErrorCode.CANCELLED, "the calling thread was interrupted", e);
        }
    }

    /** Edges whose sources are on one shard. */
    private static final class Batch {
        final byte[] bytes;
        final RequestWindow window;
        int length;
        int edgeCount;
        String routingKey = "";

        Batch(int capacity, RequestWindow window) {
            this.window = window;
            bytes = new byte[capacity];
        }
    }

    /** Groups edges by shard, and sends each full batch to that shard's leader. One thread may use it at a time. */
    public final class Writer {
        private final boolean allowPlaceholders;
        private final @Nullable ShardMap shardMap = transport.router.getView().shardMap();
        private final @Nullable Batch[] batches = new Batch[shardMap == null ? 1 : shardMap.getShardCount()];
        private final byte[] edge = new byte[MAX_EDGE_BYTES];
        private final List<CompletableFuture<Map<Long, Long>>> requests = new ArrayList<>();

        private final AtomicLong writerSkippedCount = new AtomicLong();

        private Writer(boolean allowPlaceholders) {
            this.allowPlaceholders = allowPlaceholders;
            skippedCounts.add(writerSkippedCount);
        }

        /** Blocks while too many batches are unacknowledged. The servers validate the edge when its batch arrives. */
        public void write(String source, String target, String type) {
            int sourceEnd = putText("source", source, 0);
            int length = putText("type", type, putText("target", target, sourceEnd));
            int sourceStart = edge[0] < 0 ? 2 : 1;
            int shardId = shardMap == null ? 0 : shardMap.findShardId(edge, sourceStart, sourceEnd - sourceStart);
            Batch batch = batches[shardId];
            if (batch == null) {
                batch = new Batch(
                        Math.min(BATCH_BYTES, MAX_WRITER_BYTES / batches.length),
                        windowsByShard.computeIfAbsent(
                                shardId,
                                key -> new RequestWindow(
                                        Math.max(MIN_REQUESTS_PER_SHARD, maxConcurrentRequests / batches.length))));
                batches[shardId] = batch;
            } else if (batch.length + length > batch.bytes.length) {
                sendBatch(batch);
            }
            if (batch.edgeCount++ == 0) {
                batch.routingKey = source;
                pendingBatchCount.incrementAndGet();
            }
            System.arraycopy(edge, 0, batch.bytes, batch.length, length);
            batch.length += length;
        }

        /** Like {@link BulkLoad#getSkippedCount}, for the edges of this writer. */
        public long getSkippedCount() {
            return writerSkippedCount.get();
        }

        /** Returns when every edge of this writer is durable. */
        public void flush() {
            for (Batch batch : batches) {
                if (batch != null && batch.edgeCount > 0) {
                    sendBatch(batch);
                }
            }
            requests.forEach(request -> transport.await(() -> request));
            requests.clear();
            throwIfFailed();
        }

        private void sendBatch(Batch batch) {
            throwIfFailed();
            acquirePermit(requestPermits);
            int edgeCount = batch.edgeCount;
            byte[] body = Arrays.copyOf(batch.bytes, batch.length);
            String routingKey = batch.routingKey;
            batch.length = 0;
            batch.edgeCount = 0;
            requests.removeIf(CompletableFuture::isDone);
            requests.add(batch.window
                    .sendRequest(() -> gate.sendBatch(() -> client.stageEdges(
                            getOperationId(), body, routingKey, allowPlaceholders, writerSkippedCount)))
                    .whenComplete((batchReceipts, error) -> {
                        if (error == null) {
                            addReceipts(batchReceipts);
                            acknowledgedCount.addAndGet(edgeCount);
                            pendingBatchCount.decrementAndGet();
                        } else {
                            failure.compareAndSet(null, error);
                        }
                        requestPermits.release();
                    }));
        }

        /** Writes a varint length and the UTF-8 of text at offset, and returns their end. */
        private int putText(String field, String text, int offset) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            // getBytes replaces an unpaired surrogate with '?', which would merge distinct keys.
            if (bytes.length > MAX_TEXT_BYTES || !MessageCodec.isEncodable(text)) {
                throw new StitchgraphException(
                        ErrorCode.INVALID_ARGUMENT,
                        field + " must have at most " + MAX_TEXT_BYTES + " bytes of UTF-8, and no unpaired surrogate");
            }
            int start = offset;
            if (bytes.length >= 0x80) {
                edge[start++] = (byte) (bytes.length | 0x80);
                edge[start++] = (byte) (bytes.length >>> 7);
            } else {
                edge[start++] = (byte) bytes.length;
            }
            System.arraycopy(bytes, 0, edge, start, bytes.length);
            return start + bytes.length;
        }
    }
}
