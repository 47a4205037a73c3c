package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.StepDurations;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One server's view of the cluster.
 *
 * @param ready true if every replica on this server has caught up and may vote, and the server is neither warming up,
 *     draining nor being removed
 * @param restartBlocker why stopping this server now would stop a group, slow down its writes or restart a load, or null
 * @param version the newest version that this server has heard of
 * @param oldestVersion the oldest version that can be read
 * @param clusterVersion decides the formats that servers write; 0 until this server has heard it from the root
 * @param serverStates the state of each of servers, by id
 * @param avoidedServerIds the servers that work is kept off, because they are slow, down, warming up or draining
 * @param writeRefusal why writes are refused for lack of disk or memory, or time out on stalled disks, or null
 * @param replicas the replicas on this server
 * @param restore the restore in progress, or null
 * @param counters monotonic counts by snake_case name, for metrics
 * @param gauges current values by snake_case name, for metrics
 * @param stepDurations the live histograms, for metrics
 */
public record ServerStatus(
        int serverId,
        boolean ready,
        @Nullable String restartBlocker,
        long version,
        long oldestVersion,
        int clusterVersion,
        long placementEpoch,
        List<ServerAddress> servers,
        Map<Integer, State> serverStates,
        Set<Integer> avoidedServerIds,
        @Nullable String writeRefusal,
        Group root,
        List<Group> shards,
        List<LocalReplica> replicas,
        Graph graph,
        @Nullable RestoreStatus restore,
        Map<String, Long> counters,
        Map<String, Long> gauges,
        StepDurations stepDurations) {
    /** The group id of the root. A shard's group id is its shard id. */
    public static final int ROOT_GROUP_ID = 4096;

    /** Returns this status for a server that is neither ready nor restartable, for reason. */
    public ServerStatus withFault(String reason) {
        return new ServerStatus(
                serverId,
                false,
                reason,
                version,
                oldestVersion,
                clusterVersion,
                placementEpoch,
                servers,
                serverStates,
                avoidedServerIds,
                writeRefusal,
                root,
                shards,
                replicas,
                graph,
                restore,
                counters,
                gauges,
                stepDurations);
    }

    /** Whether the cluster hears from a server. */
    public enum State {
        UP,
        /** The rest of the cluster has not heard from it for 3 s. */
        DOWN,
        /** This server is cut off, so it cannot tell. */
        UNKNOWN
    }

    /** One Raft group. targetReplicas differs from replicas while replicas move. */
    public record Group(int id, @Nullable Integer leader, List<Integer> replicas, List<Integer> targetReplicas) {}

    /** One replica on this server. waitReason is null if it is ready. */
    public record LocalReplica(
            int groupId,
            boolean leader,
            long term,
            long version,
            @Nullable String waitReason) {}

    /** Counts from the root, at most about a second old. */
    public record Graph(long nodeCount, long componentCount, List<LargeComponent> largestComponents) {}

    /** One of the largest components. */
    public record LargeComponent(String componentId, long size, long bannedCount) {}
}
