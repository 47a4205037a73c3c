package io.stitchgraph.protocol.gateway.ban;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionTimelineTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void findsVersionsOfLastTwoHoursAndNeverLaterOne() {
        var timeline = new VersionTimeline();
        long endMillis = 3 * HOUR_MILLIS;
        for (long timeMillis = 5; timeMillis <= endMillis; timeMillis += 5) {
            timeline.addVersion(timeMillis, timeMillis * MILLISECOND);
        }

        for (long ageMillis = 1; ageMillis < 2 * HOUR_MILLIS; ageMillis *= 3) {
            long timeMillis = endMillis - ageMillis;
            assertThat(timeline.findVersion(timeMillis * MILLISECOND))
                    .isBetween(timeMillis - (ageMillis < 60_000 ? 10 : 200), timeMillis);
        }
        assertThat(timeline.findVersion(HOUR_MILLIS / 2 * MILLISECOND)).isZero();
    }
}
