package io.stitchgraph.protocol.gateway.write;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the edges of one loop iteration into one call for each shard. Owned by the event loop. */
final class Appends {
    private static final int TARGET_BATCH_BYTES = 256 << 10;

    /** Receives the outcome of each edge. */
    interface Listener extends ItemBatch.Owner {
        void handleStored(long version);

        /** The edge belongs to no version, and must be resolved again at minVersion or later. */
        void handleExpired(int index, long minVersion);
    }

    private static final class Batch extends ItemBatch<Listener> {
        final int shardId;
        final WriteBatchBuilder builder = new WriteBatchBuilder();

        Batch(int shardId) {
            this.shardId = shardId;
        }

        @Override
        public void handleResponse(CallResponse response) {
            for (int item = 0; item < owners.size(); item++) {
                Listener listener = owners.get(item);
                if (listener.getRequest().isDone()) {
                    continue;
                }
                if (response.status() == CallResponse.Status.OK) {
                    listener.handleStored(response.value());
                } else if (response.status() == CallResponse.Status.OUTBOX_FULL) {
                    listener.getRequest()
                            .fail(ErrorCode.RESOURCE_EXHAUSTED, "shard " + response.value() + " is overloaded");
                } else {
                    listener.handleExpired(indexes.getInt(item), response.value());
                }
            }
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final CoalescingTask flush;
    private final @Nullable Batch[] openBatches;

    private final List<Batch> unsentBatches = new ArrayList<>();

    Appends(ServerContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
        flush = new CoalescingTask(context, this::sendBatches);
        openBatches = new Batch[context.settings().shardCount()];
    }

    void appendEdge(int shardId, Edge edge, LookupResult source, LookupResult target, Listener listener, int index) {
        addItem(shardId, listener, index).builder.addEdge(edge, source, target);
    }

    private Batch addItem(int shardId, Listener listener, int index) {
        Batch batch = openBatches[shardId];
        if (batch == null || batch.builder.getByteCount() >= TARGET_BATCH_BYTES) {
            batch = new Batch(shardId);
            openBatches[shardId] = batch;
            unsentBatches.add(batch);
            flush.runSoon();
        }
        batch.addItem(listener, index);
        return batch;
    }

    private void sendBatches() {
        for (Batch batch : unsentBatches) {
            openBatches[batch.shardId] = null;
            dispatcher.startCall(batch.shardId, new GroupRequest.Append(batch.builder.buildBatch(context)), batch);
        }
        unsentBatches.clear();
    }
}
