package io.stitchgraph.peers.search;

import static io.stitchgraph.peers.search.SearchGraph.MAX_DEGREE;
import static io.stitchgraph.peers.search.SearchGraph.MAX_HOPS;
import static io.stitchgraph.peers.search.SearchGraph.NOT_FOUND;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.neo4j.dbms.api.DatabaseManagementServiceBuilder;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Label;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.Transaction;

/** An imported Neo4j database in this process. It runs, and serves Bolt, until the process exits. */
final class EmbeddedNeo4j {
    /** The first hop is separate, because the start may be a hub. Sorting all paths by length was half as fast. */
    static final String QUERY = """
            MATCH (start:Node {key: $key})
            MATCH path = SHORTEST 1 (start)--{0,1}() ((inner WHERE COUNT { (inner)--() } <= %d)--()){0,%d} (:Banned)
            RETURN length(path) AS hops""".formatted(MAX_DEGREE, MAX_HOPS - 1);

    private static final Label NODE = Label.label("Node");
    private static final Label BANNED = Label.label("Banned");

    private final GraphDatabaseService database;

    EmbeddedNeo4j(Path homeDirectory) {
        database = new DatabaseManagementServiceBuilder(homeDirectory)
                .loadPropertiesFromFile(homeDirectory.resolve("conf/neo4j.conf"))
                .build()
                .database("neo4j");
        database.executeTransactionally("CREATE CONSTRAINT FOR (node:Node) REQUIRE node.key IS UNIQUE");
    }

    int searchWithCypher(String key) {
        return database.executeTransactionally(
                QUERY,
                Map.of("key", key),
                result -> result.hasNext() ? ((Number) result.columnAs("hops").next()).intValue() : NOT_FOUND);
    }

    /** What a stored procedure would do, without the cost of its call. It does not build the path. */
    int searchWithJava(String key) {
        try (Transaction transaction = database.beginTx()) {
            List<Node> frontier = List.of(transaction.findNode(NODE, "key", key));
            Set<Node> visited = new HashSet<>(frontier);
            for (int hops = 0; !frontier.isEmpty(); hops++) {
                if (frontier.stream().anyMatch(node -> node.hasLabel(BANNED))) {
                    return hops;
                }
                List<Node> nextFrontier = new ArrayList<>();
                for (Node node : frontier) {
                    if (hops < MAX_HOPS && (hops == 0 || node.getDegree() <= MAX_DEGREE)) {
                        for (Relationship edge : node.getRelationships()) {
                            Node neighbor = edge.getOtherNode(node);
                            if (visited.add(neighbor)) {
                                nextFrontier.add(neighbor);
                            }
                        }
                    }
                }
                frontier = nextFrontier;
            }
            return NOT_FOUND;
        }
    }
}
