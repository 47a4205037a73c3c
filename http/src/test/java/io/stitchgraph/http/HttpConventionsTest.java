package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.request.Limits;
import io.stitchgraph.http.request.RequestHead;
import io.stitchgraph.protocol.api.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What proxies, load balancers and generated clients expect of an HTTP server. */
class HttpConventionsTest {
    private static final String EDGES = "{\"edges\":[{\"source\":\"a\",\"target\":\"é\"}]}";

    @AutoClose
    private final TestServer server = new TestServer();

    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/component?node=a",
                "/v1/component",
                "/v1/export",
                "/v1/status",
                "/health/ready",
                "/metrics",
                "/missing"
            })
    void forbidsCachingOfResultsAndErrors(String target) throws IOException {
        assertThat(client.get(target).headers()).containsEntry("cache-control", "no-store");
        server.service.failure = ErrorCode.UNAVAILABLE;
        assertThat(client.get(target).headers()).containsEntry("cache-control", "no-store");
    }

    @Test
    void runsProbesForHeadAndOptions() throws IOException {
        for (boolean isReady : new boolean[] {true, false}) {
            server.service.isReady = isReady;
            for (String path : List.of("/health/live", "/health/ready")) {
                RawClient.Response expected = client.get(path);
                assertThat(expected.status()).isEqualTo(isReady || path.endsWith("live") ? 200 : 503);
                client.send(RawClient.formatHead("HEAD", path));
                RawClient.Response head = client.readHead();
                assertThat(head.status()).isEqualTo(expected.status());
                assertThat(head.headers())
                        .containsEntry(
                                "content-length", String.valueOf(expected.body().length()));
                assertThat(client.exchange(RawClient.formatHead("OPTIONS", path))
                                .status())
                        .isEqualTo(expected.status());
            }
        }
        assertThat(client.exchange("OPTIONS /health/live HTTP/1.0\r\n\r\n").headers())
                .containsEntry("allow", "GET, HEAD, OPTIONS");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/component?node=a", "/v1/export", "/metrics", "/console/d3.js", "/", "/missing"})
    void sendsTheDateAndARequestId(String target) throws IOException {
        Instant start = Instant.now().minusSeconds(1);
        String longestId = "x".repeat(RequestHead.MAX_REQUEST_ID_LENGTH);
        RawClient.Response response = client.get(target, "X-Request-Id: " + longestId);
        assertThat(response.headers()).containsEntry("x-request-id", longestId);
        assertThat(Instant.from(DateTimeFormatter.RFC_1123_DATE_TIME.parse(
                        response.headers().get("date"))))
                .isBetween(start, Instant.now());

        String generatedId = client.get(target).headers().get("x-request-id");
        for (String invalidId : List.of("", "a b", "é", longestId + "x")) {
            assertThat(client.get(target, "X-Request-Id: " + invalidId)
                            .headers()
                            .get("x-request-id"))
                    .matches("[0-9a-f]{16}")
                    .isNotEqualTo(generatedId);
        }
        assertThat(client.exchange("garbage\r\n\r\n").headers()).containsKeys("date", "x-request-id");
    }

    @Test
    void logsASlowRequestWithItsIdAndWithoutItsKeys() throws Exception {
        var log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            server.service.isHolding = true;
            client.send(RawClient.formatHead("GET", "/v1/component?node=secret", "X-Request-Id: payment-7"));
            Runnable completion = server.takeHeldCallback();
            Thread.sleep(100);
            completion.run();
            client.readResponse();
            TestServer.waitUntil(() -> log.toString(UTF_8).contains("omittedBefore"));
        } finally {
            System.setErr(standardError);
        }
        assertThat(log.toString(UTF_8))
                .containsPattern("id=payment-7 path=/v1/component result=OK .* serviceMillis=\\d{3,}\\.")
                .doesNotContain("secret");
    }

    @Test
    void takesTheHostFromATargetInAbsoluteForm() throws IOException {
        client.get("HTTP://127.0.0.1:80/v1/connected?a=a&b=b")
                .assertJson("{'connected':false,'version':0,'lagMillis':0}");
        assertThat(client.get("http://localhost?node=a").headers()).containsEntry("location", "console/?node=a");
        client.get("http://other.invalid/v1/status").assertError(403, "PERMISSION_DENIED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1.1\r\n", "1.1\r\nHost: localhost\r\nhost: localhost\r\n", "1.0\r\nHost: a\r\nHost: b\r\n"})
    void refusesAMissingOrRepeatedHost(String suffix) throws IOException {
        assertThat(client.exchange("GET /health/live HTTP/" + suffix + "\r\n").assertError(400, "INVALID_ARGUMENT"))
                .contains("Host");
    }

    @Test
    void readsGzipBodiesWithinTheSizeLimit() throws IOException {
        String largestBody = EDGES + " ".repeat(Limits.MAX_BODY_BYTES - EDGES.getBytes(UTF_8).length);
        postEncoded("gzip", compressText(EDGES)).assertJson("{'version':1}");
        postEncoded("GZIP", compressText(largestBody)).assertJson("{'version':2}");
        assertThat(server.service.edges)
                .extracting(edge -> new String(edge.edge().target(), UTF_8))
                .containsExactly("é", "é");

        String oversized = compressText(largestBody + " ");
        postEncoded("gzip", oversized).assertError(413, "PAYLOAD_TOO_LARGE");
        String understated = oversized.substring(0, oversized.length() - 4) + "\50\0\0\0";
        for (String body : List.of(
                compressText("").repeat(100_000) + compressText(EDGES),
                compressText("") + compressText(EDGES),
                compressText(EDGES) + compressText(EDGES).substring(10),
                understated,
                compressText(EDGES).repeat(2),
                compressText(EDGES).substring(1),
                "{}")) {
            postEncoded("gzip", body).assertError(400, "INVALID_ARGUMENT");
        }
        RawClient.Response refusal = postEncoded("br", "{}");
        refusal.assertError(415, "UNSUPPORTED_MEDIA_TYPE");
        assertThat(refusal.headers()).containsEntry("accept-encoding", "gzip");
        assertThat(server.service.version).isEqualTo(2);
    }

    @Test
    void continuesAListingBesideTheDefaultOfEveryParameter() throws IOException {
        server.addStar("hub:1", 3);
        String cursor = Objects.requireNonNull(client.get("/v1/members?node=hub:1&limit=1")
                .parseJson()
                .get("nextCursor")
                .textValue());
        assertThat(client.get("/v1/members?cursor=" + cursor + "&limit=1000&bannedOnly=false&timeoutMillis=5000")
                        .parseJson()
                        .get("members"))
                .hasSize(3);
        client.get("/v1/members?cursor=" + cursor + "&bannedOnly=true").assertError(400, "INVALID_ARGUMENT");
    }

    private RawClient.Response postEncoded(String encoding, String body) throws IOException {
        return client.exchange(
                RawClient.formatPostHead("/v1/edges", body.length(), "Content-Encoding: " + encoding) + body);
    }

    /** Returns one char for each byte. */
    private static String compressText(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toString(ISO_8859_1);
    }
}
