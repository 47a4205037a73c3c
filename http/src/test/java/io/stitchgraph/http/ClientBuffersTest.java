package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.stitchgraph.http.request.Limits;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients that send or read too slowly. The stall timeout never passes, so only the memory bounds end them. */
class ClientBuffersTest {
    private static final int SMALL_REQUEST_BYTES = 1 << 20;
    private static final int LARGE_REQUEST_BYTES = 2 << 20;
    private static final String CHECK = "{'edges':[{'source':'a','target':'b'}],'check':['b']}";

    private final TestServer server = new TestServer(
            new Limits(1000, SMALL_REQUEST_BYTES, LARGE_REQUEST_BYTES, 1, 1, 1, 600_000, 600_000), null, null);
    private final List<GrpcClient> streams = new ArrayList<>();

    @AfterEach
    void closeServer() throws IOException {
        streams.forEach(GrpcClient::close);
        server.close();
    }

    @Test
    void refusesTooManyHeaderFieldsBeforeTheHeadEnds() throws Exception {
        assertThat(server.connect()
                        .exchange("GET /health/live HTTP/1.1\r\nHost: localhost\r\n" + "a:b\r\n".repeat(300))
                        .assertError(400, "INVALID_ARGUMENT"))
                .contains("at most 256 header fields");

        RawClient client = server.connect();
        String[] fields = Collections.nCopies(255, "a:b").toArray(String[]::new);
        assertThat(client.get("/health/live", fields).status()).isEqualTo(200);
        assertThat(client.get("/health/live", fields).status()).isEqualTo(200);
    }

    @Test
    void refusesUnfinishedHeadsAboveTheLimit() throws Exception {
        List<RawClient> clients = sendFromEach(100, "GET /health/live HTTP/1.1\r\na: " + "b".repeat(15_000) + "\r\nc");

        TestServer.waitUntil(() -> listAnswered(clients).size() >= 60);
        listAnswered(clients).getFirst().readResponse().assertError(429, "RESOURCE_EXHAUSTED");
        assertThat(server.connect().post("/v1/edges", CHECK).status()).isEqualTo(200);
    }

    /** Each connection has finished its handshake and a request, so no timeout ends it. */
    @Test
    void closesConnectionsWithUnfinishedTlsRecordsAboveTheLimit() throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server.access.setSslContext(
                SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        List<RawClient> transports = new ArrayList<>();
        List<RawClient> clients = new ArrayList<>();
        for (int index = 0; index < 101; index++) {
            transports.add(server.connect());
            clients.add(new RawClient(context.getSocketFactory()
                    .createSocket(transports.getLast().socket, "localhost", server.getPort(), /* autoClose= */ false)));
            assertThat(clients.getLast().get("/health/live").status()).isEqualTo(200);
        }
        RawClient idleClient = clients.getLast();
        transports.removeLast();
        for (RawClient transport : transports) {
            // The header of an application record of 16 KiB.
            transport.socket.getOutputStream().write(new byte[] {23, 3, 3, 64, 0});
        }

        TestServer.waitUntil(() -> transports.stream()
                        .filter(transport -> catchIOException(() -> transport.send("x")) != null)
                        .count()
                >= 80);
        assertThat(idleClient.get("/health/live").status()).isEqualTo(200);
    }

    @Test
    void leavesMemoryForChecksBesideUnfinishedSmallBodies() throws Exception {
        List<RawClient> holders = sendFromEach(16, RawClient.formatPostHead("/v1/edges", 60_001) + " ".repeat(60_000));
        List<RawClient> clients = sendFromEach(1, RawClient.formatPostHead("/v1/edges", 60_001));

        TestServer.waitUntil(() -> listAnswered(holders).size() >= 8);
        TestServer.waitUntil(() -> server.server.getReservedBytes() <= SMALL_REQUEST_BYTES / 2);
        assertThat(server.connect()
                        .post("/v1/edges", CHECK + " ".repeat(60_000))
                        .status())
                .isEqualTo(200);
        assertThat(listAnswered(clients)).as("a client that holds no memory").isEmpty();
    }

