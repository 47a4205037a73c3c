package io.stitchgraph.server.warmup;

import io.stitchgraph.protocol.api.ServerAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Tells a starting server whether clients have another server to use. A wrong result costs only time. */
public final class OutageProbe {
    private static final int MAX_PROBED_COUNT = 8;
    private static final int TIMEOUT_MILLIS = 1000;

    private OutageProbe() {}

    /** Returns true if no other server's HTTP port accepts a connection. It tries a few, and sends them nothing. */
    public static boolean detectOutage(List<ServerAddress> servers, int ownServerId) throws InterruptedException {
        List<Callable<Boolean>> probes = servers.stream()
                .filter(server -> server.id() != ownServerId)
                .limit(MAX_PROBED_COUNT)
                .map(OutageProbe::createProbe)
                .toList();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        try {
            return probes.isEmpty() || !executor.invokeAny(probes, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return true;
        } finally {
            executor.shutdownNow(); // Closing it would wait for a name lookup, which cannot be interrupted.
        }
    }

    private static Callable<Boolean> createProbe(ServerAddress server) {
        return () -> {
            URL url = URI.create(server.url()).toURL(); // Unlike URI, it has a host with an underscore too.
            int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
            try (var socket = new Socket(url.getHost(), port)) {
                return socket.isConnected();
            }
        };
    }
}
