package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.block.BlockList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalEndpointsTest {
    private static final String ADMIN = "Authorization: Bearer admin-token";
    private static final String WRITER = "Authorization: Bearer write-token";

    @AutoClose
    private final TestServer server = TestServer.startWithTokens(null);

    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @Test
    void needsAdminRoleToAddBlocks() throws IOException {
        String body = "{'secret':'%s','blocks':['%s']}".formatted("1".repeat(32), "2".repeat(32));

        server.connect().post("/v1/restore/add-blocks", body, WRITER).assertError(403, "PERMISSION_DENIED");

        assertThat(client.post("/v1/restore/add-blocks", body, ADMIN).status()).isEqualTo(202);
    }

    @Test
    void refusesIncrementWhoseUnblocksArePurged() throws IOException {
        List<byte[]> keys = List.of("junk".getBytes(UTF_8));
        BlockList blocks = BlockList.EMPTY.withChange(1, BlockList.EMPTY.createBlock(keys, new Random(1)));
        server.service.operations.blocks =
                blocks.withChange(2, blocks.createUnblock(keys)).withRetention(2, 3);
        for (int index = 0; index < 3; index++) {
            client.post("/v1/edges", "{'edges':[{'source':'a','target':'b%d'}]}".formatted(index), WRITER);
        }

        assertThat(client.get("/v1/export?afterVersion=2", ADMIN).status()).isEqualTo(200);
        assertThatThrownBy(() -> client.get("/v1/export?afterVersion=1", ADMIN)).isInstanceOf(IOException.class);
    }

    @Test
    void needsAdminRoleToRemoveUnblockAndCancelEither() throws IOException {
        for (String path : List.of("/v1/removals", "/v1/unblocks")) {
            server.connect().post(path, "{'nodes':['device:null']}", WRITER).assertError(403, "PERMISSION_DENIED");
            RawClient.Response accepted = client.post(path, "{'nodes':['device:null']}", ADMIN);
            assertThat(accepted.status()).isEqualTo(202);
            assertThat(accepted.headers()).containsEntry("cache-control", "no-store");

            String cancel =
                    "{'operationId':'" + accepted.parseJson().get("operationId").asText() + "'}";
            client.post("/v1/operations/cancel", cancel, WRITER).assertError(403, "PERMISSION_DENIED");
            assertThat(client.post("/v1/operations/cancel", cancel, ADMIN)
                            .parseJson()
                            .get("state")
                            .asText())
                    .isEqualTo(path.equals("/v1/removals") ? "failed" : "done");
        }
    }

    @Test
    void startsRetentionOnlyForAdminWithOldestVersion() throws IOException {
        String path = "/v1/admin/retention";
        server.connect().post(path, "{'oldestVersion':7}", WRITER).assertError(403, "PERMISSION_DENIED");
        for (String body :
                List.of("{}", "{'oldestVersion':-1}", "{'oldestVersion':'7'}", "{'oldestVersion':7,'dryRun':true}")) {
            client.post(path, body, ADMIN).assertError(400, "INVALID_ARGUMENT");
        }
        RawClient.Response accepted = client.post(path, "{'oldestVersion':7}", ADMIN);
        assertThat(accepted.status()).isEqualTo(202);
        assertThat(accepted.parseJson().get("kind").asText()).isEqualTo("retention");
    }

    @Test
    void keepsDryRunApartFromRemovalWithSameRequestId() throws IOException {
        List<String> operationIds = new ArrayList<>();
        for (boolean isDryRun : new boolean[] {true, false, false}) {
            String body = "{'nodes':['a'],'requestId':'case-1','dryRun':" + isDryRun + "}";
            operationIds.add(client.post("/v1/removals?timeoutMillis=100", body, ADMIN)
                    .parseJson()
                    .get("operationId")
                    .asText());
        }
        assertThat(operationIds.get(1)).isEqualTo(operationIds.get(2)).isNotEqualTo(operationIds.get(0));
    }

    @Test
    void passesSelectorAndFlags() throws IOException {
        client.post(
                "/v1/removals?timeoutMillis=100",
                "{'dryRun':true,'toVersion':9,'fromVersion':9,'removeIsolatedNodes':true}",
                ADMIN);
        assertThat(server.service.operations.lastRemoval)
                .isEqualTo(new RemovalRequest(new RemovalRequest.Versions(9, 9), true, true));

        client.post("/v1/removals", "{'loadOperationId':'1-k3','block':false}", ADMIN);
        assertThat(server.service.operations.lastRemoval)
                .isEqualTo(new RemovalRequest(new RemovalRequest.Load("1-k3"), false, false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        {}                                      | exactly one of
        {'nodes':['a'],'loadOperationId':'1'}   | exactly one of
        {'nodes':[]}                            | nodes must have 1 to 10000 items
        {'edges':[{'source':'a'}]}              | edges[0].target is required
        {'edges':[{'source':'a','target':''}]}  | edges[0].target
        {'fromVersion':2}                       | toVersion is required
        {'fromVersion':2,'toVersion':1}         | must be at most toVersion=1
        {'loadOperationId':'1','block':true}    | block needs nodes
        {'nodes':['a'],'dryrun':true}           | dryrun is not a known field
        """)
    void refusesInvalidRemoval(String body, String expectedMessage) throws IOException {
        assertThat(client.post("/v1/removals", body, ADMIN).assertError(400, "INVALID_ARGUMENT"))
                .contains(expectedMessage);
        assertThat(server.service.operations.lastRemoval).isNull();
    }

    @Test
    void listsInvalidAndBlockedEdgesByTheirIndexInTheRequest() throws IOException {
        server.service.operations.blocks = BlockList.EMPTY.withChange(
                1, BlockList.EMPTY.createBlock(List.of("junk".getBytes(UTF_8)), new Random(1)));
        String edges = """
                {'source':'a','target':null}, {'source':'a','target':'junk'}, {'source':'a','target':'line\\nbreak'},
                {'source':'a','target':'b'}, {'source':'a','target':'%s'}, {'source':{'x':[1]},'target':7},
                {'source':'a','target':'c','type':null}, {'source':'a','target':'c','type':'null'}, {'source':'a'},
                {'source':'a','target':'device:undefined'}, {'source':'b','target':'junk'}, {'source':'a','target':'\\ud800'}""".formatted("x".repeat(50_000));

        JsonNode result = client.post("/v1/edges", "{'edges':[" + edges + "],'check':['a'],'skipInvalid':true}", WRITER)
                .parseJson();

        assertThat(result.get("skippedEdges")).map(JsonNode::asInt).containsExactly(0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 11);
        assertThat(result.at("/components/0/size").asInt()).isEqualTo(2);
        assertThat(client.post("/v1/edges", "{'edges':[" + edges + "],'skipPlaceholders':true}", WRITER)
                        .assertError(400, "INVALID_ARGUMENT"))
                .isEqualTo("edges[0].target must be a string");
        assertThat(client.post("/v1/edges", "{'edges':[{'source':'a','target':'junk'}]}", WRITER)
                        .parseJson()
                        .get("skippedEdges"))
                .hasSize(1);
    }

    @Test
    void countsFlaggedChecks() throws IOException {
        client.post("/v1/bans", "{'nodes':['a'],'banned':true}", WRITER);
        client.post("/v1/edges", "{'edges':[{'source':'a','target':'b'}],'check':['x','b']}", WRITER);
        client.post("/v1/edges", "{'edges':[{'source':'c','target':'d'}],'check':['d']}", WRITER);
        client.post("/v1/edges", "{'edges':[{'source':'a','target':'e'}]}", WRITER);

        assertThat(client.get("/metrics", WRITER).body())
                .contains("stitchgraph_answered_checks_total 2.0", "stitchgraph_flagged_checks_total 1.0");
    }
}
