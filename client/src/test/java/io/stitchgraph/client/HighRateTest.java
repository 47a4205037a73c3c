package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HighRateTest extends StreamFixture {
    private static final long MICROSECOND = 1000;

    @Test
    void opensAStreamForEachThreadOfABusyServerAndRetiresThemAfterwards() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        server.threadCount = 3;
        ClientOptions options = createStreamOptions(server).setIoThreadCount(4).setMaxAttempts(1);
        options.callsPerSecondPerStream = 10;
        StitchgraphClient client = createRoutedClient(options);

        waitUntil(() ->
                startWrites(client, 50).stream().allMatch(write -> write.join() == 1) && server.getStreamCount() == 3);
        waitUntil(() -> startWrites(client, 50).stream()
                        .map(write -> write.thenApply(version -> Thread.currentThread()))
                        .map(CompletableFuture::join)
                        .filter(thread -> thread != Thread.currentThread())
                        .distinct()
                        .count()
                == 3);

        waitUntil(() -> server.getStreamCount() == 1);
        assertThat(client.writeEdges(EDGES)).isEqualTo(1);
    }

    @Test
    void endsEveryCallThatRacesWithClose() throws Exception {
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(startCluster(1).get(0)));
        var writes = CompletableFuture.supplyAsync(() -> startWrites(client, 20_000));
        client.writeEdges(EDGES);
        client.close();

        CompletableFuture.allOf(writes.join().toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> null)
                .get(10, TimeUnit.SECONDS);
        assertThat(writes.join()).allMatch(CompletableFuture::isDone);
    }

    @Test
    void releasesACallWhoseFutureTheCallerHasOverwritten() throws Exception {
        StubStreamServer server = startCluster(1).get(0);
        StitchgraphClient client =
                createRoutedClient(createStreamOptions(server).setMaxPendingCalls(200));
        server.handler = request -> request.hasWriteEdges() ? null : server.createAnswer(request);
        startWrites(client, 200).forEach(write -> write.obtrudeValue(7L));

        waitUntil(() -> client.async()
                .readVersion()
                .handle((version, error) -> error == null)
                .join());
    }

    @Test
    void pausesForAShareOfTheLatencyOnlyIfThatCollectsSeveralCalls() {
        assertThat(computeIntervalMicros(1000, 1600)).isEqualTo(100);
        assertThat(computeIntervalMicros(1000, 100_000)).isEqualTo(400);
        assertThat(computeIntervalMicros(200, 1600)).as("a low rate").isZero();
        assertThat(computeIntervalMicros(5000, 500)).as("a low latency").isZero();
        assertThat(computeIntervalMicros(0, 0)).isZero();
    }

    private static long computeIntervalMicros(int callsIn10Millis, long latencyMicros) {
        var pacer = new CallPacer(0);
        IntStream.range(0, callsIn10Millis).forEach(index -> pacer.recordLatency(latencyMicros * MICROSECOND));
        return pacer.computeIntervalNanos(10_000 * MICROSECOND) / MICROSECOND;
    }

    private static List<CompletableFuture<Long>> startWrites(StitchgraphClient client, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> client.async().writeEdges(EDGES))
                .toList();
    }
}
