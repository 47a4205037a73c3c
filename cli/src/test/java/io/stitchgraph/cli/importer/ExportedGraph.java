package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BanOptions;
import io.stitchgraph.client.BareNode;
import io.stitchgraph.client.Block;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.VersionedEdge;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/** What a copy must preserve of an export: everything except the versions and the history of bans. */
record ExportedGraph(Set<Edge> edges, Set<String> nodes, Map<String, BanOptions> bans, Set<String> blocks) {
    static ExportedGraph readFrom(StitchgraphClient client, ReadMode mode) {
        var graph = new ExportedGraph(new HashSet<>(), new HashSet<>(), new HashMap<>(), new HashSet<>());
        Map<String, BanChange> lastChanges = new HashMap<>();
        try (ExportReader reader = client.openExport(mode)) {
            reader.forEachRemaining(record -> {
                switch (record) {
                    case VersionedEdge edge -> {
                        graph.edges.add(new Edge(edge.source(), edge.target(), edge.type()));
                        graph.nodes.addAll(List.of(edge.source(), edge.target()));
                    }
                    case BanChange change ->
                        lastChanges.merge(
                                change.node(),
                                change,
                                BinaryOperator.maxBy(Comparator.comparingLong(BanChange::version)));
                    case BareNode node -> graph.nodes.add(node.node());
                    case Block block -> graph.blocks.add(block.secret() + block.hash());
                    case IncrementRecord _ -> throw new AssertionError("a full export has " + record);
                }
            });
        }
        graph.nodes.addAll(lastChanges.keySet());
        lastChanges.values().stream()
                .filter(BanChange::banned)
                .forEach(change -> graph.bans.put(change.node(), change.toOptions()));
        return graph;
    }

    /** Fails with the differences alone. */
    void assertEqualTo(ExportedGraph expected) {
        assertEqualSets("edges", edges, expected.edges);
        assertEqualSets("nodes", nodes, expected.nodes);
        assertEqualSets("bans", bans.entrySet(), expected.bans.entrySet());
        assertEqualSets("blocks", blocks, expected.blocks);
    }

    private static <T> void assertEqualSets(String name, Set<T> actual, Set<T> expected) {
        assertThat(expected.stream().filter(item -> !actual.contains(item)).limit(20))
                .as("missing " + name)
                .isEmpty();
        assertThat(actual.stream().filter(item -> !expected.contains(item)).limit(20))
                .as("unexpected " + name)
                .isEmpty();
    }
}
