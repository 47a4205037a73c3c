package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DrainTest {
    private final TestServer server = new TestServer();

    @AfterEach
    void closeServer() throws IOException {
        server.close();
    }

    @Test
    void finishesRunningRequestAndClosesEveryConnection() throws Exception {
        RawClient idleClient = server.connect();
        assertThat(idleClient.get("/health/live").headers()).doesNotContainEntry("connection", "close");
        RawClient busyClient = server.connect();
        Runnable completion = startHeldRead(busyClient);

        var drain = new FutureTask<>(() -> server.server.drainRequests(Duration.ofMinutes(1)));
        Thread.ofPlatform().start(drain);
        assertThat(idleClient.readUntilClose()).isEmpty();
        assertThatThrownBy(server::connect).isInstanceOf(ConnectException.class);
        assertThat(drain).isNotDone();

        completion.run();
        RawClient.Response response = busyClient.readResponse();
        assertThat(response.status()).isEqualTo(200);
        assertThat(response.headers()).containsEntry("connection", "close");
        assertThat(drain.get()).isTrue();
    }

    @Test
    void givesUpOnRequestThatOutlastsTheTimeout() throws Exception {
        startHeldRead(server.connect());
        assertThat(server.server.drainRequests(Duration.ofMillis(300))).isFalse();
    }

    @Test
    void restartProbeFailsWhileGroupNeedsTheServerAndReadinessDoesNot() throws Exception {
        RawClient client = server.connect();
        client.get("/health/restartable").assertJson("{'restartable': true}");
        server.service.restartBlocker = "shard 1 would lose its majority";
        client.get("/health/restartable").assertError(503, "UNAVAILABLE");
        client.get("/health/ready").assertJson("{'ready': true}");
        assertThat(client.get("/v1/status").parseJson().get("restartBlocker").asText())
                .isEqualTo("shard 1 would lose its majority");
    }

    private Runnable startHeldRead(RawClient client) throws IOException, InterruptedException {
        server.service.isHolding = true;
        client.send(RawClient.formatHead("GET", "/v1/component?node=user:1"));
        return server.takeHeldCallback();
    }
}
