package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.BlockDictionary.VERSION_PAGE_BITS;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Decodes the blocks that {@link BlockWriter} encodes. Sort keys are recomputed, which is cheaper than storing them. */
final class PackedBlockReader implements BlockReader {
    private final Partitioner partitioner;
    private final long[] versionPages;
    private final KeyColumn sources;
    private final KeyColumn targets;
    private final KeyColumn types;
    private final IntColumn edgeCounts = new IntColumn();
    private final IntColumn versionPageIndexes = new IntColumn();
    private final IntColumn versionOffsets = new IntColumn();
    private final LaterVersionColumn laterVersions = new LaterVersionColumn();
    private boolean hasLaterVersions;
    private int[] sourceIndexes = IntArrays.EMPTY_ARRAY;
    /** The source, target and type of the edge that was read last. */
    private byte[] keys = EdgeView.EMPTY;

    private int sourceIndex;
    private int sourceHash;

    PackedBlockReader(BlockDictionary dictionary, Partitioner partitioner) {
        this.partitioner = partitioner;
        versionPages = dictionary.versionPages();
        sources = new KeyColumn(dictionary.sourceShapes());
        targets = new KeyColumn(dictionary.targetShapes());
        types = new KeyColumn(dictionary.typeShapes());
    }

    @Override
    public int loadBlock(ByteReader block) {
        hasLaterVersions = block.readVarintBelow(2) == 1;
        int edgeCount = block.readVarint32();
        int sourceCount = block.readVarint32();
        sources.loadColumn(block, sourceCount);
        edgeCounts.loadColumn(block);
        targets.loadColumn(block, edgeCount);
        types.loadColumn(block, edgeCount);
        versionPageIndexes.loadColumn(block);
        versionOffsets.loadColumn(block);
        if (hasLaterVersions) {
            laterVersions.loadColumn(block, edgeCount);
        }
        sourceIndexes = IntArrays.grow(sourceIndexes, edgeCount, 0);
        int edgeIndex = 0;
        for (int index = 0; index < sourceCount; index++) {
            for (int end = edgeIndex + edgeCounts.getValue(index); edgeIndex < end; edgeIndex++) {
                sourceIndexes[edgeIndex] = index;
            }
        }
        int maxEdgeBytes = sources.getMaxKeyLength() + targets.getMaxKeyLength() + types.getMaxKeyLength();
        keys = ByteArrays.grow(keys, maxEdgeBytes + KeyColumn.PADDING_BYTES, 0);
        sourceIndex = -1;
        return edgeCount;
    }

    @Override
    public boolean isKnownReverse(int index) {
        byte[] prefix = types.getPrefix(index);
        return prefix.length > 0 && prefix[0] == EdgeView.REVERSE_PREFIX;
    }

    @Override
    public void readEdge(int index, EdgeView view) {
        if (sourceIndexes[index] != sourceIndex) {
            sourceIndex = sourceIndexes[index];
            view.array = keys;
            view.sourceOffset = 0;
            view.sourceLength = sources.readKey(sourceIndex, keys, 0);
            sourceHash = EdgeView.getSourceHash(partitioner.hashKey(keys, 0, view.sourceLength));
        }
        view.targetOffset = view.sourceLength;
        view.targetLength = targets.readKey(index, keys, view.targetOffset);
        view.typeOffset = view.targetOffset + view.targetLength;
        view.typeLength = types.readKey(index, keys, view.typeOffset);
        view.version =
                versionPages[versionPageIndexes.getValue(index)] << VERSION_PAGE_BITS | versionOffsets.getValue(index);
        view.laterCount = 0;
        if (hasLaterVersions) {
            laterVersions.readVersions(index, view);
        }
        view.updateSortKey(sourceHash, partitioner);
    }
}
