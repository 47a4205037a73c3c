package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.schema.Routing;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBatcherTest extends StreamFixture {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final WriteBatcher batcher = new WriteBatcher(0);

    @ParameterizedTest
    @CsvSource({
        "36, 2000, 5000, true",
        "36, 900, 5000, false",
        "36, 2000, 1500, false",
        "36, 2000, 37000, false",
        "11, 2000, 5000, false",
        "49, 2000, 5000, false"
    })
    void batchesOnlyWherePacketsAreSaved(int serverCount, int roundTripMicros, int writeRate, boolean expectsBatch) {
        List<Endpoint> endpoints = observeOneSecond(serverCount, roundTripMicros, writeRate);

        assertThat(batcher.addWrite(() -> endpoints.get(0), SECOND) != null).isEqualTo(expectsBatch);
    }

    @Test
    void keepsAServerForOneIntervalAndEndsWithTheLoad() {
        List<Endpoint> endpoints = observeOneSecond(36, 2000, 5000);
        Iterator<Endpoint> rotation = endpoints.iterator();
        long endNanos = SECOND + WriteBatcher.BATCH_NANOS;

        assertThat(batcher.addWrite(rotation::next, SECOND)).isSameAs(endpoints.get(0));
        assertThat(batcher.addWrite(rotation::next, endNanos - 1)).isSameAs(endpoints.get(0));
        assertThat(endpoints.get(0).batchEndNanos).isEqualTo(endNanos);
        assertThat(batcher.addWrite(rotation::next, endNanos)).isSameAs(endpoints.get(1));

        batcher.updateState(endpoints, 2 * SECOND);
        assertThat(batcher.addWrite(rotation::next, 2 * SECOND)).isNull();
    }

    @Test
    void spreadsTheWritesOfOneKeyOverTheLeadersThatAreNotAvoided() {
        List<StubStreamServer> servers = startCluster(12);
        Routing.Builder routing = createRouting(servers).clearShards();
        for (StubStreamServer server : servers) {
            server.delayMillis = 2;
            routing.addShardsBuilder().setLeader(server.id).addReplicas(server.id);
        }
        routing.getShardsBuilder(11).setLeader(1);
        routing.getServersBuilder(10).setAvoid(true);
        publishRouting(servers, routing);
        StitchgraphClient client = createRoutedClient(
                createStreamOptions(servers.get(0)).setMaxAttempts(1).setFailoverDelay(Duration.ofMinutes(1)));
        List<CompletableFuture<Long>> writes = new ArrayList<>();

        long startNanos = System.nanoTime();
        while (writes.size() < 6000) {
            while (writes.size() < 3000 * (System.nanoTime() - startNanos) / SECOND) {
                writes.add(client.async().writeEdges(EDGES));
            }
            LockSupport.parkNanos(100_000);
        }

        assertThat(writes.stream().map(CompletableFuture::join).distinct())
                .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
    }

    private List<Endpoint> observeOneSecond(int serverCount, int roundTripMicros, int writeRate) {
        List<Endpoint> endpoints = IntStream.range(0, serverCount)
                .mapToObj(id -> new Endpoint(URI.create("http://localhost:" + (id + 1)), null, SECOND))
                .toList();
        for (Endpoint endpoint : endpoints) {
            endpoint.stream = new StreamConnection(endpoint, null, null);
            endpoint.roundTripNanos = TimeUnit.MICROSECONDS.toNanos(roundTripMicros);
        }
        IntStream.range(0, writeRate).forEach(index -> batcher.addWrite(() -> null, 0));
        batcher.updateState(endpoints, SECOND);
        return endpoints;
    }
}
