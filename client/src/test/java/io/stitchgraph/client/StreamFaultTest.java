package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamFaultTest extends StreamFixture {
    private static List<CompletableFuture<Long>> startWrites(StitchgraphClient client, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> client.async().writeEdges(EDGES))
                .toList();
    }

    @Test
    void hedgesPastPausedServerAvoidsItOnAllThreadsAndReturns() throws Exception {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(servers.get(0)).setIoThreadCount(3));
        StubStreamServer leader = servers.get(0);

        leader.handler = request -> null;
        assertThat(IntStream.range(0, 200).mapToLong(index -> client.writeEdges(EDGES)))
                .doesNotContain(1L);
        assertThat(leader.requests).hasSizeLessThanOrEqualTo(2);

        leader.handler = leader::createAnswer;
        waitUntil(() -> client.writeEdges(EDGES) == 1);
    }

    @Test
    void usesOnlyServerThatAnswersWhileMostAreSilent() {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createRoutedClient(createStreamOptions(servers.get(0)));
        servers.subList(0, 2).forEach(server -> server.handler = request -> null);

        for (int index = 0; index < 50; index++) {
            client.readVersion();
            assertThat(client.writeEdges(EDGES)).isEqualTo(3);
        }
    }

    @Test
    void movesCallsOffKilledServerAndReconnects() throws Exception {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createRoutedClient(createStreamOptions(servers.get(0)));
        StubStreamServer leader = servers.get(0);
        leader.handler = request -> null;
        List<CompletableFuture<Long>> writes = startWrites(client, 2000);

        leader.close();
        assertThat(writes).allMatch(write -> write.join() != 1);

        register(new StubStreamServer(1, leader.getUrl().getPort(), null)).publishRouting(createRouting(servers));
        waitUntil(() -> client.writeEdges(EDGES) == 1);
    }

    @Test
    void finishesSentCallAfterGoAway() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(server).setMaxAttempts(1));
        server.handler = request -> request.hasWriteEdges() ? null : server.createAnswer(request);
        CompletableFuture<Long> write = client.async().writeEdges(EDGES);
        waitUntil(() -> !server.requests.isEmpty());

        server.sendGoAway();
        waitUntil(() -> server.getStreamCount() == 2);
        server.sendLateAnswer(server.requests.element());

        assertThat(write.join()).isEqualTo(1);
        waitUntil(() -> server.getStreamCount() == 1);
    }

    @Test
    void keepsConnectionWhenCallsExpire() {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));
        server.handler = request -> null;
        for (int index = 0; index < 20; index++) {
            assertFails(
                    ErrorCode.DEADLINE_EXCEEDED,
                    () -> client.withTimeout(Duration.ofMillis(5)).writeEdges(EDGES));
        }
        server.handler = server::createAnswer;
        assertThat(client.writeEdges(EDGES)).isEqualTo(1);
        assertThat(server.connectionCount).hasValue(1);
    }

    @Test
    void limitsRetriesOfRefusedCalls() {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createRoutedClient(createStreamOptions(servers.get(0)));
        servers.forEach(server -> server.handler = request -> StubStreamServer.createError("UNAVAILABLE"));

        List<CompletableFuture<Long>> writes = startWrites(client.withTimeout(Duration.ofSeconds(1)), 5000);

        assertThat(writes)
                .allMatch(
                        write -> write.handle((version, error) -> error != null).join());
        assertThat(servers.stream().mapToInt(server -> server.requests.size()).sum())
                .isLessThan(6000);
    }

    @Test
    void keepsRetriesOfCallersFromOverloadedServerAndResumes() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(server).setMaxAttempts(1));
        server.handler = request -> request.hasWriteEdges()
                ? StubStreamServer.createError("RESOURCE_EXHAUSTED")
                : server.createAnswer(request);
        for (int index = 0; index < 50; index++) {
            assertThatThrownBy(() -> client.writeEdges(EDGES)).hasMessageContaining("scripted");
        }

        server.requests.clear();
        server.handler = request -> request.hasWriteEdges() ? null : server.createAnswer(request);
        List<CompletableFuture<Long>> writes = startWrites(client, 100);

        assertThat(writes).filteredOn(write -> !write.isDone()).hasSize(2);
        assertThatThrownBy(() -> writes.get(99).join())
                .cause()
                .isExactlyInstanceOf(StitchgraphException.class)
                .hasMessageContainingAll("RESOURCE_EXHAUSTED", "not sent", "scripted");
        assertThat(client.readVersion()).isEqualTo(1);

        server.handler = server::createAnswer;
        writes.forEach(write -> write.cancel(false));
        waitUntil(() -> startWrites(client, 100).stream()
                .allMatch(
                        write -> write.handle((version, error) -> error == null).join()));
    }

    @Test
    void boundsCallsThatWaitForOverloadedServer() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));
        server.handler = request -> StubStreamServer.createError("RESOURCE_EXHAUSTED");
        startWrites(client, 200);
        waitUntil(() -> server.requests.size() >= 300);

        assertThat(startWrites(client, 10_000).stream()
                        .filter(write -> !write.isDone())
                        .count())
                .isBetween(1000L, 9000L);
    }

    @Test
    void finishesCallsThatWindowDelaysIfTimeoutAllowsRetry() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));
        server.handler = request -> StubStreamServer.createError("RESOURCE_EXHAUSTED");
        List<CompletableFuture<Long>> refusedWrites = startWrites(client, 200);
        waitUntil(() -> server.requests.size() >= 300);
        List<CompletableFuture<Long>> delayedWrites = startWrites(client, 1000);

        server.handler = server::createAnswer;

        assertThat(refusedWrites).allMatch(write -> write.join() == 1);
        assertThat(delayedWrites).allMatch(write -> write.join() == 1);
    }

    @Test
    void finishesAllDelayedCallsAfterOutage() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));
        server.handler = request -> StubStreamServer.createError("UNAVAILABLE");
        List<CompletableFuture<Long>> writes = startWrites(client, 3000);
        waitUntil(() -> server.requests.size() >= 3300);

        server.handler = server::createAnswer;

        assertThat(writes).allMatch(write -> write.join() == 1);
    }

    @Test
    void limitsHedgesOfSlowCalls() {
        List<StubStreamServer> servers = startCluster(3);
        StitchgraphClient client = createRoutedClient(createStreamOptions(servers.get(0)));
        servers.forEach(
                server -> server.handler = request -> request.hasWriteEdges() ? null : server.createAnswer(request));

        List<CompletableFuture<Long>> writes = startWrites(client.withTimeout(Duration.ofSeconds(1)), 5000);

        assertThat(writes)
                .allMatch(
                        write -> write.handle((version, error) -> error != null).join());
        assertThat(servers.stream().mapToInt(server -> server.requests.size()).sum())
                .isLessThan(6000);
    }

    @Test
    void keepsCancelledBanUnsent() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client = createRoutedClient(createStreamOptions(server));
        server.setReading(false);
        List<Edge> wideWrite = Collections.nCopies(100, new Edge("a".repeat(250), "b".repeat(250)));
        for (int index = 0; index < 20; index++) {
            client.async().writeEdges(wideWrite);
        }

        client.async().changeBans(List.of("a"), true, 0).cancel(false);
        client.async().writeBans(List.of("b"), true).cancel(false);
        server.setReading(true);

        assertThat(client.writeBans(List.of("c"), true)).isEqualTo(1);
        assertThat(server.requests)
                .filteredOn(request -> request.hasWriteBans())
                .extracting(request -> request.getWriteBans().getNodes(0).toStringUtf8())
                .containsExactly("c");
    }

    @Test
    void replacesStreamWhenTokenChanges() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        AtomicReference<String> token = new AtomicReference<>("first");
        StitchgraphClient client = createRoutedClient(
                createStreamOptions(server).setTokenSupplier(token::get).setMaxAttempts(1));

        token.set("second");
        waitUntil(() -> client.writeEdges(EDGES) == 1 && server.authorizations.size() == 2);
        waitUntil(() -> client.writeEdges(EDGES) == 1 && server.getStreamCount() == 1);

        assertThat(server.authorizations).containsExactly("Bearer first", "Bearer second");
        assertThat(server.httpTargets).isEmpty();
    }
}
