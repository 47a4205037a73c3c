package io.stitchgraph.replication.host;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.GroupLog;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Chooses the confirmer for a replica's stop record. {@code DiskVerifier} has the proof, which holds for any choice. Owned
 * by the event loop.
 *
 * <p>A record makes the next start depend on its confirmer, even with a marker. So there is none unless the group needs
 * this replica for a majority. Otherwise the remaining voters can verify its disk. There is also none if the absent voters have
 * just stopped cleanly and the marker is likely to remain: the whole cluster is then stopping, and any majority may start first.
 */
final class ConfirmerSelector {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /**
     * A peer that has just hung is still in contact, but answers none of this many probes. They are counted, because a stall of
     * this server would use up a timeout.
     */
    private static final int MIN_PROBE_COUNT = 10;

    /** The probes after which a majority that has not answered counts as absent. */
    private static final int MAX_PROBE_COUNT = 40;

    /** A voter that stopped longer ago counts as failed. */
    private static final long SHUTDOWN_NANOS = MINUTES.toNanos(1);

    private final GroupContext context;
    private final boolean keepsMarker;
    private final IntConsumer onSelected;
    private final long startNanos;
    private int probeCount;

    /**
     * @param keepsMarker whether the marker outlives this process
     * @param onSelected receives the confirmer's id, or {@link GroupLog#NO_CONFIRMER}
     */
    ConfirmerSelector(GroupContext context, boolean keepsMarker, IntConsumer onSelected) {
        this.context = context;
        this.keepsMarker = keepsMarker;
        this.onSelected = onSelected;
        startNanos = context.getNanoTime();
    }

    void probeVoters() {
        Membership membership = context.log.getMembership();
        // After a stall of this server, no running peer is in contact.
        List<Integer> runningIds = membership.voters().stream()
                .filter(id -> id != context.serverId && !context.peers.hasAnnouncedStop(id, SHUTDOWN_NANOS))
                .toList();
        List<Integer> pendingIds =
                runningIds.stream().filter(id -> !hasAnswered(id)).toList();
        List<Integer> remainingIds = runningIds.stream()
                .filter(id -> hasAnswered(id) && context.peers.isVerified(id))
                .toList();
        boolean hasMajority = remainingIds.size() + 1 >= membership.getMajority();
        if (!pendingIds.isEmpty() && probeCount++ < (hasMajority ? MIN_PROBE_COUNT : MAX_PROBE_COUNT)) {
            pendingIds.forEach(context.monitor::probePeer);
            pendingIds.forEach(context.monitor::announceState);
            context.loop.schedule(POLL_INTERVAL_NANOS, this::probeVoters);
            return;
        }
        boolean isNeeded =
                membership.voters().contains(context.serverId) && remainingIds.size() + 1 == membership.getMajority();
        boolean isClusterStopping = keepsMarker && remainingIds.equals(runningIds);
        onSelected.accept(
                isNeeded && !isClusterStopping && !remainingIds.isEmpty()
                        ? remainingIds.getFirst()
                        : GroupLog.NO_CONFIRMER);
    }

    private boolean hasAnswered(int serverId) {
        return context.peers.isPresent(serverId)
                && requireNonNull(context.peers.getContacts().get(serverId)).roundTripStartNanos() - startNanos >= 0;
    }
}
