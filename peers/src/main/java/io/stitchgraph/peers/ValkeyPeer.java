package io.stitchgraph.peers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** Valkey or Redis with two replicas, and the union-find of union_find.lua. */
final class ValkeyPeer implements Peer {
    private static final int CONNECTION_COUNT = 16;
    private static final int PIPELINE_DEPTH = 64;
    private static final int TIMEOUT_MILLIS = 120_000;

    private final PeerGraph graph;
    private final int port;
    private final int localSyncCount;
    private final BlockingPool<EdgeRange> writers;
    private final BlockingPool<Integer> readers;

    /** With a localSyncCount of 1, a write waits for the fsync of the primary and one replica; with 0, of both replicas. */
    ValkeyPeer(PeerGraph graph, int port, int localSyncCount) throws Exception {
        this.graph = graph;
        this.port = port;
        this.localSyncCount = localSyncCount;
        writers = new BlockingPool<>(CONNECTION_COUNT, 1, () -> {
            Connection connection = openConnection();
            return ranges -> List.of(sendEdges(connection, ranges.getFirst()));
        });
        readers = new BlockingPool<>(CONNECTION_COUNT, PIPELINE_DEPTH, () -> {
            Connection connection = openConnection();
            return queryIndexes -> sendQueries(connection, queryIndexes);
        });
    }

    @Override
    public void loadGraph() throws Exception {
        try (Connection connection = openConnection()) {
            connection.sendCommand(Command.DEL, "parents", "edges");
            connection.sendCommand(Command.FUNCTION, "LOAD", "REPLACE", Peer.readResource("union_find.lua"));
            connection.getOne();
            connection.getOne();
        }
        writePrefix(graph.preloadEdgeCount, 500, CONNECTION_COUNT);
    }

    @Override
    public CompletableFuture<?> writeEdges(int start, int end) {
        return writers.submitRequest(new EdgeRange(start, end));
    }

    @Override
    public CompletableFuture<Boolean> readConnected(int queryIndex) {
        return readers.submitRequest(queryIndex);
    }

    private Connection openConnection() {
        var connection = new Connection("127.0.0.1", port);
        connection.setSoTimeout(TIMEOUT_MILLIS);
        connection.connect();
        return connection;
    }

    private boolean sendEdges(Connection connection, EdgeRange range) throws IOException {
        var arguments = new ArrayList<>(List.of("add_edges", "2", "parents", "edges"));
        for (int index = range.start(); index < range.end(); index++) {
            arguments.add(graph.keys[graph.sources[index]]);
            arguments.add(graph.keys[graph.targets[index]]);
        }
        String replicaCount = String.valueOf(2 - localSyncCount);
        connection.sendCommand(Command.FCALL, arguments.toArray(String[]::new));
        // A WAITAOF that is pipelined after the write waits up to 1 s for the replicas' periodic acknowledgement.
        // After WAIT, in a second round trip, it requests one that follows their fsync.
        connection.sendCommand(Command.WAIT, replicaCount, "0");
        connection.getOne();
        connection.getOne();
        connection.sendCommand(Command.WAITAOF, String.valueOf(localSyncCount), replicaCount, "0");
        List<Long> syncCounts = connection.getIntegerMultiBulkReply();
        if (syncCounts.getFirst() + syncCounts.getLast() < 2) {
            throw new IOException("syncCounts=" + syncCounts + " must add up to at least 2");
        }
        return true;
    }

    private List<Boolean> sendQueries(Connection connection, List<Integer> queryIndexes) {
        for (int index : queryIndexes) {
            connection.sendCommand(
                    Command.FCALL_RO,
                    "is_connected",
                    "1",
                    "parents",
                    graph.keys[graph.querySources[index]],
                    graph.keys[graph.queryTargets[index]]);
        }
        return queryIndexes.stream().map(_ -> connection.getIntegerReply() == 1).toList();
    }
}
