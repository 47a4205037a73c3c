package io.stitchgraph.protocol.gateway.lookup;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Combines the point reads of one loop iteration into one call for each shard and kind. Owned by the event loop. */
public final class Lookups {
    private static final int MAX_BATCH_ITEMS = 1024;

    /** Receives results. index is the one given with the lookup, and version is the replica's. */
    public interface Listener extends ItemBatch.Owner {
        void handleNode(int index, long label, boolean banned, long version);

        /** Like {@code Callback.prefetchState}, for the result at index. */
        default long prefetchState(int index) {
            return 0;
        }

        /** Precedes handleNode in a lookup of the latest version if the key is fenced. A write must then not use the result. */
        default void handleFencedKey() {}

        /** May precede handleNode, with the summary of the node's component at the same version. */
        default void handleEarlySummary(int index, long label, Summary summary, long version) {}

        /**
         * summary is null if the label did not exist at the version. A lookup of the latest version also gets null if the
         * home shard has only a reference, which shows that the component is heavy.
         */
        void handleSummary(int index, @Nullable Summary summary, long version);
    }

    /** The version of a lookup: exactly version, or if isLatest the replica's latest, which is at least version. */
    public record At(long version, boolean isLatest) {
        public static final At ANY_VERSION = new At(0, true);
    }

    private final class Batch extends ItemBatch<Listener> {
        final int shardId;
        final boolean isSummary;
        final boolean isLatest;
        final ByteWriter items;
        final LongArrayList labels = new LongArrayList();
        long minVersion;

        Batch(int shardId, boolean isSummary, boolean isLatest, int expectedCount, int itemBytes) {
            super(expectedCount);
            items = new ByteWriter(expectedCount * itemBytes);
            this.shardId = shardId;
            this.isSummary = isSummary;
            this.isLatest = isLatest;
        }

