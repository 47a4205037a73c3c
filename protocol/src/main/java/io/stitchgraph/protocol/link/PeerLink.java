package io.stitchgraph.protocol.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Network;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The route to one peer. Owned by the event loop.
 *
 * <p>Two flags in the first byte of each direct frame test the link in both directions, so a link with traffic both ways
 * needs no frame of its own. Once several frames have gone unacknowledged, the link is <em>suspected</em>: while there
 * are frames to send, it is probed directly and through other servers. A reply through one of those makes it the route.
 * Any direct acknowledgement ends the suspicion.
 */
final class PeerLink {
    /** The sender has received a direct frame from the receiver since its own last direct frame. */
    private static final int ACKNOWLEDGEMENT = 0x80;

    private static final int ACKNOWLEDGEMENT_REQUEST = 0x40;
    static final int FLAG_MASK = ACKNOWLEDGEMENT | ACKNOWLEDGEMENT_REQUEST;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

    /** Most calls and their responses are single frames, which nothing acknowledges until the next call. */
    private static final int MAX_UNACKNOWLEDGED_FRAMES = 2;

    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(100);
    private static final long REQUEST_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

    /** A requested acknowledgement waits this long for a frame to share. */
    private static final long ACKNOWLEDGEMENT_DELAY_NANOS = MILLISECONDS.toNanos(10);

