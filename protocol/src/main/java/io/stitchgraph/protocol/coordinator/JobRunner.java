package io.stitchgraph.protocol.coordinator;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationProgress;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRecord.Attempt;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationTable;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an {@link OperationJob} while the table names this process as its coordinator. It repeats each request to the
 * root until the table shows its effect. Owned by the event loop.
 */
public final class JobRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);
    private static final long HEARTBEAT_NANOS = 250 * MILLISECOND;

    private final ServerContext context;
    private final RootCaller root;
    private final Map<OperationKind, OperationJob.Factory> factories = new EnumMap<>(OperationKind.class);
    private final CoalescingTask task;
    private long token = Attempt.UNCLAIMED;
    private @Nullable Run run;
    private boolean isCalling;

    public JobRunner(ServerContext context, RootCaller root) {
        this.context = context;
        this.root = root;
        task = new CoalescingTask(context, this::followTable);
        context.view().addOperationListener(task::runSoon);
    }

    /** Replaces the factory of kind. */
    public void registerJob(OperationKind kind, OperationJob.Factory factory) {
        factories.put(kind, factory);
    }

    /** Adds the phase of the job that this server coordinates. */
    public void addActivities(Set<String> activities) {
        if (run != null && !run.isClosed) {
            activities.add(run.phase);
        }
    }

    private void followTable() {
        OperationTable table = context.view().getOperations();
        if (run != null && !table.isCurrent(run.id, run.attemptNumber, run.recoveryRevision)) {
            run.closeJob();
            run = null;
        }
        OperationRecord record = table.records().stream()
                .filter(other -> other.state() == OperationRecord.State.RUNNING
                        && other.attempt().coordinatorId() == context.serverId())
                .findFirst()
                .orElse(null);
        if (record == null) {
            return;
        }
        task.runWithin(HEARTBEAT_NANOS);
        OperationRequest request = advanceAttempt(record);
        if (!isCalling) {
            isCalling = true;
            root.callRoot(request, _ -> {
                isCalling = false;
                boolean hasNewEnd = run != null && run.end != null && !run.end.equals(request);
                if (hasNewEnd || context.view().getOperations().revision() > table.revision()) {
                    task.runSoon();
                }
            });
        }
    }

    /** Returns what the root must hear about the attempt of record. */
    private OperationRequest advanceAttempt(OperationRecord record) {
        Attempt attempt = record.attempt();
        if (attempt.token() == Attempt.UNCLAIMED) {
            if (token == Attempt.UNCLAIMED) {
                token = context.platform().random().nextLong() | 1;
            }
            return new OperationChange.Claim(record.id(), attempt.number(), context.serverId(), token);
        }
        if (attempt.token() != token) {
            return new OperationChange.Retry(
                    record.id(), attempt.number(), "its coordinator, server " + context.serverId() + ", restarted");
        }
        Run current = run;
        if (current == null) {
            current = new Run(record);
            run = current;
            current.startJob(record);
        }
        if (current.end != null) {
            current.closeJob();
            return current.end;
        }
        long elapsedMillis = (context.getNanoTime() - current.startNanos) / MILLISECOND;
        return new OperationRequest.ReportProgress(
                record.id(), attempt.number(), new OperationProgress(current.phase, current.fraction, elapsedMillis));
    }

    /** One attempt in this process. */
    private final class Run implements OperationJob.Listener {
        final long id;
        final int attemptNumber;
        final long recoveryRevision;
        final long startNanos = context.getNanoTime();
        String phase = "starting";
        double fraction;
        boolean isClosed;

        @Nullable
        OperationJob job;

        @Nullable
        OperationChange end;

        Run(OperationRecord record) {
            id = record.id();
            attemptNumber = record.attempt().number();
            recoveryRevision = record.recoveryRevision();
        }

        void startJob(OperationRecord record) {
            LOGGER.info("Attempt {} of {} {} starts here", attemptNumber, record.getKind(), record.formatPublicId());
            OperationJob.Factory factory = factories.get(record.getKind());
            if (factory == null) {
                fail("server " + context.serverId() + " has no job for kind=" + record.getKind());
            } else {
                job = factory.startJob(record, this);
            }
        }

        void closeJob() {
            if (!isClosed) {
                isClosed = true;
                if (job != null) {
                    job.close();
                }
            }
        }

        @Override
        public void reportProgress(String newPhase, double newFraction) {
            phase = newPhase;
            fraction = Double.isNaN(newFraction) ? fraction : Math.clamp(newFraction, 0.0, 1.0);
        }

        @Override
        public void complete(OperationResult result) {
            endWith(new OperationChange.Complete(id, attemptNumber, result));
        }

        @Override
        public void retry(String reason) {
            endWith(new OperationChange.Retry(id, attemptNumber, reason));
        }

        @Override
        public void fail(String reason) {
            endWith(new OperationChange.Fail(id, reason));
        }

        private void endWith(OperationChange change) {
            if (end == null && !isClosed) {
                end = change;
                task.runSoon();
            }
        }
    }
}