        @Override
        public void handleResponse(CallResponse response) {
            long version = response.value();
            context.view().observeVersion(version);
            for (int item = 0; item < owners.size(); item++) {
                prefetchSink += owners.get(item).prefetchState(indexes.getInt(item));
            }
            ByteReader reader = response.payload().openReader();
            Map<Map.Entry<Long, Long>, SummarySearch> searches = isSummary ? new LinkedHashMap<>() : Map.of();
            for (int item = 0; item < owners.size(); item++) {
                Listener listener = owners.get(item);
                boolean isNeeded = !listener.getRequest().isDone();
                if (isSummary) {
                    int marker = reader.readByte();
                    if (marker == GroupRequest.Lookup.EXPIRED_SUMMARY) {
                        listener.getRequest().fail(ErrorCode.VERSION_EXPIRED, Request.EXPIRED_MESSAGE);
                        continue;
                    }
                    Summary summary = marker != 0 ? Summary.decode(reader) : null;
                    SummaryReference reference =
                            summary == null && reader.readBoolean() ? SummaryReference.decode(reader) : null;
                    if (isNeeded && reference != null && !isLatest) {
                        long label = labels.getLong(item);
                        searches.computeIfAbsent(
                                        Map.entry(label, reference.version()),
                                        _ -> new SummarySearch(
                                                context, dispatcher, heavyCache, label, reference, version))
                                .addItem(listener, indexes.getInt(item));
                    } else if (isNeeded) {
                        listener.handleSummary(indexes.getInt(item), summary, version);
                    }
                } else {
                    long node = reader.readVarint();
                    if (node == GroupRequest.Lookup.FENCED_NODE) {
                        listener.handleFencedKey();
                        node = reader.readVarint();
                    }
                    if (node == GroupRequest.Lookup.EXPIRED_NODE) {
                        listener.getRequest().fail(ErrorCode.VERSION_EXPIRED, Request.EXPIRED_MESSAGE);
                        continue;
                    }
                    Summary summary = (node & 2) != 0 ? Summary.decode(reader) : null;
                    if (isNeeded && summary != null) {
                        listener.handleEarlySummary(indexes.getInt(item), node >>> 2, summary, version);
                    }
                    if (isNeeded) {
                        listener.handleNode(indexes.getInt(item), node >>> 2, (node & 1) != 0, version);
                    }
                }
            }
            searches.values().forEach(SummarySearch::start);
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final HeavyCache heavyCache;
    private final CoalescingTask flush;
    /** The batch that takes the next item, by shard and kind. */
    private final @Nullable Batch[] openBatches;

    /** The size of the last batch of each slot, which predicts that of the next. */
    private final int[] lastItemCounts;

    /** The mean size of its items. */
    private final int[] lastItemBytes;

    private final List<Batch> unsentBatches = new ArrayList<>();

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public Lookups(ServerContext context, Dispatcher dispatcher, HeavyCache heavyCache) {
        this.heavyCache = heavyCache;
        this.context = context;
        this.dispatcher = dispatcher;
        flush = new CoalescingTask(context, this::sendBatches);
        openBatches = new Batch[4 * context.settings().shardCount()];
        lastItemCounts = new int[openBatches.length];
        lastItemBytes = new int[openBatches.length];
    }

    /** Returns true if the key with keyHash is normally looked up on this server. */
    public boolean isLocal(long keyHash) {
        return context.view().getNearestHost(context.partitioner().getShard(keyHash)) == context.serverId();
    }

    /** The key is a range of array. */
    public void findNode(
            byte[] array,
            int offset,
            int length,
            long keyHash,
            At at,
            boolean requestsSummary,
            Listener listener,
            int index) {
        startItem(context.partitioner().getShard(keyHash), false, at, listener, index)
                .items
                .writeBoolean(requestsSummary)
                .writeBytes(array, offset, length);
    }

    /** Passes listener each key's index in keys. */
    public void findNodes(List<byte[]> keys, At at, Listener listener) {
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            findNode(
                    key,
                    0,
                    key.length,
                    context.partitioner().hashKey(key),
                    at,
                    /* requestsSummary= */ false,
                    listener,
                    index);
        }
    }

    public void findSummary(long label, At at, Listener listener, int index) {
        Batch batch = startItem(Labels.getHomeShard(label), true, at, listener, index);
        batch.items.writeVarint(label);
        batch.labels.add(label);
    }

    private static int getSlot(int shardId, boolean isSummary, boolean isLatest) {
        return 4 * shardId + (isSummary ? 2 : 0) + (isLatest ? 1 : 0);
    }

    private Batch startItem(int shardId, boolean isSummary, At at, Listener listener, int index) {
        int slot = getSlot(shardId, isSummary, at.isLatest());
        Batch batch = openBatches[slot];
        if (batch == null || batch.owners.size() == MAX_BATCH_ITEMS) {
            batch = new Batch(shardId, isSummary, at.isLatest(), lastItemCounts[slot] * 3 / 2 + 4, lastItemBytes[slot]);
            openBatches[slot] = batch;
            unsentBatches.add(batch);
            flush.runSoon();
        }
        batch.addItem(listener, index);
        batch.minVersion = Math.max(batch.minVersion, at.version());
        if (!at.isLatest()) {
            batch.items.writeVarint(at.version());
        }
        return batch;
    }

    private void sendBatches() {
        for (Batch batch : unsentBatches) {
            int slot = getSlot(batch.shardId, batch.isSummary, batch.isLatest);
            openBatches[slot] = null;
            lastItemCounts[slot] = batch.owners.size();
            lastItemBytes[slot] = Math.ceilDiv(batch.items.getLength(), batch.owners.size());
            var lookup =
                    new GroupRequest.Lookup(batch.isSummary, batch.isLatest, batch.minVersion, Bytes.wrap(batch.items));
            dispatcher.startCall(batch.shardId, lookup, batch);
        }
        unsentBatches.clear();
    }
}
