package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
    private static final String BAN = "{'nodes':['a'],'banned':true}";

    @AutoClose
    private TestServer server;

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
