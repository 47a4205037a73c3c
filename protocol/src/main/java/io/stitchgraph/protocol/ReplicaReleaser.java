package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.ReleaseMessage;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.host.ReplicationHost;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Decides when the files of a replica that the placement has moved away may be deleted. The placement alone does not show
 * that, because it may come from a disk of another age. The group itself must have committed a membership without this
 * server, and every entry that is committed here. Owned by the event loop.
 */
final class ReplicaReleaser {
    private static final long QUERY_PERIOD_NANOS = 500 * MILLISECOND;

    private final ServerContext context;
    private final ReplicationHost host;
    private final IntConsumer deleteReplica;
    private final CoalescingTask queryTask;
    private final Set<Integer> retainedGroupIds = new TreeSet<>();

    ReplicaReleaser(ServerContext context, ReplicationHost host, IntConsumer deleteReplica) {
        this.context = context;
        this.host = host;
        this.deleteReplica = deleteReplica;
        queryTask = new CoalescingTask(context, this::sendQueries);
    }

    /** Sets the groups whose replicas are stored here, stopped, and no longer in the placement. */
    void setRetainedGroups(List<Integer> groupIds) {
        retainedGroupIds.retainAll(groupIds);
        if (retainedGroupIds.addAll(groupIds)) {
            queryTask.runSoon();
        }
    }

    boolean hasRetainedGroups() {
        return !retainedGroupIds.isEmpty();
    }

    void handleMessage(int senderId, ReleaseMessage message) {
        switch (message) {
            case ReleaseMessage.Query query ->
                streamGrant(query.groupId(), senderId).forEach(grant -> context.send(senderId, grant));
            case ReleaseMessage.Grant(int groupId, LogPosition committed) -> {
                if (retainedGroupIds.contains(groupId) && host.isCoveredBy(groupId, committed)) {
                    retainedGroupIds.remove(groupId);
                    deleteReplica.accept(groupId);
                }
            }
        }
    }

    /** Returns every grant that this server can give to serverId. A removed server gets them with its refusal. */
    Stream<ReleaseMessage.Grant> streamGrants(int serverId) {
        return host.getStoredGroupIds().stream().flatMap(groupId -> streamGrant(groupId, serverId));
    }

    private Stream<ReleaseMessage.Grant> streamGrant(int groupId, int serverId) {
        return Stream.ofNullable(host.findCommitWithout(groupId, serverId))
                .map(committed -> new ReleaseMessage.Grant(groupId, committed));
    }

    private void sendQueries() {
        for (int groupId : retainedGroupIds) {
            context.view().getHosts(groupId).forEach(hostId -> context.send(hostId, new ReleaseMessage.Query(groupId)));
        }
        if (hasRetainedGroups()) {
            queryTask.runWithin(QUERY_PERIOD_NANOS);
        }
    }
}
