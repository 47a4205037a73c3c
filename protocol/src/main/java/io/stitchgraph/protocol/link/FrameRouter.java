package io.stitchgraph.protocol.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.Network;
import io.stitchgraph.replication.Timeouts;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A network that sends a peer's frames through a third server, the <em>intermediary</em>, while the direct link is
 * silent. So every role sees two servers as connected if any server reaches both. Owned by the event loop.
 *
 * <p>Each hop is an authenticated connection, and all three servers must be members in the placements of the
 * intermediary and the destination. An intermediary forwards a frame directly or not at all, so there are no cycles. It
 * answers nothing in the destination's name, so the silence of a failed server shows as before.
 */
public final class FrameRouter implements Network {
    /** Several times the interval of the probes between two idle servers. */
    private static final long SOLE_ROUTE_NANOS = SECONDS.toNanos(3);

    private static final byte[] NO_PAYLOAD = {};

    private record Route(int originId, int destinationId) {}

    private final int serverId;
    private final EventLoop loop;
    private final Network network;
    private final Supplier<Timeouts> timeouts;
    private final Int2ObjectOpenHashMap<PeerLink> links = new Int2ObjectOpenHashMap<>();
    private Set<Integer> memberIds = Set.of();
    private List<Integer> sortedPeerIds = List.of();

    /** The time of the last probe on each route whose origin has no other intermediary than this server. */
    private final Map<Route, Long> soleRouteNanos = new LinkedHashMap<>();

    private IntConsumer routeChangeListener = _ -> {};

    public FrameRouter(int serverId, EventLoop loop, Network network, Supplier<Timeouts> timeouts) {
        this.serverId = serverId;
        this.loop = loop;
        this.network = network;
        this.timeouts = timeouts;
    }

    /** listener gets the id of a peer before each of its frames that took another route than the previous one. */
    public void setRouteChangeListener(IntConsumer listener) {
        routeChangeListener = listener;
    }

    /** Returns true if frame, as it is on the wire, travels to or from an intermediary. */
    public static boolean isIndirectFrame(byte[] frame, int length) {
        return length > 1 && (frame[0] & 0xff & ~PeerLink.FLAG_MASK) == Envelope.FRAME_TYPE;
    }

    /** The first byte of a frame must be from 1 to 63. */
    @Override
    public void sendFrame(int destinationId, byte[] bytes, int length) {
        if (destinationId == serverId) {
            network.sendFrame(destinationId, bytes, length);
        } else {
            getLink(destinationId).sendFrame(bytes, length);
        }
    }

    @Override
    public void setAddresses(Map<Integer, String> addresses) {
        network.setAddresses(addresses);
    }

    @Override
    public void setMembership(Membership membership) {
        memberIds = membership.memberIds();
        sortedPeerIds.stream().filter(id -> !memberIds.contains(id)).forEach(this::removeIntermediary);
        sortedPeerIds = memberIds.stream().filter(id -> id != serverId).sorted().toList();
        network.setMembership(membership);
    }

    /** Takes ownership of a frame from the network. If it holds a frame for this server, receiver gets it with its origin. */
    public void handleFrame(int senderId, byte[] frame, BiConsumer<Integer, byte[]> receiver) {
        if (frame.length == 0) {
            throw new CorruptDataException("frame has length=0");
        }
        int flags = frame[0] & PeerLink.FLAG_MASK;
        frame[0] = (byte) (frame[0] & ~PeerLink.FLAG_MASK);
        getLink(senderId).handleFlags(flags, frame.length == 1);
        if (frame[0] != Envelope.FRAME_TYPE) {
            recordRoute(senderId, senderId);
            receiver.accept(senderId, frame);
        } else if (frame.length > 1) {
            handleEnvelope(senderId, new ByteReader(frame, 1, frame.length - 1), receiver);
        }
    }

    /** Takes a closed or refused connection, and returns false if it is no sign that the peer's process has ended. */
    public boolean handleDisconnect(int peerId) {
        removeIntermediary(peerId);
        return getLink(peerId).getIntermediaryId() == null;
    }

    /** Returns the number of peers whose frames go through an intermediary. */
    public long countIndirectPeers() {
        return sortedPeerIds.stream()
                .map(id -> links.get((int) id))
                .filter(link -> link != null && link.getIntermediaryId() != null)
                .count();
    }

    /** Returns why stopping this server now would disconnect two others, or null. */
    public @Nullable String findRestartBlocker() {
        soleRouteNanos.values().removeIf(probeNanos -> loop.getNanoTime() - probeNanos > SOLE_ROUTE_NANOS);
        return soleRouteNanos.keySet().stream()
                .findFirst()
                .map(route -> "server %d reaches server %d only through this server"
                        .formatted(route.originId(), route.destinationId()))
                .orElse(null);
    }

