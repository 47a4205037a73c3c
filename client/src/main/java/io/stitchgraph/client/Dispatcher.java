package io.stitchgraph.client;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.stitchgraph.client.Endpoint.Health;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls on one I/O thread, which owns all of this object's state: server selection, retries, hedging and deadlines.
 *
 * <p>Calls go round-robin to the servers with the best {@link Health}, unless they have a {@link ServerAffinity}.
 * A server that leaves all of its requests
 * unanswered for the failover delay becomes UNRESPONSIVE, and its repeatable calls are hedged: they also go to a healthy
 * server, and the first answer wins. An overloaded server keeps answering, so hedging does not add to its load. A probe
 * (a fresh read) decides when a server is healthy again, so that no caller pays for that test.
 *
 * <p>Invariant: an unfinished call is in waitingCalls, in delayedCalls or on at least one busy connection.
 */
final class Dispatcher {
    private static final long TICK_MILLIS = 20;
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Below the idle timeout of servers and common proxies, so that the peer rarely closes a connection first. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long FIRST_BACKOFF_MILLIS = 10;
    private static final long MAX_BACKOFF_MILLIS = 250;
    private static final int MAX_ACTIVE_ATTEMPTS = 3;

    final EventLoop eventLoop;
    private final Connector connector;
    private final long failoverDelayNanos;
    private final int maxConnections;
    /** The configured servers, which take turns. */
    private final List<Endpoint> rotation;
    /** The configured servers and those that a call named. */
    private final Map<URI, Endpoint> endpoints = new LinkedHashMap<>();

    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();
    private final Set<Call> delayedCalls = new LinkedHashSet<>();
    private int rotationIndex;
    private boolean isClosed;

    Dispatcher(EventLoop eventLoop, Connector connector, ClientOptions options) {
        this.eventLoop = eventLoop;
        this.connector = connector;
        this.failoverDelayNanos = options.failoverDelay.toNanos();
        this.maxConnections = Math.max(1, options.maxConnectionsPerServer / options.ioThreadCount);
        this.rotation = options.urls.stream().map(Endpoint::new).toList();
        this.rotationIndex = ThreadLocalRandom.current().nextInt(rotation.size());
        rotation.forEach(endpoint -> endpoints.put(endpoint.url, endpoint));
        eventLoop.scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    void submitCall(Call call) {
        URI server = call.request.server();
        if (isClosed) {
            call.fail(createClosedError());
        } else if (server != null) {
            startAttempt(call, endpoints.computeIfAbsent(server, Endpoint::new));
        } else {
            waitingCalls.add(call);
            startWaitingCalls();
        }
    }

    /** Fails all unfinished calls. */
    void close() {
        isClosed = true;
        List<Call> calls = new ArrayList<>(waitingCalls);
        calls.addAll(delayedCalls);
        waitingCalls.clear();
        delayedCalls.clear();
        for (Endpoint endpoint : endpoints.values()) {
            for (Connection connection : endpoint.busyConnections) {
                calls.add(connection.getCall());
                connection.close();
            }
            endpoint.busyConnections.clear();
        }
        calls.forEach(call -> call.fail(createClosedError()));
    }

    static StitchgraphException createClosedError() {
        return new StitchgraphException(ErrorCode.CANCELLED, "the client is closed");
    }

    void handleResponse(Connection connection, Call call, HttpResponse response, byte[] body, boolean isReusable) {
        Endpoint endpoint = connection.endpoint;
        int status = response.status().code();
        endAttempt(connection, call);
        recordResponse(endpoint, status < 500 ? Health.HEALTHY : Health.REFUSING);
        if (isReusable) {
            endpoint.idleConnections.addFirst(connection);
        } else {
            connection.close();
        }
        if (status == 200) {
            call.result.complete(new Call.Body(body));
        } else {
            int retryAfterSeconds = response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0);
            retryOrFail(call, ResponseDecoder.decodeError(endpoint.url, status, body), retryAfterSeconds * 1000L);
        }
        startWaitingCalls();
    }

