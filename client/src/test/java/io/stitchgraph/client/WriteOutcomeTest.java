package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.VERSION;
import static io.stitchgraph.client.StubServer.neverRespond;
import static io.stitchgraph.client.StubServer.respondInOrder;
import static io.stitchgraph.client.StubServer.respondWith;
import static io.stitchgraph.client.StubServer.respondWithError;
import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is reported as not stored only if no attempt of it can take effect. */
class WriteOutcomeTest extends ClientFixture {
    private static final List<Edge> EDGES = List.of(new Edge("a", "b"));

    @ParameterizedTest
    @ValueSource(ints = {400, 401, 403, 413})
    void reportsUnknownOutcomeIfOnlyRetryIsRejected(int status) throws Exception {
        StubServer server = startServer(respondInOrder(HttpExchange::close, respondWithError(status, "the reason")));
        assertThat(assertFails(
                        ErrorCode.CONNECTION_FAILED, () -> createClient(server).writeEdges(EDGES)))
                .isInstanceOf(UnknownOutcomeException.class)
                .hasMessageContaining("the reason");
        assertThat(server.requests).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400})
    void waitsForFirstAttemptAfterRejectedHedge(int firstStatus) throws Exception {
        var firstExchange = new CompletableFuture<HttpExchange>();
        HttpHandler script = respondInOrder(firstExchange::complete, exchange -> {
            respondWithError(400, "placeholder").handle(exchange);
            (firstStatus == 200 ? respondWith(200, VERSION) : respondWithError(400, "placeholder"))
                    .handle(firstExchange.join());
        });
        StitchgraphClient client = createClient(startServer(script), startServer(script));
        if (firstStatus == 200) {
            assertThat(client.writeEdges(EDGES)).isEqualTo(7);
        } else {
            assertThat(assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.writeEdges(EDGES)))
                    .isNotInstanceOf(UnknownOutcomeException.class);
        }
    }

    @Test
    void reportsUnknownOutcomeOfInterruptedEdgeWrite() throws Exception {
        StubServer server = startServer(neverRespond());
        assertThat(interruptCall(server, 1, () -> createClient(server).writeEdges(EDGES)))
                .isInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void reportsUnknownOutcomeOfInterruptedBanOnlyAfterItsVersionRead() throws Exception {
        StubServer server = startServer(respondInOrder(neverRespond(), respondWith(200, VERSION), neverRespond()));
        ThrowingCallable ban = () -> createClient(server).writeBans(List.of("a"), true);
        assertThat(interruptCall(server, 1, ban)).isNotInstanceOf(UnknownOutcomeException.class);
        assertThat(interruptCall(server, 3, ban)).isInstanceOf(UnknownOutcomeException.class);
    }

    private static StitchgraphException interruptCall(StubServer server, int requestCount, ThrowingCallable call)
            throws Exception {
        var task = new FutureTask<>(() -> {
            StitchgraphException error = assertFails(ErrorCode.CANCELLED, call);
            assertThat(Thread.interrupted()).isTrue();
            return error;
        });
        Thread caller = new Thread(task);
        caller.start();
        waitUntil(() -> server.requests.size() == requestCount);
        caller.interrupt();
        return task.get();
    }
}
