package io.stitchgraph.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives disjoint port ranges to tests that run in parallel JVMs. A server's ports are free while it restarts, so the
 * reservation is a socket on the port before the range, which stays bound until this JVM exits.
 */
public final class TestPorts {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 18_000;
    private static final int BLOCK_PORT_COUNT = 25;

    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private TestPorts() {}

    /** Returns the first of 24 free ports, which suffice for a local cluster of 6 servers. */
    public static synchronized int reserveRange() throws IOException {
        for (int port = FIRST_PORT; port < END_PORT; port += BLOCK_PORT_COUNT) {
            if (reservePort(port)
                    && IntStream.range(port + 1, port + BLOCK_PORT_COUNT).allMatch(LocalPorts::isFree)) {
                return port + 1;
            }
        }
        throw new IOException("no range of ports from " + FIRST_PORT + " to " + END_PORT + " is free");
    }

    private static boolean reservePort(int port) throws IOException {
        try {
            RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.ofLiteral(LocalPorts.HOST)));
            return true;
        } catch (BindException exception) {
            return false;
        }
    }
}
