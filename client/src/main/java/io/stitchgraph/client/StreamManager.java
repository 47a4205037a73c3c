package io.stitchgraph.client;

import io.stitchgraph.schema.Routing;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream open to each server of the cluster, in the background, so that no call waits for a handshake. Owned
 * by the monitor's thread.
 */
final class StreamManager {
    private static final int MAX_CONCURRENT_HANDSHAKES = 8;
    /** An older handshake waits for its server and uses no CPU, so it does not hold up the others. */
    private static final long ACTIVE_HANDSHAKE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_MEMBER_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** For a URL that no routing names, such as a proxy's. */
    private static final long MAX_UNKNOWN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long TOKEN_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The progress of connecting to one server. */
    private static final class Dial {
        boolean isOpening;
        boolean hasEnded;
        long startNanos;
        long delayNanos;
        long backoffNanos;
    }

    /** Completes when a first handshake with each server has ended, or has stalled while others succeeded. */
    final CompletableFuture<Void> firstRound = new CompletableFuture<>();

    private final IoLoop loop;
    private final Connector connector;
    private final Membership membership;
    private final Router router;
    private final Map<Endpoint, Dial> dials = new HashMap<>();
    private @Nullable String authorization;
    private long tokenCheckNanos = System.nanoTime() - TOKEN_CHECK_NANOS;

    StreamManager(IoLoop loop, Connector connector, Membership membership, Router router) {
        this.loop = loop;
        this.connector = connector;
        this.membership = membership;
        this.router = router;
    }

    void update() {
        long nowNanos = System.nanoTime();
        Router.View view = membership.updateView();
        router.setView(view);
        refreshAuthorization(nowNanos);
        Set<Endpoint> targets = membership.listStreamTargets();
        dials.keySet().removeIf(endpoint -> !targets.contains(endpoint) && retireStream(endpoint));
        long handshakeCount = dials.values().stream()
                .filter(dial -> dial.isOpening && nowNanos - dial.startNanos < ACTIVE_HANDSHAKE_NANOS)
                .count();
        boolean isRoundComplete = true;
        for (Endpoint endpoint : targets) {
            Dial dial = dials.computeIfAbsent(endpoint, key -> new Dial());
            StreamConnection stream = endpoint.stream;
            boolean isDue = !dial.isOpening
                    && (stream == null || !Objects.equals(stream.authorization, authorization))
                    && (!dial.hasEnded || nowNanos - dial.startNanos >= dial.delayNanos);
            if (isDue && handshakeCount < MAX_CONCURRENT_HANDSHAKES) {
                handshakeCount++;
                openStream(endpoint, dial, nowNanos);
            }
            isRoundComplete &= dial.hasEnded
                    || (dial.isOpening
                            && view.shardMap() != null
                            && nowNanos - dial.startNanos > 4 * ACTIVE_HANDSHAKE_NANOS);
        }
        if (isRoundComplete) {
            firstRound.complete(null);
        }
    }

    /** A stream presents its token once, so a new token needs a new stream. */
    private void refreshAuthorization(long nowNanos) {
        if (nowNanos - tokenCheckNanos >= TOKEN_CHECK_NANOS) {
            tokenCheckNanos = nowNanos;
            try {
                authorization = connector.getAuthorization();
            } catch (StitchgraphException e) {
                Transport.logWarning("The streams keep their last token", e);
            }
        }
    }

    private static boolean retireStream(Endpoint endpoint) {
        endpoint.loop.submit(() -> {
            StreamConnection stream = endpoint.stream;
            if (stream != null) {
                stream.retire();
            }
        });
        return true;
    }

    private void openStream(Endpoint endpoint, Dial dial, long nowNanos) {
        // A stream that ends soon after it began counts as a failure too.
        boolean wasStable = nowNanos - dial.startNanos > dial.delayNanos + MAX_UNKNOWN_BACKOFF_NANOS;
        long maxBackoffNanos = membership.isMember(endpoint) ? MAX_MEMBER_BACKOFF_NANOS : MAX_UNKNOWN_BACKOFF_NANOS;
        dial.backoffNanos =
                Math.min(maxBackoffNanos, Math.max(FIRST_BACKOFF_NANOS, wasStable ? 0 : 2 * dial.backoffNanos));
        dial.delayNanos = ThreadLocalRandom.current().nextLong(dial.backoffNanos / 2, dial.backoffNanos);
        dial.startNanos = nowNanos;
        dial.isOpening = true;
        StreamConnection stream = new StreamConnection(endpoint, authorization);
        stream.open(connector)
                .whenComplete((routing, error) -> loop.submit(() -> handleOpen(endpoint, dial, stream, routing)));
    }

    private void handleOpen(Endpoint endpoint, Dial dial, StreamConnection stream, @Nullable Routing routing) {
        boolean isAdmitted = routing != null
                && dial == dials.get(endpoint)
                && membership.admitServer(endpoint, routing, stream.getClusterHeader());
        endpoint.loop.submit(() -> {
            if (isAdmitted) {
                stream.activate();
            } else {
                stream.retire();
            }
            loop.submit(() -> {
                dial.isOpening = false;
                dial.hasEnded = true;
                update();
            });
        });
    }
}
