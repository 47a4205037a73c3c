package io.stitchgraph.workload.graph;

import io.stitchgraph.workload.graph.SyntheticGraph.Growth;

/** Assigns the merging payments of one slice to the steps of its components. Immutable. */
interface GrowthSchedule {
    Growth getGrowth(long mergeIndex);

    /** Returns how many of the component's steps the first mergeCount merging payments perform. */
    long countSteps(PlantedComponent component, long mergeCount);

    /** Returns the merge index of the payment that performs the step, or Long.MAX_VALUE if there is none. */
    long getMergeIndex(PlantedComponent component, long step);
}
