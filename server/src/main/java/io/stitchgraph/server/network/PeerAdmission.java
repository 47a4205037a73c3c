package io.stitchgraph.server.network;

import io.stitchgraph.platform.Membership;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the handshakes which authenticated peers may exchange frames with this server: those with equal settings
 * that its placement admits. Only its own placement, and no peer's verdict, shows that this server was removed. Owned by the event loop.
 */
public final class PeerAdmission {
    public static final String REMOVAL_MESSAGE = "was removed from the cluster";

    /** Until the first placement, every peer has a newer one. */
    private static final Membership NO_MEMBERSHIP = new Membership(-1, Set.of(), Set.of(), _ -> new byte[0]);

    /** Receives what the handshakes show about this server. */
    public interface Listener {
        /** Returns true if the data directory is bound to this server's settings. */
        default boolean areSettingsConfirmed() {
            return true;
        }

        /** Called before the first frame of each peer connection. */
        default void confirmSettings() {}

        /** Returns the log message for a peer with other settings. */
        default String handleSettingsMismatch(String difference, boolean isConfirmedByPeer) {
            return difference;
        }

        /** Called once. No frame is sent or delivered afterwards. */
        default void handleRemoval(String reason) {}
    }

    private final String clusterId;
    private final int serverId;
    private final Map<String, String> settings;
    private final Listener listener;
    private Membership membership = NO_MEMBERSHIP;
    private Supplier<ClusterVersionRange> clusterVersions = () -> ClusterVersionRange.SUPPORTED;
    private Consumer<String> newerPeerListener = _ -> {};
    private boolean isRemoved;

    /** @param settings the values that must be equal on all servers, by name, in the same order on all */
    public PeerAdmission(String clusterId, int serverId, Map<String, String> settings, Listener listener) {
        this.clusterId = clusterId;
        this.serverId = serverId;
        this.settings = settings;
        this.listener = listener;
    }

    void setClusterVersions(Supplier<ClusterVersionRange> clusterVersions) {
        this.clusterVersions = clusterVersions;
    }

    void setNewerPeerListener(Consumer<String> listener) {
        newerPeerListener = listener;
    }

    String getClusterId() {
        return clusterId;
    }

    int getServerId() {
        return serverId;
    }

    boolean isRemoved() {
        return isRemoved;
    }

    void setMembership(Membership newMembership) {
        membership = newMembership;
        if (!isRemoved && membership.removedIds().contains(serverId)) {
            isRemoved = true;
            listener.handleRemoval(("server %d " + REMOVAL_MESSAGE + ", as the placement shows at epoch %d, and serves"
                            + " nothing; stop it and delete its files")
                    .formatted(serverId, membership.epoch()));
        }
    }

    boolean admitsPeer(int peerId, long peerEpoch) {
        return !isRemoved && membership.admitsPeer(peerId, peerEpoch);
    }

    /** @param request the handshake to answer, or null for the initiator's */
    Handshake createHandshake(int receiverId, @Nullable Handshake request) {
        Handshake.Verdict verdict = Handshake.Verdict.ADMITTED;
        byte[] refusalFrame = {};
        if (request != null && !membership.admitsPeer(receiverId, request.placementEpoch())) {
            verdict = membership.removedIds().contains(receiverId)
                    ? Handshake.Verdict.REMOVED
                    : Handshake.Verdict.NOT_A_MEMBER;
            refusalFrame = membership.refusalFrame().apply(receiverId);
        }
        return new Handshake(
                clusterId,
                serverId,
                receiverId,
                clusterVersions.get(),
                Math.max(0, membership.epoch()),
                List.copyOf(settings.values()),
                listener.areSettingsConfirmed(),
                verdict,
                refusalFrame);
    }

    /** Returns why the connection must close, or null if it may carry frames. */
    @Nullable
    String checkHandshake(Handshake handshake, Consumer<byte[]> refusalFrameHandler) {
        int peerId = handshake.senderId();
        if (isRemoved) {
            return "this server was removed from the cluster";
        }
        if (!handshake.clusterVersions().overlaps(clusterVersions.get())) {
            String reason =
                    "server %d supports cluster version %s, and this server %s; upgrade the one with the lower version"
                            .formatted(peerId, handshake.clusterVersions(), clusterVersions.get());
            if (handshake.clusterVersions().min() > clusterVersions.get().max()) {
                newerPeerListener.accept(reason);
            }
            return reason;
        }
        if (!admitsPeer(peerId, handshake.placementEpoch())) {
            return "server %d is not in the placement of epoch %d".formatted(peerId, membership.epoch());
        }
        if (!handshake.settings().equals(List.copyOf(settings.values()))) {
            return listener.handleSettingsMismatch(describeDifference(handshake), handshake.areSettingsConfirmed());
        }
        if (handshake.verdict() == Handshake.Verdict.ADMITTED) {
            listener.confirmSettings();
            return null;
        }
        // A server that has yet to be added has no use for a placement from before its addition.
        if (handshake.refusalFrame().length > 0
                && (handshake.verdict() == Handshake.Verdict.REMOVED
                        || membership.memberIds().contains(serverId))) {
            refusalFrameHandler.accept(handshake.refusalFrame());
        }
        return "the placement of server %d, of epoch %d, lacks this server"
                .formatted(peerId, handshake.placementEpoch());
    }

    private String describeDifference(Handshake handshake) {
        List<String> names = List.copyOf(settings.keySet());
        List<String> peerValues = handshake.settings();
        if (peerValues.size() != names.size()) {
            return "server " + handshake.senderId() + " has another list of settings";
        }
        return names.stream()
                .filter(name -> !peerValues.get(names.indexOf(name)).equals(settings.get(name)))
                .map(name -> "%s is %s here and %s on server %d"
                        .formatted(name, settings.get(name), peerValues.get(names.indexOf(name)), handshake.senderId()))
                .collect(Collectors.joining(", "));
    }
}
