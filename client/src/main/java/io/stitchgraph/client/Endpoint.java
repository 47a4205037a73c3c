package io.stitchgraph.client;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/** One dispatcher's connections to one server, and its estimate of that server's health. Owned by its thread. */
final class Endpoint {
    /** In order of preference. */
    enum Health {
        HEALTHY,
        /** The last response was a 503 or 504, so the server may be cut off from its peers. */
        REFUSING,
        /** No request was answered for the failover delay. */
        UNRESPONSIVE,
        /** A connection failed. */
        UNREACHABLE
    }

    final URI url;
    final Set<Connection> busyConnections = new LinkedHashSet<>();
    /** The most recently used connection is first. */
    final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();

    Health health = Health.HEALTHY;
    long lastResponseNanos = System.nanoTime();
    long lastProbeNanos = lastResponseNanos;
    boolean isProbing;

    Endpoint(URI url) {
        this.url = url;
    }
}
