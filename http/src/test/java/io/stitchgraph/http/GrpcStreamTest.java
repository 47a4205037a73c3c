package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.schema.Edge;
import io.stitchgraph.schema.NodeState;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.ReadConnected;
import io.stitchgraph.schema.ReadMode;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.Response;
import io.stitchgraph.schema.WriteBans;
import io.stitchgraph.schema.WriteEdges;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GrpcStreamTest {
    private final List<GrpcClient> clients = new ArrayList<>();
    private TestServer server = new TestServer();

    @AfterEach
    void closeAll() throws Exception {
        clients.forEach(GrpcClient::close);
        server.close();
    }

    @Test
    void answersEachCall() throws Exception {
        GrpcClient client = openStream(null);
        Response written = client.execute(Request.newBuilder()
                .setWriteEdges(WriteEdges.newBuilder()
                        .addEdges(createEdge("a", "é"))
                        .addEdges(createEdge("a", "card:null"))
                        .addEdges(createEdge("", "a"))
                        .addCheck(encode("é"))
                        .setSkipPlaceholders(true)));
        assertThat(written.getEdgesWritten().getVersion()).isEqualTo(1);
        assertThat(written.getEdgesWritten().getComponents(0).getSize()).isEqualTo(2);
        assertThat(written.getEdgesWritten().getSkippedEdgesList()).containsExactly(1, 2);
        assertThat(server.service.edges.getFirst().edge().type()).asString().isEqualTo("link");

        assertThat(client.execute(createBan("a")).getBansWritten().getVersion()).isEqualTo(2);
        Response unban = client.execute(Request.newBuilder()
                .setWriteBans(WriteBans.newBuilder()
                        .addNodes(encode("a"))
                        .setBanned(false)
                        .setBasedOnVersion(1)));
        assertThat(unban.getBansWritten().getSkippedNodesList()).containsExactly(encode("a"));

        var components = client.execute(createRead(List.of("é", "absent")).setTimeoutMillis(700_000))
                .getComponents();
        assertThat(components.getComponents(0).getBannedCount()).isEqualTo(1);
        assertThat(components.getComponents(1)).isEqualTo(NodeState.getDefaultInstance());
        assertThat(components.hasLagMillis()).isTrue();
        assertThat(server.service.lastTimeoutMillis).isBetween(600_000L, 700_000L);

        for (int version = 0; version <= 1; version++) {
            var connected = client.execute(createConnected(ReadMode.newBuilder().setVersion(version)))
                    .getConnected();
            assertThat(connected.getConnected()).isEqualTo(version == 1);
            assertThat(connected.hasLagMillis()).isFalse();
        }
        client.call.halfClose();
        assertThat(client.awaitStatus().getCode()).isEqualTo(Status.Code.OK);
        assertThat(server.server.countRequests()).isEqualTo(6);
    }

    @Test
    void refusesUnbanWithoutVersion() throws Exception {
        GrpcClient client = openStream(null);
        Request.Builder unban = createBan("a");
        unban.getWriteBansBuilder().setBanned(false);
        var error = client.execute(unban).getError();
        assertThat(error.getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(error.getMessage()).startsWith("based_on_version is required if banned is false");
        assertThat(server.service.banRequests).isEmpty();
    }

    @Test
    void passesIdempotencyKeyOfBothProtocols() throws Exception {
        server.connect().post("/v1/bans", "{'nodes':['a'],'banned':true}", "Idempotency-Key: first");
        Request.Builder ban = createBan("a");
        ban.getWriteBansBuilder().setIdempotencyKey("second");
        assertThat(openStream(null).execute(ban).hasBansWritten()).isTrue();
        assertThat(server.service.banRequests)
                .extracting(BanRequest::idempotencyKey)
                .containsExactly("first", "second");
    }

    @Test
    void servesTheSchema() throws Exception {
        RawClient client = server.connect();
        assertThat(client.get("/stitchgraph.proto").body()).contains("rpc Exchange");
    }

    @Test
    void repeatsStaleReadThatExceedsItsLag() throws Exception {
        server.service.staleLagMillis = 11;
        Response response =
                openStream(null).execute(createConnected(ReadMode.newBuilder().setMaxLagMillis(10)));
        assertThat(response.getConnected().getLagMillis()).isZero();
        assertThat(server.service.readModes).hasSize(2);
    }

    @Test
    void failsOnlyTheInvalidCall() throws Exception {
        GrpcClient client = openStream(null);
        Map<String, Request.Builder> requests = Map.of(
                "edges[0].target has the placeholder id 'null'", createWrite(1, "card:null"),
                "edges[0].target has the control character U+000A", createWrite(1, "a\n"),
                "edges[0].target must have 1 to 256 bytes of UTF-8", createWrite(1, "a".repeat(257)),
                "edges must have 1 to 10000 items", createWrite(10_001, "b"),
                "nodes[1] has the placeholder id 'nan'", createRead(List.of("a", "nan")),
                "max_lag_millis must be an integer from 1 to 60000",
                        createConnected(ReadMode.newBuilder().setMaxLagMillis(0)),
                "banned is required",
                        Request.newBuilder().setWriteBans(WriteBans.newBuilder().addNodes(encode("a"))),
                "nodes[0] is not valid UTF-8",
                        Request.newBuilder()
                                .setReadComponents(ReadComponents.newBuilder().addNodes(ByteString.fromHex("ff"))),
                "call is required", Request.newBuilder());
        for (var entry : requests.entrySet()) {
            var error = client.execute(entry.getValue()).getError();
            assertThat(error.getCode() + " " + error.getMessage()).isEqualTo("INVALID_ARGUMENT " + entry.getKey());
        }
        assertThat(client.execute(createWrite(1, "a".repeat(Limits.MAX_BODY_BYTES)))
                        .getError()
                        .getCode())
                .isEqualTo("PAYLOAD_TOO_LARGE");
        client.call.sendMessage(new byte[] {8, 7, 34, 100, 1});
        assertThat(client.readResponse().getError().getMessage()).startsWith("the request is not a valid message");
        server.service.failure = ErrorCode.UNAVAILABLE;
        assertThat(client.execute(createWrite(1, "b")).getError().getCode()).isEqualTo("UNAVAILABLE");
        server.service.failure = null;
        assertThat(client.execute(createWrite(10_000, "b".repeat(200)))
                        .getEdgesWritten()
                        .getVersion())
                .isEqualTo(1);
        assertThat(server.service.edges).hasSize(10_000);
    }

    @Test
    void endsStreamAfterMessageWithoutId() throws Exception {
        GrpcClient client = openStream(null);
        client.send(0, createWrite(1, "b"));
        Status status = client.awaitStatus();
        assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(status.getDescription()).isEqualTo("id must be above 0");
        assertThat(server.service.edges).isEmpty();
    }

    @Test
    void answersCallsInTheOrderOfTheirCompletion() throws Exception {
        GrpcClient client = openStream(null);
        server.service.isHolding = true;
        client.send(1, createWrite(1, "b"));
        client.send(2, createRead(List.of("a")));
        client.call.halfClose();
        Runnable first = server.takeHeldCallback();
        server.takeHeldCallback().run();
        assertThat(client.readResponse().getId()).isEqualTo(2);
        first.run();
        assertThat(client.readResponse().getId()).isEqualTo(1);
        assertThat(client.awaitStatus().isOk()).isTrue();
    }

    @Test
    void sendsChangedRouting() throws Exception {
        GrpcClient client = openStream(null);
        server.protocolLoop.execute(
                () -> server.service.routingListener.accept(FakeGraphService.createRouting(Set.of(0))));
        assertThat(client.readResponse().getRouting().getServers(0).getAvoid()).isTrue();
    }

    @Test
    void letsTheRoleCheckWriteEdgesButNoBans() throws Exception {
        server = TestServer.startWithTokens(null);
        GrpcClient checkout = openStream("check-token");
        var ban = Request.newBuilder();
        ban.getWriteBansBuilder().addNodes(ByteString.copyFromUtf8("a")).setBanned(true);

        assertThat(checkout.execute(createWrite(1, "b")).hasEdgesWritten()).isTrue();
        assertThat(checkout.execute(ban).getError().getCode()).isEqualTo("PERMISSION_DENIED");
    }

    @Test
    void enforcesTokensAndEndsStreamOfRemovedToken() throws Exception {
        server.close();
        server = TestServer.startWithTokens(null);
        for (String token : new String[] {null, "wrong"}) {
            try (var client = GrpcClient.connect(server, token)) {
                assertThat(client.awaitStatus().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
            }
        }
        GrpcClient reader = openStream("read-token");
        assertThat(reader.execute(createWrite(1, "b")).getError().getCode()).isEqualTo("PERMISSION_DENIED");
        assertThat(reader.execute(createRead(List.of("a"))).hasComponents()).isTrue();
        GrpcClient writer = openStream("write-token");
        GrpcClient admin = openStream("admin-token");

        server.access.setTokenHashes(Map.of(Role.ADMIN, List.of(TestServer.hashToken("admin-token"))));
        writer.send(1, createWrite(1, "b"));
        assertThat(writer.awaitStatus().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(reader.awaitStatus().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(admin.execute(createWrite(1, "b")).getEdgesWritten().getVersion())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void selectsHttp2OnlyForClientWithoutHttp1(SslProvider provider) throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server.close();
        server = TestServer.startWithTokens(SslContextBuilder.forServer(certificate.toKeyManagerFactory())
                .sslProvider(provider)
                .applicationProtocolConfig(HttpServer.APPLICATION_PROTOCOLS)
                .build());
        var builder = GrpcClient.createBuilder(server)
                .sslContext(GrpcSslContexts.forClient()
                        .trustManager(certificate.getCertificate())
                        .build());
        try (var client = new GrpcClient(builder, "write-token")) {
            assertThat(client.readResponse().hasRouting()).isTrue();
            assertThat(client.execute(createWrite(1, "b")).hasEdgesWritten()).isTrue();

            // The next connection is then accepted on the thread of client, and moves to the other one.
            server.connect();
            try (var movedClient = new GrpcClient(builder, "write-token")) {
                assertThat(movedClient.readResponse().hasRouting()).isTrue();
                assertThat(movedClient.execute(createWrite(1, "c")).hasEdgesWritten())
                        .isTrue();
            }
        }
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_2)
                .sslContext(context)
                .build()) {
            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getPort() + "/health/live"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
        }
    }

    @Test
    void finishesRunningCallsDuringDrain() throws Exception {
        GrpcClient client = openStream(null);
        GrpcClient idleClient = openStream(null);
        server.service.isHolding = true;
        client.send(2, createWrite(1, "b"));
        Runnable completion = server.takeHeldCallback();
        server.server.drainStreams();
        // Each HTTP thread starts its drain in a task, and the two streams are on different threads.
        server.group.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
        assertThat(idleClient.awaitStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(client.execute(createWrite(1, "c")).getError().getCode()).isEqualTo("UNAVAILABLE");
        completion.run();
        assertThat(client.readResponse().getEdgesWritten().getVersion()).isEqualTo(1);
        assertThat(client.awaitStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    @Test
    void stopsStartingCallsWhileClientDoesNotRead() throws Exception {
        GrpcClient client = openStream(null);
        int callCount = 60_000;
        for (int id = 1; id <= callCount; id++) {
            client.send(id, createRead(Collections.nCopies(10, "a")));
        }
        int startedCount = 0;
        while (startedCount == 0 || startedCount != server.service.readModes.size()) {
            startedCount = server.service.readModes.size();
            Thread.sleep(500);
        }
        assertThat(startedCount).isLessThan(callCount / 2);
        assertThat(openStream(null).execute(createRead(List.of("a"))).hasComponents())
                .isTrue();

        Set<Long> ids = new HashSet<>();
        for (int index = 0; index < callCount; index++) {
            Response response = client.readResponse();
            assertThat(response.getComponents().getComponentsCount()).isEqualTo(10);
            ids.add(response.getId());
        }
        assertThat(ids).hasSize(callCount);
        waitUntilNothingIsReserved();
    }

    @Test
    void releasesMemoryOfClientThatLeavesWithoutReading() throws Exception {
        GrpcClient client = openStream(null);
        for (int id = 1; id <= 500; id++) {
            client.send(id, createRead(Collections.nCopies(1000, "a")));
        }
        TestServer.waitUntil(() -> server.service.readModes.size() > 100);
        client.close();
        waitUntilNothingIsReserved();
    }

    @Test
    void keepsConnectionAfterManyCancelledStreams() throws Exception {
        GrpcClient client = openStream(null);
        for (int index = 0; index < 300; index++) {
            GrpcClient sibling = client.openSibling();
            assertThat(sibling.readResponse().hasRouting()).isTrue();
            sibling.call.cancel("no longer needed", null);
        }
        assertThat(client.execute(createRead(List.of("a"))).hasComponents()).isTrue();
    }

    @Test
    void servesStreamBesideUnreadStreamsOfItsConnection() throws Exception {
        GrpcClient client = openStream(null);
        server.addStar("a", 1);
        Request.Builder read = createRead(Collections.nCopies(1000, "a"));
        for (int index = 0; index < 6; index++) {
            GrpcClient sibling = client.openSibling();
            for (int id = 1; id <= 200; id++) {
                sibling.send(id, read);
            }
        }
        for (int index = 0; index < 200; index++) {
            assertThat(client.execute(read).hasComponents()).isTrue();
        }
    }

    private void waitUntilNothingIsReserved() throws Exception {
        TestServer.waitUntil(() -> server.server.getReservedBytes() == 0);
    }

    private GrpcClient openStream(String token) throws Exception {
        GrpcClient client = GrpcClient.connect(server, token);
        clients.add(client);
        var routing = client.readResponse().getRouting();
        assertThat(routing.getClusterId()).isEqualTo("test");
        assertThat(routing.getHashSeed()).isEqualTo(42);
        return client;
    }

    private static Request.Builder createWrite(int edgeCount, String target) {
        return Request.newBuilder()
                .setWriteEdges(
                        WriteEdges.newBuilder().addAllEdges(Collections.nCopies(edgeCount, createEdge("a", target))));
    }

    private static Request.Builder createBan(String key) {
        return Request.newBuilder()
                .setWriteBans(WriteBans.newBuilder().addNodes(encode(key)).setBanned(true));
    }

    private static Request.Builder createRead(List<String> keys) {
        return Request.newBuilder()
                .setReadComponents(ReadComponents.newBuilder()
                        .addAllNodes(keys.stream().map(GrpcStreamTest::encode).toList()));
    }

    private static Request.Builder createConnected(ReadMode.Builder mode) {
        return Request.newBuilder()
                .setReadConnected(ReadConnected.newBuilder()
                        .setA(encode("a"))
                        .setB(encode("é"))
                        .setMode(mode));
    }

    private static Edge createEdge(String source, String target) {
        return Edge.newBuilder()
                .setSource(encode(source))
                .setTarget(encode(target))
                .build();
    }

    private static ByteString encode(String key) {
        return ByteString.copyFromUtf8(key);
    }
}
