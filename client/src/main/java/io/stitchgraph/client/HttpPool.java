package io.stitchgraph.client;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One loop's HTTP/1.1 connections to one server. An attempt takes the first connection that is free, and a connection
 * outlives an expired call, so timeouts cause no handshakes. Owned by that loop.
 */
final class HttpPool {
    private static final int MAX_CONCURRENT_HANDSHAKES = 4;
    private static final long FIRST_BACKOFF_MILLIS = 5;
    private static final long MAX_BACKOFF_MILLIS = 250;
    private static final long SWEEP_INTERVAL_SECONDS = 1;

    final Endpoint endpoint;
    final Connector connector;
    final ClusterBinding binding;

    private final IoLoop loop;
    private final int maxConnections;
    private final ArrayDeque<Attempt> waitingAttempts = new ArrayDeque<>();
    private final Set<HttpConnection> connections = new HashSet<>();
    /** The most recently used connection is first. */
    private final ArrayDeque<HttpConnection> idleConnections = new ArrayDeque<>();

    private int handshakeCount;
    private long backoffMillis;
    private boolean isBackingOff;
    private boolean isSweepScheduled;

    HttpPool(IoLoop loop, Endpoint endpoint, Connector connector, ClusterBinding binding, int maxConnections) {
        this.loop = loop;
        this.endpoint = endpoint;
        this.connector = connector;
        this.binding = binding;
        this.maxConnections = maxConnections;
    }

    void send(Attempt attempt) {
        waitingAttempts.add(attempt);
        dispatchAttempts();
    }

    List<HttpConnection> listIdleConnections() {
        return List.copyOf(idleConnections);
    }

    void releaseConnection(HttpConnection connection) {
        idleConnections.addFirst(connection);
        dispatchAttempts();
    }

    void removeConnection(HttpConnection connection) {
        connections.remove(connection);
        idleConnections.remove(connection);
        dispatchAttempts();
    }

    private void dispatchAttempts() {
        while (!waitingAttempts.isEmpty()) {
            if (waitingAttempts.element().call().result.isDone()) {
                waitingAttempts.remove();
            } else if (idleConnections.isEmpty()) {
                break;
            } else {
                HttpConnection connection = idleConnections.removeFirst();
                if (!connection.trySend(waitingAttempts.remove())) {
                    idleConnections.addFirst(connection);
                }
            }
        }
        while (!isBackingOff
                && handshakeCount < Math.min(waitingAttempts.size(), MAX_CONCURRENT_HANDSHAKES)
                && handshakeCount + connections.size() < maxConnections) {
            handshakeCount++;
            connector.connect(loop, endpoint.url, false, this::handleConnect, this::handleConnectFailure);
        }
    }

    private void handleConnect(Channel channel) {
        handshakeCount--;
        backoffMillis = 0;
        HttpConnection connection = new HttpConnection(this, channel);
        connections.add(connection);
        scheduleSweep();
        releaseConnection(connection);
    }

    private void handleConnectFailure(Throwable cause) {
        handshakeCount--;
        if (!isBackingOff) {
            isBackingOff = true;
            backoffMillis = Math.min(MAX_BACKOFF_MILLIS, Math.max(FIRST_BACKOFF_MILLIS, 2 * backoffMillis));
            loop.eventLoop.schedule(this::endBackoff, backoffMillis, TimeUnit.MILLISECONDS);
        }
        List<Attempt> failedAttempts = List.copyOf(waitingAttempts);
        waitingAttempts.clear();
        if (failedAttempts.isEmpty()) {
            endpoint.recordConnectionFailure(cause);
        }
        failedAttempts.forEach(
                attempt -> attempt.call().handleFailure(attempt, endpoint.recordConnectionFailure(cause), 0));
    }

    private void endBackoff() {
        isBackingOff = false;
        dispatchAttempts();
    }

    private void scheduleSweep() {
        if (!isSweepScheduled && !connections.isEmpty()) {
            isSweepScheduled = true;
            loop.eventLoop.schedule(this::sweepConnections, SWEEP_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void sweepConnections() {
        isSweepScheduled = false;
        long nowNanos = System.nanoTime();
        List.copyOf(connections).forEach(connection -> connection.closeIfUnused(nowNanos));
        scheduleSweep();
    }
}
