package io.stitchgraph.protocol.job;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the server of each of a job's workers. */
public final class WorkerPlanner {
    private WorkerPlanner() {}

    /**
     * Assigns one worker to each shard, so that worker ids are shard ids. It takes the preferred leaders, which the
     * placement has balanced, and for those that are unfit the fittest replica with the fewest workers.
     *
     * @param suspectIds the servers that have failed earlier attempts; one that comes later in it is avoided more
     */
    public static List<Assignment> assignShards(ClusterView view, Collection<Integer> suspectIds) {
        List<Integer> orderedSuspectIds = List.copyOf(suspectIds);
        Comparator<Integer> byFitness = Comparator.<Integer, Boolean>comparing(view.getDownServerIds()::contains)
                .thenComparing(view.getStalledServerIds()::contains)
                .thenComparingInt(orderedSuspectIds::lastIndexOf)
                .thenComparing(view.getAvoidedIds()::contains);
        List<Placement.Group> shards = view.getPlacement().shards();
        Map<Integer, Integer> workerCounts = new HashMap<>();
        shards.forEach(shard -> workerCounts.merge(shard.target().getFirst(), 1, Integer::sum));
        List<Assignment> assignments = new ArrayList<>();
        for (Placement.Group shard : shards) {
            int preferredId = shard.target().getFirst();
            int serverId = Collections.min(
                    shard.hosts(),
                    byFitness
                            .thenComparing(id -> id != preferredId)
                            .thenComparing(id -> workerCounts.getOrDefault(id, 0)));
            workerCounts.merge(preferredId, -1, Integer::sum);
            workerCounts.merge(serverId, 1, Integer::sum);
            assignments.add(new Assignment(assignments.size(), serverId));
        }
        return assignments;
    }

    /** Returns whether the disk of the assigned server has stalled, and {@link #assignShards} would choose a responsive replica. */
    public static boolean needsReassignment(ClusterView view, Assignment assignment) {
        return view.getStalledServerIds().contains(assignment.serverId())
                && view.countResponsiveHosts(assignment.shardId()) > 0;
    }
}
