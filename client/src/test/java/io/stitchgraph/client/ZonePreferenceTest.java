package io.stitchgraph.client;

import static io.stitchgraph.client.StubServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.schema.Routing;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Server 1 leads the only shard, and server 3 is the nearest. */
class ZonePreferenceTest extends StreamFixture {
    private List<StubStreamServer> servers;
    private Routing.Builder routing;
    private StitchgraphClient client;

    private void startZones(String... zones) {
        servers = startCluster(3);
        servers.get(0).delayMillis = 20;
        servers.get(1).delayMillis = 20;
        routing = createRouting(servers);
        IntStream.range(0, 3).forEach(index -> routing.getServersBuilder(index).setZone(zones[index]));
        publishRouting(servers, routing);
        client = createRoutedClient(
                createStreamOptions(servers.get(0)).setMaxAttempts(1).setFailoverDelay(Duration.ofMinutes(1)));
    }

    private Set<Long> findReadServerIds() {
        return IntStream.range(0, 40)
                .mapToObj(index -> client.readComponent("a", ReadMode.FRESH).version())
                .collect(Collectors.toSet());
    }

    @Test
    void sendsWritesAndReadsToTheNearestZone() throws Exception {
        startZones("a", "b", "c");

        waitUntil(() -> findReadServerIds().equals(Set.of(3L)));

        assertThat(client.writeEdges(EDGES)).isEqualTo(3);
    }

    @Test
    void ignoresDifferencesWithinAZone() {
        startZones("a", "a", "a");

        assertThat(findReadServerIds()).containsExactlyInAnyOrder(1L, 2L, 3L);
        assertThat(client.writeEdges(EDGES)).isEqualTo(1);
    }

    @Test
    void routesByKeyWhileTheNearestZoneIsAvoided() throws Exception {
        startZones("a", "b", "c");
        waitUntil(() -> findReadServerIds().equals(Set.of(3L)));

        routing.getServersBuilder(2).setAvoid(true);
        publishRouting(servers, routing);

        waitUntil(() -> findReadServerIds().equals(Set.of(1L, 2L)));
        assertThat(IntStream.range(0, 20).mapToLong(index -> client.writeEdges(EDGES)))
                .containsOnly(1L);
    }

    @Test
    void usesAllZonesOnceTheNearestIsOverloaded() throws Exception {
        startZones("a", "b", "c");
        waitUntil(() -> findReadServerIds().equals(Set.of(3L)));
        StubStreamServer nearest = servers.get(2);

        nearest.handler = request -> StubStreamServer.createError("RESOURCE_EXHAUSTED");
        assertThatThrownBy(() -> client.writeEdges(EDGES)).isInstanceOf(StitchgraphException.class);
        nearest.handler = nearest::createAnswer;

        waitUntil(() -> findReadServerIds().equals(Set.of(1L, 2L, 3L)));
    }
}
