package io.stitchgraph.core;

import io.stitchgraph.core.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * The first phase of a version: replaces the reported facts by the current ones, and builds the {@link MergeGraph}.
 * The heavy components and the window override a reported fact. A fact that neither has is still true.
 */
final class ChangeResolver {
    /** For a shorter run of keys, the setup of {@link #addAbsentKeys} takes longer than it saves. */
    private static final int MIN_RUN_LENGTH = 8;

    private final StitcherState state;
    private final Partitioner partitioner;
    private final Window window;
    private final MergeGraph graph;
    private final ChangeBatch batch;
    private final ByteWriter banChanges = new ByteWriter();
    private final long[] hashes = new long[ChangeBatch.CAPACITY];
    private final long[] scratch = new long[ChangeBatch.CAPACITY];
    private final int[] vertices = new int[ChangeBatch.CAPACITY];
    private final int[] shardIds = new int[ChangeBatch.CAPACITY];
    private final byte[] body = new byte[Window.MAX_BODY_BYTES];

    ChangeResolver(StitcherState state, MergeGraph graph) {
        this.state = state;
        this.partitioner = state.partitioner;
        this.window = state.window;
        this.graph = graph;
        this.batch = new ChangeBatch(partitioner.getShardCount());
    }

    /** Rebuilds the graph from changes, and adds the new keys to the window, where they have no label yet. */
    void resolveChanges(List<ByteReader> changes) {
        banChanges.truncate(0);
        ByteReader reader = graph.beginVersion(changes);
        byte[] array = reader.getArray();
        while (reader.hasRemaining()) {
            int count = batch.readRecords(reader);
            hashEndpoints(array, count);
            window.prefetchChains(hashes, count, scratch);
            resolveEndpoints(array, count);
            mergeEndpoints(array, count);
        }
    }

    /** Writes the ban changes of the last {@link #resolveChanges}. */
    void writeBanDeltas(DeltaWriter deltas) {
        byte[] array = banChanges.getArray();
        var reader = new ByteReader(array, 0, banChanges.getLength());
        while (reader.hasRemaining()) {
            boolean banned = reader.readBoolean();
            int length = reader.readLength();
            int offset = reader.skipBytes(length);
            deltas.writeBanChange(
                    partitioner.getShard(partitioner.hashKey(array, offset, length)), banned, array, offset, length);
        }
    }

    private void hashEndpoints(byte[] array, int count) {
        for (int index = 0; index < count; index++) {
            hashes[index] = batch.labels[index] == Labels.NONE
                    ? partitioner.hashKey(array, batch.keyOffsets[index], batch.keyLengths[index])
                    : Window.hashLabel(batch.labels[index]);
        }
    }

    private void resolveEndpoints(byte[] array, int count) {
        int index = 0;
        while (index < count) {
            if (index + MIN_RUN_LENGTH <= count && startsRunOfKeys(index)) {
                index = addAbsentKeys(array, index, count);
            }
            if (index < count) {
                long label = batch.labels[index];
                vertices[index] = label == Labels.NONE ? resolveKey(array, index) : resolveLabel(label, array, index);
                index++;
            }
        }
    }

    private boolean startsRunOfKeys(int start) {
        long labelBits = Labels.NONE;
        for (int index = 0; index < MIN_RUN_LENGTH; index++) {
            labelBits |= batch.labels[start + index];
        }
        return labelBits == Labels.NONE;
    }

    /** Has the effect of {@link #resolveKey} on a run of new keys, and returns the index after that run. */
    private int addAbsentKeys(byte[] array, int start, int count) {
        int firstVertex = graph.getVertexCount();
        int end = window.addAbsentKeys(batch, array, hashes, start, count, ~firstVertex, scratch);
        for (int index = start; index < end; index++) {
            vertices[index] = firstVertex + index - start;
            shardIds[index] = partitioner.getShard(hashes[index]);
        }
        graph.addNodes(batch, shardIds, scratch, start, end);
        return end;
    }

    private void mergeEndpoints(byte[] array, int count) {
        int sourceVertex = MergeGraph.NO_VERTEX;
        for (int index = 0; index < count; index++) {
            int vertex = vertices[index];
            int banIncrement = batch.banIncrements[index];
            if (banIncrement != 0) {
                graph.addBanIncrement(vertex, banIncrement);
                banChanges
                        .writeBoolean(banIncrement > 0)
                        .writeBytes(array, batch.keyOffsets[index], batch.keyLengths[index]);
            } else if (sourceVertex == MergeGraph.NO_VERTEX) {
                sourceVertex = vertex;
            } else {
                graph.mergeSets(sourceVertex, vertex);
                sourceVertex = MergeGraph.NO_VERTEX;
            }
        }
    }

    /** Until its label is decided, the entry of a new key holds the complement of its vertex, which is negative. */
    private int resolveKey(byte[] array, int index) {
        int offset = batch.keyOffsets[index];
        int length = batch.keyLengths[index];
        long entry = window.findKey(array, offset, length, hashes[index]);
        if (entry == Window.NO_ENTRY) {
            entry = window.addKey(array, offset, length, hashes[index], ~graph.getVertexCount());
            return graph.addNode(offset, length, partitioner.getShard(hashes[index]), entry);
        }
        long label = window.getLabel(entry);
        return label < 0 ? (int) ~label : resolveLabel(label, array, index);
    }

    private int resolveLabel(long firstLabel, byte[] array, int index) {
        long label = firstLabel;
        while (true) {
            int vertex = graph.findComponent(label);
            if (vertex != MergeGraph.NO_VERTEX) {
                return vertex;
            }
            HeavyComponent heavy = state.heavyComponents.get(label);
            if (heavy != null) {
                return graph.addComponent(label, new ByteReader(heavy.summary()));
            }
            long entry = window.findLabel(label);
            if (entry == Window.NO_ENTRY) {
                return addReportedComponent(label, array, index);
            }
            var reader = new ByteReader(body, 0, window.readBody(entry, body));
            long absorbingLabel = reader.readVarint();
            if (absorbingLabel == Labels.NONE) {
                return graph.addComponent(label, reader);
            }
            label = absorbingLabel;
        }
    }

    private int addReportedComponent(long label, byte[] array, int index) {
        if (label != batch.labels[index] || batch.summaryOffsets[index] == ChangeBatch.NO_SUMMARY) {
            throw new IllegalStateException(
                    "label=%d has no summary and is neither heavy nor in the window at version=%d, windowFloor=%d"
                            .formatted(label, state.version, window.getFloor()));
        }
        if (Labels.getSequence(label) > state.labelSequences[Labels.getHomeShard(label)]) {
            throw new IllegalStateException(
                    "label=%d was not assigned before version=%d".formatted(label, state.version));
        }
        return graph.addComponent(
                label, new ByteReader(array, batch.summaryOffsets[index], batch.summaryLengths[index]));
    }
}
