package io.stitchgraph.core;

import io.stitchgraph.core.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The second phase of a version: turns each changed set of the {@link MergeGraph} into one component, writes its
 * deltas and records it in the stitcher's state.
 */
final class MergeApplier {
    private static final int BATCH_SIZE = 64;

    private final StitcherState state;
    private final Window window;
    private final MergeGraph graph;
    private final DeltaWriter deltas;
    private final NewPairBatch newPairs;
    private final MutableShardSet mergedShards = new MutableShardSet();
    private final MutableShardSet absorbedShards = new MutableShardSet();
    private final ByteWriter body = new ByteWriter();
    private final int[] roots = new int[BATCH_SIZE];
    private final long[] labels = new long[BATCH_SIZE];
    private final long[] hashes = new long[BATCH_SIZE];
    private final long[] scratch = new long[BATCH_SIZE];

    MergeApplier(StitcherState state, MergeGraph graph, DeltaWriter deltas) {
        this.state = state;
        this.window = state.window;
        this.graph = graph;
        this.deltas = deltas;
        this.newPairs = new NewPairBatch(state, graph, deltas, BATCH_SIZE);
    }

    /** Returns the heavy components that changed. */
    List<HeavyUpdate> applyMerges() {
        List<HeavyUpdate> heavyUpdates = new ArrayList<>();
        int vertex = 0;
        while (vertex < graph.getVertexCount()) {
            int count = 0;
            for (; vertex < graph.getVertexCount() && count < BATCH_SIZE; vertex++) {
                if (graph.isChangedRoot(vertex)) {
                    roots[count] = vertex;
                    labels[count] = chooseLabel(vertex);
                    hashes[count] = Window.hashLabel(labels[count]);
                    count++;
                }
            }
            window.prefetchHeads(hashes, count, scratch);
            applyBatch(count, heavyUpdates);
        }
        return heavyUpdates;
    }

    private void applyBatch(int count, List<HeavyUpdate> heavyUpdates) {
        int pairsStart = 0;
        for (int index = 0; index < count; index++) {
            if (!graph.isNewPair(roots[index]) || state.heavyThreshold <= NewPairBatch.SIZE) {
                if (pairsStart < index) {
                    newPairs.applyPairs(roots, labels, hashes, pairsStart, index);
                }
                applySet(roots[index], labels[index], heavyUpdates);
                pairsStart = index + 1;
            }
        }
        newPairs.applyPairs(roots, labels, hashes, pairsStart, count);
    }

    private long chooseLabel(int root) {
        if (graph.getLabel(root) != Labels.NONE) {
            return graph.getLabel(root);
        }
        int homeShard = graph.getShardId(root);
        state.labelSequences[homeShard] = Math.incrementExact(state.labelSequences[homeShard]);
        return Labels.createLabel(homeShard, state.labelSequences[homeShard]);
    }

    private void applySet(int root, long label, List<HeavyUpdate> heavyUpdates) {
        mergedShards.clear();
        int previousShardCount = 0;
        long size = 0;
        long bannedCount = 0;
        int vertex = root;
        do {
            if (graph.getLabel(vertex) == Labels.NONE) {
                createNode(vertex, label);
                size++;
            } else {
                removeComponent(vertex);
                mergedShards.addEncoded(getEncodedShards(vertex));
                size += graph.getSize(vertex);
                if (vertex == root) {
                    previousShardCount = mergedShards.countMembers();
                } else {
                    absorbComponent(vertex, label);
                }
            }
            bannedCount += graph.getBannedCount(vertex);
            vertex = graph.getNextMember(vertex);
        } while (vertex != root);
        if (bannedCount < 0 || bannedCount > size) {
            throw new IllegalStateException("label=%d has bannedCount=%d and size=%d at version=%d"
                    .formatted(label, bannedCount, size, state.version));
        }
        addComponent(label, size, bannedCount, mergedShards.countMembers() != previousShardCount);
        if (size >= state.heavyThreshold) {
            heavyUpdates.add(new HeavyUpdate(label, size, bannedCount));
        }
    }

    private void createNode(int vertex, long label) {
        int shardId = graph.getShardId(vertex);
        deltas.writeNode(shardId, label, graph.getArray(), graph.getByteOffset(vertex), graph.getByteCount(vertex));
        window.setLabel(graph.getWindowEntry(vertex), label);
        mergedShards.addShard(shardId);
        state.nodeCount++;
    }

    private void absorbComponent(int vertex, long label) {
        long absorbedLabel = graph.getLabel(vertex);
        absorbedShards.clear();
        absorbedShards.addEncoded(getEncodedShards(vertex));
        absorbedShards.checkMembers(state.partitioner.getShardCount());
        for (int shardId = absorbedShards.getNextShard(0);
                shardId >= 0;
                shardId = absorbedShards.getNextShard(shardId + 1)) {
            deltas.writeLink(shardId, absorbedLabel, label);
        }
        body.truncate(0);
        body.writeVarint(label);
        window.addLabel(absorbedLabel, body.getArray(), 0, body.getLength());
    }

    /** Removes the state that a component had before this version. */
    private void removeComponent(int vertex) {
        long label = graph.getLabel(vertex);
        if (graph.getSize(vertex) >= state.heavyThreshold) {
            state.heavyComponents.remove(label);
        }
        window.removeLabel(label);
        state.largestComponents.removeComponent(label, graph.getSize(vertex));
        state.componentCount--;
    }

    private void addComponent(long label, long size, long bannedCount, boolean hasNewShards) {
        body.truncate(0);
        int summaryOffset = body.writeVarint(Labels.NONE).getLength();
        int shardsOffset = body.writeVarint(size).writeVarint(bannedCount).getLength();
        mergedShards.encode(body);
        byte[] array = body.getArray();
        int length = body.getLength();
        deltas.writeSummary(label, size, bannedCount, array, shardsOffset, hasNewShards ? length - shardsOffset : 0);
        if (size >= state.heavyThreshold) {
            state.heavyComponents.put(
                    label, new HeavyComponent(label, Arrays.copyOfRange(array, summaryOffset, length)));
        } else {
            window.addLabel(label, array, 0, length);
        }
        state.largestComponents.addComponent(label, size, bannedCount);
        state.componentCount++;
    }

    private ByteReader getEncodedShards(int vertex) {
        return new ByteReader(graph.getArray(), graph.getByteOffset(vertex), graph.getByteCount(vertex));
    }
}
