package io.stitchgraph.protocol;

import io.stitchgraph.protocol.api.HandoverState;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.SpeedVerdict;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells whether this server should get work, and whether the cluster can do without it. Used on the event loop. */
record Lifecycle(ServerContext context, LocalReplicas replicas) {
    /** Returns false until the cluster sends this server its share of the work, and again once it is about to leave. */
    boolean isInService() {
        ClusterView view = context.view();
        // A gateway needs no disk, and a stall of all disks must not take all gateways out of service.
        return view.isReady()
                && view.getDivergence() == null
                && (!view.getUnreadyIds().contains(context.serverId())
                        || view.getDiskHealth().isStalled())
                && view.getPlacement().servers().stream().anyMatch(server -> server.id() == context.serverId());
    }

    /**
     * Returns why stopping this server now would stop a group, slow down its writes or restart a load, or null.
     *
     * @param exhaustionIds the servers that lack disk space or memory
     * @param slowServers the cause for each slow server, by id
     */
    @Nullable
    String findRestartBlocker(List<Integer> exhaustionIds, Map<Integer, SpeedVerdict.Cause> slowServers) {
        String slownessBlocker = null;
        for (Map.Entry<Integer, Replica> entry : getReplicas().entrySet()) {
            List<Integer> voterIds = entry.getValue().getVoters();
            List<Integer> peerIds = listAblePeers(entry.getValue()).stream()
                    .filter(id ->
                            !exhaustionIds.contains(id) && entry.getValue().isPeerIntact(id))
                    .toList();
            if (!voterIds.contains(context.serverId())) {
                continue;
            }
            String groupName = entry.getKey() == Placement.ROOT ? "the root group" : "shard " + entry.getKey();
            if (peerIds.size() <= voterIds.size() / 2) {
                return "%s would lose its majority: of its voters %s, the others that are ready, intact and have room are %s"
                        .formatted(groupName, voterIds, peerIds);
            }
            // Without a fast majority the writes are slow already, and the restart may be part of the remedy.
            List<Integer> slowIds =
                    peerIds.stream().filter(slowServers::containsKey).toList();
            if (!slowServers.containsKey(context.serverId())
                    && peerIds.size() - slowIds.size() == voterIds.size() / 2) {
                slownessBlocker = "every write of %s would wait for server %d, which is slow with cause=%s"
                        .formatted(groupName, slowIds.getFirst(), slowServers.get(slowIds.getFirst()));
            }
        }
        return slownessBlocker != null ? slownessBlocker : describeRunningLoad();
    }

    /** A restart with more memory may be the remedy for exhausted memory, so a load does not block it. */
    private @Nullable String describeRunningLoad() {
        return context.view().getOperations().records().stream()
                .filter(record ->
                        record.getKind() == OperationKind.LOAD && record.state() == OperationRecord.State.RUNNING)
                .filter(_ -> context.view().getExhaustion() == null)
                .map(record ->
                        "the bulk load with operationId=%s is being labeled, and a restart would begin that again"
                                .formatted(record.formatPublicId()))
                .findFirst()
                .orElse(null);
    }

    HandoverState getHandoverState() {
        List<Replica> localReplicas = List.copyOf(getReplicas().values());
        List<Replica> sharedReplicas = localReplicas.stream()
                .filter(replica -> !listAblePeers(replica).isEmpty())
                .toList();
        // During an election, this server's vote may be needed.
        if (sharedReplicas.stream()
                .map(Replica::getLeaderId)
                .anyMatch(leaderId -> leaderId == context.serverId() || leaderId == Replica.NO_LEADER)) {
            return HandoverState.IN_PROGRESS;
        }
        boolean hasSuccessor = localReplicas.isEmpty()
                ? context.view().getPlacement().servers().stream()
                        .map(ServerAddress::id)
                        .anyMatch(this::isAblePeer)
                : !sharedReplicas.isEmpty();
        return hasSuccessor ? HandoverState.COMPLETE : HandoverState.NO_SUCCESSOR;
    }

    private List<Integer> listAblePeers(Replica replica) {
        return replica.listCurrentPeers().stream().filter(this::isAblePeer).toList();
    }

    private boolean isAblePeer(int serverId) {
        return serverId != context.serverId() && !context.view().getUnreadyIds().contains(serverId);
    }

    private Map<Integer, Replica> getReplicas() {
        Map<Integer, Replica> replicasByGroup = new TreeMap<>();
        replicas.getShards().forEach((shardId, shard) -> replicasByGroup.put(shardId, shard.getReplica()));
        Replica root = replicas.findReplica(Placement.ROOT);
        if (root != null) {
            replicasByGroup.put(Placement.ROOT, root);
        }
        return replicasByGroup;
    }
}
