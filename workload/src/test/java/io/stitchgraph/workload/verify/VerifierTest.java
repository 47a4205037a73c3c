package io.stitchgraph.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.workload.MockCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class VerifierTest {
    private MockCluster cluster;
    private StitchgraphClient client;

    @BeforeEach
    void writeGraph() throws IOException {
        cluster = new MockCluster(1);
        client = new StitchgraphClient(new ClientOptions(cluster.getUrls()).setTimeout(Duration.ofSeconds(60)));
        client.writeEdges(IntStream.range(0, 9_000)
                .mapToObj(index -> new Edge("path:" + index, "path:" + (index + 1)))
                .toList());
        // "Aa" and "BB" have the same String.hashCode.
        client.writeEdges(List.of(new Edge("Aa", "é"), new Edge("BB", "pair"), new Edge("loop", "loop")));
        client.writeBans(List.of("path:5", "isolated", "unbanned"), true);
        client.writeBans(List.of("unbanned"), false);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void agreesWithACorrectCluster() {
        assertThat(Verifier.verifyVersion(client, ReadMode.FRESH))
                .isEqualTo(new Verifier.Result(4, 9_003, 9_008, 6, 9_001, 0, List.of()));
    }

    @Test
    void reportsAnExportOfAnotherVersion() {
        assertThat(Verifier.verifyVersion(client, ReadMode.pinned(2)).firstDifferences())
                .containsExactly("the export of version 2 has version 4");
    }

    static Stream<Arguments> createDefects() {
        return Stream.of(
                createDefect("size", "path:8999", node -> node.put("size", 9_000)),
                createDefect("bannedCount", "path:7", node -> node.put("bannedCount", 0)),
                createDefect("banned", "unbanned", node -> node.put("banned", true)),
                createDefect("existence", "loop", node -> node.put("exists", false)),
                createDefect("split component", "path:4000", node -> node.put("componentId", "other")),
                createDefect("shared id", "loop", node -> node.put("componentId", "Aa")));
    }

    private static Arguments createDefect(String name, String key, Consumer<ObjectNode> editor) {
        return argumentSet(name, key, editor);
    }

    @ParameterizedTest
    @MethodSource("createDefects")
    void reportsOneWrongNode(String key, Consumer<ObjectNode> editor) {
        cluster.responseEditor = (_, response) -> response.path("components")
                .valueStream()
                .filter(node -> node.get("node").asText().equals(key))
                .forEach(node -> editor.accept((ObjectNode) node));
        assertThat(Verifier.verifyVersion(client, ReadMode.FRESH).firstDifferences())
                .singleElement()
                .asString()
                .contains(key);
    }
}
