package io.stitchgraph.protocol.removal;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.removal.full.RemovalProgram;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Lets one server coordinate removals and run their workers. Owned by the event loop. */
public final class Removals implements OperationJob.Factory {
    private final ServerContext context;
    private final Gateway gateway;
    private final JobHost jobHost;

    /** The servers that failed the last attempts that were coordinated here. */
    private final SequencedSet<Integer> suspectIds = new LinkedHashSet<>();

    public Removals(
            ServerContext context, Gateway gateway, JobHost jobHost, IntFunction<@Nullable ShardReplica> localShards) {
        this.context = context;
        this.gateway = gateway;
        this.jobHost = jobHost;
        jobHost.registerProgram(JobKind.REMOVAL, (worker, parameters) -> {
            var replica =
                    new ReplicaReader(worker, context.platform().loop(), () -> localShards.apply(worker.getShardId()));
            return new RemovalProgram(context, worker, gateway, replica, parameters);
        });
    }

    @Override
    public OperationJob startJob(OperationRecord record, OperationJob.Listener listener) {
        if (record.attempt().number() == 1) {
            suspectIds.clear();
        }
        var job = new RemovalJob(context, gateway, jobHost, record, listener, suspectIds);
        job.readRemovals();
        return job;
    }
}
