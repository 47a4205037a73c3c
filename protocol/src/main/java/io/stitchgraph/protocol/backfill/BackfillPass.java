package io.stitchgraph.protocol.backfill;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.ReversePage;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends every shard the reverse entries of one shard's edges of a version, one page of the edge store after another,
 * from the lowest position that a destination has confirmed. A page waits for all destinations. Owned by the event loop.
 */
final class BackfillPass {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackfillPass.class);
    private static final long RETRY_NANOS = 250 * MILLISECOND;

    /** A page takes at most this fraction of the heap, and is copied a few times. */
    private static final int HEAP_DIVISOR = 128;

    private static final int MAX_PAGE_BYTES = 4 << 20;

    private final ServerContext context;
    private final StageCalls calls;
    private final ShardReplica shard;
    private final long version;
    private final Runnable onDone;
    private final int pageBytes;
    private final CoalescingTask readTask;

    /** For each destination, the position that it has last confirmed. */
    private final long[] positions;

    private int pendingCallCount;
    private long pageCount;
    private boolean isCancelled;

    BackfillPass(ServerContext context, StageCalls calls, ShardReplica shard, long version, Runnable onDone) {
        this.context = context;
        this.calls = calls;
        this.shard = shard;
        this.version = version;
        this.onDone = onDone;
        positions = new long[context.settings().shardCount()];
        // Like the store's files, pages shrink with checkpointBytes, so that a simulated graph has many.
        pageBytes = (int) Math.min(
                Math.min(context.platform().memory().getMaxHeapBytes() / HEAP_DIVISOR, MAX_PAGE_BYTES),
                Math.min(context.settings().checkpointBytes(), (long) StageCalls.CALL_BYTES * positions.length));
        readTask = new CoalescingTask(context, this::readPage);
    }

    /** Starts the pass with an empty range, which a destination answers without logging it. */
    void requestPositions() {
        sendPage(0, new ReversePage(Map.of(), 0), _ -> true);
    }

    void cancelPass() {
        isCancelled = true;
        readTask.close();
    }

    private void readPage() {
        long startPosition = Arrays.stream(positions).min().orElseThrow();
        if (startPosition == ReversePage.END) {
            if (pageCount > 0) {
                LOGGER.info(
                        "The edges that earlier releases stored in shard {} are now indexed by their targets",
                        shard.getShardId());
            }
            onDone.run();
            return;
        }
        EdgeStore store = shard.findEdgeStore();
        if (store == null || context.view().getExhaustion() != null || !shard.requestStoredEdges(version)) {
            readTask.runWithin(RETRY_NANOS);
            return;
        }
        store.readReversePage(version, startPosition, pageBytes, page -> {
            if (page == null) {
                readTask.runWithin(RETRY_NANOS);
            } else {
                pageCount++;
                context.addCount(Counter.BACKFILL_PAGES, 1);
                sendPage(startPosition, page, shardId -> positions[shardId] < page.endPosition());
            }
        });
    }

    private void sendPage(long startPosition, ReversePage page, IntPredicate isDestination) {
        long startNanos = context.getNanoTime();
        int[] shardIds =
                IntStream.range(0, positions.length).filter(isDestination).toArray();
        pendingCallCount = shardIds.length;
        for (int shardId : shardIds) {
            byte[] batch = page.batchesByShard().get(shardId);
            var append = new StageRequest.AppendBackfill(
                    shard.getShardId(),
                    startPosition,
                    page.endPosition(),
                    batch == null ? Bytes.EMPTY : Bytes.wrap(batch));
            calls.appendBackfill(
                    shardId,
                    append,
                    () -> isCancelled,
                    Callback.create(position -> handlePosition(shardId, position, startNanos), (_, message) -> {
                        throw new IllegalStateException("shardId=" + shardId + " has refused a backfill: " + message);
                    }));
        }
    }

    /** While the cluster serves checks, a pause as long as the page follows it. */
    private void handlePosition(int shardId, long position, long startNanos) {
        positions[shardId] = position;
        if (--pendingCallCount == 0) {
            readTask.runWithin(
                    context.view().hasChecks() ? Math.min(context.getNanoTime() - startNanos, RETRY_NANOS) : 0);
        }
    }
}
