package io.stitchgraph.client;

import io.stitchgraph.schema.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream open to each server of the cluster, and more to a busy one, in the background, so that no call waits for a handshake. Owned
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
        boolean isOpeningExtra;
        final StreamScaler scaler;

        Dial(StreamScaler scaler) {
            this.scaler = scaler;
        }
    }

    /** Completes when a first handshake with each server has ended, or has stalled while others succeeded. */
    final CompletableFuture<Void> firstRound = new CompletableFuture<>();

    private final IoLoop loop;
    private final List<IoLoop> streamLoops;
    private final long callsPerSecondPerStream;
    private final Connector connector;
    private final Membership membership;
    private final Router router;
    private final Map<Endpoint, Dial> dials = new HashMap<>();
    private @Nullable String authorization;
    private long tokenCheckNanos = System.nanoTime() - TOKEN_CHECK_NANOS;

    StreamManager(
            IoLoop loop,
            List<IoLoop> streamLoops,
            long callsPerSecondPerStream,
            Connector connector,
            Membership membership,
            Router router) {
        this.loop = loop;
        this.callsPerSecondPerStream = callsPerSecondPerStream;
        this.streamLoops = streamLoops;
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
            Dial dial = dials.computeIfAbsent(
                    endpoint,
                    key -> new Dial(new StreamScaler(callsPerSecondPerStream, key.streamedCallCount.sum(), nowNanos)));
            StreamConnection stream = endpoint.stream;
            boolean isDue = !dial.isOpening
                    && (stream == null || !Objects.equals(stream.authorization, authorization))
                    && (!dial.hasEnded || nowNanos - dial.startNanos >= dial.delayNanos);
            if (isDue && handshakeCount < MAX_CONCURRENT_HANDSHAKES) {
                handshakeCount++;
                openStream(endpoint, dial, nowNanos);
            }
            scaleStreams(endpoint, dial, nowNanos);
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

    private void scaleStreams(Endpoint endpoint, Dial dial, long nowNanos) {
        List<StreamConnection> extras = List.copyOf(endpoint.extraStreams);
        int change = dial.scaler.computeChange(1 + extras.size(), endpoint.streamedCallCount.sum(), nowNanos);
        for (StreamConnection extra : extras) {
            if (endpoint.stream == null
                    || !Objects.equals(extra.authorization, authorization)
                    || (change < 0 && extra == extras.get(0))) {
                extra.loop.submit(extra::retire);
            }
        }
        if (change > 0 && 1 + extras.size() < endpoint.threadCount && endpoint.stream != null && !dial.isOpeningExtra) {
            int mainIndex = streamLoops.indexOf(endpoint.loop);
            IntStream.range(1, streamLoops.size())
                    .mapToObj(offset -> streamLoops.get(Math.floorMod(mainIndex - offset, streamLoops.size())))
                    .filter(candidate -> extras.stream().noneMatch(extra -> extra.loop == candidate))
                    .findFirst()
                    .ifPresent(freeLoop -> openExtraStream(endpoint, dial, freeLoop));
        }
    }

    private void openExtraStream(Endpoint endpoint, Dial dial, IoLoop streamLoop) {
        dial.isOpeningExtra = true;
        connectStream(endpoint, dial, streamLoop, () -> dial.isOpeningExtra = false);
    }

    private static boolean retireStream(Endpoint endpoint) {
        endpoint.extraStreams.forEach(extra -> extra.loop.submit(extra::retire));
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
        connectStream(endpoint, dial, endpoint.loop, () -> {
            dial.isOpening = false;
            dial.hasEnded = true;
            update();
        });
    }

    /** onEnd runs on this thread once the stream takes calls or has failed. */
    private void connectStream(Endpoint endpoint, Dial dial, IoLoop streamLoop, Runnable onEnd) {
        StreamConnection stream = new StreamConnection(endpoint, streamLoop, authorization);
        stream.open(connector)
                .whenComplete(
                        (routing, error) -> loop.submit(() -> handleOpen(endpoint, dial, stream, routing, onEnd)));
    }

    private void handleOpen(
            Endpoint endpoint, Dial dial, StreamConnection stream, @Nullable Routing routing, Runnable onEnd) {
        boolean isAdmitted = routing != null
                && dial == dials.get(endpoint)
                && membership.admitServer(endpoint, routing, stream.getClusterHeader());
        stream.loop.submit(() -> {
            if (isAdmitted) {
                stream.activate();
            } else {
                stream.retire();
            }
            loop.submit(onEnd);
        });
    }
}
