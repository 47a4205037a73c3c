package io.stitchgraph.workload.graph;

/**
 * The bit layout of node ids, from the highest bit.
 *
 * <pre>
 * small component: 0, slice (11 bits), cycle (20), template (16), node index (16)
 * giant:           1, slice (11 bits), giant index (4), node index (48)
 * </pre>
 */
public final class NodeIds {
    private static final int SLICE_SHIFT = 52;
    private static final int GIANT_INDEX_SHIFT = 48;
    private static final int CYCLE_SHIFT = 32;
    private static final int TEMPLATE_SHIFT = 16;

    private NodeIds() {}

    public static boolean isGiant(long nodeId) {
        return nodeId < 0;
    }

    public static int getSliceIndex(long nodeId) {
        return (int) (nodeId >>> SLICE_SHIFT) & 0x7ff;
    }

    public static int getGiantIndex(long nodeId) {
        return (int) (nodeId >>> GIANT_INDEX_SHIFT) & 0xf;
    }

    public static long getNodeIndex(long nodeId) {
        return nodeId & ((1L << (isGiant(nodeId) ? GIANT_INDEX_SHIFT : TEMPLATE_SHIFT)) - 1);
    }

    public static long getGiantRootId(int giantIndex) {
        return getGiantBaseId(0, giantIndex);
    }

    static long getGiantBaseId(int sliceIndex, int giantIndex) {
        return Long.MIN_VALUE | (long) sliceIndex << SLICE_SHIFT | (long) giantIndex << GIANT_INDEX_SHIFT;
    }

    static long getSmallBaseId(int sliceIndex, long cycle, int template) {
        return (long) sliceIndex << SLICE_SHIFT | cycle << CYCLE_SHIFT | (long) template << TEMPLATE_SHIFT;
    }

    static long getCycle(long nodeId) {
        return (nodeId >>> CYCLE_SHIFT) & 0xf_ffff;
    }

    static int getTemplate(long nodeId) {
        return (int) (nodeId >>> TEMPLATE_SHIFT) & 0xffff;
    }
}