    /** The stream has taken over the connection's channel. */
    void handleStream(Connection connection, Call call, ResponseStream stream) {
        endAttempt(connection, call);
        recordResponse(connection.endpoint, Health.HEALTHY);
        if (!call.result.complete(new Call.Body(stream))) {
            stream.close();
        }
        startWaitingCalls();
    }

    void handleConnectionFailure(Connection connection, Call call, Throwable cause) {
        endAttempt(connection, call);
        connection.endpoint.health = Health.UNREACHABLE;
        String message = "connection to " + connection.endpoint.url + " failed: " + describeCause(cause);
        retryOrFail(call, new StitchgraphException(ErrorCode.CONNECTION_FAILED, message, cause), 0);
        startWaitingCalls();
    }

    private static String describeCause(Throwable cause) {
        // A TLS engine's own message is generic. Its cause names the certificate problem.
        Throwable detail = cause instanceof SSLException ? Objects.requireNonNullElse(cause.getCause(), cause) : cause;
        String message = Objects.requireNonNullElse(
                detail.getMessage(), detail.getClass().getSimpleName());
        return cause instanceof SSLException ? "TLS error (check the CA file and the URL): " + message : message;
    }

    private static void recordResponse(Endpoint endpoint, Health health) {
        endpoint.health = health;
        endpoint.lastResponseNanos = System.nanoTime();
    }

    private void startWaitingCalls() {
        while (!waitingCalls.isEmpty()) {
            Call call = waitingCalls.element();
            if (call.result.isDone() || call.isExpired(System.nanoTime())) {
                waitingCalls.remove().failAtDeadline();
                continue;
            }
            Endpoint endpoint = selectEndpoint(call);
            if (endpoint == null) {
                return;
            }
            startAttempt(waitingCalls.remove(), endpoint);
        }
    }

    private Health getBestHealth() {
        Health best = Health.UNREACHABLE;
        for (int index = 0; index < rotation.size() && best != Health.HEALTHY; index++) {
            Health health = rotation.get(index).health;
            best = health.compareTo(best) < 0 ? health : best;
        }
        return best;
    }

    /** A retry ignores the affinity, so that it leaves a server that is overloaded. */
    private @Nullable Endpoint selectEndpoint(Call call) {
        ServerAffinity affinity = call.request.affinity();
        Endpoint preferred = affinity == null || call.attemptCount > 0 ? null : endpoints.get(affinity.server);
        return preferred != null && isAvailable(preferred, Health.HEALTHY)
                ? preferred
                : selectEndpoint(getBestHealth());
    }

    private boolean isAvailable(Endpoint endpoint, Health health) {
        return endpoint.health == health && endpoint.busyConnections.size() < maxConnections;
    }

    /** Returns the next server with the given health and a free connection slot, or null if there is none. */
    private @Nullable Endpoint selectEndpoint(Health health) {
        for (int count = 0; count < rotation.size(); count++) {
            rotationIndex = (rotationIndex + 1) % rotation.size();
            Endpoint endpoint = rotation.get(rotationIndex);
            if (isAvailable(endpoint, health)) {
                return endpoint;
            }
        }
        return null;
    }

    private void startAttempt(Call call, Endpoint endpoint) {
        Connection connection = endpoint.idleConnections.pollFirst();
        if (connection == null) {
            connection = new Connection(this, connector, endpoint);
        }
        endpoint.busyConnections.add(connection);
        call.attemptCount++;
        call.activeAttemptCount++;
        call.lastEndpoint = endpoint;
        if (call.request.affinity() != null) {
            call.request.affinity().server = endpoint.url;
        }
        call.earliestHedgeNanos = System.nanoTime() + failoverDelayNanos;
        connection.startAttempt(call, eventLoop);
    }

    private static void endAttempt(Connection connection, Call call) {
        connection.endpoint.busyConnections.remove(connection);
        call.activeAttemptCount--;
    }

