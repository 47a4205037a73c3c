package io.stitchgraph.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.Timeouts;
import io.stitchgraph.replication.Transport;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Exchanges one {@link Heartbeat} per pair of servers, whatever the number of groups that they share. Heartbeats are
 * infrequent while all is well; a change of state or a late peer triggers one at once. Owned by the event loop.
 */
public final class PeerMonitor {
    public static final long LEADER_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    public static final long IDLE_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

    /** Between idle servers that share no group that either leads. No election timeout depends on these heartbeats. */
    public static final long IDLE_FOLLOWER_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** The least time between two rounds of periodic heartbeats, and the tolerance of their intervals. */
    private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** A heartbeat asks for a reply once the last round trip began this long ago. */
    private static final long LATE_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(750);

    /** A route that has delivered nothing for this long after a route change counts as drained. */
    private static final long REORDER_NANOS = MILLISECONDS.toNanos(2000);

    /** A response that is this late counts as lost without a proof. */
    private static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(10_000);

    /** A replica on this server, whose state the heartbeats carry. */
    public interface LocalReplica {
        boolean isLeader();

        /** Returns whether this replica leads and has sent entries or probes recently. */
        boolean isBusyLeader();

        int getLeaderId();

        List<Integer> getHeartbeatReceivers();

        Heartbeat.ReplicaState createReport(int receiverId);

        void handleContact(int senderId, Peers.Contact contact);
    }

    private final EventLoop loop;
    private final Transport transport;
    private final Map<Integer, ? extends LocalReplica> replicas;
    private final LongSupplier syncNanos;
    private final long incarnation;
    private final Map<Integer, Link> links = new TreeMap<>();
    private Timeouts timeouts = Timeouts.DEFAULT;
    private long lastRoundNanos;
    private long lastStampNanos;
    private boolean isRoundScheduled;
    private boolean isStopping;

    public PeerMonitor(
            Platform platform,
            Transport transport,
            Map<Integer, ? extends LocalReplica> replicas,
            LongSupplier syncNanos) {
        loop = platform.loop();
        this.transport = transport;
        this.replicas = replicas;
        this.syncNanos = syncNanos;
        incarnation = platform.random().nextLong() | 1;
        lastRoundNanos = loop.getNanoTime();
        lastStampNanos = lastRoundNanos;
    }

    public long getSyncNanos() {
        return syncNanos.getAsLong();
    }

    Timeouts getTimeouts() {
        return timeouts;
    }

    public void setTimeouts(Timeouts timeouts) {
        this.timeouts = timeouts;
    }

    public void setStopping(boolean isStopping) {
        this.isStopping = isStopping;
        List.copyOf(links.keySet()).forEach(this::announceState);
    }

