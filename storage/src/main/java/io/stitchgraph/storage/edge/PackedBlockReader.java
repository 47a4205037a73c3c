package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.BlockDictionary.VERSION_PAGE_BITS;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Decodes the blocks that {@link BlockWriter} encodes. Sort keys are recomputed, which is cheaper than storing them. */
final class PackedBlockReader implements BlockReader {
    private final Partitioner partitioner;
    private final long[] versionPages;
    final KeyColumn sources;
    final KeyColumn targets;
    final KeyColumn types;
    private final IntColumn edgeCounts = new IntColumn();
    private final IntColumn versionPageIndexes = new IntColumn();
    private final IntColumn versionOffsets = new IntColumn();
    private final LaterVersionColumn laterVersions = new LaterVersionColumn();
    private boolean hasLaterVersions;
    private int sourceCount;

    /** The index of each source's first edge, and then the number of edges. */
    private int[] firstEdgeIndexes = IntArrays.EMPTY_ARRAY;

    /** The source, target and type of the edge that was read last. */
    private byte[] keys = EdgeView.EMPTY;

    // The source in keys, whose edges are those from sourceStart to before sourceEnd.
    private int sourceIndex;
    private int sourceStart;
    private int sourceEnd;
    private int sourceLength;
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
        sourceCount = block.readVarint32();
        sources.loadColumn(block, sourceCount);
        edgeCounts.loadColumn(block);
        targets.loadColumn(block, edgeCount);
        types.loadColumn(block, edgeCount);
        versionPageIndexes.loadColumn(block);
        versionOffsets.loadColumn(block);
        if (hasLaterVersions) {
            laterVersions.loadColumn(block, edgeCount);
        }
        firstEdgeIndexes = IntArrays.grow(firstEdgeIndexes, sourceCount + 1, 0);
        int edgeIndex = 0;
        for (int index = 0; index < sourceCount; index++) {
            edgeIndex += edgeCounts.getValue(index);
            firstEdgeIndexes[index + 1] = edgeIndex;
        }
        int maxEdgeBytes = sources.getMaxKeyLength() + targets.getMaxKeyLength() + types.getMaxKeyLength();
        keys = ByteArrays.grow(keys, maxEdgeBytes + KeyColumn.PADDING_BYTES, 0);
        sourceIndex = -1;
        sourceStart = 0;
        sourceEnd = 0;
        return edgeCount;
    }

    @Override
    public boolean isKnownReverse(int index) {
        byte[] prefix = types.getPrefix(index);
        return prefix.length > 0 && prefix[0] == EdgeView.REVERSE_PREFIX;
    }

    /** Source hashes are uniform, so after two probes it interpolates between the nearest ones. */
    @Override
    public int findSource(int hash) {
        int low = 0;
        int high = sourceCount;
        long lowHash = Long.MIN_VALUE;
        long highHash = Long.MAX_VALUE;
        while (low < high) {
            int probe = lowHash == Long.MIN_VALUE || highHash == Long.MAX_VALUE
                    ? (low + high) >>> 1
                    : (int) Math.min(high - 1, low + (hash - lowHash) * (high - low) / (highHash - lowHash));
            readSource(probe);
            if (sourceHash < hash) {
                low = probe + 1;
                lowHash = sourceHash;
            } else {
                high = probe;
                highHash = sourceHash;
            }
        }
        return firstEdgeIndexes[low];
    }

    @Override
    public void readEdge(int index, EdgeView view) {
        if (index == sourceEnd) {
            readSource(sourceIndex + 1);
        } else if (index < sourceStart || index > sourceEnd) {
            int match = Arrays.binarySearch(firstEdgeIndexes, 0, sourceCount, index);
            readSource(match >= 0 ? match : -match - 2);
        }
        view.packedReader = this;
        view.array = keys;
        view.sourceOffset = 0;
        view.sourceLength = sourceLength;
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
        view.sortKey = EdgeView.computeSortKey(
                sourceHash,
                partitioner.hashKey(keys, view.targetOffset, view.targetLength),
                types.hashLastKey(keys, view.typeOffset, view.typeLength, partitioner));
    }

    private void readSource(int index) {
        sourceIndex = index;
        sourceStart = firstEdgeIndexes[index];
        sourceEnd = firstEdgeIndexes[index + 1];
        sourceLength = sources.readKey(index, keys, 0);
        sourceHash = EdgeView.getSourceHash(partitioner.hashKey(keys, 0, sourceLength));
    }
}
