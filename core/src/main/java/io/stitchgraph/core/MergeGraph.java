package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * The union-find of one version. A vertex is a component that was live before the version, or a new node. The root of
 * a set is the vertex whose id survives: the largest component, then the smallest label, then the first new node.
 * Reused for every version, and single-threaded.
 */
final class MergeGraph {
    static final int NO_VERTEX = -1;

    private static final int INITIAL_CAPACITY = ChangeBatch.CAPACITY;

    /** Follows the input, so that a copy of fixed length may start at any key. */
    private static final byte[] PADDING = new byte[Segments.SHORT_COPY_BYTES];

    private final Long2IntOpenHashMap verticesByLabel = new Long2IntOpenHashMap();

    /** The version's input, with the keys of the new nodes, followed by the encoded shard sets of the components. */
    private final ByteWriter bytes = new ByteWriter();

    private int[] parents = new int[INITIAL_CAPACITY];

    /** The vertices of a set form a circular list. */
    private int[] nextMembers = new int[INITIAL_CAPACITY];

    /** NONE for a new node. */
    private long[] labels = new long[INITIAL_CAPACITY];

    /** 0 for a new node. */
    private long[] sizes = new long[INITIAL_CAPACITY];

    private long[] bannedCounts = new long[INITIAL_CAPACITY];
    private int[] banIncrements = new int[INITIAL_CAPACITY];
    private int[] shardIds = new int[INITIAL_CAPACITY];
    private long[] windowEntries = new long[INITIAL_CAPACITY];

    /** The key or the shard set of each vertex in bytes. */
    private int[] byteOffsets = new int[INITIAL_CAPACITY];

    private int[] byteCounts = new int[INITIAL_CAPACITY];

    private int vertexCount;

    MergeGraph() {
        verticesByLabel.defaultReturnValue(NO_VERTEX);
    }

    /**
     * Empties the graph, in time proportional to the last version's size, and returns the concatenation of changes.
     * With many shards a report has about one pair, so a batch must span reports to overlap cache misses.
     */
    ByteReader beginVersion(List<ByteReader> changes) {
        int componentCount = verticesByLabel.size();
        verticesByLabel.clear();
        verticesByLabel.trim(INITIAL_CAPACITY + 4 * componentCount);
        bytes.truncate(0);
        vertexCount = 0;
        for (ByteReader report : changes) {
            bytes.writeRaw(report.getArray(), report.getPosition(), report.getRemaining());
        }
        int inputLength = bytes.getLength();
        bytes.writeRaw(PADDING, 0, PADDING.length);
        return new ByteReader(bytes.getArray(), 0, inputLength);
    }

    int findComponent(long label) {
        return verticesByLabel.get(label);
    }

    /** Adds a component with the encoded {@link Summary} that is the rest of summary, and returns its vertex. */
    int addComponent(long label, ByteReader summary) {
        long size = summary.readVarint();
        long bannedCount = DeltaBatch.checkBannedCount(summary.readVarint(), size);
        int vertex = addVertex(label, size, bannedCount, bytes.getLength(), summary.getRemaining());
        bytes.writeRaw(summary.getArray(), summary.getPosition(), summary.getRemaining());
        verticesByLabel.put(label, vertex);
        return vertex;
    }

    /** Adds a new node, whose key is at offset in the input, as the vertex {@link #getVertexCount}. */
    int addNode(int offset, int length, int shardId, long windowEntry) {
        int vertex = addVertex(Labels.NONE, 0, 0, offset, length);
        shardIds[vertex] = shardId;
        windowEntries[vertex] = windowEntry;
        return vertex;
    }

