package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.request.Limits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpFramingTest {
    private static final String BAN = "{\"nodes\":[\"a\"],\"banned\":true}";
    private static final String CHUNKED_HEAD = RawClient.formatHead(
            "POST", "/v1/bans", "Content-Type: application/json; charset=utf-8", "Transfer-Encoding: chunked");

    @AutoClose
    private final TestServer server = new TestServer();

    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @Test
    void runsPipelinedRequestsInOrder() throws Exception {
        int roundCount = 1000;
        String round = RawClient.formatPost("/v1/bans", BAN)
                + RawClient.formatPost("/missing", BAN)
                + RawClient.formatHead("GET", "/v1/connected?a=a&b=a");
        try (var sender = Executors.newSingleThreadExecutor()) {
            sender.submit(() -> {
                client.send(round.repeat(roundCount));
                return null;
            });
            for (int version = 1; version <= roundCount; version++) {
                client.readResponse().assertJson("{'version':" + version + "}");
                client.readResponse().assertError(404, "NOT_FOUND");
                client.readResponse().assertJson("{'connected':true,'version':" + version + ",'lagMillis':0}");
            }
        }
    }

    @Test
    void answersALongPipelineOfRefusalsWithoutRecursion() throws IOException {
        client.send(RawClient.formatPost("/v1/bans", BAN) + "GET /v1/component HTTP/1.1\r\n\r\n".repeat(2000));
        client.readResponse().assertJson("{'version':1}");
        for (int index = 0; index < 2000; index++) {
            client.readResponse().assertError(400, "INVALID_ARGUMENT");
        }
    }

    @Test
    void readsAChunkedBodyThatSplitsCharacters() throws IOException {
        var request = new StringBuilder(CHUNKED_HEAD);
        for (byte value : BAN.replace("\"a\"", "\"😀\"").getBytes(UTF_8)) {
            request.append("1\r\n").append((char) (value & 0xff)).append("\r\n");
        }
        client.exchange(request + "0\r\n\r\n").assertJson("{'version':1}");
        assertThat(server.service.banChanges.getFirst().node()).isEqualTo("😀".getBytes(UTF_8));
    }

    @Test
    void sendsContinueOnlyForAnAdmittedRequest() throws IOException {
        assertThat(client.exchange(RawClient.formatPostHead("/v1/bans", BAN.length(), "Expect: 100-continue"))
                        .status())
                .isEqualTo(100);
        client.exchange(BAN).assertJson("{'version':1}");

        client.exchange(RawClient.formatPostHead("/v1/bans?x=1", BAN.length(), "Expect: 100-continue"))
                .assertError(400, "INVALID_ARGUMENT");
        assertThat(client.readUntilClose()).isEmpty();
    }

    @Test
    void acceptsSixteenMebibytesAndRefusesMoreFromTheHead() throws IOException {
        client.post("/v1/bans", BAN + " ".repeat(Limits.MAX_BODY_BYTES - BAN.length()))
                .assertJson("{'version':1}");
        client.exchange(RawClient.formatPostHead("/v1/bans", Limits.MAX_BODY_BYTES + 1))
                .assertError(413, "PAYLOAD_TOO_LARGE");
        assertThat(client.readUntilClose()).isEmpty();
    }

    @Test
    void deliversPayloadTooLargeToClientsThatSendTheWholeBodyFirst() throws Exception {
        String body = BAN + " ".repeat(Limits.MAX_BODY_BYTES);
        client.post("/v1/bans", body).assertError(413, "PAYLOAD_TOO_LARGE");
        server.connect()
                .exchange(CHUNKED_HEAD + Integer.toHexString(body.length()) + "\r\n" + body + "\r\n0\r\n\r\n")
                .assertError(413, "PAYLOAD_TOO_LARGE");
        try (var jdkClient = HttpClient.newHttpClient()) {
            var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + "/v1/bans"))
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body));
            assertThat(jdkClient
                            .send(request.build(), HttpResponse.BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(413);
        }
        assertThat(server.service.version).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "garbage\r\n\r\n",
                "GET /v1/status HTTP/1.1\r\nbad header\r\n\r\n",
                "POST /v1/bans HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                "POST /v1/bans HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
                "POST /v1/bans HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
            })
    void refusesMalformedHttpWithJsonAndCloses(String request) throws IOException {
        assertThat(client.exchange(request).assertError(400, "INVALID_ARGUMENT"))
                .startsWith("malformed HTTP request");
        assertThat(client.readUntilClose()).isEmpty();
        server.connect().get("/health/live").assertJson("{'live':true}");
    }

    @Test
    void refusesOtherMethodsAndKeepsTheConnection() throws IOException {
        RawClient.Response response = client.get("/v1/edges");
        response.assertError(405, "METHOD_NOT_ALLOWED");
        assertThat(response.headers()).containsEntry("allow", "POST");

        client.send(RawClient.formatHead("HEAD", "/v1/edges"));
        assertThat(client.readHead().status()).isEqualTo(405);
        client.exchange(RawClient.formatHead("GET", "/v1/status", "Content-Length: 2") + "{}")
                .assertError(400, "INVALID_ARGUMENT");
        client.get("/health/live").assertJson("{'live':true}");
    }

    @Test
    void closesAfterTheResponseIfTheClientAsksOrHalfCloses() throws Exception {
        client.send("GET /v1/export HTTP/1.0\r\n\r\n");
        assertThat(client.readUntilClose())
                .endsWith(
                        "\r\n\r\n{\"end\":true,\"version\":0,\"edgeCount\":0,\"clusterId\":\"test\",\"shardCount\":2}\n");

        server.service.isHolding = true;
        RawClient halfClosed = server.connect();
        halfClosed.send(RawClient.formatPost("/v1/bans", BAN));
        halfClosed.socket.shutdownOutput();
        server.takeHeldCallback().run();
        assertThat(halfClosed.readUntilClose()).endsWith("{\"version\":1}");
    }

    @Test
    void answersEveryPipelinedRequestThatPrecedesAHalfClose() throws Exception {
        server.service.isHolding = true;
        client.send(RawClient.formatPost("/v1/bans", BAN).repeat(3) + "GET /v1/sta");
        client.socket.shutdownOutput();
        for (int version = 1; version <= 3; version++) {
            Runnable completion = server.takeHeldCallback();
            server.connect().get("/health/live"); // Lets the server see the end of the input first.
            completion.run();
            client.readResponse().assertJson("{'version':" + version + "}");
        }
        assertThat(client.readUntilClose()).isEmpty();
    }

    @Test
    void appliesBanWithoutBasedOnVersionAfterTheClientHasClosed() throws Exception {
        server.service.isHolding = true;
        // The first request delays the second one, like a pause of the server.
        client.send(RawClient.formatHead("GET", "/v1/connected?a=a&b=a") + RawClient.formatPost("/v1/bans", BAN)
                + "GET /v1/sta");
        client.socket.shutdownOutput();
        Runnable completion = server.takeHeldCallback();
        server.service.isHolding = false;
        server.connect().get("/health/live"); // Lets the server see the end of the input first.
        completion.run();
        client.readResponse();
        client.readResponse().assertJson("{'version':1}");
    }

    @Test
    void startsTimeoutOfBanOnceItIsReceived() throws Exception {
        client.exchange(RawClient.formatPostHead("/v1/bans?timeoutMillis=10", BAN.length(), "Expect: 100-continue"));
        Thread.sleep(20);
        client.exchange(BAN).assertJson("{'version':1}");
    }

    @Test
    void closesAtOnceAfterMalformedChunkOfARefusedRequest() throws IOException {
        client.exchange(CHUNKED_HEAD.replace("/v1/bans", "/missing")).assertError(404, "NOT_FOUND");
        client.send("zz\r\n");
        client.socket.setSoTimeout((int) TestServer.DEFAULT_LIMITS.stallTimeoutMillis() / 2);
        assertThat(client.readUntilClose()).isEmpty();
    }

    @Test
    void storesNothingFromATruncatedBody() throws IOException {
        client.send(RawClient.formatPostHead("/v1/bans", BAN.length() + 1) + BAN);
        client.socket.shutdownOutput();
        assertThat(client.readUntilClose()).doesNotContain("200 OK");
        server.connect().get("/v1/connected?a=a&b=a").assertJson("{'connected':false,'version':0,'lagMillis':0}");
    }
}
