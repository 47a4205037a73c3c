package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends resolved edges to the leader that logs them. The parts of one loop iteration share a call, which is local if this
 * server leads a shard. Owned by the event loop.
 */
final class Appends {
    private static final int TARGET_BATCH_BYTES = 256 << 10;

    /** A write. Each of its parts stays in one batch, and so gets one version or expires as a whole. */
    interface Write extends ItemBatch.Owner {
        /** Returns the shard that logs the edges if no shard of this server can. */
        int getDefaultShardId();

        boolean hasKeyOf(int part, int shardId);

        void addEdges(int part, WriteBatchBuilder builder);

        /** Like {@code Callback.prefetchState}. */
        long prefetchState();

        void handleStored(long version);

        /** The edges belong to no version, and must be resolved again at minVersion or later. */
        void handleExpired(int part, long minVersion);
    }

    private final class Batch extends ItemBatch<Write> {
        final int shardId;

        /** Null once the batch is sent. */
        @Nullable
        WriteBatchBuilder builder;

        Batch(int shardId) {
            this.shardId = shardId;
            builder = spareBuilder == null ? new WriteBatchBuilder() : spareBuilder;
            spareBuilder = null;
        }

        WriteBatchBuilder getBuilder() {
            return Objects.requireNonNull(builder);
        }

        @Override
        public void handleResponse(CallResponse response) {
            // The writes have left the cache during the commit. In a short loop, their misses overlap.
            for (int item = 0; item < owners.size(); item++) {
                prefetchSink += owners.get(item).prefetchState();
            }
            for (int item = 0; item < owners.size(); item++) {
                Write write = owners.get(item);
                if (write.getRequest().isDone()) {
                    continue;
                }
                switch (response.status()) {
                    case OK -> write.handleStored(response.value());
                    case OUTBOX_FULL -> handleFullOutbox(write, indexes.getInt(item), (int) response.value());
                    default -> write.handleExpired(indexes.getInt(item), response.value());
                }
            }
        }

        @Override
        public void handleResend() {
            owners.forEach(write -> write.getRequest().markPossiblyStored());
        }

        /** A write must not fail for a shard that it does not need. If both copies commit, the second adds nothing. */
        @Override
        public void handleFailure(ErrorCode code, String message) {
            for (int item = 0; item < owners.size(); item++) {
                Write write = owners.get(item);
                if (code != ErrorCode.UNAVAILABLE || shardId == write.getDefaultShardId()) {
                    write.getRequest().fail(code, message);
                } else if (!write.getRequest().isDone()) {
                    write.getRequest().markPossiblyStored();
                    addPart(write.getDefaultShardId(), write, indexes.getInt(item));
                }
            }
        }

        private void handleFullOutbox(Write write, int part, int destinationId) {
            if (write.hasKeyOf(part, destinationId)) {
                write.getRequest().fail(ErrorCode.RESOURCE_EXHAUSTED, "shard " + destinationId + " is overloaded");
            } else {
                addPart(shardId, write, part);
            }
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final LogSelector selector;
    private final CoalescingTask flush;
    private final @Nullable Batch[] openBatches;
    private final List<Batch> unsentBatches = new ArrayList<>();
    private @Nullable WriteBatchBuilder spareBuilder;

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    Appends(ServerContext context, Dispatcher dispatcher, LogSelector selector) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.selector = selector;
        flush = new CoalescingTask(context, this::sendBatches);
        openBatches = new Batch[context.settings().shardCount()];
    }

    LogSelector getSelector() {
        return selector;
    }

    /** shardId is a result of {@link LogSelector#selectShard}. */
    void addPart(int shardId, Write write, int part) {
        Batch batch = openBatches[shardId];
        if (batch == null
                || batch.getBuilder().getByteCount() >= context.getKnob("appendBatchBytes", 256, TARGET_BATCH_BYTES)) {
            batch = new Batch(shardId);
            openBatches[shardId] = batch;
            unsentBatches.add(batch);
            flush.runSoon();
        }
        batch.addItem(write, part);
        write.addEdges(part, batch.getBuilder());
    }

    private void sendBatches() {
        for (Batch batch : unsentBatches) {
            openBatches[batch.shardId] = null;
            var append = new GroupRequest.Append(batch.getBuilder().takeBatch(context));
            spareBuilder = batch.builder;
            batch.builder = null;
            dispatcher.startCall(batch.shardId, append, batch);
        }
        unsentBatches.clear();
        selector.clearSelections();
    }
}
