package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.schema.Routing;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowCallScoreTest {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

    private final List<SlowCallScore> scores =
            Stream.generate(SlowCallScore::new).limit(40).toList();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void leavesASlowServerFewCallsAndReturnsAfterItsRecovery() {
        int[] callCounts = runSeconds(20, serverId -> serverId == 7 ? 0.4 : 0.08);
        assertThat(callCounts[7]).isBetween(1, 100);
        assertThat(IntStream.of(callCounts).average().orElseThrow()).isGreaterThan(800);

        runSeconds(13, serverId -> 0);
        assertThat(scores).noneMatch(SlowCallScore::isSlow);
    }

    @Test
    void marksAtMostAQuarterOfTheServers() {
        runSeconds(2, serverId -> 1);

        assertThat(scores).filteredOn(SlowCallScore::isSlow).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"23, true", "24, false"})
    void routesAroundASlowServerOnlyInALargeCluster(int serverCount, boolean expectsCalls) {
        List<Endpoint> endpoints = IntStream.range(0, serverCount)
                .mapToObj(id -> new Endpoint(URI.create("http://localhost:" + (id + 1)), null, MILLISECOND))
                .toList();
        endpoints.forEach(endpoint -> endpoint.stream = new StreamConnection(endpoint, null, null));
        Routing.Builder routing = Routing.newBuilder();
        routing.addShardsBuilder().setLeader(0).addAllReplicas(List.of(0, 1));
        var view = new Router.View(
                endpoints, new ShardMap(routing.build(), Map.of(0, endpoints.get(0), 1, endpoints.get(1))), false);
        var router = new Router(endpoints);
        var delay = new HedgeDelay(200 * MILLISECOND);
        router.setView(view);

        for (int count = 0; count < 2400; count++) {
            int serverId = count % serverCount;
            router.recordLatency(endpoints.get(serverId), delay, (serverId == 0 ? 60 : 20) * MILLISECOND);
        }
        router.setView(view);

        assertThat(router.selectEndpoint(new Route(true, true, "card:1", null, null, delay)))
                .isSameAs(endpoints.get(expectsCalls ? 0 : 1));
    }

    /** Sends 50 calls a second to each server that is not slow, and returns their numbers. */
    private int[] runSeconds(int seconds, IntToDoubleFunction getSlowShare) {
        int[] callCounts = new int[scores.size()];
        for (int tick = 0; tick < 50 * seconds; tick++) {
            for (int serverId = 0; serverId < scores.size(); serverId++) {
                if (!scores.get(serverId).isSlow()) {
                    callCounts[serverId]++;
                    scores.get(serverId).recordCall(random.nextDouble() < getSlowShare.applyAsDouble(serverId));
                }
            }
            SlowCallScore.markSlowServers(scores, 20 * MILLISECOND);
        }
        return callCounts;
    }
}
