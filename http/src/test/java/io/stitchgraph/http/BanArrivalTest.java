package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.RequestOrigin;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.WriteBans;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the server knows about the client of a ban without basedOnVersion: how long it has waited, and if it still does. */
class BanArrivalTest {
    private static final String UNBAN = "{'nodes':['a'],'banned':false}";
    private static final long WAIT_MILLIS = 300;

    @AutoClose
    private final TestServer server = new TestServer();

    private final Semaphore resumption = new Semaphore(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsTimeInSocketOfPausedServer(boolean isAccepted) throws Exception {
        RawClient oldClient = server.connect();
        oldClient.get("/health/live");
        pauseServer();
        RawClient client = isAccepted ? oldClient : server.connect();
        client.send(RawClient.formatPost("/v1/bans?timeoutMillis=" + WAIT_MILLIS, UNBAN));
        resumeServerLater();
        TestServer.waitUntil(() -> !server.service.banAgeMillis.isEmpty()
                || client.socket.getInputStream().available() > 0);
        // The fake service has no timer, so a later request shows that the first has not started.
        server.connect().post("/v1/bans", "{'nodes':['b'],'banned':true}").assertJson("{'version':1}");
        assertThat(server.service.banAgeMillis.subList(0, server.service.banAgeMillis.size() - 1))
                .allMatch(age -> age >= WAIT_MILLIS);
        assertThat(server.service.banChanges).hasSize(1);
    }

    @Test
    void doesNotShortenTimeoutByTimeThatRequestMayNotHaveWaited() throws Exception {
        RawClient client = server.connect();
        client.get("/health/live");
        pauseServer();
        Thread.sleep(WAIT_MILLIS);
        long startNanos = System.nanoTime();
        client.send(RawClient.formatPost("/v1/bans?timeoutMillis=60000", UNBAN));
        resumption.release(2);
        assertThat(client.readResponse().status()).isEqualTo(200);
        assertThat(server.service.lastTimeoutMillis)
                .isGreaterThanOrEqualTo(60_000 - (System.nanoTime() - startNanos) / 1_000_000);
    }

    @Test
    void doesNotCountTimeSinceEmptyLineAfterEarlierRequest() throws Exception {
        RawClient client = server.connect();
        assertThat(client.exchange(RawClient.formatPost("/v1/bans", UNBAN) + "\r\n")
                        .status())
                .isEqualTo(200);
        Thread.sleep(2100);

        assertThat(client.post("/v1/bans?timeoutMillis=2000", UNBAN).status()).isEqualTo(200);
    }

    @Test
    void countsTimeBehindPipelinedRequests() throws Exception {
        RawClient client = server.connect();
        server.service.isHolding = true;
        client.send(RawClient.formatHead("GET", "/v1/connected?a=a&b=a") + RawClient.formatPost("/v1/bans", UNBAN));
        Runnable completion = server.takeHeldCallback();
        server.service.isHolding = false;
        // This one stays in the socket, which the server does not read meanwhile.
        client.send(RawClient.formatPost("/v1/bans", UNBAN));
        Thread.sleep(WAIT_MILLIS);
        completion.run();
        for (int index = 0; index < 3; index++) {
            assertThat(client.readResponse().status()).isEqualTo(200);
        }
        assertThat(server.service.banAgeMillis).hasSize(2).allMatch(age -> age >= WAIT_MILLIS);
    }

    @Test
    void startsTimeoutOfPipelinedBanAfterItsPredecessors() throws Exception {
        RawClient client = server.connect();
        String unban = RawClient.formatPost("/v1/bans?timeoutMillis=2000", UNBAN);
        server.service.isHolding = true;
        client.send(RawClient.formatHead("GET", "/v1/connected?a=a&b=a") + unban);
        Runnable completion = server.takeHeldCallback();
        server.service.isHolding = false;
        client.send(unban);
        Thread.sleep(2100);
        completion.run();
        for (int index = 0; index < 3; index++) {
            assertThat(client.readResponse().status()).isEqualTo(200);
        }
    }

    @Test
    void ordersOnlyRequestsOfOneConnectionOrStream() throws Exception {
        for (int index = 0; index < 2; index++) {
            RawClient client = server.connect();
            client.post("/v1/bans", UNBAN);
            client.post("/v1/bans", UNBAN);
            try (GrpcClient stream = GrpcClient.connect(server, null)) {
                stream.readResponse();
                stream.execute(createUnban());
                stream.execute(createUnban());
            }
        }
        List<RequestOrigin> origins = server.service.banRequests.stream()
                .map(request -> request.sender().getOrigin())
                .toList();
        assertThat(origins).hasSize(8);
        for (int first = 0; first < origins.size(); first++) {
            for (int second = 0; second < origins.size(); second++) {
                assertThat(origins.get(first).isPredecessorOf(origins.get(second)))
                        .isEqualTo(first % 2 == 0 && second == first + 1);
            }
        }
    }

    @Test
    void doesNotCountTimeOfIdleConnectionOrListener() throws Exception {
        RawClient client = server.connect();
        client.get("/health/live");
        long idleMillis = 2000;
        Thread.sleep(idleMillis);
        client.post("/v1/bans", UNBAN);
        server.connect().post("/v1/bans", UNBAN);
        assertThat(server.service.banAgeMillis).hasSize(2).allMatch(age -> age < idleMillis);
    }

    @Test
    void countsTimeBehindOtherCallsOfStream() throws Exception {
        try (GrpcClient client = GrpcClient.connect(server, null)) {
            client.readResponse();
            pauseServer();
            sendReads(client, 500);
            client.send(1, createUnban());
            Thread.sleep(WAIT_MILLIS);
            resumeServerLater();
            client.call.request(Integer.MAX_VALUE);
            TestServer.waitUntil(() -> !server.service.banChanges.isEmpty());
            assertThat(server.service.banAgeMillis).singleElement().matches(age -> age >= WAIT_MILLIS);
        }
    }

    @Test
    void startsNoBanOfStreamThatWasCancelledBehindOtherCalls() throws Exception {
        try (GrpcClient client = GrpcClient.connect(server, null)) {
            client.readResponse();
            pauseServer();
            client.send(1, createUnban());
            sendReads(client, 3000);
            Thread.sleep(WAIT_MILLIS);
            client.call.cancel("timeout", null);
            client.awaitStatus();
            resumeServerLater();
            TestServer.waitUntil(() -> !server.service.banRequests.isEmpty() && server.server.getReservedBytes() == 0);
            assertThat(server.service.banChanges).isEmpty();
        }
    }

    @Test
    void passesIdempotencyKeyOfBothProtocols() throws Exception {
        server.connect().post("/v1/bans", UNBAN, "Idempotency-Key: first");
        try (GrpcClient client = GrpcClient.connect(server, null)) {
            client.readResponse();
            Request.Builder request = createUnban();
            request.getWriteBansBuilder().setIdempotencyKey("second");
            assertThat(client.execute(request).hasBansWritten()).isTrue();
        }
        assertThat(server.service.banRequests)
                .extracting(BanRequest::idempotencyKey)
                .containsExactly("first", "second");
    }

    private void pauseServer() throws InterruptedException {
        var paused = new Semaphore(0);
        server.group.forEach(thread -> thread.execute(() -> {
            paused.release();
            resumption.acquireUninterruptibly();
        }));
        paused.acquire(2);
    }

    private void resumeServerLater() throws InterruptedException {
        Thread.sleep(WAIT_MILLIS);
        resumption.release(2);
    }

    private static void sendReads(GrpcClient client, int callCount) {
        for (int index = 0; index < callCount; index++) {
            client.send(
                    2 + index,
                    Request.newBuilder()
                            .setReadComponents(ReadComponents.newBuilder().addNodes(ByteString.copyFromUtf8("a"))));
        }
    }

    private static Request.Builder createUnban() {
        return Request.newBuilder()
                .setTimeoutMillis(60_000)
                .setWriteBans(WriteBans.newBuilder()
                        .addNodes(ByteString.copyFromUtf8("a"))
                        .setBanned(false));
    }
}
