package io.stitchgraph.peers;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** PostgreSQL with two standbys on the next two ports, and the component labels of component_labels.sql. */
final class PostgresPeer implements Peer {
    private static final int WRITER_COUNT = 12;
    private static final int READER_COUNT = 16;

    /** The SQLSTATE class of serialization failures and deadlocks. */
    private static final String ROLLBACK_CLASS = "40";

    private final PeerGraph graph;
    private final int port;
    private final BlockingPool<EdgeRange> writers;
    private final BlockingPool<Integer> readers;

    PostgresPeer(PeerGraph graph, int port) throws Exception {
        this.graph = graph;
        this.port = port;
        writers = new BlockingPool<>(WRITER_COUNT, 1, () -> {
            PreparedStatement statement = openConnection(port).prepareStatement("SELECT add_edges(?, ?)");
            return ranges -> List.of(sendEdges(statement, ranges.getFirst()));
        });
        readers = new BlockingPool<>(READER_COUNT, 1, () -> {
            PreparedStatement statement = openConnection(port)
                    .prepareStatement(
                            "SELECT (SELECT label FROM node WHERE key = ?) = (SELECT label FROM node WHERE key = ?)");
            return queryIndexes -> List.of(sendQuery(statement, queryIndexes.getFirst()));
        });
    }

    /** Copies the edges and their precomputed labels, and then leaves no replay or checkpoint for the steps. */
    @Override
    public void loadGraph() throws SQLException, IOException {
        try (Connection connection = openConnection(port);
                Statement statement = connection.createStatement()) {
            statement.execute(Peer.readResource("tables.sql"));
            copyRows(connection.unwrap(PGConnection.class));
            statement.execute(Peer.readResource("component_labels.sql"));
            statement.execute("VACUUM (FREEZE, ANALYZE)");
            statement.execute("CHECKPOINT");
            statement.execute("""
                    DO $$ DECLARE flushed pg_lsn := pg_current_wal_flush_lsn(); BEGIN
                      WHILE (SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= flushed) < 2 LOOP
                        PERFORM pg_sleep(0.2), pg_stat_clear_snapshot();
                      END LOOP;
                    END $$""");
        }
        for (int standbyPort : List.of(port + 1, port + 2)) {
            try (Connection connection = openConnection(standbyPort);
                    Statement statement = connection.createStatement()) {
                statement.execute("CHECKPOINT");
            }
        }
    }

    @Override
    public CompletableFuture<?> writeEdges(int start, int end) {
        return writers.submitRequest(new EdgeRange(start, end));
    }

    @Override
    public CompletableFuture<Boolean> readConnected(int queryIndex) {
        return readers.submitRequest(queryIndex);
    }

    private static Connection openConnection(int serverPort) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + serverPort + "/postgres?user=postgres&socketTimeout=600");
    }

    private void copyRows(PGConnection connection) throws SQLException, IOException {
        var nodes = new BitSet();
        try (Writer output = openCopy(connection, "edge")) {
            for (int index = 0; index < graph.preloadEdgeCount; index++) {
                nodes.set(graph.sources[index]);
                nodes.set(graph.targets[index]);
                output.write(graph.keys[graph.sources[index]] + "," + graph.keys[graph.targets[index]] + "\n");
            }
        }
        int[] sizes = new int[graph.nodeCount];
        nodes.stream().forEach(node -> sizes[graph.findRoot(node, graph.preloadEdgeCount)]++);
        try (Writer output = openCopy(connection, "node")) {
            for (int node : nodes.stream().toArray()) {
                String label = graph.keys[graph.findRoot(node, graph.preloadEdgeCount)];
                output.write(graph.keys[node] + "," + label + "," + sizes[node] + "\n");
            }
        }
    }

    private static Writer openCopy(PGConnection connection, String table) throws SQLException {
        return new OutputStreamWriter(
                new PGCopyOutputStream(connection, "COPY " + table + " FROM STDIN CSV"), StandardCharsets.UTF_8);
    }

    private boolean sendEdges(PreparedStatement statement, EdgeRange range) throws SQLException {
        statement.setArray(1, statement.getConnection().createArrayOf("text", getKeys(graph.sources, range)));
        statement.setArray(2, statement.getConnection().createArrayOf("text", getKeys(graph.targets, range)));
        while (true) {
            try {
                return statement.execute();
            } catch (SQLException e) {
                if (!String.valueOf(e.getSQLState()).startsWith(ROLLBACK_CLASS)) {
                    throw e;
                }
            }
        }
    }

    private boolean sendQuery(PreparedStatement statement, int queryIndex) throws SQLException {
        statement.setString(1, graph.keys[graph.querySources[queryIndex]]);
        statement.setString(2, graph.keys[graph.queryTargets[queryIndex]]);
        try (ResultSet result = statement.executeQuery()) {
            return result.next() && result.getBoolean(1);
        }
    }

    private String[] getKeys(int[] nodes, EdgeRange range) {
        return Arrays.stream(nodes, range.start(), range.end())
                .mapToObj(node -> graph.keys[node])
                .toArray(String[]::new);
    }
}
