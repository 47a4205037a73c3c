package io.stitchgraph.protocol.job;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.cluster.Pacer;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.protocol.message.Messenger;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Runs bulk-synchronous jobs: the coordinators that this server has started, and the workers that any coordinator has
 * assigned to it. docs/internals/restitch.md describes the protocol. Owned by the event loop.
 */
public final class JobHost {
    /** 40 MB/s, which is below the speed of a slow link, so that no queue forms ahead of a check's frames. */
    private static final long PACED_NANOS_PER_BYTE = 25;

    private final int serverId;
    private final Platform platform;
    private final Messenger messenger;
    private final LongSupplier freeMemoryBytes;
    private final Predicate<Assignment> needsReassignment;
    private final Pacer networkPacer;
    private final Pacer loopPacer;
    private final JobBudget budget = new JobBudget();
    private final Map<JobKind, JobProgram.Factory> factories = new EnumMap<>(JobKind.class);
    private final Map<Long, Job> jobs = new LinkedHashMap<>();
    private final Map<Long, WorkerGroup> groups = new LinkedHashMap<>();
    private boolean isTickScheduled;

    /**
     * @param hasChecks whether the cluster serves checks, to which jobs yield
     * @param freeMemoryBytes the memory outside the heap that the label indexes leave for all jobs of this server
     * @param needsReassignment see {@link WorkerPlanner#needsReassignment}
     */
    public JobHost(
            int serverId,
            Platform platform,
            Messenger messenger,
            BooleanSupplier hasChecks,
            LongSupplier freeMemoryBytes,
            Predicate<Assignment> needsReassignment) {
        this.serverId = serverId;
        this.platform = platform;
        this.messenger = messenger;
        this.freeMemoryBytes = freeMemoryBytes;
        this.needsReassignment = needsReassignment;
        networkPacer = new Pacer(platform.loop(), hasChecks);
        loopPacer = new Pacer(platform.loop(), hasChecks);
    }

    public void registerProgram(JobKind kind, JobProgram.Factory factory) {
        factories.put(kind, factory);
    }

    /**
     * Starts one worker for each assignment. The caller must close the job unless it fails.
     *
     * @param onFailure runs at most once, after the job has been closed
     */
    public Job startJob(JobKind kind, List<Assignment> assignments, byte[] parameters, Consumer<JobFailure> onFailure) {
        long jobId = platform.random().nextLong();
        var job = new Job(this, jobId, new JobMessage.Start(kind, List.copyOf(assignments), parameters), onFailure);
        jobs.put(jobId, job);
        scheduleTick();
        return job;
    }

    /** Returns the memory outside the heap that this server's workers hold. */
    public long getMemoryBytes() {
        return budget.getUsedMemoryBytes();
    }

    public void handleMessage(int senderId, JobMessage message) {
        Job job = jobs.get(message.jobId());
        WorkerGroup group = groups.get(message.jobId());
        switch (message.body()) {
            case JobMessage.Status status when job != null -> job.handleStatus(senderId, status);
            case JobMessage.Failure failure when job != null -> job.fail(failure.failure());
            case JobMessage.Status _ -> send(senderId, message.jobId(), new JobMessage.Stop());
            case JobMessage.Failure _ -> {}
            case JobMessage.Start start when group == null -> startGroup(senderId, message.jobId(), start);
            case JobMessage.Poll _
            when group == null ->
                send(
                        senderId,
                        message.jobId(),
                        new JobMessage.Failure(new JobFailure(
                                JobFailure.Cause.UNAVAILABLE,
                                serverId,
                                "server " + serverId + " has lost its workers")));
            default -> {
                if (group != null) {
                    group.handleMessage(message.body());
                }
            }
        }
    }

    int getServerId() {
        return serverId;
    }

    Platform getPlatform() {
        return platform;
    }

    /** Runs send, which sends byteCount bytes, once the workers' share of the network allows it. */
    void paceTransfer(int byteCount, Runnable send) {
        networkPacer.submitTask(() -> {
            send.run();
            return PACED_NANOS_PER_BYTE * byteCount;
        });
    }

    Pacer getLoopPacer() {
        return loopPacer;
    }

    JobBudget getBudget() {
        return budget;
    }

    boolean needsReassignment(Assignment assignment) {
        return needsReassignment.test(assignment);
    }

    void send(int destinationId, long jobId, JobMessage.Body body) {
        messenger.send(destinationId, new JobMessage(jobId, body));
    }

    void removeJob(long jobId) {
        jobs.remove(jobId);
    }

    void removeGroup(long jobId) {
        groups.remove(jobId);
    }

    private void startGroup(int coordinatorId, long jobId, JobMessage.Start start) {
        updateBudget();
        var group = new WorkerGroup(this, jobId, coordinatorId, start.assignments());
        groups.put(jobId, group);
        group.startWorkers(requireNonNull(factories.get(start.kind())), start.parameters());
        scheduleTick();
    }

    private void updateBudget() {
        budget.setLimits(freeMemoryBytes.getAsLong(), platform.diskBudget().getSpareBytes());
        platform.cacheBudget().setJobBytes(groups.isEmpty() ? 0 : getMemoryBytes());
    }

    private void scheduleTick() {
        if (!isTickScheduled && !(jobs.isEmpty() && groups.isEmpty())) {
            isTickScheduled = true;
            platform.loop().schedule(JobTimeouts.TICK_NANOS, this::handleTick);
        }
    }

    /** Timeouts count ticks and not time, so a pause of this process does not expire them. */
    private void handleTick() {
        isTickScheduled = false;
        List.copyOf(jobs.values()).forEach(Job::handleTick);
        List.copyOf(groups.values()).forEach(WorkerGroup::handleTick);
        updateBudget();
        scheduleTick();
    }
}
