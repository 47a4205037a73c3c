package io.stitchgraph.protocol.load;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lets one server coordinate bulk loads and run their workers. Owned by the event loop. */
public final class BulkLoads implements OperationJob.Factory {
    private final ServerContext context;
    private final Gateway gateway;
    private final JobHost jobHost;

    /** The server that failed the last attempt that was coordinated here. */
    private final SequencedSet<Integer> suspectIds = new LinkedHashSet<>();

    private final Map<Integer, ReverseProgress> reverseProgressByShard = new HashMap<>();

    /** @param freeMemoryBytes what the label indexes leave of this server's memory, for themselves and for jobs */
    public BulkLoads(
            ServerContext context,
            Gateway gateway,
            JobHost jobHost,
            IntFunction<@Nullable ShardReplica> localShards,
            LongSupplier freeMemoryBytes) {
        this.context = context;
        this.gateway = gateway;
        this.jobHost = jobHost;
        LongSupplier spareReplicaBytes = () -> {
            long replicaCount = IntStream.range(0, context.settings().shardCount())
                    .filter(shardId -> localShards.apply(shardId) != null)
                    .count();
            return (freeMemoryBytes.getAsLong() - jobHost.getMemoryBytes()) / Math.max(replicaCount, 1);
        };
        jobHost.registerProgram(JobKind.LOAD, (worker, parameters) -> {
            var replica =
                    new ReplicaReader(worker, context.platform().loop(), () -> localShards.apply(worker.getShardId()));
            long operationId = parameters.readVarint();
            long recoveryRevision = parameters.readVarint();
            ReverseProgress progress = reverseProgressByShard.compute(
                    worker.getShardId(),
                    (_, known) -> known != null && known.isValidFor(operationId, recoveryRevision)
                            ? known
                            : new ReverseProgress(operationId, recoveryRevision));
            return new LoadProgram(context, worker, progress, gateway, replica, spareReplicaBytes);
        });
    }

    @Override
    public OperationJob startJob(OperationRecord record, OperationJob.Listener listener) {
        if (record.attempt().number() == 1) {
            suspectIds.clear();
        }
        var job = new BulkLoadJob(context, gateway, jobHost, record, listener, suspectIds);
        job.sealEdges();
        return job;
    }
}
