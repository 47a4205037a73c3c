package io.stitchgraph.protocol.audit;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.job.Job;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.job.WorkerPlanner;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.operation.OperationResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates the audit of one version. One job recomputes the components on one replica of each shard ({@link
 * ShardAuditor}). A second takes a digest of every other replica ({@link ReplicaAuditor}). After a fault both start
 * again, on other replicas. Owned by the event loop.
 */
public final class AuditJob implements OperationJob {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditJob.class);
    private static final long PROGRESS_PERIOD_NANOS = 200 * MILLISECOND;

    /** The replicas of a server that has failed this often are not checked. */
    private static final int MAX_SERVER_FAILURE_COUNT = 2;

    /** After this many failures the attempt ends, so that the root can name another coordinator. */
    private static final int MAX_FAILURE_COUNT = 8;

    private final ClusterView view;
    private final JobHost host;
    private final long version;
    private final Listener listener;
    private final CoalescingTask progressTask;
    private final List<Integer> failedServerIds = new ArrayList<>();

    /** The shards' job, and then the other replicas' if there are any. */
    private final List<Job> jobs = new ArrayList<>();

    private int uncheckedReplicaCount;

    private AuditJob(ServerContext context, JobHost host, long version, Listener listener) {
        this.view = context.view();
        this.host = host;
        this.version = version;
        this.listener = listener;
        progressTask = new CoalescingTask(context, this::reportProgress);
        startJobs();
        reportProgress();
    }

    /** Registers the workers' programs with host, and returns the factory of coordinators. */
    public static Factory registerPrograms(JobHost host, AuditSource source) {
        host.registerProgram(
                JobKind.AUDIT, (worker, parameters) -> new ShardAuditor(worker, source, parameters.readVarint()));
        host.registerProgram(
                JobKind.REPLICA_DIGEST,
                (worker, parameters) -> new ReplicaAuditor(worker, source, parameters.readVarint()));
        return (record, listener) ->
                new AuditJob(source.context(), host, record.definition().version(), listener);
    }

    @Override
    public void close() {
        progressTask.close();
        closeJobs();
    }

    private void closeJobs() {
        jobs.forEach(Job::close);
        jobs.clear();
    }

    private void startJobs() {
        List<Assignment> shards = WorkerPlanner.assignShards(view, failedServerIds);
        List<Assignment> otherReplicas = new ArrayList<>();
        uncheckedReplicaCount = 0;
        for (Assignment shard : shards) {
            for (int serverId : view.getHosts(shard.shardId())) {
                if (serverId == shard.serverId()) {
                    continue;
                }
                if (view.getDownServerIds().contains(serverId)
                        || view.getStalledServerIds().contains(serverId)
                        || Collections.frequency(failedServerIds, serverId) >= MAX_SERVER_FAILURE_COUNT) {
                    uncheckedReplicaCount++;
                } else {
                    otherReplicas.add(new Assignment(shard.shardId(), serverId));
                }
            }
        }
        byte[] parameters = new ByteWriter().writeVarint(version).toByteArray();
        jobs.add(host.startJob(JobKind.AUDIT, shards, parameters, this::handleFailure));
        if (!otherReplicas.isEmpty()) {
            jobs.add(host.startJob(JobKind.REPLICA_DIGEST, otherReplicas, parameters, this::handleFailure));
        }
        runCommand(new byte[0], this::compareReplicas);
    }

    /** Passes the results of the shards' workers, and then those of the other replicas'. */
    private void runCommand(byte[] command, Consumer<List<byte[]>> onDone) {
        Map<Integer, List<byte[]>> resultsByJob = new TreeMap<>();
        for (Job job : jobs) {
            job.runCommand(command, results -> {
                resultsByJob.put(jobs.indexOf(job), results);
                if (resultsByJob.size() == jobs.size()) {
                    onDone.accept(
                            resultsByJob.values().stream().flatMap(List::stream).toList());
                }
            });
        }
    }

    private void compareReplicas(List<byte[]> results) {
        List<Assignment> assignments =
                jobs.stream().flatMap(job -> job.getAssignments().stream()).toList();
        List<ShardFindings> shards = results.stream()
                .limit(jobs.getFirst().getAssignments().size())
                .map(ShardFindings::decodeBytes)
                .toList();
        var mismatches = new Mismatches();
        shards.forEach(shard -> mismatches.addAll(shard.mismatches()));
        for (int index = shards.size(); index < results.size(); index++) {
            int shardId = assignments.get(index).shardId();
            if (new ByteReader(results.get(index)).readLong()
                    != shards.get(shardId).digest()) {
                mismatches.addMismatch(
                        "different replicas: the labels, bans or totals of shard %d on server %d differ from those on server %d"
                                .formatted(
                                        shardId,
                                        assignments.get(index).serverId(),
                                        assignments.get(shardId).serverId()));
            }
        }
        List<ComputedComponent> largest = ComputedComponent.selectLargest(shards.stream()
                .flatMap(shard -> shard.largestHeavyComponents().stream())
                .toList());
        runCommand(
                new ByteWriter().writeList(largest, ComputedComponent::encode).toByteArray(), gatewayResults -> {
                    gatewayResults.forEach(result -> mismatches.addAll(Mismatches.decode(new ByteReader(result))));
                    completeAudit(shards, mismatches);
                });
    }

    private void completeAudit(List<ShardFindings> shards, Mismatches mismatches) {
        Map<String, Long> counts = new TreeMap<>(jobs.getFirst().reportUsage());
        for (ShardFindings shard : shards) {
            counts.merge("edgeCount", shard.edgeCount(), Long::sum);
            counts.merge("nodeCount", shard.nodeCount(), Long::sum);
            counts.merge("componentCount", shard.componentCount(), Long::sum);
            counts.merge("largestComponentSize", shard.largestSize(), Math::max);
        }
        counts.put(OperationResult.MISMATCH_COUNT, mismatches.getCount());
        counts.put("uncheckedReplicaCount", (long) uncheckedReplicaCount);
        closeJobs();
        listener.complete(new OperationResult(version, counts, mismatches.getDescriptions()));
    }

    private void handleFailure(JobFailure failure) {
        closeJobs();
        failedServerIds.add(failure.serverId());
        if (failure.cause() != JobFailure.Cause.UNAVAILABLE) {
            listener.fail(failure.message());
        } else if (failedServerIds.size() == MAX_FAILURE_COUNT) {
            listener.retry(failure.message());
        } else {
            LOGGER.info("The audit of version {} starts again: {}", version, failure.message());
            startJobs();
        }
    }

    private void reportProgress() {
        if (!jobs.isEmpty()) {
            double fraction = jobs.getFirst().getProgress();
            listener.reportProgress(
                    fraction < ShardAuditor.LABELING_END ? "labeling edges" : "comparing labels", fraction);
            progressTask.runWithin(PROGRESS_PERIOD_NANOS);
        }
    }
}
