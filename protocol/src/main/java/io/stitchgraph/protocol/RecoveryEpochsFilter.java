package io.stitchgraph.protocol;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Attestation;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the servers of two histories apart. Terms, generations, versions and placement epochs are comparable only within
 * one history, so a frame is delivered only if its sender has this server's {@link RecoveryEpochs}. Owned by the event loop.
 *
 * <p>A server that has missed a recovery joins the longer history once it has shown that it holds nothing which that
 * recovery lost, and has proof that the history is the cluster's. Otherwise neither side changes anything. A server counts as <em>diverged</em>, and serves nothing, only
 * once a majority of a later history's root has announced it, so no single peer can stop a server.
 */
final class RecoveryEpochsFilter implements Messenger.Filter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryEpochsFilter.class);
    private static final long ANNOUNCEMENT_INTERVAL_NANOS = 250 * MILLISECOND;

    /** Longer than a recovery of restored disks takes. No safety depends on it. */
    private static final long STARTUP_PERIOD_NANOS = 20_000 * MILLISECOND;

    private final ServerContext context;
    private final ClusterView view;
    private final LocalReplicas replicas;
    private final long startupEndNanos;
    private final Map<Integer, Long> announcedNanosByPeer = new HashMap<>();

    /** The history id of each peer whose history this server cannot join. */
    private final Map<Integer, Long> conflictingIdsByPeer = new TreeMap<>();

    /** The history id of each peer whose history this server could join, but for the lack of a proof. */
    private final Map<Integer, Long> unprovenIdsByPeer = new HashMap<>();

    /** The peers whose next frame begins with an announcement, so that a change of the history costs them no frame. */
    private final IntSet uninformedPeerIds = new IntOpenHashSet();

    RecoveryEpochsFilter(ServerContext context, LocalReplicas replicas) {
        this.context = context;
        this.replicas = replicas;
        view = context.view();
        startupEndNanos = context.getNanoTime() + (isDiskEmpty() ? 0 : STARTUP_PERIOD_NANOS);
    }

    @Override
    public @Nullable Message createHeader(int destinationId) {
        if (uninformedPeerIds.remove(destinationId)) {
            return replicas.createAttestation();
        }
        long recoveryEpochsId = view.getRecoveryEpochs().getId();
        return recoveryEpochsId == 0 ? null : new RecoveryEpochsMessage.Stamp(recoveryEpochsId);
    }

    @Override
    public List<Message> admitMessages(int senderId, List<Message> messages) {
        RecoveryEpochsMessage header =
                !messages.isEmpty() && messages.getFirst() instanceof RecoveryEpochsMessage first ? first : null;
        if (header instanceof Attestation attestation
                && (replicas.isMember(senderId) || acceptsFromNonMember(attestation))) {
            handleAttestation(senderId, attestation);
        }
        if ((header == null ? 0 : header.recoveryEpochsId())
                != view.getRecoveryEpochs().getId()) {
            announceRecoveryEpochs(senderId);
            return List.of();
        }
        uninformedPeerIds.remove(senderId);
        if (view.getDivergence() != null) {
            return List.of();
        }
        List<Message> body = header == null ? messages : messages.subList(1, messages.size());
        // The network admits an unknown server on its own claim of a newer placement, which it must first deliver.
        return replicas.isMember(senderId)
                ? body
                : body.stream()
                        .filter(message -> (message instanceof RootCommand.SetPlacement && isDiskEmpty())
                                || message instanceof StreamMessage.FetchPlacement)
                        .toList();
    }

    /** Takes the history that this server's root replica has applied, unless the replica is merely behind. */
    void handleRootRecoveryEpochs(Announcement applied) {
        if (!view.getRecoveryEpochs().startsWith(applied.recoveryEpochs())) {
            joinRecoveryEpochs(applied);
        }
    }

    /** Without the root, a server that has data asks for the sender's attestation instead. */
    void handlePlacement(int senderId, Placement placement) {
        if (senderId == context.serverId()) {
            replicas.handlePlacement(placement);
        } else if (isDiskEmpty() || replicas.receivesVersionUpdates()) {
            handlePeerPlacement(senderId, placement);
        } else if (placement.epoch() > view.getPlacement().epoch()) {
            context.send(
                    senderId,
                    new StreamMessage.FetchPlacement(view.getPlacement().epoch()));
        }
    }

    /** Epochs do not order the placements of two histories that no gap separates, so a peer only stands in for the root. */
    private void handlePeerPlacement(int peerId, Placement placement) {
        if (!replicas.hasOtherPlacementSource(peerId)) {
            replicas.handlePlacement(placement);
        }
    }

    private boolean mayHaveOtherHistory(Attestation attestation) {
        return attestation.rootLog() != null
                && replicas.getHost().conflictsWithLog(Placement.ROOT, attestation.rootLog());
    }

    /** Answers a peer with an older placement with an attestation, which has the placement and the evidence for it. */
    void handlePlacementFetch(int senderId, StreamMessage.FetchPlacement fetch) {
        if (fetch.epoch() < view.getPlacement().epoch()) {
            announceRecoveryEpochs(senderId);
        }
    }

    private boolean isDiskEmpty() {
        return view.getPlacement().epoch() == 0 && !replicas.getHost().hasEntries();
    }

    /**
     * An unknown server is needed only by a server that has no root to learn from. One that was added after the disks were
     * copied has proof too until their recovery separates the histories, so at first it may only add hosts. A server without
     * entries brings nothing from another history, and may be the only one with the placement that adds it.
     */
    private boolean acceptsFromNonMember(Attestation attestation) {
        boolean onlyAddsHosts =
                attestation.recoveryEpochsId() == view.getRecoveryEpochs().getId()
                        && attestation.announcement().placement().keepsHostsOf(view.getPlacement());
        if (onlyAddsHosts && !attestation.hasEntries()) {
            return true;
        }
        return !replicas.hasRootQuorum()
                && isProven(attestation)
                && (onlyAddsHosts || context.getNanoTime() - startupEndNanos >= 0);
    }

    /**
     * A directory from an abandoned history has no root quorum, and its root log lacks what the cluster has committed since.
     * The comparison of logs serves a voter without which the root has no quorum. An empty server has nothing to lose.
     */
    private boolean isProven(Attestation attestation) {
        if (attestation.hasRootQuorum()) {
            return true;
        }
        return !replicas.hasRootQuorum()
                && (isDiskEmpty()
                        || (attestation.rootLog() != null
                                && replicas.getHost().isLogPrefix(Placement.ROOT, attestation.rootLog())));
    }

    /** No server can leave a history, so an empty one joins without a root quorum only if the root may need its vote. */
    private boolean shouldWaitForQuorum(Attestation attestation) {
        return isDiskEmpty()
                && !attestation.hasRootQuorum()
                && !attestation.announcement().placement().root().hosts().contains(context.serverId());
    }

    private void handleAttestation(int senderId, Attestation attestation) {
        Announcement announcement = attestation.announcement();
        RecoveryEpochs ownRecoveryEpochs = view.getRecoveryEpochs();
        if (ownRecoveryEpochs.startsWith(announcement.recoveryEpochs())) {
            unprovenIdsByPeer.remove(senderId);
            if (conflictingIdsByPeer.remove(senderId) != null) {
                view.setDivergence(null);
            }
            if (ownRecoveryEpochs.getId() == announcement.recoveryEpochsId() && !mayHaveOtherHistory(attestation)) {
                handlePeerPlacement(senderId, announcement.placement());
            }
        } else if (replicas.hasLoadedVersions()) {
            String conflict = findConflict(announcement);
            if (conflict != null) {
                recordConflict(senderId, announcement, conflict);
            } else {
                unprovenIdsByPeer.put(senderId, announcement.recoveryEpochsId());
                if ((isProven(attestation) && !shouldWaitForQuorum(attestation))
                        || hasOwnRootJoined(announcement.recoveryEpochsId())) {
                    joinRecoveryEpochs(announcement);
                } else {
                    reportToAudit(
                            senderId,
                            new RecoveryCheckMessage.Positions(announcement.recoveryEpochsId(), 0, List.of()));
                }
            }
        }
    }

    /**
     * The proof for a server that has no root log to compare, and may since have become a voter that the root needs. Its own
     * history cannot have a quorum again once a majority of the root that it knows has left it.
     */
    private boolean hasOwnRootJoined(long recoveryEpochsId) {
        List<Integer> rootIds = view.getPlacement().root().target();
        return !replicas.hasRootQuorum()
                && !replicas.getHost().getStoredGroupIds().contains(Placement.ROOT)
                && listSupporters(rootIds, unprovenIdsByPeer, recoveryEpochsId).size() > rootIds.size() / 2;
    }

    private static List<Integer> listSupporters(
            List<Integer> serverIds, Map<Integer, Long> idsByPeer, Long recoveryEpochsId) {
        return serverIds.stream()
                .filter(id -> recoveryEpochsId.equals(idsByPeer.get(id)))
                .toList();
    }

    /** The peer may have the only disk that is not an older copy, so an audit in progress must not pass without its gap. */
    private void reportToAudit(int peerId, RecoveryCheckMessage.Positions positions) {
        RootReplica root = replicas.getRoot();
        if (root != null) {
            root.handleRecoveryPositions(peerId, positions);
        }
    }

    /** Returns what this server has that the announced history lacks, or null. */
    private @Nullable String findConflict(Announcement announcement) {
        if (!announcement.recoveryEpochs().startsWith(view.getRecoveryEpochs())) {
            return "a recovery to version=" + view.getRecoveryEpochs().getId();
        }
        OptionalLong lostVersion = replicas.streamKnownVersions()
                .filter(announcement.recoveryEpochs()::isUnused)
                .max();
        if (lostVersion.isPresent()) {
            return "version=" + lostVersion.getAsLong();
        }
        Placement own = replicas.createAnnouncement().placement();
        Placement announced = announcement.placement();
        return own.epoch() == 0 || own.epoch() < announced.epoch() || own.equals(announced)
                ? null
                : "a placement with epoch=" + own.epoch();
    }

    private void recordConflict(int peerId, Announcement announcement, String conflict) {
        Long recoveryEpochsId = announcement.recoveryEpochsId();
        if (!recoveryEpochsId.equals(conflictingIdsByPeer.put(peerId, recoveryEpochsId))) {
            LOGGER.warn(
                    "server {} is ignored: it follows another history of this cluster, without {}", peerId, conflict);
        }
        List<Integer> rootIds = announcement.placement().root().target();
        List<Integer> supporterIds = listSupporters(rootIds, conflictingIdsByPeer, recoveryEpochsId);
        if (view.getDivergence() == null
                && recoveryEpochsId > view.getRecoveryEpochs().getId()
                && supporterIds.size() > rootIds.size() / 2) {
            view.setDivergence(
                    ("diverged: this server has %s, which the cluster lost when servers %s continued from older"
                                    + " disks. Save this server's data directory, which may hold the only copy of acknowledged"
                                    + " writes, and then empty it")
                            .formatted(conflict, supporterIds));
            LOGGER.error("{}", view.getDivergence());
        }
    }

    private void joinRecoveryEpochs(Announcement announcement) {
        context.messenger().flushOutboxes();
        conflictingIdsByPeer.clear();
        unprovenIdsByPeer.clear();
        view.setDivergence(null);
        replicas.adoptRecoveryEpochs(announcement);
        announcement.placement().servers().forEach(server -> uninformedPeerIds.add(server.id()));
    }

    /** A diverged server announces nothing, so that an empty server cannot join its history. */
    private void announceRecoveryEpochs(int peerId) {
        long nowNanos = context.getNanoTime();
        Long announcedNanos = announcedNanosByPeer.get(peerId);
        if (view.getDivergence() == null
                && (announcedNanos == null || nowNanos - announcedNanos >= ANNOUNCEMENT_INTERVAL_NANOS)) {
            announcedNanosByPeer.put(peerId, nowNanos);
            byte[] frame = context.messenger().encodeFrame(List.of(replicas.createAttestation()));
            context.platform().network().sendFrame(peerId, frame, frame.length);
        }
    }
}
