package io.stitchgraph.core.merge;

import static io.stitchgraph.core.delta.DeltaWriter.PAIR_SIZE;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.core.merge.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns each changed set of a version's {@link MergeGraph} into one component, lists its deltas and records it in the
 * stitcher's state.
 */
final class MergeApplier {
    private final StitcherState state;
    private final Window window;
    private final MergeGraph graph;
    private final HeavySummaries heavySummaries;
    private final MutableShardSet mergedShards = new MutableShardSet();
    private final MutableShardSet absorbedShards = new MutableShardSet();

    /** The label entries that have yet to enter the window, with their bodies in labelBodies. */
    private final EntryBatch labelEntries = new EntryBatch();

    private final ByteWriter labelBodies = new ByteWriter();

    private boolean writesFlags;

    MergeApplier(StitcherState state, MergeGraph graph) {
        this.state = state;
        this.window = state.window;
        this.graph = graph;
        this.heavySummaries = new HeavySummaries(state);
    }

    void enableFlags() {
        writesFlags = true;
    }

    /** Returns the heavy components that changed. */
    List<HeavyUpdate> applyMerges(ChangeBatch batch, DeltaWriter deltas, boolean rotatesSummaries) {
        List<HeavyUpdate> heavyUpdates = new ArrayList<>();
        for (int endpoint = 0; endpoint < batch.endpointCount; endpoint++) {
            if (!graph.isChangedRoot(endpoint)) {
                continue;
            }
            if (graph.isNewPair(endpoint) && state.heavyThreshold > PAIR_SIZE) {
                applyNewPair(batch, deltas, endpoint);
            } else {
                applySet(batch, deltas, endpoint, rotatesSummaries, heavyUpdates);
            }
        }
        flushLabelEntries();
        heavySummaries.completePeriod(deltas);
        for (ChangeBatch.BanRecord ban : batch.banRecords) {
            deltas.writeBanChange(ban.shardId(), ban.banned(), ban.keyOffset(), ban.keyLength());
        }
        return heavyUpdates;
    }

    /** Has the effect of {@link #applySet}, without a shard set or an entry for the label. */
    private void applyNewPair(ChangeBatch batch, DeltaWriter deltas, int root) {
        long label = createLabel(batch, root);
        int homeShard = createNode(batch, deltas, root, label);
        int otherShard = createNode(batch, deltas, graph.getNextMember(root), label);
        long shards = MutableShardSet.encodePair(homeShard, otherShard);
        deltas.writePairSummary(label, shards);
        window.addNewPair(label, otherShard, NewPairTable.countBodyBytes(shards));
        state.largestComponents.addComponent(label, PAIR_SIZE, 0);
        state.componentCount++;
    }

    private void applySet(
            ChangeBatch batch, DeltaWriter deltas, int root, boolean rotatesSummaries, List<HeavyUpdate> heavyUpdates) {
        long label = batch.labels[root] == Labels.NONE ? createLabel(batch, root) : batch.labels[root];
        mergedShards.clear();
        int previousShardCount = 0;
        boolean wasHeavy = false;
        boolean wasRotated = false;
        long size = 0;
        long bannedCount = 0;
        int vertex = root;
        do {
            if (batch.labels[vertex] == Labels.NONE) {
                mergedShards.addShard(createNode(batch, deltas, vertex, label));
                size++;
            } else {
                HeavyComponent heavy = removeComponent(batch, vertex);
                size += batch.sizes[vertex];
                bannedCount += batch.bannedCounts[vertex];
                mergedShards.addEncoded(batch.bytes.getArray(), batch.offsets[vertex]);
                if (vertex == root) {
                    previousShardCount = mergedShards.countMembers();
                    wasHeavy = heavy != null;
                    wasRotated = heavy != null && heavy.isRotated();
                } else {
                    if (heavy != null && heavy.isRotated()) {
                        heavySummaries.endRotation(deltas, heavy);
                    }
                    absorbComponent(batch, deltas, vertex, label);
                }
            }
            bannedCount += graph.getBanIncrement(vertex);
            vertex = graph.getNextMember(vertex);
        } while (vertex != root);
        if (bannedCount < 0 || bannedCount > size) {
            throw new IllegalStateException("label=%d has bannedCount=%d and size=%d at version=%d"
                    .formatted(label, bannedCount, size, state.version));
        }
        if (bannedCount > 0 && writesFlags && graph.getNextMember(root) != root) {
            writeFlags(batch, deltas, root, label);
        }
        int bodyOffset = labelBodies.getLength();
        labelBodies.writeByte((int) Labels.NONE).writeVarint(size).writeVarint(bannedCount);
        int shardsOffset = labelBodies.getLength();
        mergedShards.encode(labelBodies);
        boolean hasNewShards = mergedShards.countMembers() != previousShardCount;
        boolean isRotated = size >= state.heavyThreshold && rotatesSummaries;
        if (!isRotated) {
            int shardsLength = hasNewShards ? labelBodies.getLength() - shardsOffset : 0;
            deltas.writeSummary(label, size, bannedCount, labelBodies.getArray(), shardsOffset, shardsLength);
        }
        if (size >= state.heavyThreshold || wasHeavy) {
            byte[] summary = addHeavyComponent(label, bodyOffset);
            if (isRotated) {
                heavySummaries.writeChange(deltas, label, summary, hasNewShards || !wasRotated);
            }
            heavyUpdates.add(new HeavyUpdate(label, size, bannedCount));
        } else {
            long replacedEntry = batch.labels[root] == Labels.NONE ? Window.NO_ENTRY : graph.getWindowEntry(root);
            addLabelEntry(label, replacedEntry, bodyOffset, labelBodies.getLength() - bodyOffset);
        }
        state.largestComponents.addComponent(label, size, bannedCount);
        state.componentCount++;
    }

