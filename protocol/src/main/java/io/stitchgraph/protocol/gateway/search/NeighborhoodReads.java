package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.gateway.call.ResponseWindow;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.storage.edge.Neighborhood;
import io.stitchgraph.storage.edge.ReadPriority;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Combines the neighborhood reads of one loop iteration into one call for each shard and version. Owned by the event loop. */
final class NeighborhoodReads {
    private static final int MAX_BATCH_ITEMS = 512;

    /** A payment waits for its small search, so a longer delay is an overload. */
    private static final long MAX_URGENT_WAIT_NANOS = 500 * ServerContext.MILLISECOND;

    /** Receives results. index is the one given with the read. */
    interface Listener extends ItemBatch.Owner {
        void handleNeighborhood(int index, Neighborhood neighborhood);
    }

    private final class Batch extends ItemBatch<Listener> {
        final int shardId;
        final long version;
        final ReadPriority priority;
        final ByteWriter requests = new ByteWriter(128);
        /** The offset of each item in requests. */
        final IntArrayList offsets = new IntArrayList();

        int answeredCount;

        Batch(int shardId, long version, ReadPriority priority) {
            this.shardId = shardId;
            this.version = version;
            this.priority = priority;
        }

        void sendUnansweredItems() {
            int offset = offsets.getInt(answeredCount);
            var unanswered = new Bytes(requests.getArray(), offset, requests.getLength() - offset);
            (priority == ReadPriority.URGENT ? urgentWindow : dispatcher.getBulkWindow())
                    .startCall(
                            shardId,
                            new NeighborhoodRequest(version, priority, versions.isShipped(version), unanswered),
                            this::estimateResponseBytes,
                            this);
        }

        private long estimateResponseBytes() {
            return Math.min(
                    getItemSize(priority).estimateBytes(owners.size() - answeredCount),
                    NeighborhoodRequest.MAX_RESPONSE_BYTES);
        }

        @Override
        public void handleResponse(CallResponse response) {
            if (priority == ReadPriority.LOW) {
                window.runCharged(() -> passResults(response));
            } else {
                passResults(response);
            }
        }

        private void passResults(CallResponse response) {
            ByteReader reader = response.payload().openReader();
            if (response.value() != 0) {
                handleFailure(ErrorCode.UNAVAILABLE, reader.readString());
                return;
            }
            int firstIndex = answeredCount;
            for (; reader.hasRemaining(); answeredCount++) {
                Neighborhood neighborhood = Neighborhood.decode(reader);
                Listener listener = owners.get(answeredCount);
                if (!listener.getRequest().isDone()) {
                    // A copy, because a search that waits for another shard would keep the whole frame, beyond its
                    // share of memory.
                    listener.handleNeighborhood(indexes.getInt(answeredCount), neighborhood.copy());
                }
            }
            getItemSize(priority).addSample(response.payload().length(), answeredCount - firstIndex);
            if (answeredCount < owners.size() && !isAbandoned()) {
                sendUnansweredItems();
            }
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final EdgeVersions versions;
    private final ReadWindow window;
    private final ResponseWindow urgentWindow;
    private final Map<ReadPriority, ResponseWindow.ItemSize> itemSizes = new EnumMap<>(ReadPriority.class);
    private final CoalescingTask flush;
    private final List<List<Batch>> unsentBatchesByShard;
    private final IntArrayList unsentShardIds = new IntArrayList();

    NeighborhoodReads(ServerContext context, Dispatcher dispatcher, EdgeVersions versions, ReadWindow window) {
        this.window = window;
        this.versions = versions;
        this.context = context;
        this.dispatcher = dispatcher;
        urgentWindow = new ResponseWindow(context, dispatcher, MAX_URGENT_WAIT_NANOS);
        flush = new CoalescingTask(context, this::sendBatches);
        unsentBatchesByShard = Stream.<List<Batch>>generate(ArrayList::new)
                .limit(context.settings().shardCount())
                .toList();
    }

    /** Adds an item for the key with keyHash. The caller must write one {@link Neighborhood#writeRequest} to the result. */
    ByteWriter startItem(long keyHash, long version, ReadPriority priority, Listener listener, int index) {
        Batch batch = openBatch(context.partitioner().getShard(keyHash), version, priority);
        batch.addItem(listener, index);
        batch.offsets.add(batch.requests.getLength());
        return batch.requests;
    }

    private Batch openBatch(int shardId, long version, ReadPriority priority) {
        List<Batch> batches = unsentBatchesByShard.get(shardId);
        for (int index = batches.size() - 1; index >= 0; index--) {
            Batch batch = batches.get(index);
            if (batch.version == version && batch.priority == priority && batch.owners.size() < MAX_BATCH_ITEMS) {
                return batch;
            }
        }
        if (batches.isEmpty()) {
            unsentShardIds.add(shardId);
            flush.runSoon();
        }
        batches.add(new Batch(shardId, version, priority));
        return batches.getLast();
    }

    private ResponseWindow.ItemSize getItemSize(ReadPriority priority) {
        return itemSizes.computeIfAbsent(priority, _ -> new ResponseWindow.ItemSize());
    }

    private void sendBatches() {
        for (int index = 0; index < unsentShardIds.size(); index++) {
            List<Batch> batches = unsentBatchesByShard.get(unsentShardIds.getInt(index));
            for (Batch batch : batches) {
                context.addCount(Counter.NEIGHBORHOOD_READS, batch.owners.size());
                batch.sendUnansweredItems();
            }
            batches.clear();
        }
        unsentShardIds.clear();
    }
}
