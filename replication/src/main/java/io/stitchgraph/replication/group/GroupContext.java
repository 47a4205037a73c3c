package io.stitchgraph.replication.group;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.Timeouts;
import io.stitchgraph.replication.Transport;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.MessageCodec;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;

/**
 * What the parts of one replica share. Owned by the event loop.
 *
 * <p>A part changes state and then calls {@link #scheduleStep}; the step, which runs after the current batch of events,
 * sends entries, commits, applies and notifies the state machine.
 */
public final class GroupContext {
    /** Bounds the messages that wait for a stalled disk. Later ones are dropped, and their requests are repeated. */
    private static final int MAX_HELD_MESSAGES = 4096;

    private static final long MIN_BACKLOG_BYTES = 64 << 20;

    /** A follower that becomes the leader must first apply what it lags. */
    private static final long MAX_LAG_BYTES = 64 << 20;

    public final int serverId;
    public final EventLoop loop;
    public final Random random;
    public final LongSupplier epochMillis;

    public final PeerMonitor monitor;
    public final GroupLog log;
    public final Peers peers;
    public final BacklogMonitor backlogMonitor = new BacklogMonitor();

    private final Transport transport;
    private final ByteWriter messageBuffer;
    private final Runnable stepTask;
    private final int checkpointBytes;
    private long backlogLimitBytes = Long.MAX_VALUE;
    private long extendedBacklogBytes;
    private boolean isStepScheduled;
    private boolean isStopped;
    private int heldMessageCount;

    /** The services of a server that all of its replicas use. */
    public record Services(
            int serverId,
            Platform platform,
            Transport transport,
            int checkpointBytes,
            PeerMonitor monitor,
            ByteWriter messageBuffer) {}

    public GroupContext(Services services, GroupLog log, Runnable step) {
        serverId = services.serverId();
        loop = services.platform().loop();
        random = services.platform().random();
        epochMillis = services.platform().epochMillis();
        checkpointBytes = services.checkpointBytes();
        monitor = services.monitor();
        transport = services.transport();
        messageBuffer = services.messageBuffer();
        this.log = log;
        peers = new Peers(serverId, loop, log);
        stepTask = () -> {
            isStepScheduled = false;
            if (!isStopped) {
                step.run();
            }
        };
    }

    public long getNanoTime() {
        return loop.getNanoTime();
    }

    public Timeouts getTimeouts() {
        return monitor.getTimeouts();
    }

    public void limitBacklog(long maxBytes) {
        backlogLimitBytes = maxBytes;
    }

    /** Returns the cluster's setting, from which the limits of each replica derive. */
    public int getBaseCheckpointBytes() {
        return checkpointBytes;
    }

    /** Returns how far a follower may be behind before the leader slows down: well within the entries that it keeps. */
    public long getMaxLagBytes() {
        return Math.min(getMaxBacklogBytes() / 3, MAX_LAG_BYTES);
    }

    /** Returns the size of the entries between two checkpoints. */
    public int getCheckpointBytes() {
        return (int) Math.min(checkpointBytes, Math.ceilDiv(backlogLimitBytes, 3));
    }

    /** Returns the bound on the entries that await a checkpoint, and on those kept for a replica that catches up. */
    public long getMaxBacklogBytes() {
        return Math.max(getDefaultBacklogBytes(), extendedBacklogBytes);
    }

    public void extendBacklog(long maxBytes) {
        extendedBacklogBytes = maxBytes;
    }

    public boolean isBacklogExtended() {
        return extendedBacklogBytes > getDefaultBacklogBytes();
    }

    private long getDefaultBacklogBytes() {
        return Math.min(Math.max(MIN_BACKLOG_BYTES, 3L * checkpointBytes), backlogLimitBytes);
    }

    /** Returns whether the committed entries that await a checkpoint have reached their bound. */
    public boolean isBacklogFull() {
        return countBacklogBytes() >= getMaxBacklogBytes();
    }

    public void sampleBacklog() {
        backlogMonitor.addSample((double) countBacklogBytes() / getMaxBacklogBytes(), getNanoTime());
    }

    private long countBacklogBytes() {
        return log.countBytes(log.getCheckpoint().getIndex(), log.getCommitIndex());
    }

    public boolean isStopped() {
        return isStopped;
    }

    public void stop() {
        isStopped = true;
    }

    public void scheduleStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            loop.runAfterBatch(stepTask);
        }
    }

    public void sendMessage(int receiverId, Message message) {
        if (!isStopped) {
            transport.sendMessage(receiverId, MessageCodec.encodeMessage(log.getGroupId(), message, messageBuffer));
        }
    }

    /** Sends a request of leaderId to the first of serverIds, which passes it on to the others. */
    public void forwardRequest(int leaderId, List<Integer> serverIds, Message.AppendRequest request) {
        if (!serverIds.isEmpty()) {
            sendMessage(
                    serverIds.getFirst(),
                    new Message.ChainedRequest(leaderId, serverIds.subList(1, serverIds.size()), request));
        }
    }

    /** Sends message once every change to the group's log so far is durable. */
    public void sendWhenDurable(int receiverId, Message message) {
        if (heldMessageCount < MAX_HELD_MESSAGES) {
            heldMessageCount++;
            log.runWhenDurable(() -> {
                heldMessageCount--;
                sendMessage(receiverId, message);
            });
        }
    }
}
