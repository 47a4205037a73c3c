package io.stitchgraph.peers.search;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.async.AsyncSession;

/** Neo4j through its driver. Each search is an auto-commit transaction on a pooled connection. */
final class BoltClient implements AutoCloseable {
    private static final SessionConfig SESSION_CONFIG = SessionConfig.forDatabase("neo4j");

    private final Driver driver;

    BoltClient(int port) {
        driver = GraphDatabase.driver("bolt://127.0.0.1:" + port);
    }

    CompletableFuture<Integer> searchWithCypher(String key) {
        AsyncSession session = driver.session(AsyncSession.class, SESSION_CONFIG);
        return session.runAsync(EmbeddedNeo4j.QUERY, Map.of("key", key))
                .thenCompose(cursor -> cursor.listAsync(row -> row.get("hops").asInt()))
                .thenCompose(rows ->
                        session.closeAsync().thenApply(_ -> rows.isEmpty() ? SearchGraph.NOT_FOUND : rows.getFirst()))
                .toCompletableFuture();
    }

    @Override
    public void close() {
        driver.close();
    }
}
