package io.stitchgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A response belongs to one request. The test plays the server on the client's only connection. */
class ResponseMatchingTest extends ClientFixture {
    private ServerSocket listener;
    private AsyncStitchgraphClient client;
    private Socket socket;
    private BufferedReader input;

    @BeforeEach
    void startListener() throws IOException {
        listener = register(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        var options = new ClientOptions(List.of(URI.create("http://127.0.0.1:" + listener.getLocalPort())));
        client = createClient(options.setIoThreadCount(1)
                        .setMaxConnectionsPerServer(1)
                        .setTimeout(Duration.ofSeconds(20)))
                .async();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 102, 103, 199})
    void skipsInterimResponses(int status) throws IOException {
        CompletableFuture<ConnectedResult> first = client.readConnected("a", "b", ReadMode.FRESH);
        CompletableFuture<ConnectedResult> second = client.readConnected("a", "c", ReadMode.FRESH);
        acceptConnection();
        String interim = "HTTP/1.1 " + status + " Interim\r\n\r\n";
        answerRequest(interim + interim + formatResponse(1));
        answerRequest(interim + formatResponse(2));
        assertThat(first.join().version()).isEqualTo(1);
        assertThat(second.join().version()).isEqualTo(2);
    }

    @Test
    void givesSurplusResponseToNoCall() throws IOException {
        CompletableFuture<ConnectedResult> first = client.readConnected("a", "b", ReadMode.FRESH);
        CompletableFuture<ConnectedResult> second = client.readConnected("a", "c", ReadMode.FRESH);
        acceptConnection();
        answerRequest(formatResponse(1) + formatResponse(1));
        assertThat(first.join().version()).isEqualTo(1);
        acceptConnection();
        answerRequest(formatResponse(2));
        assertThat(second.join().version()).isEqualTo(2);
    }

    @Test
    void refusesAnswerAboutAnotherNode() throws IOException {
        String component =
                "\"node\":\"b\",\"exists\":true,\"banned\":false,\"componentId\":\"c1\",\"size\":1,\"bannedCount\":0";
        StitchgraphClient stubClient = createClient(startServer(
                StubServer.respondWith(200, "{\"version\":1," + component + ",\"components\":[{" + component + "}]}")));
        assertThat(stubClient.readComponent("b", ReadMode.FRESH).version()).isEqualTo(1);
        assertFails(ErrorCode.INVALID_RESPONSE, () -> stubClient.readComponent("a", ReadMode.FRESH));
        assertFails(ErrorCode.INVALID_RESPONSE, () -> stubClient.readComponents(List.of("a"), ReadMode.FRESH));
        assertFails(ErrorCode.INVALID_RESPONSE, () -> stubClient.writeEdges(List.of(new Edge("a", "b")), List.of("a")));
    }

    private void acceptConnection() throws IOException {
        listener.setSoTimeout(20_000);
        socket = register(listener.accept());
        input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    }

    private void answerRequest(String response) throws IOException {
        assertThat(input.lines().takeWhile(line -> !line.isEmpty()).toList()).isNotEmpty();
        socket.getOutputStream().write(response.getBytes(US_ASCII));
    }

    private static String formatResponse(int version) {
        String body = "{\"connected\":true,\"version\":" + version + "}";
        return "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