    private void retryOrFail(Call call, StitchgraphException error, long retryAfterMillis) {
        call.lastError = error;
        if (!error.getCode().isTransient()) {
            call.fail(error);
            return;
        }
        if (call.activeAttemptCount > 0) {
            // Another attempt may still succeed. If its server stays unresponsive, the call is hedged again.
            call.earliestHedgeNanos += TimeUnit.MILLISECONDS.toNanos(retryAfterMillis);
            return;
        }
        long delayMillis = Math.max(retryAfterMillis, getBackoffMillis(call.attemptCount));
        delayMillis += ThreadLocalRandom.current().nextLong(delayMillis / 4 + 1);
        if (!call.canStartAttempt() || call.isExpired(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis))) {
            call.fail(error);
            return;
        }
        delayedCalls.add(call);
        eventLoop.schedule(() -> resumeCall(call), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** The first retry is immediate, because it usually goes to another server. */
    private static long getBackoffMillis(int attemptCount) {
        return attemptCount < 2
                ? 0
                : Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(attemptCount - 2, 10));
    }

    private void resumeCall(Call call) {
        if (delayedCalls.remove(call)) {
            submitCall(call);
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        for (Endpoint endpoint : List.copyOf(endpoints.values())) {
            for (Connection connection : List.copyOf(endpoint.busyConnections)) {
                checkAttempt(connection, nowNanos);
            }
            while (!endpoint.idleConnections.isEmpty()
                    && nowNanos - endpoint.idleConnections.getLast().stateChangeNanos > IDLE_TIMEOUT_NANOS) {
                endpoint.idleConnections.removeLast().close();
            }
        }
        if (rotation.size() > 1 && !isClosed) {
            rotation.forEach(endpoint -> probeIfDue(endpoint, nowNanos));
        }
        List<Call> expiredCalls =
                waitingCalls.stream().filter(call -> call.isExpired(nowNanos)).toList();
        waitingCalls.removeIf(call -> call.isExpired(nowNanos));
        expiredCalls.forEach(Call::failAtDeadline);
        startWaitingCalls();
    }

    private void checkAttempt(Connection connection, long nowNanos) {
        Call call = connection.getCall();
        Endpoint endpoint = connection.endpoint;
        if (call == null) {
            return;
        }
        boolean isUnanswered = nowNanos - connection.stateChangeNanos >= failoverDelayNanos
                && nowNanos - endpoint.lastResponseNanos >= failoverDelayNanos;
        if (isUnanswered) {
            endpoint.health = Health.UNRESPONSIVE;
        }
        if (call.isExpired(nowNanos)) {
            endAttempt(connection, call);
            connection.close();
            call.failAtDeadline();
        } else if (isUnanswered && canHedge(call, nowNanos)) {
            Endpoint alternative = selectEndpoint(Health.HEALTHY);
            if (alternative != null) {
                startAttempt(call, alternative);
            }
        }
    }

    private static boolean canHedge(Call call, long nowNanos) {
        return call.request.server() == null
                && call.canStartAttempt()
                && call.activeAttemptCount < MAX_ACTIVE_ATTEMPTS
                && nowNanos - call.earliestHedgeNanos >= 0;
    }

    private void probeIfDue(Endpoint endpoint, long nowNanos) {
        if (endpoint.health == Health.HEALTHY
                || endpoint.isProbing
                || nowNanos - endpoint.lastProbeNanos < PROBE_INTERVAL_NANOS) {
            return;
        }
        endpoint.isProbing = true;
        endpoint.lastProbeNanos = nowNanos;
        // The key varies, so that one unavailable shard cannot fail every probe.
        Request request = Request.createGet(
                "/v1/component?node=probe:" + ThreadLocalRandom.current().nextInt(1 << 20));
        Call probe = new Call(request.withServer(endpoint.url), PROBE_TIMEOUT_NANOS, 1);
        probe.result.whenComplete((body, error) -> endpoint.isProbing = false);
        startAttempt(probe, endpoint);
    }
}
