package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.CONNECTED;
import static io.stitchgraph.client.StubServer.VERSION;
import static io.stitchgraph.client.StubServer.neverRespond;
import static io.stitchgraph.client.StubServer.respondInOrder;
import static io.stitchgraph.client.StubServer.respondWith;
import static io.stitchgraph.client.StubServer.respondWithError;
import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.netty.handler.codec.DateFormatter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends ClientFixture {
    private static final List<Edge> EDGES = List.of(new Edge("a", "b"));
    private static final int IDLE_CONNECTION_COUNT = 8;
    private static final String ENDLESS_PAGE =
            "{\"componentId\":\"c1\",\"size\":999,\"members\":[\"a\"],\"nextCursor\":\"x\",\"version\":4}";

    @Test
    void hedgesPastTwoUnresponsiveServersAndThenAvoidsThem() throws Exception {
        // Class loading can exceed the failover delay, and the client would rightly find the third server unresponsive.
        createClient(startServer(respondWith(200, CONNECTED))).readConnected("a", "b", ReadMode.FRESH);

        StubServer first = startServer(neverRespond());
        StubServer second = startServer(neverRespond());
        StitchgraphClient client = createClient(first, second, startServer(respondWith(200, CONNECTED)));
        for (int index = 0; index < 60; index++) {
            assertThat(client.readConnected("a", "b", ReadMode.FRESH).connected())
                    .isTrue();
        }
        assertThat(first.requests.size() + second.requests.size()).isBetween(2, 6);
    }

    @Test
    void keepsListingOnOneServerFor64Pages() throws Exception {
        StubServer first = startServer(respondWith(200, ENDLESS_PAGE));
        StubServer second = startServer(respondWith(200, ENDLESS_PAGE));
        ClientOptions options = createOptions(first, second).setFailoverDelay(Duration.ofMinutes(1));
        PageIterator<String> members = createClient(options).listMembers("a", false, ReadMode.FRESH);
        StubServer firstPageServer = first.requests.isEmpty() ? second : first;

        skipPages(members, 60);
        assertThat(firstPageServer.requests).hasSize(1);

        skipPages(members, 20);
        assertThat(firstPageServer.requests).hasSizeGreaterThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void movesListingAwayFromServerThatRefuses(int status) throws Exception {
        StubServer first = startServer(respondWith(200, ENDLESS_PAGE));
        StubServer second = startServer(respondWith(200, ENDLESS_PAGE));
        PageIterator<String> members = createClient(first, second).listMembers("a", false, ReadMode.FRESH);
        skipPages(members, 10);
        StubServer refusing = first.requests.size() > second.requests.size() ? first : second;
        int earlierRequestCount = refusing.requests.size();

        refusing.handler = respondWithError(status, "refused");
        skipPages(members, 30);

        assertThat(refusing.requests.stream().skip(earlierRequestCount))
                .filteredOn(request -> request.target().startsWith("/v1/members"))
                .hasSizeBetween(1, 4);
    }

    @Test
    void returnsToServerAfterItRecovers() throws Exception {
        StubServer recovering = startServer(neverRespond());
        StitchgraphClient client = createClient(recovering, startServer(respondWith(200, VERSION)));
        waitUntil(() -> client.writeEdges(EDGES) == 7 && !recovering.requests.isEmpty());
        recovering.handler = respondWith(200, "{\"version\":8}");
        waitUntil(() -> client.writeEdges(EDGES) == 8);
    }

    @Test
    void retriesEdgesAfterRefusalsAndLostConnection() throws Exception {
        StubServer server = startServer(respondInOrder(
                respondWithError(503, "no majority"),
                HttpExchange::close,
                respondWithError(504, "timeout"),
                respondWith(200, VERSION)));
        assertThat(createClient(server).writeEdges(EDGES)).isEqualTo(7);
        assertThat(server.requests).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 503, 504})
    void leavesConnectionThatLoadBalancerHasBoundToRefusingServer(int status) throws Exception {
        var firstAddress = new CompletableFuture<InetSocketAddress>();
        StubServer balancer = startServer(exchange -> {
            firstAddress.complete(exchange.getRemoteAddress());
            (firstAddress.join().equals(exchange.getRemoteAddress())
                            ? respondWithError(status, "removed")
                            : respondWith(200, VERSION))
                    .handle(exchange);
        });
        StitchgraphClient client = createClient(
                createOptions(balancer).setFailoverDelay(Duration.ofMinutes(1)).setTimeout(Duration.ofSeconds(20)));

        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
    }

    @Test
    void leavesIdleConnectionsToRefusingServerTogether() throws Exception {
        StubServer balancer = startServer(neverRespond());
        StitchgraphClient client = connectToFailingServer(balancer, respondWithError(503, "removed"));

        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
        assertThat(balancer.requests).hasSize(IDLE_CONNECTION_COUNT + 2);
    }

    @Test
    void leavesIdleConnectionsToSilentServerTogether() throws Exception {
        StitchgraphClient client = connectToFailingServer(startServer(neverRespond()), neverRespond());
        assertThatThrownBy(() -> client.withTimeout(Duration.ofMillis(300)).writeEdges(EDGES))
                .isInstanceOf(StitchgraphException.class);

        Thread.sleep(3000);

        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
    }

    /** Returns a client with idle connections of over 1 s, on which balancer now runs failure. New ones work. */
    private StitchgraphClient connectToFailingServer(StubServer balancer, HttpHandler failure)
            throws InterruptedException {
        Set<InetSocketAddress> oldAddresses = ConcurrentHashMap.newKeySet();
        var allConnected = new Phaser(IDLE_CONNECTION_COUNT);
        balancer.handler = exchange -> {
            oldAddresses.add(exchange.getRemoteAddress());
            allConnected.arriveAndAwaitAdvance();
            respondWith(200, VERSION).handle(exchange);
        };
        StitchgraphClient client = createClient(
                createOptions(balancer).setFailoverDelay(Duration.ofMinutes(1)).setTimeout(Duration.ofSeconds(20)));
        Stream.generate(() -> client.async().writeEdges(EDGES))
                .limit(IDLE_CONNECTION_COUNT)
                .toList()
                .forEach(CompletableFuture::join);
        Thread.sleep(1100);
        balancer.handler =
                exchange -> (oldAddresses.contains(exchange.getRemoteAddress()) ? failure : respondWith(200, VERSION))
                        .handle(exchange);
        return client;
    }

    @Test
    void retriesAfterRequestTimeoutOfProxy() throws Exception {
        StubServer proxy = startServer(respondInOrder(respondWith(408, "<html>"), respondWith(200, VERSION)));

        assertThat(createClient(proxy).writeEdges(EDGES)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForRetryAfter(boolean isDate) throws Exception {
        StubServer server = startServer(respondInOrder(
                exchange -> {
                    exchange.getResponseHeaders()
                            .add(
                                    "Retry-After",
                                    isDate
                                            ? DateFormatter.format(
                                                    Date.from(Instant.now().plusSeconds(2)))
                                            : "1");
                    respondWithError(429, "overload").handle(exchange);
                },
                respondWith(200, VERSION)));
        StitchgraphClient client = createClient(server);
        long startNanos = System.nanoTime();
        assertThat(client.writeEdges(EDGES)).isEqualTo(7);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void movesOnAtOnceFromProxyThatAnnouncesLongMaintenance() throws Exception {
        HttpHandler script = respondInOrder(
                exchange -> {
                    exchange.getResponseHeaders().add("Retry-After", "120");
                    respondWith(503, "<html>maintenance</html>").handle(exchange);
                },
                respondWith(200, VERSION));
        ClientOptions options =
                createOptions(startServer(script), startServer(script)).setFailoverDelay(Duration.ofMinutes(1));

        assertThat(createClient(options).writeEdges(EDGES)).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"429", "503", "504", "close", "pause"})
    void repeatsBanWithItsFirstBasedOnVersion(String fault) throws Exception {
        HttpHandler handler = switch (fault) {
            case "close" -> HttpExchange::close;
            case "pause" -> neverRespond();
            default -> respondWithError(Integer.parseInt(fault), "refused");
        };
        HttpHandler script = respondInOrder(
                respondWith(200, VERSION), handler, respondWith(200, "{\"version\":9,\"skippedNodes\":[\"b\"]}"));
        StubServer first = startServer(script);
        StubServer second = startServer(script);
        assertThat(createClient(first, second).changeBans(List.of("a", "b"), true))
                .isEqualTo(new BanResult(9, List.of("b")));
        List<String> bodies = Stream.concat(first.requests.stream(), second.requests.stream())
                .filter(request -> request.target().equals("/v1/bans"))
                .map(StubServer.ReceivedRequest::body)
                .toList();
        assertThat(bodies)
                .hasSizeGreaterThan(1)
                .containsOnly("{\"nodes\":[\"a\",\"b\"],\"banned\":true,\"basedOnVersion\":7}");
    }

    @Test
    void marksOnlyAttemptsOfOneBanAsCopies() throws Exception {
        List<String> keys = new CopyOnWriteArrayList<>();
        HttpHandler script =
                respondInOrder(HttpExchange::close, respondWith(200, "{\"version\":9,\"skippedNodes\":[]}"));
        StitchgraphClient client = createClient(startServer(exchange -> {
            keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
            script.handle(exchange);
        }));
        client.changeBans(List.of("a"), true, 7);
        client.changeBans(List.of("a"), true, 7);
        assertThat(keys).hasSize(3).doesNotContainNull();
        assertThat(keys.get(0)).isEqualTo(keys.get(1)).isNotEqualTo(keys.get(2));
    }

    @Test
    void reportsSentBanWithUnknownOutcome() throws Exception {
        StubServer server = startServer(respondInOrder(respondWith(200, VERSION), respondWithError(503, "refused")));
        StitchgraphClient client = createClient(createOptions(server).setMaxAttempts(2));
        assertThatThrownBy(() -> client.writeBans(List.of("a"), true)).isInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void reportsSkippedNodesToCallerThatGetsOnlyVersion() throws Exception {
        StubServer server = startServer(respondWith(200, "{\"version\":7,\"skippedNodes\":[\"a\"]}"));
        assertThatThrownBy(() -> createClient(server).writeBans(List.of("a", "b"), true))
                .isInstanceOfSatisfying(
                        SkippedNodesException.class,
                        error -> assertThat(error.getResult()).isEqualTo(new BanResult(7, List.of("a"))));
    }

    @Test
    void retriesBanThatWasNeverSent() throws Exception {
        StubServer stopped = startServer(neverRespond());
        StubServer running = startServer(respondWith(200, "{\"version\":7,\"skippedNodes\":[]}"));
        StitchgraphClient client = createClient(stopped, running);
        stopped.close();
        for (int index = 0; index < 4; index++) {
            assertThat(client.writeBans(List.of("a"), true)).isEqualTo(7);
        }
        assertThat(running.requests)
                .filteredOn(request -> request.target().equals("/v1/bans"))
                .hasSize(4);
    }

    @Test
    void reportsUnsentBanWithKnownOutcome() throws Exception {
        StubServer stopped = startServer(neverRespond());
        StitchgraphClient client = createClient(createOptions(stopped).setMaxAttempts(2));
        stopped.close();
        assertThat(assertFails(ErrorCode.CONNECTION_FAILED, () -> client.writeBans(List.of("a"), true)))
                .isNotInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void reportsLastRefusalAtDeadline() throws Exception {
        StubServer server = startServer(respondInOrder(respondWithError(503, "shard 7"), neverRespond()));
        StitchgraphClient client = createClient(createOptions(server).setTimeout(Duration.ofSeconds(2)));
        assertThat(assertFails(ErrorCode.UNAVAILABLE, () -> client.readConnected("a", "b", ReadMode.FRESH)))
                .hasMessageContaining("shard 7");
    }

    @Test
    void doesNotRetryInvalidRequest() throws Exception {
        StubServer server = startServer(respondWithError(400, "edges[0].source is empty"));
        assertThat(assertFails(
                        ErrorCode.INVALID_ARGUMENT, () -> createClient(server).writeEdges(EDGES)))
                .isNotInstanceOf(UnknownOutcomeException.class)
                .hasMessageContaining("edges[0].source");
        assertThat(server.requests).hasSize(1);
    }

    @Test
    void boundsConnectionsAndPendingCallsAndFailsThemAtClose() throws Exception {
        StubServer server = startServer(neverRespond());
        StitchgraphClient client =
                createClient(createOptions(server).setMaxConnectionsPerServer(2).setMaxPendingCalls(5));
        List<CompletableFuture<Long>> writes = IntStream.range(0, 5)
                .mapToObj(index -> client.async().writeEdges(EDGES))
                .toList();
        assertFails(ErrorCode.RESOURCE_EXHAUSTED, () -> client.writeEdges(EDGES));
        waitUntil(() -> server.requests.size() >= 2);
        client.close();
        assertThat(server.requests).hasSize(2);
        assertThat(writes).allMatch(CompletableFuture::isCompletedExceptionally);
        assertFails(ErrorCode.CANCELLED, () -> client.writeEdges(EDGES));
    }

    private static void skipPages(PageIterator<String> members, int pageCount) {
        for (int index = 0; index < pageCount; index++) {
            members.next();
        }
    }
}