    /** Has the effect of {@link #addNode} for each key of batch from start to end, with one loop for each array. */
    void addNodes(ChangeBatch batch, int[] keyShardIds, long[] entries, int start, int end) {
        int first = vertexCount;
        int count = end - start;
        if (first + count > parents.length) {
            growArrays(2 * parents.length);
        }
        vertexCount += count;
        for (int vertex = first; vertex < vertexCount; vertex++) {
            parents[vertex] = vertex;
        }
        System.arraycopy(parents, first, nextMembers, first, count);
        Arrays.fill(labels, first, vertexCount, Labels.NONE);
        Arrays.fill(sizes, first, vertexCount, 0);
        Arrays.fill(bannedCounts, first, vertexCount, 0);
        Arrays.fill(banIncrements, first, vertexCount, 0);
        System.arraycopy(batch.keyOffsets, start, byteOffsets, first, count);
        System.arraycopy(batch.keyLengths, start, byteCounts, first, count);
        System.arraycopy(keyShardIds, start, shardIds, first, count);
        System.arraycopy(entries, start, windowEntries, first, count);
    }

    void addBanIncrement(int vertex, int increment) {
        banIncrements[vertex] += increment;
    }

    void mergeSets(int firstVertex, int secondVertex) {
        int first = findRoot(firstVertex);
        int second = findRoot(secondVertex);
        if (first == second) {
            return;
        }
        if (outranks(first, second)) {
            parents[second] = first;
        } else {
            parents[first] = second;
        }
        int afterFirst = nextMembers[first];
        nextMembers[first] = nextMembers[second];
        nextMembers[second] = afterFirst;
    }

    /** Returns whether vertex is the root of a set that is not just one unchanged component. */
    boolean isChangedRoot(int vertex) {
        return parents[vertex] == vertex
                && (nextMembers[vertex] != vertex || labels[vertex] == Labels.NONE || banIncrements[vertex] != 0);
    }

    /** Returns whether the set of root is two new nodes without a ban change. */
    boolean isNewPair(int root) {
        int other = nextMembers[root];
        return labels[root] == Labels.NONE
                && other != root
                && nextMembers[other] == root
                && (banIncrements[root] | banIncrements[other]) == 0;
    }

    int getVertexCount() {
        return vertexCount;
    }

    int getNextMember(int vertex) {
        return nextMembers[vertex];
    }

    long getLabel(int vertex) {
        return labels[vertex];
    }

    long getSize(int vertex) {
        return sizes[vertex];
    }

    /** Includes the ban changes of this version. */
    long getBannedCount(int vertex) {
        return bannedCounts[vertex] + banIncrements[vertex];
    }

    int getShardId(int vertex) {
        return shardIds[vertex];
    }

    long getWindowEntry(int vertex) {
        return windowEntries[vertex];
    }

    byte[] getArray() {
        return bytes.getArray();
    }

    int getByteOffset(int vertex) {
        return byteOffsets[vertex];
    }

    int getByteCount(int vertex) {
        return byteCounts[vertex];
    }

    private int findRoot(int vertex) {
        int current = vertex;
        while (parents[current] != current) {
            parents[current] = parents[parents[current]];
            current = parents[current];
        }
        return current;
    }

    private boolean outranks(int first, int second) {
        if (sizes[first] != sizes[second]) {
            return sizes[first] > sizes[second];
        }
        return labels[first] != labels[second] ? labels[first] < labels[second] : first < second;
    }

    private int addVertex(long label, long size, long bannedCount, int offset, int length) {
        if (vertexCount == parents.length) {
            growArrays(2 * vertexCount);
        }
        int vertex = vertexCount++;
        parents[vertex] = vertex;
        nextMembers[vertex] = vertex;
        labels[vertex] = label;
        sizes[vertex] = size;
        bannedCounts[vertex] = bannedCount;
        banIncrements[vertex] = 0;
        byteOffsets[vertex] = offset;
        byteCounts[vertex] = length;
        return vertex;
    }

    private void growArrays(int capacity) {
        parents = Arrays.copyOf(parents, capacity);
        nextMembers = Arrays.copyOf(nextMembers, capacity);
        labels = Arrays.copyOf(labels, capacity);
        sizes = Arrays.copyOf(sizes, capacity);
        bannedCounts = Arrays.copyOf(bannedCounts, capacity);
        banIncrements = Arrays.copyOf(banIncrements, capacity);
        shardIds = Arrays.copyOf(shardIds, capacity);
        windowEntries = Arrays.copyOf(windowEntries, capacity);
        byteOffsets = Arrays.copyOf(byteOffsets, capacity);
        byteCounts = Arrays.copyOf(byteCounts, capacity);
    }
}
