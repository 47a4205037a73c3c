package io.stitchgraph.protocol.audit;

import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.shard.ShardReplica;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What an audit reads on one server. Its functions are called on the event loop. */
public record AuditSource(
        ServerContext context, IntFunction<@Nullable ShardReplica> localShards, SummaryReader gateway) {
    /** Reads a summary as the gateway does for a client. */
    public interface SummaryReader {
        void readSummary(long label, long version, long timeoutMillis, Callback<Summary> callback);
    }

    ReplicaReader createReader(Worker worker) {
        return new ReplicaReader(worker, context.platform().loop(), () -> localShards.apply(worker.getShardId()));
    }
}
