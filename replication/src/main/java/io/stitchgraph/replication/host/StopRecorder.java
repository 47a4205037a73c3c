package io.stitchgraph.replication.host;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, at a clean stop, which replicas write a stop record and which confirmer each names. {@code DiskVerifier} has
 * the proof, which holds for any such choice. Owned by the event loop.
 *
 * <p>A record makes the next start depend on its confirmer, even with a marker. So a replica writes one only if its
 * group needs it for a majority. Otherwise the remaining voters can verify its disk.
 */
final class StopRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(StopRecorder.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** A peer that has just hung is still in contact, but answers no probe in this time. */
    private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final Map<Integer, GroupReplica> replicas;
    private final Runnable onRecorded;
    private final long startNanos;

    /** Each replica that writes a record is stopped and removed from replicas. */
    StopRecorder(EventLoop loop, Map<Integer, GroupReplica> replicas, Runnable onRecorded) {
        this.loop = loop;
        this.replicas = replicas;
        this.onRecorded = onRecorded;
        startNanos = loop.getNanoTime();
    }

    void pollPeers() {
        List<GroupContext> groups = replicas.values().stream()
                .map(GroupReplica::findStoppableContext)
                .filter(Objects::nonNull)
                .toList();
        boolean hasPendingProbe = false;
        for (GroupContext group : groups) {
            for (int serverId : group.log.getMembership().voters()) {
                if (group.peers.isPresent(serverId) && !hasAnswered(group, serverId)) {
                    hasPendingProbe = true;
                    group.monitor.probePeer(serverId);
                    group.monitor.announceState(serverId);
                }
            }
        }
        if (hasPendingProbe && loop.getNanoTime() - startNanos < PROBE_TIMEOUT_NANOS) {
            loop.schedule(POLL_INTERVAL_NANOS, this::pollPeers);
        } else {
            groups.forEach(this::recordStop);
            onRecorded.run();
        }
    }

    private void recordStop(GroupContext group) {
        List<Integer> remainingIds = group.log.getMembership().voters().stream()
                .filter(id -> hasAnswered(group, id) && group.peers.isVerified(id) && !isStopping(group, id))
                .toList();
        if (!remainingIds.isEmpty()
                && remainingIds.size() + 1 == group.log.getMembership().getMajority()) {
            int groupId = group.log.getGroupId();
            LOGGER.info(
                    "groupId={} has no majority without this server, whose next start needs serverId={}",
                    groupId,
                    remainingIds.getFirst());
            requireNonNull(replicas.remove(groupId)).stop();
            group.log.setConfirmerId(remainingIds.getFirst());
        }
    }

    private boolean hasAnswered(GroupContext group, int serverId) {
        Peers.Contact contact = group.peers.getContacts().get(serverId);
        return contact != null && group.peers.isConnected(serverId) && contact.roundTripStartNanos() - startNanos >= 0;
    }

    private static boolean isStopping(GroupContext group, int serverId) {
        return requireNonNull(group.peers.getContacts().get(serverId)).isStopping();
    }
}
