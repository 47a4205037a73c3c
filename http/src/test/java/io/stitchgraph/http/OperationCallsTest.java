package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationResult;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperationCallsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    private final FakeOperationService operations = server.service.operations;
    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @Test
    void groupsABinaryBatchByTheShardOfEachSource() throws IOException {
        String body = IntStream.range(0, 5000)
                .mapToObj(index -> encodeEdge("account:" + index, "card:1"))
                .collect(Collectors.joining());
        postBatch("", body).assertJson("{'edgeCount': 5000, 'receipts': [{'id': 7, 'count': 2}]}");
        assertThat(operations.edgesByShard).hasSize(4);
        operations.edgesByShard.forEach((shardId, edges) ->
                assertThat(edges).allMatch(edge -> operations.getPartitioner().getShard(edge.source()) == shardId));
        assertThat(operations.edgesByShard.values().stream()
                        .mapToInt(List::size)
                        .sum())
                .isEqualTo(5000);
    }

    @Test
    void refusesAWholeBatchForOneBadEdge() throws IOException {
        String valid = encodeEdge("account:1", "card:1");
        Map<String, String> expectedErrors = Map.of(
                encodeEdge("account:1", "card:null"),
                "edges[1].target has the placeholder id 'null'",
                encodeEdge("a\nb", "card:1"),
                "edges[1].source has the control character",
                encodeEdge("a\u00ff", "card:1"),
                "edges[1].source is not valid UTF-8",
                encodeEdge("", "card:1"),
                "edges[1].source must have 1 to 256 bytes",
                valid.substring(0, valid.length() - 1),
                "edges[1].type is truncated",
                "\u0081\u0000a\u0001b\u0001c",
                "edges[1].source ");
        for (Map.Entry<String, String> expected : expectedErrors.entrySet()) {
            assertThat(postBatch("", valid + expected.getKey()).assertError(400, "INVALID_ARGUMENT"))
                    .startsWith(expected.getValue());
        }
        assertThat(operations.edgesByShard).isEmpty();
        postBatch("&allowPlaceholders=true", encodeEdge("account:1", "card:null"))
                .assertJson("{'edgeCount': 1, 'receipts': [{'id': 7, 'count': 2}]}");
    }

    @Test
    void showsProgressAndThenTheResult() throws IOException {
        String fields = "'operationId': '1-k3', 'kind': 'audit', 'name': 'a', 'attempt': 1, ";
        client.post("/v1/audits", "{'requestId': 'a'}")
                .assertJson("{" + fields + "'state': 'running', 'version': null, 'phase': 'uploading', 'percent': 25,"
                        + " 'remainingMillis': 3000}");
        var result = new OperationResult(9, Map.of("mismatchCount", 1L), List.of("wrong"));
        operations.table = operations.table.applyChange(new OperationChange.Complete(1, 1, result), 0);
        client.get("/v1/operations/1-k3")
                .assertJson("{" + fields + "'state': 'done', 'version': 9, 'mismatchCount': 1, 'findings': ['wrong']}");
        client.get("/v1/operations/1-k4").assertError(404, "NOT_FOUND");
        client.post("/v1/loads", "{'name': 'a', 'part': 3, 'partCount': 2}").assertError(400, "INVALID_ARGUMENT");
    }

    @Test
    void limitsNamesInCharacters() throws IOException {
        String character = "\\ud83d\\ude00";
        client.post("/v1/loads", "{'name': '" + character.repeat(128) + "'}");
        assertThat(operations.table.records()).hasSize(1);
        client.post("/v1/loads", "{'name': '" + "a".repeat(129) + "'}").assertError(400, "INVALID_ARGUMENT");
    }

    private static String encodeEdge(String source, String target) {
        return (char) source.length() + source + (char) target.length() + target + "\u0004link";
    }

    private RawClient.Response postBatch(String parameters, String body) throws IOException {
        return client.exchange(RawClient.formatHead(
                        "POST",
                        "/v1/loads/edges?operationId=1-k3" + parameters,
                        "Content-Type: application/octet-stream",
                        "Content-Length: " + body.length())
                + body);
    }
}
