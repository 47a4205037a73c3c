package io.stitchgraph.protocol.job;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.message.JobMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One job's workers on this server, which pass each barrier together. Owned by the event loop. */
final class WorkerGroup {
    /** Longer than the coordinator's timeout, so that the coordinator names the failed server. */
    private static final int TIMEOUT_TICKS = 60;

    private static final int MIN_BLOCK_BYTES = 1 << 10;

    /** A check's frame may wait behind one block, which takes about half a millisecond at 60 MB/s. */
    private static final int MAX_BLOCK_BYTES = 32 << 10;

    /** The open blocks, one for each pair of a local and any worker, take at most this fraction of the heap. */
    private static final int HEAP_DIVISOR = 64;

    /** One buffer of each local worker takes at most this fraction of the heap in all. */
    private static final int BUFFER_HEAP_DIVISOR = 32;

    private static final int MIN_BUFFER_BYTES = 1 << 10;

    private final JobHost host;
    private final long jobId;
    private final int coordinatorId;
    private final List<Assignment> assignments;
    private final long incarnation;
    private final Map<Integer, Worker> workers = new TreeMap<>();
    private final Map<Integer, byte[]> values = new TreeMap<>();
    private @Nullable JobFailure failure;
    private int barrier;
    private boolean isResult;
    private int silentTicks;
    private long ageTicks;

    WorkerGroup(JobHost host, long jobId, int coordinatorId, List<Assignment> assignments) {
        this.host = host;
        this.jobId = jobId;
        this.coordinatorId = coordinatorId;
        this.assignments = assignments;
        incarnation = host.getPlatform().random().nextLong();
    }

    void startWorkers(JobProgram.Factory factory, byte[] parameters) {
        Map<Integer, Integer> workerCounts = new HashMap<>();
        assignments.forEach(assignment -> workerCounts.merge(assignment.serverId(), 1, Integer::sum));
        long pairCount = (long) Collections.max(workerCounts.values()) * assignments.size();
        int blockBytes = Math.clamp(
                host.getPlatform().memory().getMaxHeapBytes() / HEAP_DIVISOR / pairCount,
                MIN_BLOCK_BYTES,
                MAX_BLOCK_BYTES);
        long heapShareBytes = Math.max(
                host.getPlatform().memory().getMaxHeapBytes()
                        / BUFFER_HEAP_DIVISOR
                        / workerCounts.getOrDefault(host.getServerId(), 1),
                MIN_BUFFER_BYTES);
        for (int workerId = 0; workerId < assignments.size(); workerId++) {
            if (getServerId(workerId) == host.getServerId()) {
                workers.put(workerId, new Worker(host, this, workerId, blockBytes, heapShareBytes));
            }
        }
        workers.values()
                .forEach(worker -> worker.setProgram(factory.createProgram(worker, new ByteReader(parameters))));
        workers.keySet().forEach(workerId -> handleArrival(workerId, true, new byte[0]));
    }

    List<Assignment> getAssignments() {
        return assignments;
    }

    int getServerId(int workerId) {
        return assignments.get(workerId).serverId();
    }

    long getAgeTicks() {
        return ageTicks;
    }

    int getBarrier() {
        return barrier;
    }

    void sendToWorker(int workerId, JobMessage.Body body) {
        host.send(getServerId(workerId), jobId, body);
    }

    void handleMessage(JobMessage.Body body) {
        switch (body) {
            case JobMessage.Start _ -> handlePoll(true);
            case JobMessage.Poll poll -> handlePoll(poll.needsValues());
            case JobMessage.Release release -> handleRelease(release);
            case JobMessage.Stop _ -> close();
            case JobMessage.Block block -> callChannel(block.id().receiverId(), channel -> channel.handleBlock(block));
            case JobMessage.Probe probe ->
                callChannel(probe.id().receiverId(), channel -> channel.handleProbe(probe.id()));
            case JobMessage.Reply reply -> callChannel(reply.id().senderId(), channel -> channel.handleReply(reply));
            case JobMessage.Status _, JobMessage.Failure _ ->
                throw new IllegalArgumentException("body=" + body + " is for the coordinator");
        }
    }

    void handleArrival(int workerId, boolean isCommandResult, byte[] value) {
        isResult = isCommandResult;
        values.put(workerId, value);
        if (values.size() == workers.size()) {
            sendStatus(true);
        }
    }

    void handleTick() {
        if (JobTimeouts.hasExpired(++silentTicks, TIMEOUT_TICKS, ++ageTicks)) {
            close();
            return;
        }
        if (silentTicks > TIMEOUT_TICKS && JobTimeouts.isRepeatDue(silentTicks, TIMEOUT_TICKS)) {
            // A coordinator that no longer has the job answers with a Stop, which frees the memory for the next
            // attempt.
            sendStatus(false);
        }
        List.copyOf(workers.keySet()).forEach(workerId -> callChannel(workerId, BlockChannel::handleTick));
    }

    /** Stops the workers. The group remains, to repeat the failure until the coordinator has it. */
    void fail(JobFailure newFailure) {
        if (failure == null) {
            failure = newFailure;
            closeWorkers();
            sendStatus(false);
        }
    }

    private void callChannel(int workerId, Consumer<BlockChannel> action) {
        if (failure == null) {
            action.accept(requireNonNull(workers.get(workerId)).getChannel());
        }
    }

    private void handlePoll(boolean needsValues) {
        silentTicks = 0;
        sendStatus(needsValues);
    }

    private void handleRelease(JobMessage.Release release) {
        if (release.barrier() == barrier && failure == null) {
            barrier++;
            values.clear();
            workers.values().forEach(worker -> worker.handleRelease(release));
        }
    }

    private void sendStatus(boolean needsValues) {
        host.send(
                coordinatorId,
                jobId,
                failure != null
                        ? new JobMessage.Failure(failure)
                        : new JobMessage.Status(
                                incarnation,
                                barrier,
                                isResult,
                                needsValues && values.size() == workers.size()
                                        ? List.copyOf(values.values())
                                        : List.of(),
                                workers.values().stream().map(Worker::getReport).toList()));
    }

    private void close() {
        closeWorkers();
        host.removeGroup(jobId);
    }

    private void closeWorkers() {
        workers.values().forEach(Worker::close);
        workers.clear();
    }
}
