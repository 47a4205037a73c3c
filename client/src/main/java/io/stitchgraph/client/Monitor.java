package io.stitchgraph.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The periodic work of a client, on one I/O thread: streams, probes and the refill of the retry budget. A probe is a
 * fresh read that decides when a server is healthy again, so that no caller pays for that test.
 */
final class Monitor {
    private static final long TICK_MILLIS = 20;
    private static final long STREAM_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long HTTP_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Below the idle timeouts of servers and firewalls. */
    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final CallSettings PROBE_SETTINGS = new CallSettings(TimeUnit.SECONDS.toNanos(1), 1, "", null);

    private record Probe(long startNanos, CompletableFuture<?> result) {}

    private final Transport transport;
    private final IoLoop loop;
    private final Supplier<StreamManager> streamManagerFactory;
    private final Map<Endpoint, Probe> probes = new HashMap<>();
    private @Nullable StreamManager streamManager;

    Monitor(Transport transport, IoLoop loop, Supplier<StreamManager> streamManagerFactory) {
        this.transport = transport;
        this.loop = loop;
        this.streamManagerFactory = streamManagerFactory;
        loop.eventLoop.scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The key varies, so that one unavailable shard cannot fail every probe. Servers know probes by the prefix. */
    static String createProbeKey() {
        return "probe:" + ThreadLocalRandom.current().nextInt(1 << 20);
    }

    /** The future completes when each server has been tried. Thread-safe and idempotent. */
    CompletableFuture<Void> startStreams() {
        CompletableFuture<Void> started = new CompletableFuture<>();
        loop.submit(() -> {
            if (streamManager == null) {
                streamManager = streamManagerFactory.get();
                streamManager.update();
            }
            streamManager.firstRound.thenAccept(started::complete);
        });
        return started;
    }

    private void runTick() {
        if (transport.isClosed()) {
            return;
        }
        transport.retryBudget.addToken();
        if (streamManager != null) {
            streamManager.update();
        }
        long nowNanos = System.nanoTime();
        var candidates = transport.router.getView().candidates();
        for (Endpoint endpoint : candidates) {
            boolean hasStream = endpoint.stream != null;
            boolean isIdle = hasStream && nowNanos - endpoint.getLastAnswerNanos() > KEEPALIVE_INTERVAL_NANOS;
            if (isIdle || (!endpoint.isHealthy() && (hasStream || candidates.size() > 1))) {
                probeIfDue(endpoint, hasStream ? STREAM_PROBE_INTERVAL_NANOS : HTTP_PROBE_INTERVAL_NANOS, nowNanos);
            }
        }
    }

    private void probeIfDue(Endpoint endpoint, long intervalNanos, long nowNanos) {
        Probe last = probes.get(endpoint);
        if (last == null || (last.result().isDone() && nowNanos - last.startNanos() >= intervalNanos)) {
            var operation = new Operations.ReadComponent(createProbeKey(), ReadMode.FRESH);
            probes.put(endpoint, new Probe(nowNanos, transport.sendProbe(operation, endpoint, PROBE_SETTINGS)));
        }
    }
}
