package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends resolved edges to the leader that logs them. The parts of one loop iteration share a call, which is local if this
 * server leads a shard. Owned by the event loop.
 */
final class Appends {
    private static final int TARGET_BATCH_BYTES = 256 << 10;

    /** Edges of one request that stay in one batch, and so get one version or expire together. */
    interface Part {
        Request<?> getRequest();

        /** Returns the shard that logs the edges if no shard of this server can. */
        int getDefaultShardId();

        boolean hasKeyOf(int shardId);

        void addEdges(WriteBatchBuilder builder);

        void handleStored(long version);

        /** The edges belong to no version, and must be resolved again at minVersion or later. */
        void handleExpired(long minVersion);
    }

    private final class Batch implements Call {
        final int shardId;
        final WriteBatchBuilder builder = new WriteBatchBuilder();
        final List<Part> parts = new ArrayList<>();

        Batch(int shardId) {
            this.shardId = shardId;
        }

        @Override
        public boolean isAbandoned() {
            return parts.stream().allMatch(part -> part.getRequest().isDone());
        }

        @Override
        public void handleResponse(CallResponse response) {
            for (Part part : parts) {
                if (part.getRequest().isDone()) {
                    continue;
                }
                switch (response.status()) {
                    case OK -> part.handleStored(response.value());
                    case OUTBOX_FULL -> handleFullOutbox(part, (int) response.value());
                    default -> part.handleExpired(response.value());
                }
            }
        }

        /** A write must not fail for a shard that it does not need. If both copies commit, the second adds nothing. */
        @Override
        public void handleFailure(ErrorCode code, String message) {
            for (Part part : parts) {
                if (code != ErrorCode.UNAVAILABLE || shardId == part.getDefaultShardId()) {
                    part.getRequest().fail(code, message);
                } else if (!part.getRequest().isDone()) {
                    addPart(part.getDefaultShardId(), part);
                }
            }
        }

        private void handleFullOutbox(Part part, int destinationId) {
            if (part.hasKeyOf(destinationId)) {
                part.getRequest().fail(ErrorCode.RESOURCE_EXHAUSTED, "shard " + destinationId + " is overloaded");
            } else {
                addPart(shardId, part);
            }
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final LogSelector selector;
    private final CoalescingTask flush;
    private final @Nullable Batch[] openBatches;
    private final List<Batch> unsentBatches = new ArrayList<>();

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
    void addPart(int shardId, Part part) {
        Batch batch = openBatches[shardId];
        if (batch == null || batch.builder.getByteCount() >= TARGET_BATCH_BYTES) {
            batch = new Batch(shardId);
            openBatches[shardId] = batch;
            unsentBatches.add(batch);
            flush.runSoon();
        }
        batch.parts.add(part);
        part.addEdges(batch.builder);
    }

    private void sendBatches() {
        for (Batch batch : unsentBatches) {
            openBatches[batch.shardId] = null;
            dispatcher.startCall(batch.shardId, new GroupRequest.Append(batch.builder.buildBatch(context)), batch);
        }
        unsentBatches.clear();
    }
}
