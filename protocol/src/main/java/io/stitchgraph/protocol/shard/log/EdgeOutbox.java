package io.stitchgraph.protocol.shard.log;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Shipment.Watermark;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.storage.edge.EdgeBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a shard's log that have a version, and that their destinations may still lack. Each destination has a
 * queue in log order. It is part of the replicated state. Owned by the event loop.
 *
 * <p>An entry is split into the queues only once they are read. A follower reads them for its checkpoints, so it drops most
 * entries whole, when every destination's trim has passed them.
 */
public final class EdgeOutbox {
    /** The heap of an item besides its edges. */
    private static final long ITEM_OVERHEAD_BYTES = 96;

    /** Bounds the sum of the largest contents of the writers that are kept. */
    private static final int MAX_RETAINED_BYTES = 3 << 20;

    /**
     * What one log entry has for one destination.
     *
     * @param edges an {@link EdgeBatch}
     */
    public record Item(Watermark entry, byte[] edges) {
        private static Item decode(ByteReader reader) {
            return new Item(Watermark.decode(reader), reader.readBytes());
        }

        private void encode(ByteWriter writer) {
            entry.encode(writer);
            writer.writeBytes(edges);
        }

        private long countBytes() {
            return ITEM_OVERHEAD_BYTES + edges.length;
        }
    }

    /** The entries of destinationId up to destinationIndex are inside the root's cut, and have the items up to index. */
    public record Trim(int destinationId, long index, long destinationIndex) {
        static Trim decode(ByteReader reader) {
            return new Trim(reader.readVarint32(), reader.readVarint(), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(destinationId).writeVarint(index).writeVarint(destinationIndex);
        }
    }

    private static final class Queue {
        final ArrayDeque<Item> items = new ArrayDeque<>(1);
        Trim lastTrim;
        long byteCount;

        Queue(Trim lastTrim) {
            this.lastTrim = lastTrim;
        }
    }

    private record Unrouted(ShardEntry entry, long version) {}

    private final Partitioner partitioner;
    private final Queue[] queues;

    /** The buffers of routeEntry, by destination. They are empty between its calls. */
    private final EdgeBatch.@Nullable Writer[] writers;

    /** These follow all items of the queues. */
    private final ArrayDeque<Unrouted> unroutedEntries = new ArrayDeque<>();

    private long maxRetainedBytes;
    private long unroutedBytes;
    private long byteCount;

    EdgeOutbox(Partitioner partitioner) {
        this.partitioner = partitioner;
        queues = new Queue[partitioner.getShardCount()];
        writers = new EdgeBatch.Writer[queues.length];
        for (int destinationId = 0; destinationId < queues.length; destinationId++) {
            queues[destinationId] = new Queue(new Trim(destinationId, 0, 0));
        }
    }

    static EdgeOutbox decode(ByteReader reader, Partitioner partitioner) {
        var outbox = new EdgeOutbox(partitioner);
        for (int destinationId = 0; destinationId < outbox.queues.length; destinationId++) {
            outbox.queues[destinationId].lastTrim = Trim.decode(reader);
            for (Item item : reader.readList(Item::decode)) {
                outbox.addItem(destinationId, item);
            }
        }
        return outbox;
    }

    /** Returns the encoders of the parts of the current content, in order and for any thread. A part is at most one item. */
    List<Consumer<ByteWriter>> captureContent() {
        routeEntries(0);
        List<Consumer<ByteWriter>> parts = new ArrayList<>();
        for (Queue queue : queues) {
            int itemCount = queue.items.size();
            parts.add(queue.lastTrim::encode);
            parts.add(writer -> writer.writeVarint(itemCount));
            queue.items.forEach(item -> parts.add(item::encode));
        }
        return parts;
    }

    /** Returns the heap of all items. */
    public long getByteCount() {
        routeEntries(0);
        return byteCount;
    }

    public long getByteCount(int destinationId) {
        routeEntries(0);
        return queues[destinationId].byteCount;
    }

    public Trim getLastTrim(int destinationId) {
        return queues[destinationId].lastTrim;
    }

    /** Returns the items of destinationId in log order. The caller must not modify them. */
    public Iterable<Item> getItems(int destinationId) {
        routeEntries(0);
        return queues[destinationId].items;
    }

    Stream<Trim> streamTrims() {
        return Stream.of(queues).map(queue -> queue.lastTrim);
    }

    /**
     * Adds each edge of entry for its source's shard, and its reverse entry for its target's.
     *
     * @param maxUnroutedBytes bounds the entries that are kept whole, and the content of the writers that are kept
     */
    void addEntry(ShardEntry entry, long version, long maxUnroutedBytes) {
        maxRetainedBytes = Math.min(maxUnroutedBytes, MAX_RETAINED_BYTES);
        if (!entry.batches().isEmpty()) {
            unroutedEntries.addLast(new Unrouted(entry, version));
            unroutedBytes += entry.bytes().length;
            routeEntries(maxUnroutedBytes);
        }
    }

    void applyTrims(List<Trim> trims) {
        trims.forEach(this::applyTrim);
        if (!trims.isEmpty() && !unroutedEntries.isEmpty()) {
            long minIndex = streamTrims().mapToLong(Trim::index).min().orElseThrow();
            while (!unroutedEntries.isEmpty()
                    && unroutedEntries.getFirst().entry().index() <= minIndex) {
                removeUnrouted();
            }
        }
    }

    private Unrouted removeUnrouted() {
        unroutedBytes -= unroutedEntries.getFirst().entry().bytes().length;
        return unroutedEntries.removeFirst();
    }

    private void routeEntries(long maxUnroutedBytes) {
        while (unroutedBytes > maxUnroutedBytes) {
            Unrouted first = removeUnrouted();
            routeEntry(first.entry(), first.version());
        }
    }

    private void routeEntry(ShardEntry entry, long version) {
        IntFunction<EdgeBatch.Writer> getWriter = shardId -> {
            if (writers[shardId] == null) {
                writers[shardId] = new EdgeBatch.Writer();
            }
            return writers[shardId];
        };
        for (WriteBatch batch : entry.batches()) {
            Bytes edges = batch.edges();
            EdgeBatch.routeEdges(version, edges.array(), edges.offset(), edges.length(), partitioner, getWriter);
        }
        var watermark = new Watermark(entry.index(), entry.term(), version);
        for (int destinationId = 0; destinationId < queues.length; destinationId++) {
            EdgeBatch.Writer writer = writers[destinationId];
            if (writer == null || writer.getLength() == 0) {
                continue;
            }
            if (entry.index() > queues[destinationId].lastTrim.index()) {
                addItem(destinationId, new Item(watermark, writer.toByteArray()));
            }
            if (writer.getLength() > maxRetainedBytes / queues.length) {
                writers[destinationId] = null;
            } else {
                writer.reset();
            }
        }
    }

    private void applyTrim(Trim trim) {
        Queue queue = queues[trim.destinationId()];
        if (trim.index() > queue.lastTrim.index()) {
            queue.lastTrim = trim;
        }
        while (!queue.items.isEmpty() && queue.items.getFirst().entry().index() <= trim.index()) {
            long itemBytes = queue.items.removeFirst().countBytes();
            queue.byteCount -= itemBytes;
            byteCount -= itemBytes;
        }
    }

    private void addItem(int destinationId, Item item) {
        queues[destinationId].items.addLast(item);
        queues[destinationId].byteCount += item.countBytes();
        byteCount += item.countBytes();
    }
}
