package io.stitchgraph.storage.edge;

/** Which of the versions that an edge was added with its store keeps. */
public enum MergeRule {
    /** Only the lowest. Such a store refuses removals and periods. */
    LOWEST_VERSION,
    /** The lowest, and each later one on which the effect of a removal can depend: see {@link EdgeHistory}. */
    REMOVABLE
}
