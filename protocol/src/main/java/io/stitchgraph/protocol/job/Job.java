package io.stitchgraph.protocol.job;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.WorkerReport;
import io.stitchgraph.protocol.message.JobMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's side of a job: it starts the workers, sends them commands and releases their barriers. All state is
 * in memory, so any fault ends the job, and the caller starts another. Owned by the event loop.
 *
 * <p>Each tick polls every server, and the answers trigger the retransmissions. A server's event loop answers, so a
 * slow worker does not time out. A server that has lost its workers cannot pass a barrier, because its incarnation has
 * changed. A disk that stays stalled ends the job if other replicas can run its workers. {@link JobTimeouts} extends both timeouts.
 */
public final class Job implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Job.class);
    private static final int TIMEOUT_TICKS = 30;

    /** A new attempt repeats all work, so one long sync on a busy disk must not end this one. */
    private static final int STALL_TIMEOUT_TICKS = 200;

    private static final Map<String, ToLongFunction<WorkerReport>> USAGE_FIGURES = Map.of(
            "BusyMillis",
            report -> report.busyNanos() / 1_000_000,
            "TrafficBytes",
            report -> report.sentBytes() + report.receivedBytes(),
            "MemoryBytes",
            WorkerReport::memoryBytes,
            "SpilledBytes",
            WorkerReport::spilledBytes);

    private static final class Member {
        final List<Integer> workerIds = new ArrayList<>();

        @Nullable
        Long incarnation;

        boolean hasArrived;
        int silentTicks;
        int stalledTicks;
    }

    private final JobHost host;
    private final long jobId;
    private final JobMessage.Start start;
    private final Consumer<JobFailure> onFailure;
    private final Map<Integer, Member> members = new TreeMap<>();
    private final byte[][] values;
    private final WorkerReport[] reports;
    private JobMessage.@Nullable Release lastRelease;
    private byte @Nullable [] unsentCommand;
    private @Nullable Consumer<List<byte[]>> onResults;
    private long ageTicks;
    private int barrier;
    private int arrivedCount;
    private boolean isClosed;

    Job(JobHost host, long jobId, JobMessage.Start start, Consumer<JobFailure> onFailure) {
        this.host = host;
        this.jobId = jobId;
        this.start = start;
        this.onFailure = onFailure;
        int workerCount = start.assignments().size();
        values = new byte[workerCount][];
        reports = new WorkerReport[workerCount];
        for (int workerId = 0; workerId < workerCount; workerId++) {
            members.computeIfAbsent(start.assignments().get(workerId).serverId(), _ -> new Member())
                    .workerIds
                    .add(workerId);
            reports[workerId] = new WorkerReport(workerId, 0, 0, 0, 0, 0, 0);
        }
        sendToAllMembers(start);
    }

    /** Runs command on every worker, and passes their results by worker id. Only one command may be in progress. */
    public void runCommand(byte[] command, Consumer<List<byte[]>> onDone) {
        if (onResults != null) {
            throw new IllegalStateException("jobId=" + jobId + " has a command in progress");
        }
        onResults = onDone;
        unsentCommand = command;
        sendCommand();
    }

    public List<Assignment> getAssignments() {
        return start.assignments();
    }

    /** Returns the last report of each worker, by worker id. */
    public List<WorkerReport> getReports() {
        return List.of(reports);
    }

    /** Returns the mean of the workers' progress, from 0 to 1. */
    public double getProgress() {
        return getReports().stream().mapToInt(WorkerReport::progressPermille).sum() / (1000.0 * reports.length);
    }

    /** Logs what each worker has used, and returns the mean and the maximum of each figure for an operation's result. */
    public Map<String, Long> reportUsage() {
        for (WorkerReport report : reports) {
            LOGGER.info("{} on {}: {}", start.kind(), getAssignments().get(report.workerId()), report);
        }
        Map<String, Long> usage = new TreeMap<>();
        USAGE_FIGURES.forEach((name, getFigure) -> {
            LongSummaryStatistics figures =
                    getReports().stream().mapToLong(getFigure).summaryStatistics();
            usage.put("meanWorker" + name, Math.round(figures.getAverage()));
            usage.put("maxWorker" + name, figures.getMax());
        });
        return usage;
    }

    public int getBarrierCount() {
        return barrier;
    }

    /** Stops the workers, which frees their memory. No callback runs afterwards. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            sendToAllMembers(new JobMessage.Stop());
            host.removeJob(jobId);
        }
    }

    void handleTick() {
        ageTicks++;
        members.forEach((serverId, member) -> {
            member.stalledTicks = needsReassignment(member) ? member.stalledTicks + 1 : 0;
            if (isClosed) {
                return;
            } else if (JobTimeouts.hasExpired(++member.silentTicks, TIMEOUT_TICKS, ageTicks)) {
                fail(new JobFailure(JobFailure.Cause.UNAVAILABLE, serverId, "server " + serverId + " is silent"));
            } else if (JobTimeouts.hasExpired(member.stalledTicks, STALL_TIMEOUT_TICKS, ageTicks)) {
                fail(new JobFailure(
                        JobFailure.Cause.UNAVAILABLE, serverId, "the disk of server " + serverId + " has stalled"));
            } else {
                host.send(
                        serverId, jobId, member.incarnation == null ? start : new JobMessage.Poll(!member.hasArrived));
            }
        });
    }

    void handleStatus(int serverId, JobMessage.Status status) {
        Member member = members.get(serverId);
        if (member == null) {
            return;
        }
        if (member.incarnation != null && member.incarnation != status.incarnation()) {
            fail(new JobFailure(JobFailure.Cause.UNAVAILABLE, serverId, "server " + serverId + " has restarted"));
            return;
        }
        member.incarnation = status.incarnation();
        member.silentTicks = 0;
        if (status.barrier() < barrier) {
            host.send(serverId, jobId, requireNonNull(lastRelease));
            return;
        }
        if (!member.hasArrived) {
            status.reports().forEach(report -> reports[report.workerId()] = report);
        }
        if (!member.hasArrived && !status.values().isEmpty()) {
            member.hasArrived = true;
            IntStream.range(0, member.workerIds.size())
                    .forEach(index -> values[member.workerIds.get(index)] =
                            status.values().get(index));
            if (++arrivedCount == members.size()) {
                completeBarrier(status.isResult());
            }
        }
    }

    void fail(JobFailure failure) {
        close();
        onFailure.accept(failure);
    }

    private boolean needsReassignment(Member member) {
        return member.workerIds.stream().map(start.assignments()::get).allMatch(host::needsReassignment);
    }

    private void completeBarrier(boolean isResult) {
        if (!isResult) {
            var writer = new ByteWriter().writeList(List.of(values), (value, out) -> out.writeBytes(value));
            releaseBarrier(false, writer.toByteArray());
        } else if (barrier == 0) {
            sendCommand();
        } else {
            Consumer<List<byte[]>> onDone = requireNonNull(onResults);
            onResults = null;
            onDone.accept(List.of(values));
        }
    }

    private void sendCommand() {
        byte[] command = unsentCommand;
        if (command != null && arrivedCount == members.size() && !isClosed) {
            unsentCommand = null;
            releaseBarrier(true, command);
        }
    }

    private void releaseBarrier(boolean isCommand, byte[] payload) {
        lastRelease = new JobMessage.Release(barrier++, isCommand, payload);
        arrivedCount = 0;
        members.values().forEach(member -> member.hasArrived = false);
        sendToAllMembers(lastRelease);
    }

    private void sendToAllMembers(JobMessage.Body body) {
        members.keySet().forEach(serverId -> host.send(serverId, jobId, body));
    }
}
