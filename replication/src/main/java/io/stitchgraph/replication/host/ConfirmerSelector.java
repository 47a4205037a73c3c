package io.stitchgraph.replication.host;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.GroupLog;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Chooses the confirmer for a replica's stop record. {@code DiskVerifier} has the proof, which holds for any choice. Owned
 * by the event loop.
 *
 * <p>A record makes the next start depend on its confirmer, even with a marker. So there is none unless the group needs
 * this replica for a majority. Otherwise the remaining voters can verify its disk.
 */
final class ConfirmerSelector {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** A peer that has just hung is still in contact, but answers no probe in this time. */
    private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    private final GroupContext context;
    private final IntConsumer onSelected;
    private final long startNanos;

    /** onSelected receives the confirmer's id, or {@link GroupLog#NO_CONFIRMER}. */
    ConfirmerSelector(GroupContext context, IntConsumer onSelected) {
        this.context = context;
        this.onSelected = onSelected;
        startNanos = context.getNanoTime();
    }

    void probeVoters() {
        Membership membership = context.log.getMembership();
        List<Integer> pendingIds = membership.voters().stream()
                .filter(id -> context.peers.isPresent(id) && getContact(id).roundTripStartNanos() - startNanos < 0)
                .toList();
        if (!pendingIds.isEmpty() && context.getNanoTime() - startNanos < PROBE_TIMEOUT_NANOS) {
            pendingIds.forEach(context.monitor::probePeer);
            pendingIds.forEach(context.monitor::announceState);
            context.loop.schedule(POLL_INTERVAL_NANOS, this::probeVoters);
            return;
        }
        List<Integer> remainingIds = membership.voters().stream()
                .filter(id -> context.peers.isPresent(id) && !pendingIds.contains(id))
                .filter(id -> context.peers.isVerified(id) && !getContact(id).isStopping())
                .toList();
        boolean isNeeded =
                membership.voters().contains(context.serverId) && remainingIds.size() + 1 == membership.getMajority();
        onSelected.accept(isNeeded && !remainingIds.isEmpty() ? remainingIds.getFirst() : GroupLog.NO_CONFIRMER);
    }

    private Peers.Contact getContact(int serverId) {
        return requireNonNull(context.peers.getContacts().get(serverId));
    }
}
