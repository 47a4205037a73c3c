package io.stitchgraph.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One server's view of the cluster.
 *
 * @param ready true if every replica on that server has caught up and may vote
 * @param release the release that the server runs, or null before 0.4.0
 * @param oldestVersion the oldest version that can be read
 * @param serverStates the state of each of servers, by id
 * @param writeRefusal why writes are refused for lack of disk or memory, or time out on stalled disks, or null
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
        String json,
        @Nullable String release,
        long oldestVersion,
        Map<Integer, ServerState> serverStates,
        @Nullable String writeRefusal) {
    /** The group id of the root. A shard's group id is its shard id. */
    public static final int ROOT_GROUP_ID = 4096;

    /** Returns {@link ServerState#UNKNOWN} for an id that is not in servers. */
    public ServerState getServerState(int id) {
        return serverStates.getOrDefault(id, ServerState.UNKNOWN);
    }

    /** Whether the cluster hears from a server. */
    public enum ServerState {
        UP,
        /** The rest of the cluster has not heard from it for 3 s. */
        DOWN,
        /** The answering server is cut off, so it cannot tell. */
        UNKNOWN
    }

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

    /** Returns the value of a gauge of that server, or 0 if it has no such gauge. */
    public long getGauge(String name) {
        JsonObject status = JsonObject.parse(json.getBytes(StandardCharsets.UTF_8));
        return status.hasValue("gauges") && status.getObject("gauges").hasValue(name)
                ? status.getObject("gauges").getLong(name)
                : 0;
    }

    /** Returns the number that decides which formats the servers write, or 0 if that server does not know it. */
    public int getClusterVersion() {
        JsonObject status = JsonObject.parse(json.getBytes(StandardCharsets.UTF_8));
        return status.hasValue("clusterVersion") ? status.getInt("clusterVersion") : 0;
    }

    /** Returns the restore in progress. */
    public Optional<RestoreStatus> findRestore() {
        return RestoreStatus.decodeField(JsonObject.parse(json.getBytes(StandardCharsets.UTF_8)));
    }
}