    /** Sends a heartbeat to serverId after the current batch of events. */
    public void announceState(int serverId) {
        getLink(serverId).isDue = true;
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            loop.runAfterBatch(() -> {
                isRoundScheduled = false;
                sendHeartbeats(false);
            });
        }
    }

    /** Asks serverId for a heartbeat in the next round. */
    public void probePeer(int serverId) {
        Link link = getLink(serverId);
        link.isDue = true;
        link.needsReply = true;
    }

    /** Records that a message of serverId has arrived on another route than the one before it. */
    public void handleRouteChange(int serverId) {
        getLink(serverId).reorderEndNanos = loop.getNanoTime() + REORDER_NANOS;
    }

    /**
     * Returns whether serverId has echoed a heartbeat that was sent after dueNanos, and otherwise probes it once. A
     * route delivers in order, so until that echo a response that was due by then may still be queued. An echo on
     * another route can overtake the response, so after a route change only a later heartbeat counts.
     */
    public boolean confirmRoundTrip(int serverId, long dueNanos) {
        Link link = getLink(serverId);
        long minNanos = dueNanos + Math.clamp(link.reorderEndNanos - dueNanos, 0, MAX_QUEUE_NANOS);
        boolean isConfirmed = link.roundTripStartNanos - minNanos > 0;
        if (!isConfirmed && loop.getNanoTime() - minNanos > 0 && link.confirmationProbeNanos - minNanos <= 0) {
            link.confirmationProbeNanos = loop.getNanoTime();
            probePeer(serverId);
            announceState(serverId);
        }
        return isConfirmed;
    }

    /** Like {@link #confirmRoundTrip}, but it also becomes true for a peer that receives nothing from this server. */
    public boolean confirmTimeout(int serverId, long dueNanos) {
        return loop.getNanoTime() - dueNanos > MAX_QUEUE_NANOS || confirmRoundTrip(serverId, dueNanos);
    }

    /** Sends the due heartbeats. If isIdle, the next tick may be almost a whole idle interval away. */
    public void handleTick(boolean isIdle) {
        if (isIdle || loop.getNanoTime() - lastRoundNanos >= ROUND_INTERVAL_NANOS) {
            sendHeartbeats(isIdle);
        }
    }

    public void handleHeartbeat(int senderId, Heartbeat heartbeat) {
        Link link = getLink(senderId);
        Heartbeat.Stamp sent = heartbeat.sent();
        if (sent.incarnation() == link.received.incarnation() && sent.nanos() - link.received.nanos() <= 0) {
            return;
        }
        link.received = sent;
        boolean isEcho = heartbeat.echoed().incarnation() == incarnation;
        if (isEcho) {
            link.roundTripStartNanos = heartbeat.echoed().nanos();
        }
        if (heartbeat.needsReply() || !isEcho) {
            link.needsReply |= !isEcho;
            announceState(senderId);
        }
        long now = loop.getNanoTime();
        for (Heartbeat.ReplicaState report : heartbeat.reports()) {
            LocalReplica replica = replicas.get(report.groupId());
            if (replica != null) {
                replica.handleContact(
                        senderId,
                        new Peers.Contact(
                                report, now, link.roundTripStartNanos, heartbeat.syncNanos(), heartbeat.isStopping()));
            }
        }
    }

    private void sendHeartbeats(boolean isIdleTick) {
        long now = loop.getNanoTime();
        lastRoundNanos = now;
        for (LocalReplica replica : replicas.values()) {
            for (int serverId : replica.getHeartbeatReceivers()) {
                Link link = getLink(serverId);
                link.sharedReplicas.add(replica);
                long intervalNanos = computeIntervalNanos(replica, serverId, isIdleTick);
                link.isDue |= now - link.sentNanos >= intervalNanos - ROUND_INTERVAL_NANOS;
                link.isBetweenIdleFollowers &= intervalNanos == IDLE_FOLLOWER_INTERVAL_NANOS;
            }
        }
        links.forEach((serverId, link) -> {
            if (link.isDue && !link.sharedReplicas.isEmpty()) {
                sendHeartbeat(serverId, link, now);
            }
            link.sharedReplicas.clear();
            link.isDue = false;
            link.needsReply = false;
            link.isBetweenIdleFollowers = true;
        });
    }

    private static long computeIntervalNanos(LocalReplica replica, int serverId, boolean isIdleTick) {
        if (!isIdleTick) {
            return replica.isBusyLeader() ? LEADER_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
        }
        return replica.isLeader() || replica.getLeaderId() == serverId ? 0 : IDLE_FOLLOWER_INTERVAL_NANOS;
    }

    private void sendHeartbeat(int serverId, Link link, long now) {
        // Stamps must differ, because the receiver ignores a heartbeat that is not newer than the last one.
        lastStampNanos = now - lastStampNanos > 0 ? now : lastStampNanos + 1;
        long allowanceNanos = link.isBetweenIdleFollowers ? IDLE_FOLLOWER_INTERVAL_NANOS : 0;
        boolean isLate = now - link.roundTripStartNanos > LATE_ROUND_TRIP_NANOS + allowanceNanos;
        boolean isPeriodic = now - link.sentNanos >= LEADER_INTERVAL_NANOS - ROUND_INTERVAL_NANOS;
        link.sentNanos = now;
        List<Heartbeat.ReplicaState> reports = new ArrayList<>();
        for (LocalReplica replica : link.sharedReplicas) {
            reports.add(replica.createReport(serverId));
        }
        var heartbeat = new Heartbeat(
                new Heartbeat.Stamp(incarnation, lastStampNanos),
                link.received,
                link.needsReply || (isLate && isPeriodic),
                getSyncNanos(),
                isStopping,
                reports);
        transport.sendMessage(serverId, MessageCodec.encodeHeartbeat(heartbeat));
    }

    private Link getLink(int serverId) {
        return links.computeIfAbsent(serverId, _ -> new Link(loop.getNanoTime() - Peers.CONTACT_TIMEOUT_NANOS));
    }

    /** The heartbeat state for one other server. */
    private static final class Link {
        private final List<LocalReplica> sharedReplicas = new ArrayList<>();
        private Heartbeat.Stamp received = Heartbeat.Stamp.NONE;
        private long sentNanos;

        /** When the newest heartbeat that the peer has echoed was sent. Unlike an arrival time, a pause ages it. */
        private long roundTripStartNanos;

        private long confirmationProbeNanos;
        private long reorderEndNanos;
        private boolean isDue;
        private boolean needsReply;
        private boolean isBetweenIdleFollowers;

        Link(long expiredNanos) {
            sentNanos = expiredNanos;
            confirmationProbeNanos = expiredNanos;
            reorderEndNanos = expiredNanos;
            roundTripStartNanos = expiredNanos;
        }
    }
}
