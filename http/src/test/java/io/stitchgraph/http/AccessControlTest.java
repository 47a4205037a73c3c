package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.admission.AccessControl;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.http.request.Route;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
    private static final String BAN = "{'nodes':['a'],'banned':true}";

    @AutoClose
    private TestServer server;

    @Test
    void appliesRotatedTokenToOpenConnection() throws IOException {
        server = TestServer.startWithTokens(null);
        RawClient client = server.connect();
        assertThat(client.get("/v1/status", "Authorization: Bearer read-token").status())
                .isEqualTo(200);
        server.access.setTokenHashes(Map.of(Role.READ, List.of(AccessControl.hashToken("new".getBytes(UTF_8)))));
        assertThat(client.get("/v1/status", "Authorization: Bearer new").status())
                .isEqualTo(200);
        client.get("/v1/status", "Authorization: Bearer read-token").assertError(401, "UNAUTHENTICATED");
    }

    @Test
    void closesRunningExportOfRevokedToken() throws Exception {
        server = TestServer.startWithTokens(null);
        server.addStar("hub:1", 2500);
        server.service.isHolding = true;
        RawClient client = server.connect();
        client.send(RawClient.formatHead("GET", "/v1/export", "Authorization: Bearer read-token"));
        server.takeHeldCallback().run();
        Runnable secondChunk = server.takeHeldCallback();
        server.service.isHolding = false;
        server.access.setTokenHashes(Map.of());
        secondChunk.run();

        assertThat(client.readHead().status()).isEqualTo(200);
        assertThat(client.readUntilClose()).contains("account:999").doesNotContain("account:1000", "\"end\"");
    }

    @Test
    void refusesWriteWhoseBodyFollowsRevocation() throws Exception {
        server = TestServer.startWithTokens(null);
        String body = "{\"edges\":[{\"source\":\"a\",\"target\":\"b\"}]}";
        RawClient client = server.connect();
        client.send(RawClient.formatPostHead(
                "/v1/edges", body.length(), "Authorization: Bearer write-token", "Expect: 100-continue"));
        assertThat(client.readHead().status()).isEqualTo(100);
        server.access.setTokenHashes(Map.of());
        client.send(body);

        client.readResponse().assertError(401, "UNAUTHENTICATED");
        assertThat(server.service.edges).isEmpty();
    }

    @Test
    void refusesEverythingButLivenessAfterRemoval() throws IOException {
        server = new TestServer();
        server.access.setRemovalReason("server 1 was removed");
        for (String path : List.of("/v1/export", "/v1/status", "/health/ready")) {
            assertThat(server.connect().get(path).assertError(503, "UNAVAILABLE"))
                    .contains("server 1 was removed");
        }
        server.connect().post("/v1/bans", BAN).assertError(503, "UNAVAILABLE");
        assertThat(server.connect().get("/health/live").status()).isEqualTo(200);
    }

    @Test
    void failsReadinessOnceCertificateHasExpired() throws IOException {
        server = new TestServer();
        server.access.setCertificateExpiry(
                new AccessState.CertificateExpiry("server.pem", Instant.now().plusSeconds(3600)));
        assertThat(server.connect().get("/health/ready").status()).isEqualTo(200);
        server.access.setCertificateExpiry(
                new AccessState.CertificateExpiry("server.pem", Instant.ofEpochSecond(1234)));
        assertThat(server.connect().get("/health/ready").assertError(503, "UNAVAILABLE"))
                .contains("expired at 1970");
        assertThat(server.connect().get("/metrics").body())
                .contains("stitchgraph_certificate_expiry_timestamp_seconds 1234", "stitchgraph_ready 0");
        assertThat(server.connect().get("/v1/status").body()).contains("\"ready\":false", "expired at 1970");
        server.connect().get("/health/restartable").assertError(503, "UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Origin: http://other.test",
                "Origin: http://localhost:3000",
                "Origin: null",
                "Sec-Fetch-Site: cross-site",
                "Sec-Fetch-Site: same-site"
            })
    void refusesPagesOfOtherOriginsWithoutTokens(String header) throws IOException {
        server = new TestServer();
        RawClient client = server.connect();
        client.get("/v1/export", header).assertError(403, "PERMISSION_DENIED");
        client.post("/v1/bans", BAN, header).assertError(403, "PERMISSION_DENIED");
        client.post("/v1/bans", BAN, "Origin: http://localhost", "Sec-Fetch-Site: same-origin")
                .assertJson("{'version':1}");
    }

    @ParameterizedTest
    @CsvSource({
        "rebound.test:7400,403",
        "127.0.0.1.rebound.test,403",
        "localhost.rebound.test,403",
        "127.0.0.1:7400,200",
        "[::1]:7400,200",
        "[::1],200",
        "LOCALHOST:1,200"
    })
    void refusesHostNamesThatCanBeRebound(String host, int expectedStatus) throws IOException {
        server = new TestServer();
        assertThat(server.connect()
                        .exchange("GET /v1/status HTTP/1.1\r\nHost: " + host + "\r\n\r\n")
                        .status())
                .isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Content-Type: text/plain", "Content-Type: application/x-www-form-urlencoded", "Accept: */*"})
    void requiresTheJsonContentType(String header) throws IOException {
        server = new TestServer();
        String request = RawClient.formatHead("POST", "/v1/bans", header, "Content-Length: " + BAN.length())
                + BAN.replace('\'', '"');
        assertThat(server.connect().exchange(request).assertError(400, "INVALID_ARGUMENT"))
                .contains("Content-Type");
    }

    @ParameterizedTest
    @CsvSource({
        "Basic read-token,401,401,401",
        "Bearer unknown,401,401,401",
        "Bearer read-token,200,403,403",
        "bearer write-token,200,200,403",
        "Bearer admin-token,200,200,200"
    })
    void grantsEachRoleItsRights(String authorization, int readStatus, int writeStatus, int adminStatus)
            throws IOException {
        server = TestServer.startWithTokens(null);
        RawClient client = server.connect();
        String header = "Authorization: " + authorization;
        assertThat(client.post("/v1/components", "{'nodes':['a']}", header).status())
                .isEqualTo(readStatus);
        assertThat(client.post("/v1/bans", BAN, header).status()).isEqualTo(writeStatus);
        assertThat(client.post("/v1/admin/finalize-upgrade", "{}", header).status())
                .isEqualTo(adminStatus);
        assertThat(client.post("/v1/admin/bootstrap", "{}", header).status()).isEqualTo(adminStatus);
        assertThat(client.post("/v1/admin/force-verification", "{}", header).status())
                .isEqualTo(adminStatus);
    }

    @Test
    void requiresATokenForEveryCallExceptHealth() throws IOException {
        server = TestServer.startWithTokens(null);
        RawClient client = server.connect();
        for (Route route : Route.values()) {
            if (route.path.startsWith("/v1/") || route.path.equals("/metrics")) {
                RawClient.Response response = client.exchange(RawClient.formatHead(route.method, route.path));
                response.assertError(401, "UNAUTHENTICATED");
                assertThat(response.headers()).containsEntry("www-authenticate", "Bearer");
            }
        }
        client.get("/health/ready").assertJson("{'ready':true}");
    }
}
