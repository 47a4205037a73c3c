package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.request.Role;
import io.stitchgraph.http.request.Route;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Instant;
import java.util.ArrayList;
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
        server.access.setTokenHashes(Map.of(Role.READ, List.of(TestServer.hashToken("new"))));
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
        "Bearer check-token,200,403,403",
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
    void limitsTheRoleCheckToWritesOfEdgesPointReadsAndSearches() throws IOException {
        server = TestServer.startWithTokens(null);
        List<String> permittedPaths = new ArrayList<>();
        for (Route route : Route.values()) {
            String head = RawClient.formatHead(route.method, route.path, "Authorization: Bearer check-token");
            if (route.role != null && server.connect().exchange(head).status() != 403) {
                permittedPaths.add(route.path);
            }
        }

        assertThat(permittedPaths)
                .containsExactlyInAnyOrder(
                        "/v1/edges", "/v1/connected", "/v1/component", "/v1/components", "/v1/paths");
    }

    @Test
    void grantsATokenTheRightsOfAllOfItsRoles() throws IOException {
        server = TestServer.startWithTokens(null);
        List<String> entries = List.of(TestServer.hashToken("both"));
        server.access.setTokenHashes(Map.of(Role.READ, entries, Role.CHECK, entries));
        RawClient client = server.connect();
        String header = "Authorization: Bearer both";

        assertThat(client.get("/v1/status", header).status()).isEqualTo(200);
        assertThat(client.post("/v1/edges", "{'edges':[{'source':'a','target':'b'}]}", header)
                        .status())
                .isEqualTo(200);
        client.post("/v1/bans", BAN, header).assertError(403, "PERMISSION_DENIED");
    }

    @Test
    void logsWhoBansAndExportsWithoutTheKeys() throws Exception {
        server = TestServer.startWithTokens(null);
        String readHash = TestServer.hashToken("reader");
        server.access.setTokenHashes(Map.of(
                Role.WRITE, List.of(TestServer.hashToken("writer") + " analysts"), Role.READ, List.of(readHash)));
        String ban = "{'nodes':['account:secret'],'banned':true}";
        var log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            server.connect().post("/v1/bans", ban, "Authorization: Bearer writer", "X-Request-Id: case-1");
            server.connect().post("/v1/bans", ban, "Authorization: Bearer reader");
            server.connect().get("/v1/component?node=account:secret", "Authorization: Bearer reader");
            server.connect().get("/v1/export", "Authorization: Bearer reader");
            server.service.isHolding = true;
            RawClient leavingClient = server.connect();
            String body = ban.replace('\'', '"');
            leavingClient.send(RawClient.formatPostHead(
                            "/v1/bans", body.length(), "Authorization: Bearer writer", "X-Request-Id: gone")
                    + body);
            Runnable completion = server.takeHeldCallback();
            leavingClient.socket.close();
            Thread.sleep(100);
            completion.run();
            TestServer.waitUntil(() -> log.toString(UTF_8).split("Audit: ", -1).length == 5);
        } finally {
            System.setErr(standardError);
        }

        String readerName = "token=read-" + readHash.substring(0, 8);
        assertThat(log.toString(UTF_8))
                .contains(
                        "token=analysts id=case-1 method=POST path=/v1/bans result=OK banned=true nodeCount=1 version=")
                .containsPattern("token=analysts id=gone .* version=")
                .containsPattern(readerName + " .* path=/v1/bans result=PERMISSION_DENIED")
                .containsPattern(readerName + " .* path=/v1/export result=OK")
                .doesNotContain("secret");
    }

    @Test
    void logsOnlyTheFailedStepsOfAnIncrement() throws Exception {
        server = TestServer.startWithTokens(null);
        server.access.setTokenHashes(Map.of(
                Role.ADMIN, List.of(TestServer.hashToken("admin") + " standby"),
                Role.WRITE, List.of(TestServer.hashToken("writer") + " analysts")));
        String begin = "{'importId':7,'clusterId':'a1','afterVersion':0,'version':25}";
        String finish = "{'importId':7}";
        String adminHeader = "Authorization: Bearer admin";
        var log = new ByteArrayOutputStream();
        PrintStream standardError = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            assertThat(server.connect()
                            .post("/v1/replication/begin", begin, adminHeader)
                            .status())
                    .isEqualTo(200);
            assertThat(server.connect()
                            .post("/v1/replication/finish", finish, adminHeader)
                            .status())
                    .isEqualTo(200);
            server.connect().post("/v1/replication/begin", begin, "Authorization: Bearer writer");
            server.connect().post("/v1/replication/finish", finish, "Authorization: Bearer writer");
            server.connect().post("/v1/replication/begin", "{}", adminHeader);
            TestServer.waitUntil(() -> log.toString(UTF_8).split("Audit: ", -1).length > 3);
        } finally {
            System.setErr(standardError);
        }

        assertThat(log.toString(UTF_8))
                .containsPattern("token=analysts .* path=/v1/replication/begin result=PERMISSION_DENIED")
                .containsPattern("token=analysts .* path=/v1/replication/finish result=PERMISSION_DENIED")
                .containsPattern("token=standby .* path=/v1/replication/begin result=INVALID_ARGUMENT")
                .doesNotContainPattern("Audit: .*result=OK");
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
