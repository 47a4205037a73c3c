package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.Segments.INT;
import static io.stitchgraph.core.memory.Segments.LONG;

import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.core.memory.PagedArray;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Lists of intervals, each from a ban to the unban that ends it. A list only grows at its end, by concatenation. It is a
 * treap in which each subtree has its greatest end version, so a search skips any number of intervals that ended before
 * a version. Every operation takes logarithmic time. Single-threaded.
 */
final class BanIntervals {
    /** Intervals are numbered from 1. */
    static final int NONE = 0;

    private static final int LEFT = 0;
    private static final int RIGHT = LEFT + Integer.BYTES;
    private static final int PARENT = RIGHT + Integer.BYTES;
    private static final int END_VERSION = PARENT + Integer.BYTES;
    private static final int MAX_END_VERSION = END_VERSION + Long.BYTES;
    private static final int NODE = MAX_END_VERSION + Long.BYTES;
    private static final int ELEMENT_BYTES = NODE + Segments.UINT40_BYTES;

    private final PagedArray elements;
    private int count;

    BanIntervals(Memory memory) {
        elements = new PagedArray(memory, ELEMENT_BYTES);
    }

    /** Returns a new interval of a node record. It has no end yet, and is a list of its own. */
    int addInterval(long node) {
        int interval = ++count;
        elements.ensureCapacity(interval + 1L);
        long offset = elements.getOffset(interval) + NODE;
        Segments.setUint40(elements.prepareWrite(interval, offset, Segments.UINT40_BYTES), offset, node);
        endInterval(interval, Long.MAX_VALUE);
        return interval;
    }

    /** Sets the first version that interval does not contain. */
    void endInterval(int interval, long endVersion) {
        setVersion(interval, END_VERSION, endVersion);
        int current = interval;
        while (current != NONE && updateMaxEndVersion(current)) {
            current = getLink(current, PARENT);
        }
    }

    /** Appends the list that contains second to the one that contains first. Either may be NONE. */
    void concatenateLists(int first, int second) {
        if (first != NONE && second != NONE) {
            joinTrees(findRoot(first), findRoot(second));
        }
    }

    /** Returns the first interval after interval in its list that ends after version, or NONE. */
    int findNext(int interval, long version) {
        int current = interval;
        while (current != NONE) {
            int right = getLink(current, RIGHT);
            if (getMaxEndVersion(right) > version) {
                return findFirst(right, version);
            }
            int child;
            do {
                child = current;
                current = getLink(current, PARENT);
            } while (current != NONE && getLink(current, RIGHT) == child);
            if (current != NONE && endsAfter(current, version)) {
                return current;
            }
        }
        return NONE;
    }

    boolean endsAfter(int interval, long version) {
        return getVersion(interval, END_VERSION) > version;
    }

    boolean containsInterval(long interval) {
        return interval > NONE && interval <= count;
    }

    long getNode(int interval) {
        return Segments.getUint40(elements.getPage(interval), elements.getOffset(interval) + NODE);
    }

    long getAllocatedBytes() {
        return elements.getAllocatedBytes();
    }

    void saveImage(ImageWriter image) {
        image.getFields().writeVarint(count);
        elements.saveImage(image);
    }

    void loadImage(ImageReader image) {
        count = image.getFields().readVarint32();
        elements.loadImage(image);
    }

    /** The subtree must have an interval that ends after version. */
    private int findFirst(int subtree, long version) {
        int current = subtree;
        while (true) {
            int left = getLink(current, LEFT);
            if (getMaxEndVersion(left) > version) {
                current = left;
            } else if (endsAfter(current, version)) {
                return current;
            } else {
                current = getLink(current, RIGHT);
            }
        }
    }

    private int findRoot(int interval) {
        int current = interval;
        for (int parent = getLink(current, PARENT); parent != NONE; parent = getLink(current, PARENT)) {
            current = parent;
        }
        return current;
    }

    /** Returns the root of the concatenation. The priority of an interval is a hash of its number. */
    private int joinTrees(int left, int right) {
        if (left == NONE || right == NONE) {
            return left == NONE ? right : left;
        }
        boolean isLeftRoot = HashCommon.murmurHash3(left) > HashCommon.murmurHash3(right);
        int root = isLeftRoot ? left : right;
        int child = isLeftRoot ? joinTrees(getLink(left, RIGHT), right) : joinTrees(left, getLink(right, LEFT));
        setLink(root, isLeftRoot ? RIGHT : LEFT, child);
        setLink(child, PARENT, root);
        updateMaxEndVersion(root);
        return root;
    }

    /** Returns whether it changed. */
    private boolean updateMaxEndVersion(int interval) {
        long maxEndVersion = Math.max(
                getVersion(interval, END_VERSION),
                Math.max(getMaxEndVersion(getLink(interval, LEFT)), getMaxEndVersion(getLink(interval, RIGHT))));
        boolean isChanged = maxEndVersion != getMaxEndVersion(interval);
        if (isChanged) {
            setVersion(interval, MAX_END_VERSION, maxEndVersion);
        }
        return isChanged;
    }

    /** The element of NONE stays zero. */
    private long getMaxEndVersion(int subtree) {
        return getVersion(subtree, MAX_END_VERSION);
    }

    private int getLink(int interval, int field) {
        return elements.getPage(interval).get(INT, elements.getOffset(interval) + field);
    }

    private void setLink(int interval, int field, int target) {
        long offset = elements.getOffset(interval) + field;
        elements.prepareWrite(interval, offset, Integer.BYTES).set(INT, offset, target);
    }

    private long getVersion(int interval, int field) {
        return elements.getPage(interval).get(LONG, elements.getOffset(interval) + field);
    }

    private void setVersion(int interval, int field, long version) {
        long offset = elements.getOffset(interval) + field;
        elements.prepareWrite(interval, offset, Long.BYTES).set(LONG, offset, version);
    }
}
