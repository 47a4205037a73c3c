package io.stitchgraph.protocol.ball;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of the nodes that a job has yet to read in one way, by shard. Adding one is sequential in memory. Repeats and
 * finished nodes are dropped in sorted order, when a list is first taken from. Owned by the event loop.
 */
final class NodeQueue {
    /** With few shards each has several lists, so that a sort stays short. */
    private static final int MIN_LIST_COUNT = 256;

    /** Is called in ascending order of fingerprint, at least once for each node that is added. */
    interface Filter {
        boolean needsRead(int shardId, int fingerprint);
    }

    private final Filter filter;
    private final int listBits;
    private final @Nullable IntArrayList[] lists;

    /** The length of each list's prefix that is sorted and filtered. */
    private final int[] filteredSizes;

    private long size;

    NodeQueue(int shardCount, Filter filter) {
        this.filter = filter;
        listBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.ceilDiv(MIN_LIST_COUNT, shardCount)));
        lists = new IntArrayList[shardCount << listBits];
        filteredSizes = new int[lists.length];
    }

    long getSize() {
        return size;
    }

    void addNode(int shardId, int fingerprint) {
        int index = shardId << listBits | (int) (Integer.toUnsignedLong(fingerprint) >>> (Integer.SIZE - listBits));
        IntArrayList list = lists[index];
        if (list == null) {
            list = new IntArrayList();
            lists[index] = list;
        }
        list.add(fingerprint);
        size++;
    }

    /** Removes and returns up to maxCount nodes of a shard. The result is empty only if none is left. */
    IntList takeNodes(int shardId, int maxCount) {
        var nodes = new IntArrayList();
        for (int index = shardId << listBits; index < (shardId + 1) << listBits && nodes.size() < maxCount; index++) {
            IntArrayList list = lists[index];
            if (list == null) {
                continue;
            }
            size -= list.size();
            filterRange(shardId, list, filteredSizes[index]);
            int start = Math.max(0, list.size() - (maxCount - nodes.size()));
            nodes.addElements(nodes.size(), list.elements(), start, list.size() - start);
            list.size(start);
            size += start;
            filteredSizes[index] = start;
            lists[index] = start == 0 ? null : list;
        }
        return nodes;
    }

    /** Sorts list from start on, and keeps only the distinct nodes of that range that need a read. */
    private void filterRange(int shardId, IntArrayList list, int start) {
        int[] elements = list.elements();
        Arrays.sort(elements, start, list.size());
        int end = start;
        for (int index = start; index < list.size(); index++) {
            boolean isLastRepeat = index + 1 == list.size() || elements[index + 1] != elements[index];
            if (isLastRepeat && filter.needsRead(shardId, elements[index])) {
                elements[end++] = elements[index];
            }
        }
        list.size(end);
    }
}
