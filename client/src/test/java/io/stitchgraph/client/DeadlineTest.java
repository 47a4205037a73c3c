package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.VERSION;
import static io.stitchgraph.client.StubServer.neverRespond;
import static io.stitchgraph.client.StubServer.respondInOrder;
import static io.stitchgraph.client.StubServer.respondWith;
import static io.stitchgraph.client.StubServer.respondWithError;
import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Timeouts, cancellation and the options of a call, over HTTP. */
class DeadlineTest extends ClientFixture {
    private static final List<Edge> EDGES = List.of(new Edge("a", "b"));

    @Test
    void keepsConnectionOfExpiredCallAndDiscardsItsResponse() throws Exception {
        BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
        Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
        StubServer server = startServer(exchange -> {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            exchanges.add(exchange);
        });
        StitchgraphClient client = createClient(createOptions(server).setMaxConnectionsPerServer(1));
        CompletableFuture<Long> first = client.async().writeEdges(EDGES);
        respondWith(200, VERSION).handle(exchanges.take());
        first.join();

        assertThat(assertFails(
                        ErrorCode.DEADLINE_EXCEEDED,
                        () -> client.withTimeout(Duration.ofMillis(500)).writeEdges(EDGES)))
                .isInstanceOf(UnknownOutcomeException.class);
        CompletableFuture<Long> last = client.async().writeEdges(EDGES);
        respondWith(200, "{\"version\":8}").handle(exchanges.take());
        respondWith(200, "{\"version\":9}").handle(exchanges.take());

        assertThat(last.join()).isEqualTo(9);
        assertThat(clientPorts).hasSize(1);
    }

    @Test
    void expiresCallsNeitherEarlyNorAtCoarseTicks() throws Exception {
        StitchgraphClient client = createClient(startServer(neverRespond()));
        assertFails(
                ErrorCode.DEADLINE_EXCEEDED,
                () -> client.withTimeout(Duration.ofMillis(100)).writeEdges(EDGES));
        long[] latenessMillis = IntStream.range(0, 41)
                .mapToLong(index -> {
                    long startNanos = System.nanoTime();
                    assertFails(
                            ErrorCode.DEADLINE_EXCEEDED,
                            () -> client.withTimeout(Duration.ofMillis(3)).writeEdges(EDGES));
                    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000) - 3;
                })
                .sorted()
                .toArray();
        assertThat(latenessMillis[0]).isNotNegative();
        assertThat(latenessMillis[10])
                .as("a timer that ticks at 20 ms gives 17")
                .isLessThan(12);
    }

    @Test
    void keepsCancelledAndExpiredBansUnsent() throws Exception {
        BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
        StubServer server =
                startServer(respondInOrder(exchanges::add, respondWith(200, "{\"version\":7,\"skippedNodes\":[]}")));
        StitchgraphClient client = createClient(createOptions(server).setMaxConnectionsPerServer(1));
        client.async().writeEdges(EDGES);
        HttpExchange blocker = exchanges.take();

        client.async().changeBans(List.of("a"), true, 0).cancel(false);
        client.async().writeBans(List.of("b"), true).cancel(false);
        assertThat(assertFails(
                        ErrorCode.DEADLINE_EXCEEDED,
                        () -> client.withTimeout(Duration.ofMillis(5)).changeBans(List.of("c"), true, 0)))
                .isNotInstanceOf(UnknownOutcomeException.class);
        respondWith(200, VERSION).handle(blocker);
        client.writeBans(List.of("d"), true);

        assertThat(server.requests)
                .filteredOn(request -> request.target().equals("/v1/bans"))
                .extracting(StubServer.ReceivedRequest::body)
                .containsExactly("{\"nodes\":[\"d\"],\"banned\":true,\"basedOnVersion\":7}");
    }

    @Test
    void freesPendingCallAtCancellation() throws Exception {
        StubServer server = startServer(respondInOrder(neverRespond(), respondWith(200, VERSION)));
        StitchgraphClient client = createClient(createOptions(server).setMaxPendingCalls(1));
        CompletableFuture<Long> write = client.async().writeEdges(EDGES);
        waitUntil(() -> server.requests.size() == 1);
        write.cancel(false);
        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
    }

    @Test
    void asksTokenSupplierForEachRequest() throws Exception {
        StubServer server = startServer(respondWith(200, VERSION));
        AtomicReference<String> token = new AtomicReference<>("first");
        StitchgraphClient client = createClient(createOptions(server).setTokenSupplier(token::get));
        client.writeEdges(EDGES);
        token.set("second");
        client.writeEdges(EDGES);
        token.set("third\r\nx: y");
        assertThat(assertFails(ErrorCode.UNAUTHENTICATED, () -> client.writeEdges(EDGES)))
                .isNotInstanceOf(UnknownOutcomeException.class)
                .hasMessageNotContaining("third");
        assertThat(server.requests)
                .extracting(StubServer.ReceivedRequest::authorization)
                .containsExactly("Bearer first", "Bearer second");
    }

    @Test
    void reportsUnknownOutcomeIfTokenExpiresBetweenAttempts() throws Exception {
        StubServer server = startServer(respondInOrder(HttpExchange::close, respondWithError(401, "expired")));
        assertThat(assertFails(
                        ErrorCode.CONNECTION_FAILED, () -> createClient(server).writeEdges(EDGES)))
                .isInstanceOf(UnknownOutcomeException.class)
                .hasMessageContaining("UNAUTHENTICATED: expired");
    }

    @Test
    void reportsCallsWithTheRequestIdThatServerGets() throws Exception {
        List<String> receivedIds = new CopyOnWriteArrayList<>();
        var script = respondInOrder(
                respondWithError(503, "refused"), respondWith(200, VERSION), respondWithError(400, "invalid"));
        StubServer server = startServer(exchange -> {
            receivedIds.add(exchange.getRequestHeaders().getFirst("X-Request-Id"));
            script.handle(exchange);
        });
        List<CallReport> reports = new CopyOnWriteArrayList<>();
        StitchgraphClient client = createClient(createOptions(server).setListener(report -> {
            reports.add(report);
            throw new IllegalStateException("a listener's exception must not fail the call");
        }));

        assertThat(client.withRequestId("payment-1").writeEdges(EDGES)).isEqualTo(7);
        StitchgraphException error = assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.removeServer(3));

        assertThat(receivedIds)
                .containsExactly("payment-1", "payment-1", reports.get(1).requestId());
        assertThat(reports.get(0))
                .extracting(CallReport::operation, CallReport::attemptCount, CallReport::server, CallReport::error)
                .containsExactly("writeEdges", 2, server.getUrl(), null);
        assertThat(reports.get(1))
                .extracting(CallReport::operation, CallReport::error)
                .containsExactly("DELETE /v1/admin/servers", error);
    }
}
