package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both protocols pass their checks through the CheckQueue. Its own tests cover when it sheds. */
class LoadSheddingTest {
    private static final int FLOOD_COUNT = 600;
    private static final int TIMEOUT_MILLIS = 1000;

    @AutoClose
    private final TestServer server = new TestServer();

    @BeforeEach
    void holdCalls() {
        server.service.isHolding = true;
    }

    /** Slow answers give the model of their HTTP thread a low capacity. */
    private void answerSlowly(int callCount) throws Exception {
        TestServer.waitUntil(() -> server.service.heldCallbacks.size() == callCount);
        Thread.sleep(TIMEOUT_MILLIS / 5);
        answerHeldCalls();
    }

    private void answerHeldCalls() throws InterruptedException {
        while (!server.service.heldCallbacks.isEmpty()) {
            server.takeHeldCallback().run();
        }
    }

    @Test
    void refusesFloodOnStreamWithoutCallingService() throws Exception {
        try (GrpcClient client = GrpcClient.connect(server, null)) {
            Request.Builder read = Request.newBuilder()
                    .setTimeoutMillis(TIMEOUT_MILLIS)
                    .setReadComponents(ReadComponents.newBuilder().addNodes(ByteString.copyFromUtf8("a")));
            assertThat(client.readResponse().hasRouting()).isTrue();
            int id = 1;
            client.send(id, read);
            answerSlowly(1);
            assertThat(client.readResponse().hasComponents()).isTrue();

            while (id < FLOOD_COUNT) {
                client.send(++id, read);
            }
            Thread.sleep(TIMEOUT_MILLIS / 2);
            while (id < 2 * FLOOD_COUNT) {
                client.send(++id, read);
            }

            String code;
            do {
                code = client.readResponse().getError().getCode();
            } while (code.equals("DEADLINE_EXCEEDED"));

            assertThat(code).isEqualTo("RESOURCE_EXHAUSTED");
            assertThat(server.service.heldCallbacks).hasSizeLessThan(FLOOD_COUNT);
        }
    }

    @Test
    void expiresWaitingHttpChecksWithoutCallingServiceAndAdmitsBan() throws Exception {
        List<RawClient> clients = new ArrayList<>();
        for (int index = 0; index < 80; index++) {
            clients.add(server.connect());
            clients.getLast().send(RawClient.formatHead("GET", "/v1/component?node=a"));
        }
        answerSlowly(clients.size());
        for (RawClient client : clients) {
            assertThat(client.readResponse().status()).isEqualTo(200);
        }

        for (RawClient client : clients) {
            client.send(RawClient.formatHead("GET", "/v1/component?node=a&timeoutMillis=50"));
        }
        TestServer.waitUntil(() -> server.server.countRequests() > clients.size());
        server.service.isHolding = false;

        server.connect().post("/v1/bans", "{'nodes':['a'],'banned':true}").assertJson("{'version':1}");
        answerHeldCalls();
        List<Integer> statuses = new ArrayList<>();
        for (RawClient client : clients) {
            statuses.add(client.readResponse().status());
        }
        assertThat(statuses).contains(200, 504).isSubsetOf(200, 504);
    }
}
