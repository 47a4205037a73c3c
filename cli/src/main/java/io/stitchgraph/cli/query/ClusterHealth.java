package io.stitchgraph.cli.query;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ClusterStatus.Group;
import io.stitchgraph.client.ClusterStatus.LocalReplica;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the views of all servers that answered. Leaders and readiness come from what each says about itself. */
final class ClusterHealth {
    enum Level {
        HEALTHY,
        /** Every group has a leader, but a server is down, silent, stalled, slow, not ready or configured differently, or is full. */
        DEGRADED,
        /** A group has no running leader or is suspended, or a restore or an import of increments is incomplete, so requests are refused. */
        UNAVAILABLE
    }

    private static final List<String> FAULT_GAUGES = List.of("disk_stalled", "zone_slow", "disk_slow");

    private record Leader(int serverId, long term) {}

    private final ClusterStatus view;
    private final Map<Integer, ClusterStatus> statuses;
    private final Set<Integer> refusingIds;
    private final Set<Integer> downServerIds = new HashSet<>();
    private final Map<Integer, String> faultsByServerId = new HashMap<>();
    private final Map<Integer, Leader> leadersByGroupId = new HashMap<>();

    ClusterHealth(ClusterStatus firstView, Map<Integer, ClusterStatus> statuses) {
        this(firstView, statuses, Set.of());
    }

    /**
     * The placement is that of the newest view.
     *
     * @param statuses the servers that answered, by id
     * @param refusingIds the servers that refused the token, for whose leaderships the view's word counts
     */
    ClusterHealth(ClusterStatus firstView, Map<Integer, ClusterStatus> statuses, Set<Integer> refusingIds) {
        this.refusingIds = refusingIds;
        this.statuses = new TreeMap<>(statuses);
        this.view = this.statuses.values().stream()
                .filter(status -> !isDiverged(status))
                .max(Comparator.comparingLong(ClusterStatus::placementEpoch).thenComparingLong(ClusterStatus::version))
                .orElse(firstView);
        this.statuses.forEach((serverId, status) -> {
            status.serverStates().forEach((id, state) -> {
                if (state == ClusterStatus.ServerState.DOWN) {
                    downServerIds.add(id);
                }
            });
            FAULT_GAUGES.stream()
                    .filter(gauge -> status.getGauge(gauge) > 0)
                    .findFirst()
                    .ifPresent(gauge -> faultsByServerId.put(serverId, gauge.replace('_', ' ')));
            for (LocalReplica replica : status.replicas()) {
                if (replica.leader()) {
                    leadersByGroupId.merge(
                            replica.groupId(),
                            new Leader(serverId, replica.term()),
                            (first, second) -> first.term() >= second.term() ? first : second);
                }
            }
        });
    }

    /** The epoch and the version of a server from an abandoned history are not comparable with the others'. */
    private static boolean isDiverged(ClusterStatus status) {
        return status.replicas().stream()
                .anyMatch(replica -> String.valueOf(replica.waitReason()).startsWith("diverged"));
    }

    ClusterStatus getView() {
        return view;
    }

    /** Returns null if the server did not answer. */
    @Nullable
    ClusterStatus getServerStatus(int serverId) {
        return statuses.get(serverId);
    }

    boolean isServerReady(int serverId) {
        ClusterStatus status = statuses.get(serverId);
        return status != null && status.ready() && !isServerDown(serverId) && findFault(serverId) == null;
    }

    /** Returns a fault such as "disk stalled", or null. Such a server reports itself as ready, because it still answers. */
    @Nullable
    String findFault(int serverId) {
        return faultsByServerId.get(serverId);
    }

    /** A server that answers this command is down too if the rest of the cluster does not hear from it. */
    boolean isServerDown(int serverId) {
        return downServerIds.contains(serverId);
    }

