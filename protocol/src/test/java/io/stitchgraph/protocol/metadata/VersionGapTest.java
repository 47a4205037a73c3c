package io.stitchgraph.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Platform;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class VersionGapTest {
    private final AtomicLong clock =
            new AtomicLong(Instant.parse("2027-01-01T00:00:00Z").toEpochMilli());
    private final Platform platform = new Platform(null, null, null, null, null, new Random(1), clock::get, "test");

    @Test
    void staysBelowVersionLimitWithHourlyGapsForFiftyYears() {
        long version = 0;
        for (int hour = 0; hour < 50 * 365 * 24; hour++) {
            version = VersionGap.createAfter(version, version, platform).nextVersion() + 3_600_000;
            clock.addAndGet(Duration.ofHours(1).toMillis());
        }
        assertThat(version).isLessThan(1L << 53);
    }

    @Test
    void skipsLostHistoryThatHadGapOfItsOwn() {
        long lostVersion = VersionGap.createAfter(10, 10, platform).nextVersion() + 600_000;
        clock.addAndGet(Duration.ofMinutes(1).toMillis());

        assertThat(VersionGap.createAfter(10, 10, platform).contains(lostVersion))
                .isTrue();
    }

    @Test
    void skipsClusterThatWasCreatedMomentsEarlier() {
        for (int delayMillis = 10; delayMillis < 5000; delayMillis += 10) {
            long oldVersion = VersionGap.createAfter(0, 0, platform).nextVersion() + 100L * delayMillis;
            clock.addAndGet(delayMillis);

            assertThat(VersionGap.createAfter(0, 0, platform).nextVersion()).isGreaterThan(oldVersion);
        }
    }

    @Test
    void keepsMinDistanceFromVersionAtWhichItIsApplied() {
        var gap = new VersionGap(VersionGap.NOTHING_LOST, 100);

        assertThat(gap.resolveAt(500)).isEqualTo(new VersionGap(500, 500 + VersionGap.MIN_DISTANCE));
    }
}