    @Test
    void closesConnectionsThatDoNotReadStaticFiles() throws Exception {
        // The responses exceed any socket buffer.
        List<RawClient> clients =
                sendFromEach(16, RawClient.formatHead("GET", "/console/d3.js").repeat(200));

        TestServer.waitUntil(() -> clients.stream()
                        .filter(client -> catchIOException(() -> client.send("\n")) != null)
                        .count()
                >= 10);
        assertThat(server.connect().get("/console/d3.js").status()).isEqualTo(200);
    }

    @Test
    void boundsUnreadLargeResponsesToSmallRequests() throws Exception {
        String read = RawClient.formatPost(
                "/v1/components", "{'nodes':[" + String.join(",", Collections.nCopies(10_000, "'a'")) + "]}");
        for (int index = 0; index < 8; index++) {
            RawClient client = server.connect();
            Thread.startVirtualThread(() -> {
                var _ = catchIOException(() -> client.send(read.repeat(30))); // It blocks until the socket is closed.
            });
        }

        RawClient reader = server.connect();
        TestServer.waitUntil(() -> reader.exchange(read).body().contains("bytes of large requests"));
        assertThat(server.connect().post("/v1/edges", CHECK).status()).isEqualTo(200);
    }

    @Test
    void refusesHttp2ConnectionsAboveTheirOwnLimit() throws Exception {
        for (int index = 0; index < 128; index++) {
            streams.add(GrpcClient.connect(server, null));
            streams.getLast().readResponse();
        }
        streams.add(GrpcClient.connect(server, null));

        assertThat(streams.getLast().awaitStatus().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(server.connect().post("/v1/edges", CHECK).status()).isEqualTo(200);
    }

    @Test
    void closesStreamsThatDoNotReadTheirResponses() throws Exception {
        Request.Builder read = Request.newBuilder()
                .setReadComponents(
                        ReadComponents.newBuilder().addAllNodes(Collections.nCopies(10, ByteString.copyFromUtf8("a"))));
        GrpcClient stream = GrpcClient.connect(server, null);
        streams.add(stream);
        for (int id = 1; id <= 20_000; id++) {
            stream.send(id, read);
        }

        TestServer.waitUntil(() -> server.server.countRequests() > 1000 && server.server.getReservedBytes() == 0);
        assertThat(stream.awaitStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(server.connect().post("/v1/edges", CHECK).status()).isEqualTo(200);
    }

    @Test
    void closesConnectionWithUnreadStreamAlthoughAnotherStreamProgresses() throws Exception {
        server.addStar("a", 1);
        Request.Builder read = Request.newBuilder()
                .setReadComponents(ReadComponents.newBuilder()
                        .addAllNodes(Collections.nCopies(1000, ByteString.copyFromUtf8("a"))));
        GrpcClient active = GrpcClient.connect(server, null);
        streams.add(active);
        active.readResponse();
        GrpcClient unread = active.openSibling();
        // About 600 KiB wait for the client, which is between the soft and the hard limit.
        for (int id = 1; id <= 200; id++) {
            unread.send(id, read);
        }

        TestServer.waitUntil(() -> {
            active.send(1, Request.newBuilder().setReadComponents(ReadComponents.getDefaultInstance()));
            active.call.request(1);
            return active.isClosed();
        });
        assertThat(active.awaitStatus().getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    }

    private List<RawClient> sendFromEach(int clientCount, String bytes) throws IOException {
        List<RawClient> clients = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            clients.add(server.connect());
            clients.getLast().send(bytes);
        }
        return clients;
    }

    private static List<RawClient> listAnswered(List<RawClient> clients) throws IOException {
        List<RawClient> answered = new ArrayList<>();
        for (RawClient client : clients) {
            if (client.socket.getInputStream().available() > 0) {
                answered.add(client);
            }
        }
        return answered;
    }
}