    /** Returns why writes are refused for lack of disk or memory, or time out on stalled disks, or null. */
    @Nullable
    String getWriteRefusal() {
        return statuses.values().stream()
                .flatMap(status -> Stream.ofNullable(status.writeRefusal()))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the servers use different tokens or placeholders. */
    boolean hasDifferingServers() {
        return !refusingIds.isEmpty()
                || statuses.values().stream().anyMatch(status -> status.getGauge("differing_servers") > 0);
    }

    /** Returns the servers that refuse the token, or know that their settings are not the most common ones. */
    List<Integer> getDifferingServerIds() {
        return Stream.concat(
                        refusingIds.stream(),
                        statuses.values().stream()
                                .filter(status -> status.getGauge("access_settings_differ") > 0)
                                .map(ClusterStatus::serverId))
                .sorted()
                .toList();
    }

    /** Counts the servers whose data directories already require a higher cluster version than any server knows. */
    long countPartlyFinalizedServers() {
        int clusterVersion = statuses.values().stream()
                .mapToInt(ClusterStatus::getClusterVersion)
                .max()
                .orElse(0);
        return statuses.values().stream()
                .filter(status ->
                        status.getClusterVersion() > 0 && status.getGauge("min_cluster_version") > clusterVersion)
                .count();
    }

    /** Returns the distinct releases of the servers that answered, sorted. */
    List<String> getReleases() {
        return statuses.values().stream()
                .flatMap(status -> Stream.ofNullable(status.release()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the root, then the shards. */
    List<Group> getGroups() {
        return Stream.concat(Stream.of(view.root()), view.shards().stream()).toList();
    }

    @Nullable
    Integer getLeaderId(Group group) {
        Leader leader = leadersByGroupId.get(group.id());
        if (leader != null) {
            return leader.serverId();
        }
        if (group.leader() != null && (refusingIds.contains(group.leader()) || isReachedOnlyByPeers(group.leader()))) {
            return group.leader();
        }
        // The servers answer at different moments, so during a handover neither leader may claim the group.
        return group.replicas().stream()
                .flatMap(serverId -> Stream.ofNullable(statuses.get(serverId)))
                .filter(status -> !isDiverged(status))
                .map(status -> group.id() == ClusterStatus.ROOT_GROUP_ID
                        ? status.root()
                        : status.shards().get(group.id()))
                .flatMap(reported -> Stream.ofNullable(reported.leader()))
                .filter(this::isServerReady)
                .findFirst()
                .orElse(null);
    }

    /** Behind a proxy or a firewall, the command may reach only some servers of a working cluster. */
    private boolean isReachedOnlyByPeers(int serverId) {
        return !statuses.containsKey(serverId)
                && view.ready()
                && !isServerDown(serverId)
                && view.serverStates().get(serverId) == ClusterStatus.ServerState.UP;
    }

    List<Group> getLeaderlessGroups() {
        return getGroups().stream().filter(group -> getLeaderId(group) == null).toList();
    }

    List<Group> getMovingGroups() {
        return getGroups().stream()
                .filter(group -> !Set.copyOf(group.replicas()).equals(Set.copyOf(group.targetReplicas())))
                .toList();
    }

    /** A suspended group has a leader, and accepts no write because it may lack committed entries. */
    private boolean hasSuspendedGroup() {
        return statuses.values().stream()
                .flatMap(status -> status.replicas().stream())
                .anyMatch(replica -> String.valueOf(replica.waitReason()).startsWith("suspended"));
    }

    Level getLevel() {
        if (!getLeaderlessGroups().isEmpty()
                || hasSuspendedGroup()
                || view.findRestore().isPresent()
                || view.getGauge("restore_in_progress") > 0) {
            return Level.UNAVAILABLE;
        }
        return getWriteRefusal() == null
                        && !hasDifferingServers()
                        && view.servers().stream().allMatch(server -> isServerReady(server.id()))
                ? Level.HEALTHY
                : Level.DEGRADED;
    }
}
