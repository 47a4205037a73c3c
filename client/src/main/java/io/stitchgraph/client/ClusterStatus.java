package io.stitchgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One server's view of the cluster.
 *
 * @param ready true if every replica on that server has caught up and may vote
 * @param replicas the replicas on that server
 * @param json the complete response body, which also has the server's counters and gauges
 */
public record ClusterStatus(
        int serverId,
        boolean ready,
        long version,
        long placementEpoch,
        List<Server> servers,
        Group root,
        List<Group> shards,
        List<LocalReplica> replicas,
        Graph graph,
        String json) {
    /** The group id of the root. A shard's group id is its shard id. */
    public static final int ROOT_GROUP_ID = 4096;

    /** One server. peerAddress is the host:port for other servers, and url is the base URL for clients. */
    public record Server(int id, String peerAddress, String url, String machine, String zone) {}

    /** One Raft group. targetReplicas differs from replicas while replicas move. */
    public record Group(int id, @Nullable Integer leader, List<Integer> replicas, List<Integer> targetReplicas) {}

    /** One replica on the answering server. waitReason is null if it is ready. */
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
