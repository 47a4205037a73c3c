package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.request.Limits;
import io.stitchgraph.protocol.api.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
    private static final String CHECK = "/v1/component?node=a";
    private static final String BAN = "{'nodes':['a'],'banned':true}";
    private static final String LARGE_BAN = BAN + " ".repeat(700_000);

    @AutoClose
    private TestServer server;

    private void startServer(int connectionCount, long stallTimeoutMillis) {
        server = new TestServer(
                new Limits(connectionCount, 1 << 20, 1 << 20, 1, 1, 1, stallTimeoutMillis, 600_000), null, null);
    }

    @Test
    void refusesLargeBodiesFromTheirHeadWhileChecksPass() throws Exception {
        startServer(100, 30_000);
        Runnable heldWrite = holdRequest(server.connect(), RawClient.formatPost("/v1/bans", LARGE_BAN));

        RawClient client = server.connect();
        RawClient.Response refusal = client.exchange(RawClient.formatPostHead("/v1/bans", LARGE_BAN.length()));
        refusal.assertError(429, "RESOURCE_EXHAUSTED");
        assertThat(refusal.headers()).containsEntry("retry-after", "1");
        client.send(LARGE_BAN);
        client.post("/v1/bans", BAN).assertJson("{'version':1}");

        heldWrite.run();
        TestServer.waitUntil(() -> client.post("/v1/bans", LARGE_BAN).status() == 200);
    }

    @Test
    void keepsTheConnectionAndStartsNoCallWhenRefusalsOfLargeBodiesAreDelayed() throws Exception {
        startServer(100, 30_000);
        Runnable heldWrite = holdRequest(server.connect(), RawClient.formatPost("/v1/bans", LARGE_BAN));

        RawClient client = server.connect();
        for (int index = 0; index < 8; index++) {
            client.post("/v1/bans", LARGE_BAN.replace("'a'", "'b'")).assertError(429, "RESOURCE_EXHAUSTED");
        }

        assertThat(client.get("/v1/component?node=b").body()).contains("\"banned\":false");
        heldWrite.run();
    }

    @Test
    void pacesTheRefusalsOfAClientThatRetriesAtOnce() throws Exception {
        startServer(100, 30_000);
        server.service.failure = ErrorCode.RESOURCE_EXHAUSTED;
        RawClient client = server.connect();
        long startNanos = System.nanoTime();
        int requestCount = 3000;
        for (int index = 0; index < requestCount; index++) {
            client.post("/v1/bans", BAN).assertError(429, "RESOURCE_EXHAUSTED");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));

        server.service.failure = null;
        assertThat(client.post("/v1/bans", BAN).status()).isEqualTo(200);
    }

    @Test
    void reservesNothingForABodyThatIsOnlyDeclared() throws Exception {
        startServer(100, 30_000);
        assertThat(server.connect()
                        .exchange(RawClient.formatPostHead("/v1/bans", 1_000_000, "Expect: 100-continue"))
                        .status())
                .isEqualTo(100);
        server.connect().post("/v1/bans", LARGE_BAN).assertJson("{'version':1}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/members?node=a", "/v1/subgraph?node=a&limit=1001", "/v1/export"})
    void boundsListingsAndExportsUntilTheServiceHasAnswered(String target) throws Exception {
        startServer(100, 30_000);
        RawClient departed = server.connect();
        Runnable heldCall = holdRequest(departed, RawClient.formatHead("GET", target));
        departed.socket.setSoLinger(true, 0);
        departed.socket.close();

        RawClient client = server.connect();
        client.get(target).assertError(429, "RESOURCE_EXHAUSTED");
        assertThat(client.get(CHECK).status()).isEqualTo(200);

        heldCall.run();
        TestServer.waitUntil(() -> client.get(target).status() == 200);
    }

    @Test
    void refusesConnectionsAboveTheLimit() throws Exception {
        startServer(2, 30_000);
        RawClient first = server.connect();
        assertThat(first.get(CHECK).status()).isEqualTo(200);
        assertThat(server.connect().get(CHECK).status()).isEqualTo(200);

        RawClient third = server.connect();
        assertThat(third.get(CHECK).assertError(429, "RESOURCE_EXHAUSTED")).contains("2 connections");
        assertThat(third.readUntilClose()).isEmpty();
        assertThat(first.get(CHECK).status()).isEqualTo(200);
    }

    @Test
    void servesLivenessAndMetricsBesideAnyNumberOfIdleConnections() throws Exception {
        startServer(8, 600_000);
        for (int index = 0; index < 8; index++) {
            assertThat(server.connect().get(CHECK).status()).isEqualTo(200);
        }
        RawClient oldestExcess = server.connect();
        for (int index = 0; index < 20; index++) {
            server.connect();
        }
        assertThat(oldestExcess.readUntilClose()).isEmpty();

        for (String path : new String[] {"/health/live", "/metrics"}) {
            TestServer.waitUntil(() -> isServedOnce(path));
        }
        server.connect().get(CHECK).assertError(429, "RESOURCE_EXHAUSTED");
    }

    /** Two threads accept the connections, so one of the idle ones may be counted after this one and displace it. */
    private boolean isServedOnce(String path) {
        try {
            RawClient probe = server.connect();
            assertThat(probe.get(path).status()).isEqualTo(200);
            return probe.readUntilClose().isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    @Test
    void closesStalledSendersAndFreesTheirMemory() throws Exception {
        startServer(100, 1000);
        RawClient idle = server.connect();
        RawClient stalledHead = server.connect();
        stalledHead.send("GET /v1/sta");
        RawClient stalledBody = server.connect();
        stalledBody.send(RawClient.formatPostHead("/v1/bans", LARGE_BAN.length() + 1) + LARGE_BAN);

        assertThat(stalledHead.readUntilClose()).isEmpty();
        assertThat(stalledBody.readUntilClose()).isEmpty();
        TestServer.waitUntil(() -> idle.post("/v1/bans", LARGE_BAN).status() == 200);
    }

    @Test
    void pausesAnExportForAStalledReaderAndThenEndsIt() throws Exception {
        startServer(100, 1000);
        server.addStar("hub:1", 1000);
        server.service.isExportEndless = true;
        RawClient stalled = server.connect();
        stalled.send(RawClient.formatHead("GET", "/v1/export?timeoutMillis=100"));
        assertThat(stalled.readHead().status()).isEqualTo(200);

        RawClient client = server.connect();
        TestServer.waitUntil(() -> {
            RawClient next = server.connect();
            next.send(RawClient.formatHead("GET", "/v1/export"));
            boolean isAdmitted = next.readHead().status() == 200;
            next.socket.close();
            return isAdmitted;
        });
        // A chunk has 70 kB. The socket buffers of both exports hold far less than 1,000 of them.
        assertThat(server.service.exportChunkCount.get()).isLessThan(1000);
        assertThat(stalled.readUntilClose()).doesNotContain("\"end\"");
        assertThat(client.get(CHECK).status()).isEqualTo(200);
    }

    private Runnable holdRequest(RawClient client, String request) throws Exception {
        server.service.isHolding = true;
        client.send(request);
        Runnable completion = server.takeHeldCallback();
        server.service.isHolding = false;
        return completion;
    }
}