    Timeouts getTimeouts() {
        return timeouts.get();
    }

    /**
     * Returns servers to try as intermediaries: if possible, some that need no new connection. Consecutive values of
     * searchIndex cover all of them.
     */
    List<Integer> chooseCandidates(int destinationId, List<Integer> excludedIds, int searchIndex) {
        List<Integer> candidateIds = sortedPeerIds.stream()
                .filter(id -> id != destinationId && !excludedIds.contains(id))
                .toList();
        List<Integer> connectedIds =
                candidateIds.stream().filter(this::isConnected).toList();
        boolean hasEnoughConnections = connectedIds.size() >= Intermediaries.MAX_COUNT;
        List<Integer> preferredIds = hasEnoughConnections ? connectedIds : candidateIds;
        Set<Integer> chosenIds = new LinkedHashSet<>(hasEnoughConnections ? List.of() : connectedIds);
        int firstIndex = serverId + destinationId + searchIndex * Intermediaries.MAX_COUNT;
        for (int offset = 0; offset < Math.min(Intermediaries.MAX_COUNT, preferredIds.size()); offset++) {
            chosenIds.add(preferredIds.get(Math.floorMod(firstIndex + offset, preferredIds.size())));
        }
        return List.copyOf(chosenIds);
    }

    void sendEnvelope(int receiverId, Envelope envelope) {
        sendEnvelope(receiverId, envelope, NO_PAYLOAD, 0, 0);
    }

    void sendEnvelope(int receiverId, Envelope envelope, byte[] payload, int offset, int length) {
        ByteWriter frame = envelope.encodeFrame(payload, offset, length);
        getLink(receiverId).sendDirectFrame(frame.getArray(), frame.getLength(), 0);
    }

    private void handleEnvelope(int senderId, ByteReader reader, BiConsumer<Integer, byte[]> receiver) {
        Envelope envelope = Envelope.decode(reader);
        int peerId = envelope.serverId();
        if (!memberIds.contains(senderId) || !memberIds.contains(peerId) || peerId == serverId || peerId == senderId) {
            return;
        }
        if (!envelope.isForwarded()) {
            forwardEnvelope(senderId, envelope, reader);
            return;
        }
        switch (envelope.kind()) {
            case DATA -> {
                recordRoute(peerId, senderId);
                receiver.accept(
                        peerId, Arrays.copyOfRange(reader.getArray(), reader.getPosition(), reader.getArray().length));
            }
            case PROBE, SOLE_ROUTE_PROBE -> {
                // The direct acknowledgement leaves first, so a peer that was only slow keeps its direct route.
                getLink(peerId).handleProbe();
                sendEnvelope(senderId, new Envelope(Envelope.Kind.REPLY, false, peerId));
            }
            case REPLY -> getLink(peerId).handleReply(senderId);
        }
    }

    private void recordRoute(int originId, int senderId) {
        if (getLink(originId).updateLastSender(senderId)) {
            routeChangeListener.accept(originId);
        }
    }

    private void forwardEnvelope(int originId, Envelope envelope, ByteReader payload) {
        if (payload.getRemaining() > MAX_FRAME_BYTES - Envelope.MAX_HEADER_BYTES) {
            throw new CorruptDataException(envelope + " has payloadBytes=" + payload.getRemaining());
        }
        if (envelope.kind() == Envelope.Kind.SOLE_ROUTE_PROBE) {
            soleRouteNanos.put(new Route(originId, envelope.serverId()), loop.getNanoTime());
        } else if (envelope.kind() == Envelope.Kind.PROBE) {
            soleRouteNanos.remove(new Route(originId, envelope.serverId()));
        }
        sendEnvelope(
                envelope.serverId(),
                new Envelope(envelope.kind(), true, originId),
                payload.getArray(),
                payload.getPosition(),
                payload.getRemaining());
    }

    private boolean isConnected(int peerId) {
        PeerLink link = links.get(peerId);
        return link != null && !link.isSuspected() && link.hasRecentFrame();
    }

    private void removeIntermediary(int intermediaryId) {
        links.values().forEach(link -> link.removeIntermediary(intermediaryId));
    }

    private PeerLink getLink(int peerId) {
        PeerLink link = links.get(peerId);
        if (link == null) {
            link = new PeerLink(this, loop, network, peerId);
            links.put(peerId, link);
        }
        return link;
    }
}
