package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.schema.Response;
import io.stitchgraph.schema.Routing;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest extends StreamFixture {
    /** With one attempt, no hedge can take a call to another server. */
    private StitchgraphClient createUnhedgedClient(StubStreamServer seed) {
        return createRoutedClient(createStreamOptions(seed).setMaxAttempts(1).setFailoverDelay(Duration.ofMinutes(1)));
    }

    @Test
    void sendsWritesToLeaderAndReadsToReplicasOnOneConnectionEach() {
        List<StubStreamServer> servers = startCluster(5);
        StitchgraphClient client = createUnhedgedClient(servers.get(4));
        assertThat(servers).allMatch(server -> server.requests.isEmpty(), "warmUp sends only reads");

        assertThat(client.writeEdges(EDGES, List.of("b")))
                .isEqualTo(new ComponentsResult(List.of(new Component("b", true, false, "c1", 3, 2)), 1, 0));
        assertThat(IntStream.range(0, 100)
                        .mapToLong(index ->
                                client.readComponent("a", ReadMode.FRESH).version())
                        .distinct())
                .containsExactlyInAnyOrder(1L, 2L, 3L);
        assertThat(servers).allMatch(server -> server.connectionCount.get() == 1);
    }

    /** The expected shards are those of the servers' Partitioner. */
    @ParameterizedTest
    @CsvSource({
        "a, 132",
        "account:1, 137",
        "card:é, 110",
        "device:0123456789012345678901234567890123456789012345678901234567890123456789, 84"
    })
    void hashesKeysLikeServers(String key, int expectedShard) {
        List<StubStreamServer> servers = startCluster(2);
        Routing.Builder routing = createRouting(servers).setHashSeed(-7).clearShards();
        IntStream.range(0, 181).forEach(shard -> routing.addShardsBuilder().setLeader(shard == expectedShard ? 2 : 1));
        publishRouting(servers, routing);
        assertThat(createUnhedgedClient(servers.get(0)).writeEdges(List.of(new Edge(key, "b"))))
                .isEqualTo(2);
    }

    @Test
    void evensOutWritesAmongLeadersOfUnequalShardCounts() {
        List<StubStreamServer> servers = startCluster(4);
        Routing.Builder routing = createRouting(servers).clearShards();
        IntStream.of(1, 1, 1, 1, 2, 3).forEach(id -> routing.addShardsBuilder().setLeader(id));
        publishRouting(servers, routing);
        StitchgraphClient client = createUnhedgedClient(servers.get(0));

        IntStream.range(0, 1500).forEach(index -> client.writeEdges(List.of(new Edge("account:" + index, "b"))));

        assertThat(servers.subList(0, 3))
                .allSatisfy(server -> assertThat(server.requests.size()).isBetween(390, 610));
        assertThat(servers.get(3).requests).isEmpty();
    }

    @Test
    void routesByMostFrequentSource() {
        var write = new Operations.WriteEdges<>(
                List.of(new Edge("x", "a"), new Edge("y", "b"), new Edge("y", "c")),
                List.of(),
                SkipMode.NONE,
                false,
                EdgeWriteResult::version);
        assertThat(write.findRoutingKey()).isEqualTo("y");
    }

    @Test
    void leavesServerThatIsMarkedAvoid() throws Exception {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createUnhedgedClient(servers.get(1));
        Routing.Builder routing = createRouting(servers);
        routing.getServersBuilder(0).setAvoid(true);

        servers.get(0).publishRouting(routing);
        waitUntil(() -> client.writeEdges(EDGES) != 1);
        assertThat(IntStream.range(0, 50).mapToLong(index -> client.writeEdges(EDGES)))
                .doesNotContain(1L);

        publishRouting(servers, createRouting(servers));
        waitUntil(() -> client.writeEdges(EDGES) == 1);
    }

    @Test
    void learnsAddedServerAndForgetsRemovedSeed() throws Exception {
        List<StubStreamServer> servers = startCluster(3);
        publishRouting(servers, createRouting(servers.subList(0, 2)));
        StitchgraphClient client = createUnhedgedClient(servers.get(0));
        assertThat(servers.get(2).connectionCount).hasValue(0);

        publishRouting(servers, createRouting(List.of(servers.get(2), servers.get(1))));
        waitUntil(() -> client.writeEdges(EDGES) == 3 && servers.get(0).getStreamCount() == 0);

        List<Edge> largeWrite = Collections.nCopies(1000, EDGES.get(0));
        assertThat(IntStream.range(0, 10).mapToLong(index -> client.writeEdges(largeWrite)))
                .containsOnly(2L, 3L);
    }

    @Test
    void sendsLargeAndUnrepresentableCallsOverHttp() {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createUnhedgedClient(server);
        client.writeEdges(Collections.nCopies(Operations.MAX_STREAMED_ITEMS + 1, EDGES.get(0)));
        client.writeEdges(List.of(new Edge("a", "b", "")));
        client.writeEdges(List.of(new Edge("a\uD800", "b")));
        client.readConnected("a", "b", ReadMode.stale((1L << 32) + 1));
        assertThat(server.requests).isEmpty();
        assertThat(server.httpTargets).hasSize(4);
    }

    @Test
    void encodesBansReadModesAndRequestId() {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createUnhedgedClient(server);
        client.withRequestId("payment-1").changeBans(List.of("é"), false, 0);
        client.withTimeout(Duration.ofSeconds(9)).readConnected("a", "b", ReadMode.pinned(0));

        var ban = server.requests.remove();
        assertThat(ban.getRequestId()).isEqualTo("payment-1");
        assertThat(ban.getWriteBans().getNodes(0).toStringUtf8()).isEqualTo("é");
        assertThat(ban.getWriteBans().hasBanned() && ban.getWriteBans().hasBasedOnVersion())
                .isTrue();
        var read = server.requests.remove();
        assertThat(read.getReadConnected().getMode().hasVersion()).isTrue();
        assertThat(read.getTimeoutMillis()).isBetween(1, 9000);
    }

    @Test
    void streamsBanWithOptions() {
        StubStreamServer server = startCluster(1).get(0);
        createUnhedgedClient(server)
                .changeBans(
                        List.of("a"),
                        true,
                        0,
                        BanOptions.NONE.withReason("ring").withIdempotencyKey("offset-7"));

        var ban = server.requests.remove().getWriteBans();
        assertThat(List.of(ban.getReason().toStringUtf8(), ban.getReference().toStringUtf8(), ban.getIdempotencyKey()))
                .containsExactly("ring", "", "offset-7");
    }

    @Test
    void neverReadsMissingResultAsNotConnected() {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createUnhedgedClient(server);
        server.handler = request -> Response.newBuilder();
        assertFails(ErrorCode.INVALID_RESPONSE, () -> client.readConnected("a", "b", ReadMode.FRESH));
        server.handler = request -> StubStreamServer.createError("PERMISSION_DENIED");
        assertThat(assertFails(ErrorCode.PERMISSION_DENIED, () -> client.writeEdges(EDGES)))
                .isNotInstanceOf(UnknownOutcomeException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"proxy", "prefix", "option"})
    void keepsToHttpAndToItsUrls(String reason) {
        List<StubStreamServer> servers = startCluster(2);
        ClientOptions options = createStreamOptions(servers.get(0));
        switch (reason) {
            case "proxy" ->
                servers.get(0)
                        .publishRouting(createRouting(servers)
                                .setServers(
                                        0,
                                        Routing.Server.newBuilder()
                                                .setId(1)
                                                .setUrl(servers.get(1).getUrl().toString())));
            case "prefix" ->
                options = new ClientOptions(List.of(servers.get(0).getUrl().resolve("/graph")));
            default -> options.setHttpOnly(true);
        }
        StitchgraphClient client = createClient(options);
        client.warmUp();
        assertThat(client.writeEdges(EDGES)).isEqualTo(1);
        assertThat(client.isRouted()).isFalse();
        assertThat(servers.get(0).requests).isEmpty();
        assertThat(servers.get(1).connectionCount).hasValue(0);
    }

    @Test
    void worksWithServerThatHasNoStreams() throws Exception {
        StitchgraphClient client = createClient(startServer(StubServer.respondWith(200, StubServer.VERSION)));
        client.warmUp();
        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
        assertThat(client.isRouted()).isFalse();
    }

    @Test
    void opensStreamsOnlyAfterSeveralCalls() throws Exception {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createClient(createStreamOptions(servers.get(0)));
        for (int index = 0; index < 10; index++) {
            client.writeEdges(EDGES);
            Thread.sleep(20);
        }
        assertThat(servers).allMatch(server -> server.authorizations.isEmpty());
        waitUntil(() -> client.writeEdges(EDGES) > 0 && client.isRouted());
    }

    @Test
    void sendsNoCallToServerOfOtherCluster() {
        List<StubStreamServer> servers = startCluster(2);
        servers.get(0).publishRouting(createRouting(servers).setClusterId("other"));
        StitchgraphClient client = createUnhedgedClient(servers.get(1));
        assertThat(IntStream.range(0, 20).mapToLong(index -> client.writeEdges(EDGES)))
                .containsOnly(2L);
    }

    @Test
    void sendsNoTokenOverOtherScheme() {
        List<StubStreamServer> servers = startCluster(2);
        Routing.Builder routing = createRouting(servers);
        routing.getServersBuilder(0).setUrl(servers.get(0).getUrl().toString().replace("http:", "https:"));
        publishRouting(servers, routing);
        createRoutedClient(createStreamOptions(servers.get(1)).setToken("secret"));
        assertThat(servers.get(0).connectionCount).hasValue(0);
        assertThat(servers.get(1).authorizations).containsExactly("Bearer secret");
    }
}
