package io.stitchgraph.workload.graph;

/** How a synthetic graph's components grow, and which edges it repeats. */
public enum GraphShape {
    /** Trees of customers, a few rings and a giant. The oldest 1% of the edges get 22% of the repeats. */
    PAYMENTS,
    /** The same components, with repeats that follow Zipf's law with exponent 1. */
    CHECKOUT,
    /** Every small component is a ring whose last payment comes long after the others. */
    LATE_RINGS,
    /** Pairs of nodes that are joined into long paths. There is no giant. */
    CHAINS,
    /** Small components as in PAYMENTS, and a giant of strangers and rings that only hubs connect. */
    HUBS
}
