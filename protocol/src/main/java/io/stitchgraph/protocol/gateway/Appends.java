package io.stitchgraph.protocol.gateway;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Operation;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Combines the resolved edges of one loop iteration into one call for each shard. Owned by the event loop. */
final class Appends {
    private static final int TARGET_BATCH_BYTES = 256 << 10;

    /** Receives the outcome of each edge. */
    interface Listener extends ItemBatch.Owner {
        void handleStored(long version);

        /** The edge belongs to no version, and must be resolved again at minVersion or later. */
        void handleExpired(int index, long minVersion);
    }

    /** The endpoints of a merging edge, and the oldest version at which a fact about them was read. */
    record Pair(Endpoint source, Endpoint target, long resolvedVersion) {}

    private static final class Batch extends ItemBatch<Listener> {
        final int shardId;
        final ByteWriter edges = new ByteWriter(256);
        final ByteWriter changes = new ByteWriter(0);
        long resolvedVersion = WriteBatch.NO_FACTS;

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
                } else {
                    listener.handleExpired(indexes.getInt(item), response.value());
                }
            }
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final Trigger flush;
    private final @Nullable Batch[] openBatches;
    private final List<Batch> unsentBatches = new ArrayList<>();

    Appends(ServerContext context, Dispatcher dispatcher) {
        this.context = context;
        this.dispatcher = dispatcher;
        flush = new Trigger(context, this::sendBatches);
        openBatches = new Batch[context.settings().shardCount()];
    }

    /** Appends an edge whose endpoints are already connected. The root never sees it. */
    void appendRedundantEdge(int shardId, Edge edge, Listener listener, int index) {
        addEdge(shardId, edge, listener, index);
    }

    void appendMergingEdge(int shardId, Edge edge, Pair pair, Listener listener, int index) {
        Batch batch = addEdge(shardId, edge, listener, index);
        GraphChanges.writePair(batch.changes, pair.source(), pair.target());
        batch.resolvedVersion = Math.min(batch.resolvedVersion, pair.resolvedVersion());
        context.addCount(Counter.PAIRS_SENT, 1);
    }

    private Batch addEdge(int shardId, Edge edge, Listener listener, int index) {
        Batch batch = openBatches[shardId];
        if (batch == null || batch.edges.getLength() + batch.changes.getLength() >= TARGET_BATCH_BYTES) {
            batch = new Batch(shardId);
            openBatches[shardId] = batch;
            unsentBatches.add(batch);
            flush.runSoon();
        }
        batch.addItem(listener, index);
        edge.encode(batch.edges);
        return batch;
    }

    private void sendBatches() {
        for (Batch batch : unsentBatches) {
            openBatches[batch.shardId] = null;
            var write = new WriteBatch(batch.resolvedVersion, Bytes.wrap(batch.changes), Bytes.wrap(batch.edges), null);
            dispatcher.startCall(batch.shardId, new Operation.Append(write), batch);
        }
        unsentBatches.clear();
    }
}
