package io.stitchgraph.protocol.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.message.Latencies;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SpeedPolicyTest {
    private static final long STEP_MILLIS = 100;
    private static final List<Integer> RELAY_IDS = List.of(0, 1, 2);

    /** Servers 13 to 17 host the root. */
    private Placement placement = PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(
            1,
            4,
            IntStream.range(0, 18)
                    .mapToObj(id ->
                            new ServerAddress(id, "host" + id + ":1", "http://host" + id, "host" + id, "zone" + id % 3))
                    .toList()));

    private final Map<Integer, Long> roundTripMicros = new HashMap<>();
    private final Map<Integer, Long> zoneMicros = new HashMap<>();
    private final Map<Integer, Long> syncMicros = new HashMap<>();
    private ExcludedServers excludedServers = ExcludedServers.NONE;

    SpeedPolicyTest() {
        placement.servers().forEach(server -> roundTripMicros.put(server.id(), 3000L));
    }

    @Test
    void ignoresASpikeShorterThanTheSuspicion() {
        roundTripMicros.put(5, 50_000L);
        assertThat(runFor(SpeedPolicy.SUSPICION_MILLIS)).isEmpty();
        roundTripMicros.put(5, 3000L);
        assertThat(runFor(STEP_MILLIS)).isEmpty();
        assertThat(excludedServers.verdicts()).isEmpty();
    }

    @Test
    void keepsASuspicionWhileTheRoundTripDipsBelowTheThreshold() {
        for (int step = 0; step < 6; step++) {
            roundTripMicros.put(5, step % 2 == 0 ? 10_000L : 8000L);
            runFor(300);
        }
        assertThat(excludedServers.listSlowIds()).containsExactly(5);
    }

    @Test
    void releasesAServerOnlyBelowALowerThreshold() {
        roundTripMicros.put(5, 9000L);
        assertThat(runFor(5000)).isEmpty();
        roundTripMicros.put(5, 10_000L);
        assertThat(runFor(2000)).containsExactly(5);
        roundTripMicros.put(5, 7000L);
        assertThat(runFor(60_000)).containsExactly(5);
        roundTripMicros.put(5, 6000L);
        assertThat(runFor(STEP_MILLIS)).isEmpty();
    }

    @Test
    void backsOffFromAServerThatIsSlowOnlyWhileItHasWork() {
        for (long elapsedMillis = 0; elapsedMillis < 600_000; elapsedMillis += STEP_MILLIS) {
            roundTripMicros.put(5, excludedServers.listSlowIds().isEmpty() ? 30_000L : 3000L);
            runFor(STEP_MILLIS);
        }
        // Holds of 10, 20, 40, 80 and 160 s have ended, and one of 320 s has begun.
        assertThat(excludedServers.revision()).isEqualTo(11);
    }

    @Test
    void avoidsOnlyTheSlowestThird() {
        IntStream.range(3, 11).forEach(id -> roundTripMicros.put(id, 10_000L + id));
        assertThat(runFor(2000)).containsExactly(5, 6, 7, 8, 9, 10);

        roundTripMicros.put(3, 15_000L);
        assertThat(runFor(2000)).containsExactly(5, 6, 7, 8, 9, 10);
        roundTripMicros.put(3, 25_000L);
        assertThat(runFor(2000)).containsExactly(3, 6, 7, 8, 9, 10);
    }

    @Test
    void comparesRelaysWithEachOther() {
        RELAY_IDS.forEach(id -> roundTripMicros.put(id, 12_000L));
        assertThat(runFor(5000)).isEmpty();
        roundTripMicros.put(1, 28_000L);
        assertThat(runFor(2000)).containsExactly(1);
    }

    @Test
    void avoidsADedicatedServerThatStaysAThirdSlowerThanTheRelays() {
        var shard = new Placement.Group(List.of(3, 4, 13), List.of(3, 4, 13));
        placement = new Placement(1, placement.servers(), List.of(), placement.root(), List.of(shard));
        List.of(0, 4, 13, 17).forEach(id -> roundTripMicros.put(id, 4200L));
        roundTripMicros.put(16, 3900L);
        assertThat(runFor(SpeedPolicy.LONG_SUSPICION_MILLIS)).isEmpty();
        assertThat(runFor(STEP_MILLIS)).containsExactly(0, 17);
    }

    @Test
    void comparesServerWithItsOwnZone() {
        IntStream.range(0, 6).forEach(index -> roundTripMicros.put(3 * index, 20_000L));
        assertThat(runFor(5000)).isEmpty();
        roundTripMicros.put(6, 40_000L);
        assertThat(runFor(2000)).containsExactly(6);
    }

    @Test
    void avoidsWholeZoneByItsMedianAndNoFurtherServer() {
        zoneMicros.put(0, 60_000L);
        assertThat(runFor(5000)).isEmpty();
        List.of(3, 6, 9).forEach(id -> zoneMicros.put(id, 60_000L));
        roundTripMicros.put(1, 90_000L);
        assertThat(runFor(2000)).containsExactly(0, 3, 6, 9, 12, 15);
    }

    @Test
    void keepsZoneThatHasHalfOfTheServers() {
        List<ServerAddress> servers = placement.servers().stream()
                .filter(server -> server.id() % 3 == 0 || server.id() < 9)
                .toList();
        placement = PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(1, 4, servers));
        IntStream.range(0, 6).forEach(index -> zoneMicros.put(3 * index, 60_000L));
        assertThat(runFor(5000)).isEmpty();
    }

    @Test
    void holdsServerAfterItsDiskHasRecovered() {
        syncMicros.put(5, 12_000L);
        assertThat(runFor(5000)).isEmpty();
        syncMicros.put(5, 14_000L);
        assertThat(runFor(2000)).containsExactly(5);
        syncMicros.clear();
        assertThat(runFor(2000)).containsExactly(5);
        assertThat(runFor(SpeedPolicy.MIN_HOLD_MILLIS)).isEmpty();
    }

    private Map<Integer, Latencies> collectLatencies() {
        Map<Integer, Latencies> latencies = new HashMap<>();
        roundTripMicros.forEach((id, micros) -> latencies.put(
                id, new Latencies(micros, zoneMicros.getOrDefault(id, 4000L), syncMicros.getOrDefault(id, 1000L))));
        return latencies;
    }

    /** Returns the slow servers afterwards. */
    private List<Integer> runFor(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
            var policy = new SpeedPolicy(placement, RELAY_IDS, collectLatencies());
            excludedServers = excludedServers.update(
                    List.of(), policy.updateVerdicts(excludedServers.verdicts(), STEP_MILLIS), true);
        }
        return excludedServers.listSlowIds();
    }
}
