package io.stitchgraph.cli.cluster;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.server.network.Endpoints;
import io.stitchgraph.server.network.PeerAdmission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Waits for the servers of a local cluster, and fails as soon as one of their processes has exited. */
final class Readiness {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LISTEN_TIMEOUT = Duration.ofSeconds(10);

    private final List<ServerProcess> servers;
    private String waitReason = "";

    private Readiness(List<ServerProcess> servers) {
        this.servers = servers;
    }

    /** Waits until every server is ready and has answered a fresh read, or is removed. Returns the former. */
    static List<URI> waitUntilServing(List<ServerProcess> servers, Duration timeout)
            throws IOException, InterruptedException {
        var readiness = new Readiness(servers);
        long startNanos = System.nanoTime();
        List<URI> servingUrls = new ArrayList<>();
        for (ServerProcess server : servers) {
            Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
            var options = new ClientOptions(List.of(server.getUrl()))
                    .setTimeout(REQUEST_TIMEOUT)
                    .setMaxAttempts(1)
                    .setHttpOnly(true)
                    .setIoThreadCount(1);
            try (var client = new StitchgraphClient(options)) {
                if (!Polling.waitUntil(remaining, () -> readiness.isServing(client) || readiness.isRemoved())) {
                    throw new IOException("server %d is not ready after %d s: %s; see %s"
                            .formatted(server.getId(), timeout.toSeconds(), readiness.waitReason, server.getLogFile()));
                }
            }
            if (!readiness.isRemoved()) {
                servingUrls.add(server.getUrl());
            }
        }
        return servingUrls;
    }

    private boolean isRemoved() {
        return waitReason.contains(PeerAdmission.REMOVAL_MESSAGE);
    }

    /** Waits long enough to report a refused start. A server that is still recovering its log is not a failure. */
    static void waitUntilListening(ServerProcess server) throws IOException, InterruptedException {
        Polling.waitUntil(LISTEN_TIMEOUT, () -> isListening(server));
    }

    static void waitUntilAllListen(List<ServerProcess> servers, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (ServerProcess server : servers) {
            if (!Polling.waitUntil(timeout.minusNanos(System.nanoTime() - startNanos), () -> isListening(server))) {
                throw new IOException("server %d does not listen after %d s; see %s"
                        .formatted(server.getId(), timeout.toSeconds(), server.getLogFile()));
            }
        }
    }

    private static boolean isListening(ServerProcess server) throws IOException {
        requireRunning(server);
        // The advertised name need not resolve to a local address.
        InetSocketAddress address = Endpoints.resolveAddress(server.getConfig().httpBindAddress());
        InetAddress host = address.getAddress();
        try {
            new Socket(host.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : host, address.getPort()).close();
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    private boolean isServing(StitchgraphClient client) throws IOException {
        for (ServerProcess server : servers) {
            requireRunning(server);
        }
        waitReason = "";
        try {
            ClusterStatus status = client.getStatus();
            if (!status.ready()) {
                waitReason = status.replicas().stream()
                        .filter(replica -> replica.waitReason() != null)
                        .map(replica -> "group " + replica.groupId() + ": " + replica.waitReason())
                        .collect(Collectors.joining(", ", "replicas are waiting (", ")"));
                return false;
            }
            // A restore and a standby refuse fresh reads of nodes, and can only continue once the servers have started.
            client.readComponents(
                    status.findRestore().isPresent() || status.getGauge("standby") == 1
                            ? List.of()
                            : List.of("readiness:probe"),
                    ReadMode.FRESH);
            return true;
        } catch (StitchgraphException exception) {
            waitReason = String.valueOf(exception.getMessage());
            return false;
        }
    }

    private static void requireRunning(ServerProcess server) throws IOException {
        if (!server.isRunning()) {
            throw new IOException("server %d exited: %s; see %s"
                    .formatted(server.getId(), server.readLastLogMessage(), server.getLogFile()));
        }
    }
}
