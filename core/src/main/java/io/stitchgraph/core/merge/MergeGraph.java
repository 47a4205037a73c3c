package io.stitchgraph.core.merge;

import io.stitchgraph.core.Labels;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The union-find of one version, over the endpoints of its {@link ChangeBatch}. A vertex is the first endpoint that
 * refers to a new node, or to a component that was live before the version. Each later one is an alias of that vertex.
 * The root of a set is the vertex whose id survives: the largest component, then the smallest label, then the first new
 * node. Reused for every version, and single-threaded.
 */
final class MergeGraph {
    static final int NO_VERTEX = -1;

    private int[] parents = new int[0];

    /** The vertices of a set form a circular list, which has no aliases. */
    private int[] nextMembers = new int[0];

    private int[] banIncrements = new int[0];
    private long[] windowEntries = new long[0];

    /**
     * The vertices of the components, in a hash table with linear probing that is at most half full. A slot is 0, or has
     * one more than the vertex within slotMask and bits of its hash above, which spare most probes a cache miss.
     */
    private int[] componentSlots = new int[0];

    /** Receives prefetched slots, so that the compiler keeps their loads. */
    private final int[] scratch = new int[EntryBatch.CAPACITY];

    private int slotMask;
    private boolean hasComponents;
    private long[] labels = new long[0];
    private long[] sizes = new long[0];

    /** Makes each endpoint of batch a set of its own, in time proportional to their number. */
    void beginVersion(ChangeBatch batch) {
        int count = batch.endpointCount;
        if (hasComponents) {
            Arrays.fill(componentSlots, 0, slotMask + 1, 0);
            hasComponents = false;
        }
        int slotCount = HashCommon.nextPowerOfTwo(2 * count);
        if (slotCount > componentSlots.length) {
            parents = new int[slotCount / 2];
            nextMembers = new int[slotCount / 2];
            banIncrements = new int[slotCount / 2];
            windowEntries = new long[slotCount / 2];
            componentSlots = new int[slotCount];
        }
        labels = batch.labels;
        sizes = batch.sizes;
        slotMask = slotCount - 1;
        for (int endpoint = 0; endpoint < count; endpoint++) {
            parents[endpoint] = endpoint;
        }
        System.arraycopy(parents, 0, nextMembers, 0, count);
        Arrays.fill(banIncrements, 0, count, 0);
    }

    /** Prefetches the slots of the first count endpoints, which are at most {@link EntryBatch#CAPACITY}. */
    void prefetchComponents(long[] hashes, int[] endpoints, int count) {
        for (int index = 0; index < count; index++) {
            scratch[index] = componentSlots[(int) hashes[endpoints[index]] & slotMask];
        }
    }

    /** Returns the vertex of label, which has the given {@link Window#hashLabel}, or NO_VERTEX. */
    int findComponent(long label, long hash) {
        return (componentSlots[findSlot(label, hash)] & slotMask) - 1;
    }

    /** Makes endpoint the vertex of its label. */
    void addComponent(int endpoint, long hash) {
        componentSlots[findSlot(labels[endpoint], hash)] = ((int) hash & ~slotMask) | (endpoint + 1);
        hasComponents = true;
    }

    void addAlias(int endpoint, int vertex) {
        parents[endpoint] = vertex;
    }

    /** Must follow the last {@link #addAlias} and precede {@link #mergePairs}. */
    void addBanIncrement(int endpoint, int increment) {
        banIncrements[parents[endpoint]] += increment;
    }

    void mergePairs(int endpointCount) {
        for (int endpoint = 0; endpoint < endpointCount; endpoint += 2) {
            mergeRoots(findRoot(endpoint), findRoot(endpoint + 1));
        }
    }

    /** Returns whether endpoint is the root of a set that is not just one unchanged component. */
    boolean isChangedRoot(int endpoint) {
        return parents[endpoint] == endpoint
                && (nextMembers[endpoint] != endpoint
                        || labels[endpoint] == Labels.NONE
                        || banIncrements[endpoint] != 0);
    }

    /** Returns whether the set of root is two new nodes without a ban change. */
    boolean isNewPair(int root) {
        int other = nextMembers[root];
        return labels[root] == Labels.NONE
                && other != root
                && nextMembers[other] == root
                && (banIncrements[root] | banIncrements[other]) == 0;
    }

    int getNextMember(int vertex) {
        return nextMembers[vertex];
    }

    int getBanIncrement(int vertex) {
        return banIncrements[vertex];
    }

    /** Returns the window's entry for the key or the label of vertex, or NO_ENTRY for a label without one. */
    long getWindowEntry(int vertex) {
        return windowEntries[vertex];
    }

    void setWindowEntry(int vertex, long entry) {
        windowEntries[vertex] = entry;
    }

    private int findSlot(long label, long hash) {
        int slot = (int) hash & slotMask;
        for (int value = componentSlots[slot]; value != 0; value = componentSlots[slot]) {
            if (((value ^ (int) hash) & ~slotMask) == 0 && labels[(value & slotMask) - 1] == label) {
                break;
            }
            slot = (slot + 1) & slotMask;
        }
        return slot;
    }

    private int findRoot(int endpoint) {
        int current = endpoint;
        while (parents[current] != current) {
            parents[current] = parents[parents[current]];
            current = parents[current];
        }
        return current;
    }

    private void mergeRoots(int first, int second) {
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

    private boolean outranks(int first, int second) {
        if (labels[second] == Labels.NONE) {
            return labels[first] != Labels.NONE || first < second;
        } else if (labels[first] == Labels.NONE) {
            return false;
        }
        return sizes[first] != sizes[second] ? sizes[first] > sizes[second] : labels[first] < labels[second];
    }
}
