package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RelayTrafficTest {
    @Test
    void rootFrameRateLevelsOffAsQueriesIncrease() {
        var meter = new TrafficMeter(36, 25);
        TrafficMeter.Traffic low = meter.measureTraffic(0, 10_000, Duration.ofMillis(100));
        TrafficMeter.Traffic high = meter.measureTraffic(0, 40_000, Duration.ofMillis(100));

        // 8,000 queries and votes a second, and the root leader's own share of the gateways' work.
        assertThat((double) high.rootLeaderRate()).isLessThan(16_000 + high.meanRate());
        // The load has risen: each further query adds a lookup and its response. Paced links merge their frames.
        assertThat(high.messageRate() - low.messageRate()).isGreaterThan(2 * (40_000 - 10_000));
    }

    @Test
    void pacesLinksOnlyWithoutDedicatedServers() {
        assertThat(measureMessagesPerFrame(0)).isGreaterThan(1.5);
        assertThat(measureMessagesPerFrame(16)).isLessThan(1.5);
    }

    private static double measureMessagesPerFrame(int dedicatedThreshold) {
        var meter = new TrafficMeter(16, 16, dedicatedThreshold);
        meter.measureRoundTrips();
        TrafficMeter.Traffic traffic = meter.measureTraffic(0, 100_000, Duration.ofMillis(100));
        return traffic.messageRate() / traffic.totalRate();
    }
}
