package io.stitchgraph.protocol.audit;

import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.job.JobProgram;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import java.util.Iterator;
import java.util.List;

/**
 * The audit's worker on any replica. The first command returns the digest of its {@link ServedLabels}. The second has
 * heavy components, and returns the {@link Mismatches} of this server's gateway for them.
 */
sealed class ReplicaAuditor implements JobProgram permits ShardAuditor {
    private static final long SUMMARY_TIMEOUT_MILLIS = 10_000;
    private static final Summary NO_SUMMARY = new Summary(0, 0, ShardSet.EMPTY);

    final Worker worker;
    final AuditSource source;
    final long version;
    final ReplicaReader reader;
    final ServedLabels served;

    ReplicaAuditor(Worker worker, AuditSource source, long version) {
        this.worker = worker;
        this.source = source;
        this.version = version;
        reader = source.createReader(worker);
        served = new ServedLabels(worker, reader, source.context().partitioner(), version);
    }

    @Override
    public void runCommand(ByteReader command) {
        if (!command.hasRemaining()) {
            auditReplica();
            return;
        }
        List<ComputedComponent> components = command.readList(ComputedComponent::decode);
        var mismatches = new Mismatches();
        compareWithGateway(components.iterator(), mismatches, () -> {
            var writer = new ByteWriter();
            mismatches.encode(writer);
            worker.finishCommand(writer.toByteArray());
        });
    }

    void auditReplica() {
        Runnable finish = () -> worker.finishCommand(
                new ByteWriter().writeLong(served.getDigest()).toByteArray());
        reader.waitForVersion(version, () -> served.readAll(_ -> {}, (_, _) -> {}, finish));
    }

    final void compareWithGateway(Iterator<ComputedComponent> components, Mismatches mismatches, Runnable next) {
        if (!components.hasNext()) {
            next.run();
            return;
        }
        ComputedComponent component = components.next();
        worker.<Summary>callOnLoop(
                onDone -> source.gateway()
                        .readSummary(component.label(), version, SUMMARY_TIMEOUT_MILLIS, new Callback<>() {
                            @Override
                            public void handleSuccess(Summary summary) {
                                onDone.accept(summary);
                            }

                            @Override
                            public void handleFailure(ErrorCode code, String message) {
                                if (code == ErrorCode.INVALID_ARGUMENT) {
                                    onDone.accept(NO_SUMMARY);
                                } else {
                                    worker.failJob(
                                            JobFailure.Cause.UNAVAILABLE,
                                            "its gateway cannot read a summary: " + message);
                                }
                            }
                        }),
                summary -> {
                    component.compareTotals(
                            summary.size(),
                            summary.bannedCount(),
                            source.context().serverId(),
                            mismatches);
                    compareWithGateway(components, mismatches, next);
                });
    }
}