    /** Flags each component of a merged set that existed without a ban in the previous version. */
    private void writeFlags(ChangeBatch batch, DeltaWriter deltas, int root, long label) {
        int vertex = root;
        do {
            if (batch.labels[vertex] != Labels.NONE && batch.bannedCounts[vertex] == 0) {
                deltas.writeFlag(batch.labels[vertex], batch.sizes[vertex], label);
            }
            vertex = graph.getNextMember(vertex);
        } while (vertex != root);
    }

    private long createLabel(ChangeBatch batch, int root) {
        int homeShard = state.partitioner.getShard(batch.hashes[root]);
        state.labelSequences[homeShard] = Math.incrementExact(state.labelSequences[homeShard]);
        return Labels.createLabel(homeShard, state.labelSequences[homeShard]);
    }

    /** Returns the node's shard. */
    private int createNode(ChangeBatch batch, DeltaWriter deltas, int vertex, long label) {
        int shardId = state.partitioner.getShard(batch.hashes[vertex]);
        deltas.writeNode(shardId, label, batch.offsets[vertex], batch.lengths[vertex]);
        window.setLabel(graph.getWindowEntry(vertex), label);
        state.nodeCount++;
        return shardId;
    }

    private void absorbComponent(ChangeBatch batch, DeltaWriter deltas, int vertex, long label) {
        absorbedShards.clear();
        absorbedShards.addEncoded(batch.bytes.getArray(), batch.offsets[vertex]);
        absorbedShards.checkMembers(state.partitioner.getShardCount());
        deltas.writeLinks(absorbedShards, batch.labels[vertex], label);
        int bodyOffset = labelBodies.getLength();
        int bodyLength = labelBodies.writeVarint(label).getLength() - bodyOffset;
        addLabelEntry(batch.labels[vertex], graph.getWindowEntry(vertex), bodyOffset, bodyLength);
    }

    /**
     * Removes the state that a component had before this version, except its entry in the window. Returns the component if
     * it was heavy.
     */
    private @Nullable HeavyComponent removeComponent(ChangeBatch batch, int vertex) {
        long label = batch.labels[vertex];
        HeavyComponent heavy = state.heavyComponents.remove(label);
        state.largestComponents.removeComponent(label, batch.sizes[vertex]);
        state.componentCount--;
        return heavy;
    }

    /** Takes the summary from the last of labelBodies, and returns it. */
    private byte[] addHeavyComponent(long label, int bodyOffset) {
        byte[] summary = Arrays.copyOfRange(labelBodies.getArray(), bodyOffset + 1, labelBodies.getLength());
        labelBodies.truncate(bodyOffset);
        state.heavyComponents.put(label, new HeavyComponent(label, summary));
        window.removeLabel(label);
        return summary;
    }

    private void addLabelEntry(long label, long replacedEntry, int bodyOffset, int bodyLength) {
        labelEntries.entries[labelEntries.count] = replacedEntry;
        labelEntries.setEntry(labelEntries.count++, Window.hashLabel(label), label, bodyOffset, bodyLength);
        if (labelEntries.count == EntryBatch.CAPACITY) {
            flushLabelEntries();
        }
    }

    private void flushLabelEntries() {
        Segments.appendPadding(labelBodies);
        window.replaceLabels(labelEntries, labelBodies.getArray());
        labelEntries.count = 0;
        labelBodies.truncate(0);
    }
}
