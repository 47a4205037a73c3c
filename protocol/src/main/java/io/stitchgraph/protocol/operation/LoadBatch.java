package io.stitchgraph.protocol.operation;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.block.BlockList;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Validated edges of a bulk load, in slices for their sources' shards. Built on any one thread, and then only read. */
public final class LoadBatch {
    /** Keeps a slice's message, log entry and time on the event loop small. */
    public static final int MAX_SLICE_BYTES = 128 << 10;

    /** edges has the encoding of {@link Edge#encode} for each, with nothing between them. */
    public record Slice(int shardId, ByteWriter edges) {}

    private final Partitioner partitioner;
    private final int initialSliceBytes;
    private final Int2ObjectLinkedOpenHashMap<Slice> openSlices = new Int2ObjectLinkedOpenHashMap<>();
    private final List<Slice> slices = new ArrayList<>();
    private final UploadVolume volume = new UploadVolume();
    private final AtomicInteger skippedCount = new AtomicInteger();

    /** expectedBytes is the size of all encoded edges. A loader's batch usually has one shard. */
    public LoadBatch(Partitioner partitioner, int expectedBytes) {
        this.partitioner = partitioner;
        initialSliceBytes = Math.clamp(expectedBytes, 64, MAX_SLICE_BYTES);
    }

    public static LoadBatch createFromEdges(Partitioner partitioner, List<Edge> edges) {
        var batch = new LoadBatch(partitioner, 0);
        for (Edge edge : edges) {
            var writer = new ByteWriter();
            edge.encode(writer);
            batch.addEdge(
                    writer.getArray(),
                    0,
                    writer.getLength(),
                    partitioner.hashKey(edge.source()),
                    partitioner.hashKey(edge.target()),
                    edge.source().length + edge.target().length);
        }
        return batch;
    }

    /** Returns a batch with those edges of slices that name no node of blocks. */
    public static LoadBatch copyUnblockedEdges(Partitioner partitioner, List<Slice> slices, BlockList blocks) {
        var hasher = new BlockHasher();
        List<Edge> edges = new ArrayList<>();
        for (Slice slice : slices) {
            for (var reader = new ByteReader(
                            slice.edges().getArray(), 0, slice.edges().getLength());
                    reader.hasRemaining(); ) {
                Edge edge = Edge.decode(reader);
                if (!blocks.containsKey(edge.source(), hasher) && !blocks.containsKey(edge.target(), hasher)) {
                    edges.add(edge);
                }
            }
        }
        return createFromEdges(partitioner, edges);
    }

    /** Copies an encoded edge. The hashes are the partitioner's, and keyBytes is the length of both keys. */
    public void addEdge(byte[] array, int offset, int length, long sourceHash, long targetHash, int keyBytes) {
        int shardId = partitioner.getShard(sourceHash);
        Slice slice = openSlices.get(shardId);
        if (slice == null || slice.edges().getLength() + length > MAX_SLICE_BYTES) {
            slice = new Slice(shardId, new ByteWriter(slice != null || slices.isEmpty() ? initialSliceBytes : 1024));
            openSlices.put(shardId, slice);
            slices.add(slice);
        }
        slice.edges().writeRaw(array, offset, length);
        volume.addEdge(sourceHash, targetHash, length, keyBytes);
    }

    /** Returns where the upload counts the edges that it skips for naming a blocked node. It does not refer to this batch. */
    public AtomicInteger getSkippedCount() {
        return skippedCount;
    }

    public List<Slice> getSlices() {
        return slices;
    }

    public long countHeapBytes() {
        return slices.stream()
                .mapToLong(slice -> slice.edges().getArray().length)
                .sum();
    }

    public UploadVolume getVolume() {
        return volume;
    }
}
