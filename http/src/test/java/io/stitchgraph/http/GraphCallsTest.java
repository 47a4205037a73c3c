package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerAddress;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GraphCallsTest {
    private static final String PAYMENT = "{'edges':[{'source':'account:1','target':'card:9','type':'paid_with'}]}";

    @AutoClose
    private final TestServer server = new TestServer();

    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @Test
    void startsTimeoutOfWriteAfterItsUpload() throws Exception {
        RawClient uploader = server.connect();
        String request = RawClient.formatPost("/v1/edges?timeoutMillis=50", "{'edges':[{'source':'a','target':'b'}]}");
        uploader.send(request.substring(0, request.length() - 1));
        Thread.sleep(200);
        uploader.send("}");
        uploader.readResponse();
        assertThat(server.service.lastTimeoutMillis).isEqualTo(50);
    }

    @Test
    void writesEdgesAndReturnsTheCheck() throws IOException {
        client.post("/v1/bans", "{'banned':true,'nodes':['account:1']}").assertJson("{'version':1}");
        client.post("/v1/edges", PAYMENT).assertJson("{'version':2}");
        String componentId = client.get("/v1/component?node=card:9")
                .parseJson()
                .get("componentId")
                .asText();

        client.post("/v1/edges", "{'check':['card:9','card:0'],'edges':[{'target':'card:9','source':'card:9'}]}")
                .assertJson("""
                {'version':3,'components':[
                  {'node':'card:9','exists':true,'banned':false,'componentId':'%s','size':2,'bannedCount':1},
                  {'node':'card:0','exists':false,'banned':false,'componentId':null,'size':0,'bannedCount':0}]}
                """.formatted(componentId));
        assertThat(server.service.edges)
                .extracting(edge -> new String(edge.edge().type(), UTF_8))
                .containsExactly("paid_with", "link");
    }

    @Test
    void reportsLagForFreshAndStaleReadsOnly() throws IOException {
        client.post("/v1/edges", PAYMENT);
        server.service.staleLagMillis = 40;
        String target = "/v1/connected?a=card:9&b=account:1";

        client.get(target).assertJson("{'connected':true,'version':1,'lagMillis':0}");
        client.get(target + "&version=0").assertJson("{'connected':false,'version':0}");
        assertThat(client.get(target + "&maxLagMillis=60000")
                        .parseJson()
                        .get("lagMillis")
                        .asLong())
                .isBetween(40L, 60_000L);
        assertThat(server.service.readModes)
                .containsExactly(ReadMode.FRESH, new ReadMode.Pinned(0), new ReadMode.Stale(60_000));
    }

    @Test
    void repeatsAStaleReadAsFreshOnceItsLagExceedsTheLimit() throws IOException {
        server.service.staleLagMillis = 11;
        client.post("/v1/components?maxLagMillis=10", "{'nodes':[]}")
                .assertJson("{'components':[],'version':0,'lagMillis':0}");
        assertThat(server.service.readModes).containsExactly(new ReadMode.Stale(10), ReadMode.FRESH);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "007",
                "a b+c;d&e=f#g%",
                "user:Zoë 東京 😀",
                "q:\"\\</script>",
                "null:1",
                "id:nullable",
                ":x",
                "a:b:null",
                "k:\uFFFD"
            })
    void returnsKeysUnchanged(String key) throws IOException {
        String body =
                new String(RawClient.JSON.writeValueAsBytes(Map.of("nodes", List.of(key), "banned", true)), ISO_8859_1);
        client.exchange(RawClient.formatPostHead("/v1/bans", body.length()) + body)
                .assertJson("{'version':1}");

        JsonNode node = client.get("/v1/component?node=" + URLEncoder.encode(key, UTF_8))
                .parseJson();
        assertThat(node.get("node").asText()).isEqualTo(key);
        assertThat(node.get("banned").asBoolean()).isTrue();
        assertThat(server.service.banChanges.getFirst().node()).isEqualTo(key.getBytes(UTF_8));
    }

    @Test
    void acceptsTheLargestRequest() throws IOException {
        List<String> keys = IntStream.range(0, 10_000)
                .mapToObj(index -> "é".repeat(125) + "%06d".formatted(index))
                .toList();
        String edges = keys.stream()
                .map(key -> "{'source':'%s','target':'%s','type':'%s'}".formatted(key, key, "t".repeat(64)))
                .collect(Collectors.joining(","));

        client.post("/v1/edges", "{'edges':[" + edges + "]}").assertJson("{'version':1}");
        assertThat(server.service.edges)
                .extracting(edge -> new String(edge.edge().target(), UTF_8))
                .isEqualTo(keys);
        JsonNode result = client.post("/v1/components", "{'nodes':['" + String.join("','", keys) + "']}")
                .parseJson();
        assertThat(result.findValuesAsText("node")).isEqualTo(keys);
    }

    @Test
    void listsPagesThroughCursors() throws Exception {
        server.addStar("hub:1", 100_000);

        JsonNode first = client.get("/v1/members?node=hub:1&limit=100000").parseJson();
        JsonNode second = client.get(
                        "/v1/members?cursor=" + first.get("nextCursor").asText())
                .parseJson();

        assertThat(first.get("size").asLong()).isEqualTo(100_001);
        assertThat(first.get("members")).hasSize(100_000);
        assertThat(second.get("members").toString()).isEqualTo("[\"hub:1\"]");
        assertThat(second.get("nextCursor").isNull()).isTrue();
        assertThat(client.get("/v1/subgraph?node=hub:1").parseJson().get("edges"))
                .hasSize(1000);
    }

    @Test
    void listsBannedMembersAndEdges() throws IOException {
        client.post("/v1/edges", PAYMENT);
        client.post("/v1/bans", "{'nodes':['account:1'],'banned':true}");

        assertThat(client.get("/v1/members?node=card:9&bannedOnly=true")
                        .parseJson()
                        .get("members")
                        .toString())
                .isEqualTo("[\"account:1\"]");
        assertThat(client.get("/v1/subgraph?node=card:9")
                        .parseJson()
                        .get("edges")
                        .toString())
                .isEqualTo(
                        "[{'source':'account:1','target':'card:9','type':'paid_with','version':1}]".replace('\'', '"'));
        client.get("/v1/neighbors?node=card:9")
                .assertJson(
                        "{'componentId':'%s','size':2,'nextCursor':null,'edges':[{'source':'account:1','target':'card:9','type':'paid_with','version':1}],'version':2,'lagMillis':0}"
                                .formatted(client.get("/v1/component?node=card:9")
                                        .parseJson()
                                        .get("componentId")
                                        .asText()));
        client.get("/v1/members?node=card:0")
                .assertJson("{'componentId':null,'size':0,'members':[],'nextCursor':null,'version':2,'lagMillis':0}");
    }

    @Test
    void exportsComponentsAndRefusesOtherContent() throws Exception {
        assertThat(client.get("/v1/export?content=components")
                        .body()
                        .replace('"', '\'')
                        .lines())
                .containsExactly(
                        "{'node':'a','componentId':'c1','banned':true}",
                        "{'end':true,'version':0,'nodeCount':1,'clusterId':'test','shardCount':2}");
        client.get("/v1/export?content=nodes").assertError(400, "INVALID_ARGUMENT");
    }

    @Test
    void endsSalvageWithHighestVersionOfItsLines() throws Exception {
        assertThat(client.get("/v1/export?content=salvage&shard=1")
                        .body()
                        .replace('"', '\'')
                        .lines())
                .containsExactly(
                        "{'node':'a','banned':true,'version':3}",
                        "{'node':'b','banned':true,'version':2}",
                        "{'end':true,'version':3,'edgeCount':0,'salvage':true,'clusterId':'test','shard':1,'shardCount':2}");
        client.get("/v1/export?content=salvage").assertError(400, "INVALID_ARGUMENT");
    }

    @Test
    void exportsEdgesBansAndTheLastLine() throws Exception {
        server.addStar("hub:1", 2500);
        client.post("/v1/bans", "{'nodes':['hub:1'],'banned':true}");

        List<String> lines =
                client.get("/v1/export").body().replace('"', '\'').lines().toList();

        assertThat(lines)
                .hasSize(2502)
                .doesNotHaveDuplicates()
                .startsWith("{'source':'hub:1','target':'account:0','type':'link','version':1}")
                .endsWith(
                        "{'node':'hub:1','banned':true,'version':2,'time':'1970-01-01T00:00:02.000Z'}",
                        "{'end':true,'version':2,'edgeCount':2500,'clusterId':'test','shardCount':2}");
        client.get("/v1/export?version=0&shard=0")
                .assertJson("{'end':true,'version':0,'edgeCount':0,'clusterId':'test','shard':0,'shardCount':2}");
    }

    @Test
    void omitsTheTimesOfBansOnlyInAPinnedExport() throws Exception {
        client.post("/v1/bans", "{'nodes':['a'],'banned':true}");
        server.service.hasBanTimes = false;

        assertThat(client.get("/v1/export?version=1").body())
                .contains("\"end\":true")
                .doesNotContain("time");
        assertThatThrownBy(() -> client.get("/v1/export")).isInstanceOf(IOException.class);
    }

    @Test
    void closesAFailedExportWithoutTheLastLine() throws Exception {
        server.addStar("hub:1", 2500);
        server.service.isHolding = true;
        client.send(RawClient.formatHead("GET", "/v1/export"));
        server.takeHeldCallback().run();
        Runnable secondChunk = server.takeHeldCallback();
        server.service.failure = ErrorCode.UNAVAILABLE;
        secondChunk.run();

        assertThat(client.readHead().status()).isEqualTo(200);
        assertThat(client.readUntilClose())
                .contains("account:999")
                .doesNotContain("\"end\"", "error")
                .doesNotEndWith("0\r\n\r\n");
    }

    @ParameterizedTest
    @CsvSource({"INVALID_ARGUMENT,400", "RESOURCE_EXHAUSTED,429", "UNAVAILABLE,503", "DEADLINE_EXCEEDED,504"})
    void mapsServiceFailures(ErrorCode code, int expectedStatus) throws IOException {
        server.service.failure = code;
        for (RawClient.Response response : List.of(client.post("/v1/edges", PAYMENT), client.get("/v1/export"))) {
            assertThat(response.assertError(expectedStatus, code.name())).contains("shard 7");
            assertThat(response.headers().containsKey("retry-after")).isEqualTo(expectedStatus == 429);
        }
    }

    @Test
    void passesTheTimeoutToTheService() throws IOException {
        client.post("/v1/edges", PAYMENT);
        assertThat(server.service.lastTimeoutMillis).isEqualTo(5000);
        client.post("/v1/edges?timeoutMillis=70", PAYMENT);
        assertThat(server.service.lastTimeoutMillis).isEqualTo(70);
    }

    @Test
    void reportsStatusAndHealth() throws IOException {
        client.get("/health/ready").assertJson("{'ready':true}");
        server.service.isReady = false;

        client.get("/health/live").assertJson("{'live':true}");
        client.get("/health/ready").assertError(503, "UNAVAILABLE");
        JsonNode status = client.get("/v1/status").parseJson();
        assertThat(status.get("ready").asBoolean(true)).isFalse();
        assertThat(status.at("/root/leader").asInt()).isEqualTo(1);
        assertThat(status.at("/shards/1/leader").isNull()).isTrue();
        assertThat(status.at("/shards/1/replicas").toString()).isEqualTo("[0,1,2]");
        assertThat(status.at("/replicas/1/waitReason").asText()).isEqualTo("waiting for a leader");
    }

    @Test
    void changesThePlacement() throws IOException {
        client.post(
                        "/v1/admin/servers",
                        "{'id':7,'peerAddress':'db7:7401','url':'https://db7:7400','machine':'db7','zone':'b'}")
                .assertJson("{'placementEpoch':2}");
        client.exchange(RawClient.formatHead("DELETE", "/v1/admin/servers/3")).assertJson("{'placementEpoch':3}");
        client.exchange(RawClient.formatHead("POST", "/v1/admin/finalize-upgrade"))
                .assertJson("{'clusterVersion':7}");
        client.exchange(RawClient.formatHead("POST", "/v1/admin/bootstrap")).assertJson("{'foundedReplicaCount':4}");
        client.exchange(RawClient.formatHead("POST", "/v1/admin/force-verification"))
                .assertJson("{'verifiedReplicaCount':2}");

        assertThat(server.service.placementChanges)
                .containsExactly(
                        new PlacementChange.AddServer(new ServerAddress(7, "db7:7401", "https://db7:7400", "db7", "b")),
                        new PlacementChange.RemoveServer(3));
    }
}
