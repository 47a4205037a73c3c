package io.stitchgraph.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports that can be bound. */
final class LocalPorts {
    static final String HOST = "127.0.0.1";

    /** Linux takes the ports of outgoing connections from 32,768 up, so those may be gone at a restart. */
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private static final int FIRST_RANDOM_PORT = 10_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private LocalPorts() {}

    static boolean isFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    static void requireFree(List<Integer> ports) throws IOException {
        for (int port : ports) {
            if (!isFree(port)) {
                throw new IOException("port " + port + " is in use or not permitted; a new cluster takes --base-port");
            }
        }
    }

    static int findFreePort(int firstPort, Set<Integer> reservedPorts) throws IOException {
        return IntStream.range(firstPort, 65_536)
                .filter(port -> !reservedPorts.contains(port) && isFree(port))
                .findFirst()
                .orElseThrow(() -> new IOException("no port from " + firstPort + " up is free"));
    }

    /** Returns the first port of a random range, so that concurrent callers are unlikely to collide. */
    static int findFreeRange(int portCount) throws IOException {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPT_COUNT, FIRST_RANDOM_PORT, FIRST_EPHEMERAL_PORT - portCount)
                .filter(first -> IntStream.range(first, first + portCount).allMatch(LocalPorts::isFree))
                .findFirst()
                .orElseThrow(() -> new IOException("found no range of " + portCount + " free ports"));
    }
}
