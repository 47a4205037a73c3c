package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.CONNECTED;
import static io.stitchgraph.client.StubServer.respondInOrder;
import static io.stitchgraph.client.StubServer.respondWith;
import static io.stitchgraph.client.StubServer.respondWithError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallsTest extends ClientFixture {
    private static final String EDGE_LINE = "{\"source\":\"a\",\"target\":\"b\",\"type\":\"link\",\"version\":3}\n";

    @Test
    void encodesKeysReadModesAndToken() throws Exception {
        StubServer server = startServer(respondWith(200, CONNECTED));
        StitchgraphClient client = createClient(createOptions(server).setToken("secret"));
        assertThat(client.readConnected("a +&=", "é", ReadMode.FRESH)).isEqualTo(new ConnectedResult(true, 7, 0));
        client.readConnected("a", "b", ReadMode.stale(50));
        client.readConnected("a", "b", ReadMode.pinned(3));
        assertThat(server.requests)
                .allMatch(request -> request.authorization().equals("Bearer secret"))
                .extracting(StubServer.ReceivedRequest::target)
                .containsExactly(
                        "/v1/connected?a=a+%2B%26%3D&b=%C3%A9",
                        "/v1/connected?a=a&b=b&maxLagMillis=50", "/v1/connected?a=a&b=b&version=3");
        assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.readComponent("a\uD800", ReadMode.FRESH));
    }

    @Test
    void writesEdgesWithCheck() throws Exception {
        StubServer server = startServer(respondWith(200, """
                {"version":17,"components":[
                 {"node":"b","exists":true,"banned":false,"componentId":"c4","size":12,"bannedCount":1}]}"""));
        assertThat(createClient(server).writeEdges(List.of(new Edge("a\"", "b", "paid_with")), List.of("b")))
                .isEqualTo(new ComponentsResult(List.of(new Component("b", true, false, "c4", 12, 1)), 17, 0));
        assertThat(server.requests.get(0).body())
                .isEqualTo(
                        "{\"edges\":[{\"source\":\"a\\\"\",\"target\":\"b\",\"type\":\"paid_with\"}],\"check\":[\"b\"]}");
    }

    @Test
    void reportsSkippedEdges() throws Exception {
        StubServer server = startServer(respondWith(200, "{\"version\":17,\"skippedEdges\":[0]}"));
        assertThat(createClient(server)
                        .writeEdgesSkippingPlaceholders(List.of(new Edge("a", "None", "link")), List.of()))
                .isEqualTo(new EdgeWriteResult(List.of(), 17, List.of(0)));
        assertThat(server.requests.get(0).body()).endsWith("],\"skipPlaceholders\":true}");
    }

    @Test
    void sendsThePathPrefixAndAllowPlaceholders() throws Exception {
        StubServer server = startServer(respondWith(200, "{\"version\":17}"));
        URI url = URI.create(createOptions(server).urls.get(0) + "/my%20graph/");
        createClient(new ClientOptions(List.of(url)).setAllowPlaceholders(true))
                .writeEdges(List.of(new Edge("a", "None", "link")));
        assertThat(server.requests.get(0).target()).isEqualTo("/my%20graph/v1/edges?allowPlaceholders=true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"version\":7}", "{\"connected\":null,\"version\":7}", "<html>", "[]"})
    void neverReadsMalformedResponseAsNotConnected(String body) throws Exception {
        StitchgraphClient client = createClient(startServer(respondWith(200, body)));
        assertFails(ErrorCode.INVALID_RESPONSE, () -> client.readConnected("a", "b", ReadMode.FRESH));
    }

    @Test
    void listsPastEmptyPageAndResumesAfterFailedPage() throws Exception {
        String page = "{\"componentId\":\"c1\",\"size\":2,\"members\":[%s],\"nextCursor\":%s,\"version\":4}";
        StubServer server = startServer(respondInOrder(
                respondWith(200, page.formatted("\"a\"", "\"x\"")),
                respondWith(200, page.formatted("", "\"y\"")),
                respondWithError(503, "shard 1"),
                respondWith(200, page.formatted("\"b\"", "null"))));
        PageIterator<String> members =
                createClient(createOptions(server).setMaxAttempts(1)).listMembers("a", false, ReadMode.FRESH);
        assertThat(members.next()).isEqualTo("a");
        assertFails(ErrorCode.UNAVAILABLE, members::hasNext);
        assertThat(members).toIterable().containsExactly("b");
        assertThat(server.requests.get(3).target()).startsWith("/v1/members?cursor=y&");
    }

    @Test
    void requestsNextPageBeforeTheMembersOfThisOneArrive() throws Exception {
        String head = "{\"componentId\":\"c1\",\"size\":3,\"version\":4,\"nextCursor\":%s,\"members\":[";
        var isLastPageRequested = new CompletableFuture<Boolean>();
        StubServer server = startServer(respondInOrder(
                respondWith(200, head.formatted("\"x\"") + "\"a\"]}"),
                exchange -> {
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(head.formatted("\"y\"").getBytes(StandardCharsets.UTF_8));
                    exchange.getResponseBody().flush();
                    isLastPageRequested.join();
                    exchange.getResponseBody().write("\"b\"]}".getBytes(StandardCharsets.UTF_8));
                    exchange.close();
                },
                exchange -> {
                    isLastPageRequested.complete(true);
                    respondWith(200, head.formatted("null") + "\"c\"]}").handle(exchange);
                }));

        assertThat(createClient(server).listMembers("a", false, ReadMode.FRESH))
                .toIterable()
                .containsExactly("a", "b", "c");
        assertThat(server.requests)
                .extracting(StubServer.ReceivedRequest::target)
                .containsExactly(
                        "/v1/members?node=a&limit=1000",
                        "/v1/members?cursor=x&limit=10000",
                        "/v1/members?cursor=y&limit=100000");
    }

    @Test
    void streamsExportLargerThanItsBuffer() throws Exception {
        String body = EDGE_LINE.repeat(100_000) + "{\"node\":\"a\",\"banned\":true,\"version\":4}\n"
                + "{\"end\":true,\"version\":5,\"edgeCount\":100000}\n";
        try (ExportReader reader =
                createClient(startServer(respondWith(200, body))).openExport(ReadMode.FRESH)) {
            List<ExportRecord> records = new ArrayList<>();
            reader.forEachRemaining(records::add);
            assertThat(records)
                    .hasSize(100_001)
                    .endsWith(new VersionedEdge("a", "b", "link", 3), new BanChange("a", true, 4));
            assertThat(reader.getVersion()).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{\"source\":\"a", "{\"end\":true,\"version\":5,\"edgeCount\":2}\n"})
    void rejectsIncompleteExport(String ending) throws Exception {
        StitchgraphClient client = createClient(startServer(respondWith(200, EDGE_LINE + ending)));
        try (ExportReader reader = client.openExport(ReadMode.FRESH)) {
            assertThat(reader.next()).isEqualTo(new VersionedEdge("a", "b", "link", 3));
            assertFails(ErrorCode.INCOMPLETE_EXPORT, reader::hasNext);
            assertFails(ErrorCode.INCOMPLETE_EXPORT, reader::hasNext);
        }
    }

    @Test
    void rejectsStalledExport() throws Exception {
        StubServer server = startServer(exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(EDGE_LINE.getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
        });
        StitchgraphClient client = createClient(createOptions(server).setTimeout(Duration.ofSeconds(2)));
        try (ExportReader reader = client.openExport(ReadMode.FRESH)) {
            assertThat(assertFails(ErrorCode.INCOMPLETE_EXPORT, () -> reader.forEachRemaining(record -> {})))
                    .hasMessageContaining("no data");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"localhost:7400", "ftp://localhost", "http://localhost/graph#top", "http://user:secret@localhost"
            })
    void rejectsUrlThatIsNotBaseUrl(String url) {
        assertThatThrownBy(() -> StitchgraphClient.create(url))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageNotContaining("secret");
    }
}