    private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);

    /** A peer that answers on no route is probably down, so its rounds slow down to this interval. */
    private static final long MAX_ROUND_NANOS = MILLISECONDS.toNanos(1000);

    /**
     * For this long after a suspicion has ended, the peer's probes start no new one. Otherwise two servers whose round trip
     * exceeds the timeout of a request would make each other suspect their link in turn.
     */
    private static final long CONFIRMATION_NANOS = MILLISECONDS.toNanos(1000);

    /** A new connection or a stalled process can cause a shorter use of an intermediary. */
    private static final long LOG_DELAY_NANOS = MILLISECONDS.toNanos(1000);

    private final FrameRouter router;
    private final EventLoop loop;
    private final Network network;
    private final int peerId;
    private boolean owesAcknowledgement;
    private boolean isAcknowledgementScheduled;
    private long receivedNanos;
    private int lastSenderId;
    private int unacknowledgedCount;
    private long firstUnacknowledgedNanos;

    /** Null unless the link is suspected. */
    private @Nullable Intermediaries intermediaries;

    private long suspicionStartNanos;
    private long suspicionEndNanos;
    private EventLoop.@Nullable Timer roundTimer;
    private int failedRoundCount;
    private int searchCount;
    private boolean hasNewTraffic;
    private @Nullable Integer loggedIntermediaryId;

    PeerLink(FrameRouter router, EventLoop loop, Network network, int peerId) {
        this.router = router;
        this.loop = loop;
        this.network = network;
        this.peerId = peerId;
        lastSenderId = peerId;
        receivedNanos = loop.getNanoTime() - 2 * MAX_ROUND_NANOS;
        suspicionEndNanos = loop.getNanoTime() - CONFIRMATION_NANOS;
    }

    /** Returns the server through which frames go to the peer, or null if they go directly. */
    @Nullable
    Integer getIntermediaryId() {
        return intermediaries == null ? null : intermediaries.getSelectedId();
    }

    boolean isSuspected() {
        return intermediaries != null;
    }

    boolean hasRecentFrame() {
        return loop.getNanoTime() - receivedNanos < 2 * MAX_ROUND_NANOS;
    }

    /** Records that senderId has delivered a frame of the peer, and returns whether another server delivered the last. */
    boolean updateLastSender(int senderId) {
        boolean hasChanged = senderId != lastSenderId;
        lastSenderId = senderId;
        return hasChanged;
    }

    /** Sends a frame of this server's protocol on the current route. */
    void sendFrame(byte[] bytes, int length) {
        hasNewTraffic = true;
        int flags = 0;
        if (isSuspected()) {
            if (roundTimer == null) {
                scheduleRound(0);
            }
        } else if (unacknowledgedCount++ == 0) {
            firstUnacknowledgedNanos = loop.getNanoTime();
        } else if (unacknowledgedCount > MAX_UNACKNOWLEDGED_FRAMES
                && loop.getNanoTime() - firstUnacknowledgedNanos >= SILENCE_NANOS) {
            flags = ACKNOWLEDGEMENT_REQUEST;
            suspectLink();
        }
        Integer intermediaryId = getIntermediaryId();
        if (intermediaryId == null || length > Network.MAX_FRAME_BYTES - Envelope.MAX_HEADER_BYTES) {
            sendDirectFrame(bytes, length, flags);
        } else {
            router.sendEnvelope(intermediaryId, new Envelope(Envelope.Kind.DATA, false, peerId), bytes, 0, length);
        }
    }

    void sendDirectFrame(byte[] bytes, int length, int flags) {
        byte frameType = bytes[0];
        bytes[0] = (byte) (frameType | flags | (owesAcknowledgement ? ACKNOWLEDGEMENT : 0));
        owesAcknowledgement = false;
        network.sendFrame(peerId, bytes, length);
        bytes[0] = frameType;
    }

    /** Takes the flags of a frame that has arrived directly. isEmpty means that no response to it will follow. */
    void handleFlags(int flags, boolean isEmpty) {
        receivedNanos = loop.getNanoTime();
        owesAcknowledgement = true;
        if ((flags & ACKNOWLEDGEMENT) != 0) {
            unacknowledgedCount = 0;
            if (isSuspected()) {
                Integer intermediaryId = getIntermediaryId();
                if (intermediaryId != null) {
                    // An ordinary probe tells the intermediary that this route no longer depends on it.
                    router.sendEnvelope(intermediaryId, new Envelope(Envelope.Kind.PROBE, false, peerId));
                }
                intermediaries = null;
                suspicionEndNanos = receivedNanos;
                cancelRound();
                logRouteChange();
            }
        }
        if ((flags & ACKNOWLEDGEMENT_REQUEST) != 0) {
            if (isEmpty) {
                sendEmptyFrame(0);
            } else {
                scheduleAcknowledgement();
            }
        }
    }

    /** The peer suspects this link and is alive, so this side tests the link too, without waiting for its own timeouts. */
    void handleProbe() {
        if (getIntermediaryId() == null) {
            sendEmptyFrame(ACKNOWLEDGEMENT_REQUEST);
            if (isSuspected() ? failedRoundCount > 1 : loop.getNanoTime() - suspicionEndNanos >= CONFIRMATION_NANOS) {
                suspectLink();
            }
        }
    }

    void handleReply(int intermediaryId) {
        if (intermediaries != null) {
            intermediaries.recordReply(intermediaryId);
            if (failedRoundCount > 1) {
                scheduleRound(ROUND_NANOS);
            }
            failedRoundCount = 0;
        }
    }

    void removeIntermediary(int intermediaryId) {
        if (intermediaries != null) {
            intermediaries.removeIntermediary(intermediaryId);
        }
    }

    private void suspectLink() {
        intermediaries = new Intermediaries();
        suspicionStartNanos = loop.getNanoTime();
        failedRoundCount = 0;
        scheduleRound(router.getTimeouts().extendTimeout(REQUEST_TIMEOUT_NANOS));
    }

    private void scheduleAcknowledgement() {
        if (!isAcknowledgementScheduled) {
            isAcknowledgementScheduled = true;
            loop.schedule(ACKNOWLEDGEMENT_DELAY_NANOS + router.getTimeouts().batchNanos(), () -> {
                isAcknowledgementScheduled = false;
                if (owesAcknowledgement) {
                    sendEmptyFrame(0);
                }
            });
        }
    }

    private void sendEmptyFrame(int flags) {
        sendDirectFrame(new byte[] {Envelope.FRAME_TYPE}, 1, flags);
    }

    private void scheduleRound(long delayNanos) {
        cancelRound();
        roundTimer = loop.schedule(delayNanos, this::runRound);
    }

    private void cancelRound() {
        if (roundTimer != null) {
            roundTimer.cancel();
            roundTimer = null;
        }
    }

    private void runRound() {
        roundTimer = null;
        if (intermediaries == null || !hasNewTraffic) {
            return;
        }
        hasNewTraffic = false;
        sendEmptyFrame(ACKNOWLEDGEMENT_REQUEST);
        int responsiveCount = intermediaries.countResponsive();
        List<Integer> probedIds = intermediaries.startRound();
        if (responsiveCount < Intermediaries.MAX_COUNT) {
            probedIds.addAll(router.chooseCandidates(peerId, probedIds, searchCount++));
        }
        Integer selectedId = intermediaries.getSelectedId();
        for (Integer id : probedIds) {
            boolean isSoleRoute = responsiveCount <= 1 && id.equals(selectedId);
            router.sendEnvelope(
                    id,
                    new Envelope(isSoleRoute ? Envelope.Kind.SOLE_ROUTE_PROBE : Envelope.Kind.PROBE, false, peerId));
        }
        if (loop.getNanoTime() - suspicionStartNanos >= LOG_DELAY_NANOS) {
            logRouteChange();
        }
        failedRoundCount = selectedId == null ? failedRoundCount + 1 : 0;
        scheduleRound(Math.clamp(
                failedRoundCount * ROUND_NANOS, router.getTimeouts().extendTimeout(ROUND_NANOS), MAX_ROUND_NANOS));
    }

    private void logRouteChange() {
        Integer intermediaryId = getIntermediaryId();
        if (Objects.equals(intermediaryId, loggedIntermediaryId)) {
            return;
        }
        loggedIntermediaryId = intermediaryId;
        if (intermediaryId != null) {
            LOGGER.warn("the link to server {} is silent, so frames go through server {}", peerId, intermediaryId);
        } else {
            LOGGER.info("frames go to server {} directly again", peerId);
        }
    }
}
