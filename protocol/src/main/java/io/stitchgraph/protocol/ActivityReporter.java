package io.stitchgraph.protocol;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.JobRunner;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.storage.edge.EdgeStore;
import java.util.Set;
import java.util.TreeSet;

/** Names the background work that a server has in progress. Unlike the status, it is cheap enough to poll. */
record ActivityReporter(ServerContext context, LocalReplicas replicas, JobRunner jobs) {
    Set<String> listActivities() {
        Set<String> activities = new TreeSet<>();
        if (context.platform().diskBudget().getMergeBudget().isPermitHeld()) {
            activities.add("full merge");
        }
        if (replicas.isWritingSnapshot()) {
            activities.add("snapshot write");
        }
        replicas.getShards().values().forEach(shard -> addShardActivities(shard, activities));
        RootReplica root = replicas.getRoot();
        if (root != null) {
            root.getReplica().addActivities(activities);
        }
        jobs.addActivities(activities);
        return activities;
    }

    private void addShardActivities(ShardReplica shard, Set<String> activities) {
        shard.addActivities(activities);
        if (!shard.getRecoveryPosition().isLoaded()) {
            activities.add("label restore");
        }
        EdgeStore store = shard.findEdgeStore();
        if (store == null) {
            return;
        }
        for (long operationId : store.listStages()) {
            OperationRecord record = context.view().getOperations().findRecord(operationId);
            if (record != null && record.state() == OperationRecord.State.UPLOADING) {
                activities.add("upload");
            } else if (record != null && record.state() == OperationRecord.State.DONE) {
                activities.add("stage commit");
            }
        }
    }
}
